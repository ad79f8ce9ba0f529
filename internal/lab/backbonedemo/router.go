package backbonedemo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
)

// router is an `nsfr router` in a namespace and a process group of its own.
type router struct {
	name string
	// number gives the router its addresses.
	number    int
	isEdge    bool
	namespace namespace
	directory string
	// client is nil until the router has written its credentials.
	client *api.Client
	// groupID is 0 until the router has started. exited is closed when its supervisor has exited.
	groupID int
	exited  chan struct{}
}

func (r *router) getStateDirectory() string { return filepath.Join(r.directory, "state") }

// start calls onExit with the supervisor's log when that exits.
func (r *router) start(executable, configText string, onExit func(error)) error {
	configPath := filepath.Join(r.directory, "router.yaml")
	if err := os.WriteFile(configPath, []byte(configText), 0o600); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(r.directory, supervisor.LogFileName))
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(executable, "router", "--config", configPath)
	command.Stdout, command.Stderr = log, log
	command.Env = append(os.Environ(), "NSFR_STATE_DIRECTORY="+r.getStateDirectory()) // The user's value may name a real router.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := r.namespace.call(command.Start); err != nil {
		return fmt.Errorf("start %s: %w", r.name, err)
	}
	r.groupID, r.exited = command.Process.Pid, make(chan struct{})
	go func() {
		defer close(r.exited)
		waitErr := command.Wait()
		text, readErr := os.ReadFile(log.Name())
		onExit(errors.Join(fmt.Errorf("%s has exited with this log:\n%s", r.name, text), waitErr, readErr))
	}()
	return nil
}

// stop returns once every process of r is gone. The caller must be a child subreaper.
func (r *router) stop() {
	if r.groupID == 0 {
		return
	}
	_ = syscall.Kill(-r.groupID, syscall.SIGKILL) // It fails if the group is already empty.
	<-r.exited
	for err := error(nil); err == nil || errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(-r.groupID, nil, 0, nil)
	}
}

// getReadyStatus fails unless recovery is over and the standby could continue every session.
func (r *router) getReadyStatus(ctx context.Context) (status api.Redundancy, err error) {
	if r.client == nil {
		if r.client, err = api.OpenClient(r.getStateDirectory()); err != nil {
			return status, err
		}
	}
	if status, err = r.client.GetRedundancy(ctx); err != nil {
		return status, err
	}
	if status.Recovery == nil || status.Recovery.InProgress {
		return status, errors.New("recovery is in progress")
	}
	if !status.Ready || !status.NonstopRoutingReady {
		return status, fmt.Errorf("the standby is not ready: %s", status.Reason)
	}
	return status, nil
}

// killProcessors stops all of them first, so that none takes over from another.
func (r *router) killProcessors(slots ...int) error {
	var pids []int
	for _, slot := range slots {
		member := fabric.ProcessorMember(slot)
		pid, isRunning := supervisor.FindProcess(supervisor.GetProcessDirectory(r.getStateDirectory(), member))
		if !isRunning {
			return fmt.Errorf("%s of %s is not running", member, r.name)
		}
		pids = append(pids, pid)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, pid := range pids {
			if err := syscall.Kill(pid, signal); err != nil {
				return fmt.Errorf("signal process %d of %s: %w", pid, r.name, err)
			}
		}
	}
	return nil
}
