package netns

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
)

// Router is an `nsfr router` in a namespace and a process group of its own.
type Router struct {
	Name      string
	Namespace Namespace
	Directory string
	// API is the value for chassis.api, on a link that carries no other traffic.
	API netip.AddrPort
	// Environment is added to that of the router.
	Environment []string
	// Client is nil until OpenClient has succeeded.
	Client *api.Client
	// groupID is 0 unless the router runs. exited is closed when its supervisor has exited.
	groupID    int
	exited     chan struct{}
	isStopping atomic.Bool
}

// GetStateDirectory returns the router's chassis.state_directory.
func (r *Router) GetStateDirectory() string { return filepath.Join(r.Directory, "state") }

// Start calls onExit with the supervisor's log if that exits before Stop.
func (r *Router) Start(executable, configText string, onExit func(error)) error {
	configPath := filepath.Join(r.Directory, "router.yaml")
	if err := os.WriteFile(configPath, []byte(configText), 0o600); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(r.Directory, supervisor.LogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(executable, "router", "--config", configPath)
	command.Stdout, command.Stderr = log, log
	// The user's value of this variable may name a real router.
	command.Env = slices.Concat(os.Environ(), r.Environment, []string{"NSFR_STATE_DIRECTORY=" + r.GetStateDirectory()})
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := r.Namespace.Call(command.Start); err != nil {
		return fmt.Errorf("start %s: %w", r.Name, err)
	}
	r.groupID, r.exited = command.Process.Pid, make(chan struct{})
	r.isStopping.Store(false)
	go func() {
		defer close(r.exited)
		waitErr := command.Wait()
		if r.isStopping.Load() {
			return
		}
		text, readErr := os.ReadFile(log.Name())
		onExit(errors.Join(fmt.Errorf("%s has exited with this log:\n%s", r.Name, text), waitErr, readErr))
	}()
	return nil
}

// Stop returns once every process of r is gone.
func (r *Router) Stop() {
	if r.groupID == 0 {
		return
	}
	r.isStopping.Store(true)
	_ = syscall.Kill(-r.groupID, syscall.SIGKILL) // It fails if the group is already empty.
	<-r.exited
	for err := error(nil); err == nil || errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(-r.groupID, nil, 0, nil)
	}
	if r.Client != nil {
		r.Client.Close()
	}
	r.groupID, r.Client = 0, nil
}

// OpenClient sets Client. It fails until the router has written its credentials.
func (r *Router) OpenClient() (err error) {
	if r.Client == nil {
		r.Client, err = api.OpenClient(r.GetStateDirectory())
	}
	return err
}

// GetReadyStatus fails unless recovery is over and the standby protects every session that the config lets it protect.
func (r *Router) GetReadyStatus(ctx context.Context) (status api.Redundancy, err error) {
	if err := r.OpenClient(); err != nil {
		return status, err
	}
	if status, err = r.Client.GetRedundancy(ctx); err != nil {
		return status, err
	}
	if status.Recovery == nil || status.Recovery.InProgress {
		return status, errors.New("recovery is in progress")
	}
	isAsReadyAsPossible := status.Ready || status.StandbySynchronized && status.HasUnprotectableSession()
	if !isAsReadyAsPossible || status.NonstopRouting && !status.NonstopRoutingReady {
		return status, fmt.Errorf("the standby is not ready: %s", status.Reason)
	}
	return status, nil
}

// FindProcessor returns the process ID of the processor in slot.
func (r *Router) FindProcessor(slot int) (int, error) {
	return r.findProcess(fabric.ProcessorMember(slot))
}

// SignalProcess sends signal to a processor or a card.
func (r *Router) SignalProcess(member fabric.Member, signal syscall.Signal) error {
	pid, err := r.findProcess(member)
	if err != nil {
		return err
	}
	return os.NewSyscallError("kill", syscall.Kill(pid, signal))
}

func (r *Router) findProcess(member fabric.Member) (int, error) {
	pid, isRunning := supervisor.FindProcess(supervisor.GetProcessDirectory(r.GetStateDirectory(), member))
	if !isRunning {
		return 0, fmt.Errorf("%s of %s is not running", member, r.Name)
	}
	return pid, nil
}

// KillProcessors stops all of them first, so that none takes over from another.
func (r *Router) KillProcessors(slots ...int) error {
	var pids []int
	for _, slot := range slots {
		pid, err := r.FindProcessor(slot)
		if err != nil {
			return err
		}
		pids = append(pids, pid)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, pid := range pids {
			if err := syscall.Kill(pid, signal); err != nil {
				return fmt.Errorf("signal process %d of %s: %w", pid, r.Name, err)
			}
		}
	}
	return nil
}
