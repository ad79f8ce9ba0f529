//go:build blackbox

package router

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

var processorNames = [2]string{"processor-0", "processor-1"}

// supervisor is one `nsfr router` process, which leads the process group of the processes that it starts.
// It is reaped only at the end of the test, so that no other process can reuse its pid before then.
type supervisor struct {
	command *exec.Cmd
}

func (s *supervisor) hasExited() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, s.command.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo != 0
}

func (s *supervisor) stopWithSignal(signal syscall.Signal) (hasExited bool) {
	s.command.Process.Signal(signal)
	return pollCondition(defaultTimeout, s.hasExited)
}

func (r *router) startSupervisor() {
	r.t.Helper()
	command := exec.Command(r.binary, "router", "--config", r.writeConfig())
	command.Env = append(os.Environ(), r.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		r.t.Fatal(err)
	}
	r.supervisorMutex.Lock()
	defer r.supervisorMutex.Unlock()
	r.supervisors = append(r.supervisors, &supervisor{command})
}

func (r *router) getSupervisor() *supervisor { return r.supervisors[len(r.supervisors)-1] }

// stopSupervisor sends signal to the supervisor and waits for its exit. SIGKILL leaves the other processes running.
func (r *router) stopSupervisor(signal syscall.Signal) {
	r.t.Helper()
	if !r.getSupervisor().stopWithSignal(signal) {
		r.t.Fatalf("the supervisor still runs %v after the signal %q", defaultTimeout, signal)
	}
}

// killAllProcesses sends SIGKILL to the process group of each supervisor, and cancels CLI commands.
func (r *router) killAllProcesses() {
	r.supervisorMutex.Lock()
	defer r.supervisorMutex.Unlock()
	for _, s := range r.supervisors {
		syscall.Kill(-s.command.Process.Pid, syscall.SIGKILL)
	}
	r.cancelCommands()
}

func (r *router) releaseProcesses() {
	r.saveLogs()
	for _, s := range r.supervisors {
		s.stopWithSignal(syscall.SIGTERM)
	}
	r.killAllProcesses()
	for _, s := range r.supervisors {
		s.command.Wait()
	}
}

// readPID reads the pid file of a process such as "card-0".
func (r *router) readPID(processName string) (int, error) {
	text, err := os.ReadFile(r.getStatePath(processName, "pid"))
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("invalid pid %q of %s", text, processName)
	}
	return pid, nil
}

// killProcesses reads the pids of processes such as "card-0", and then sends SIGKILL to each. The supervisor restarts them.
func (r *router) killProcesses(processNames ...string) {
	r.t.Helper()
	pids := make([]int, len(processNames))
	for index, name := range processNames {
		var err error
		if pids[index], err = r.readPID(name); err != nil {
			r.t.Fatal(err)
		}
	}
	for index, pid := range pids {
		if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
			r.t.Fatalf("kill %s: %v", processNames[index], err)
		}
	}
}

// killBothProcessors forces a takeover by graceful restart, also in a router with nonstop routing.
func (r *router) killBothProcessors() {
	r.t.Helper()
	r.killProcesses(processorNames[:]...)
}

// runForEachCrash runs test with a successor that has the standby's tables, and with one that has none.
func runForEachCrash(t *testing.T, test func(t *testing.T, crash func(*router))) {
	t.Run("active", func(t *testing.T) { test(t, func(r *router) { r.killProcesses(r.getActiveProcessorName()) }) })
	t.Run("both", func(t *testing.T) { test(t, (*router).killBothProcessors) })
}

// forceTakeover kills the active processor, and waits until the router is ready for a switchover again.
func (r *router) forceTakeover() {
	r.t.Helper()
	previous := r.getRedundancy()
	r.killProcesses(processorNames[previous.Slot])
	r.waitForTakeover(previous)
}

// signalProcess sends signal to a process such as "card-0", and returns its pid.
func (r *router) signalProcess(processName string, signal syscall.Signal) int {
	r.t.Helper()
	pid, err := r.readPID(processName)
	if err == nil {
		err = syscall.Kill(pid, signal)
	}
	if err != nil {
		r.t.Fatalf("send the signal %q to %s: %v", signal, processName, err)
	}
	return pid
}

// setHeld creates or removes the hold files that keep the supervisor from starting the processes.
func (r *router) setHeld(isHeld bool, processNames ...string) {
	r.t.Helper()
	for _, name := range processNames {
		path := r.getStatePath("hold-" + name)
		if !isHeld {
			os.Remove(path)
		} else if err := os.WriteFile(path, nil, 0o600); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *router) getActiveProcessorName() string { return processorNames[r.getRedundancy().Slot] }

// saveLogs copies the state directory of a failed test to NSFR_LOG_DIRECTORY, if that is set.
func (r *router) saveLogs() {
	if directory := os.Getenv("NSFR_LOG_DIRECTORY"); directory != "" && r.t.Failed() {
		target := filepath.Join(directory, strings.ReplaceAll(r.t.Name(), "/", "_"))
		os.RemoveAll(target)
		exec.Command("cp", "-r", r.getStatePath(), target).Run()
	}
}
