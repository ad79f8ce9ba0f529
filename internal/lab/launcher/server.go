package launcher

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/scheduling"
)

const (
	serviceName = "Launcher"
	// killInterval is the time that one generation of descendants gets to exit.
	killInterval = 10 * time.Millisecond
)

// Serve is the main function of the launcher process. It answers the Client on
// standard input, and returns when the client is gone and no descendant is left.
func Serve(ctx context.Context) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	if err := killGroupAtExit(); err != nil {
		return err
	}
	connection, err := net.FileConn(os.Stdin)
	if err != nil {
		return fmt.Errorf("standard input is not a lab's socket: %w", err)
	}
	state, server := &service{}, rpc.NewServer()
	if err := server.RegisterName(serviceName, state); err != nil {
		return err
	}
	signals, exits := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	signal.Notify(exits, syscall.SIGCHLD)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		server.ServeConn(connection)
		cancel()
	}()
	for {
		select {
		case <-exits:
			reapChildren()
		case <-signals:
			cancel()
		case <-ctx.Done():
			state.mutex.Lock() // Never unlocked: no process may start from here on.
			return killDescendants()
		}
	}
}

// reapChildren collects the exited children and reports whether others remain.
func reapChildren() bool {
	for {
		pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
		if pid <= 0 {
			return !errors.Is(err, syscall.ECHILD)
		}
	}
}

// killDescendants kills the children until none is left. The children of a
// killed process become the launcher's. A child's ID cannot be reused before
// the launcher reaps it, so no other process is ever signaled.
func killDescendants() error {
	for reapChildren() {
		processes, err := procfs.AllProcs()
		if err != nil {
			return fmt.Errorf("list processes: %w", err)
		}
		for _, process := range processes {
			if isChild(process.PID, os.Getpid()) {
				_ = syscall.Kill(process.PID, syscall.SIGKILL) // An unreaped child always exists.
			}
		}
		time.Sleep(killInterval)
	}
	return nil
}

func isChild(pid, parentPID int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.PPID == parentPID
}

// service implements the calls of Client in the form that net/rpc requires.
type service struct {
	mutex   sync.Mutex
	proxies []*Proxy
	// heals is indexed by the ID that Impair returned.
	heals []context.CancelFunc
}

func (s *service) StartProcess(spec Process, pid *int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(spec.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	// The proxies forward packets and need the short slice, which a child must not inherit.
	_ = scheduling.SetProcessTimeSlice(0) // A kernel without this setting only adds delay.
	defer func() { _ = scheduling.SetProcessTimeSlice(scheduling.ShortTimeSlice) }()
	attributes := &os.ProcAttr{Env: append(spec.Environment, os.Environ()...), Files: []*os.File{input, output, output}}
	startProcess := func() error {
		process, err := os.StartProcess(spec.Arguments[0], spec.Arguments, attributes)
		if err != nil {
			return err
		}
		*pid = process.Pid
		return process.Release() // reapChildren waits for it.
	}
	if len(spec.CPUs) == 0 {
		return startProcess()
	}
	return scheduling.RunWithAffinity(spec.CPUs, startProcess)
}

func (s *service) StartProxy(spec topology.Proxy, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	started, err := StartProxy(spec)
	if err == nil {
		s.proxies = append(s.proxies, started)
	}
	return err
}

func (s *service) Impair(impairments []Impairment, id *int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lifetime, heal := context.WithCancel(context.Background())
	if err := s.applyImpairments(lifetime, impairments); err != nil {
		heal()
		return err
	}
	*id, s.heals = len(s.heals), append(s.heals, heal)
	return nil
}

func (s *service) applyImpairments(lifetime context.Context, impairments []Impairment) error {
	selectedCount := 0
	for _, impairment := range impairments {
		hasProxy := false
		for _, proxy := range s.proxies {
			count, found := proxy.Impair(lifetime, impairment)
			selectedCount, hasProxy = selectedCount+count, hasProxy || found
		}
		if !hasProxy {
			return fmt.Errorf("the path from %s to %s has no proxy: set \"proxied: true\" on its router or link", impairment.From, impairment.To)
		}
	}
	for _, impairment := range impairments {
		if impairment.OnlyEstablished && selectedCount == 0 {
			return fmt.Errorf("no connection between %s and %s starts with %q", impairment.From, impairment.To, impairment.Preamble)
		}
	}
	return nil
}

func (s *service) Heal(id int, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heals[id]()
	return nil
}
