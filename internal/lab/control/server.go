// Package control keeps a lab running between commands. "nsfr lab up" serves
// a Unix socket in the lab's directory, which only its owner can open, and
// "status", "fault", "check" and "down" are its clients.
package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"

	"nsfr/internal/lab/runner"
	"nsfr/internal/platform/yamlfile"
)

const (
	serviceName = "Lab"
	socketName  = ".control"
)

// withSocketPath calls use with a path of the lab's socket that is short enough
// for a socket address, however long the directory's own path is.
func withSocketPath[T any](directory string, use func(network, path string) (T, error)) (result T, err error) {
	parent, err := os.Open(filepath.Join(directory, runner.RoutersName))
	if err != nil {
		return result, err
	}
	defer parent.Close()
	return use("unix", fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), socketName))
}

// Serve answers clients until one asks for the end or ctx ends. Then it saves
// the record and closes the lab.
func Serve(ctx context.Context, running *runner.Lab) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server, state := rpc.NewServer(), &service{ctx: ctx, cancel: cancel, lab: running}
	listener, err := withSocketPath(running.Directory, net.Listen)
	if err = errors.Join(err, server.RegisterName(serviceName, state)); err != nil {
		return errors.Join(err, running.Close(err))
	}
	// The socket stays open until every process has ended, which "down" waits for.
	listener.(*net.UnixListener).SetUnlinkOnClose(false)
	defer listener.Close()
	defer os.Remove(filepath.Join(running.Directory, runner.RoutersName, socketName))
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go server.ServeConn(connection)
		}
	}()
	<-ctx.Done()
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return errors.Join(running.StopProbes(context.WithoutCancel(ctx)), running.SaveRecord(), running.Close(nil))
}

// service implements the calls of Client in the form that net/rpc requires.
type service struct {
	ctx    context.Context
	cancel context.CancelFunc
	lab    *runner.Lab
	// mutex is held shared by each call, and exclusively while the lab closes.
	mutex sync.RWMutex
}

func (s *service) runCall(call func() error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() != nil {
		return errors.New("the lab is shutting down")
	}
	return call()
}

func (s *service) GetStatus(_ struct{}, summaries *[]runner.Summary) error {
	return s.runCall(func() error {
		*summaries = s.lab.GetSummaries(s.ctx)
		return nil
	})
}

func (s *service) Inject(text []byte, _ *struct{}) error {
	var fault runner.Fault
	if _, err := yamlfile.Decode("fault", text, &fault); err != nil {
		return err
	}
	return s.runCall(func() error {
		if routers, err := s.lab.SelectRouters(fault.Target); err == nil && len(routers) == 0 {
			return fmt.Errorf("target %q has no router on this machine", fault.Target)
		}
		_, err := s.lab.Inject(s.ctx, fault)
		return err
	})
}

func (s *service) SaveRecord(struct{}, *struct{}) error {
	return s.runCall(func() (err error) {
		for _, router := range s.lab.Routers {
			if router.HasCommits() && !router.IsOutOfService() {
				err = errors.Join(err, router.ReadConfig(s.ctx))
			}
			err = errors.Join(err, router.DumpTables(s.ctx, 0))
		}
		return errors.Join(err, s.lab.SaveRecord())
	})
}

func (s *service) Stop(struct{}, *struct{}) error {
	s.cancel()
	return nil
}
