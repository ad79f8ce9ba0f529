package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
	"nsfr/internal/supervisor"
)

const stopTimeout = 10 * time.Second

var (
	panicPattern       = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)
	outOfMemoryPattern = regexp.MustCompile(`out of memory|cannot allocate memory`)
)

// GetMembers returns the processors and the cards.
func (r *Router) GetMembers() []Process {
	members := make([]Process, fabric.ProcessorCount+r.Config.Chassis.CardCount)
	for index := range members {
		members[index] = Process(index)
	}
	return members
}

func (r *Router) getProcesses() []Process { return append([]Process{Supervisor}, r.GetMembers()...) }

// GetProcessDirectory returns the state directory of process.
func (r *Router) GetProcessDirectory(process Process) string {
	if process == Supervisor {
		return r.StateDirectory
	}
	return supervisor.GetProcessDirectory(r.StateDirectory, process.GetMember())
}

// FindProcess returns the ID of process, if it is running or paused.
func (r *Router) FindProcess(process Process) (pid int, running bool) {
	return supervisor.FindProcess(r.GetProcessDirectory(process))
}

func (r *Router) waitForProcess(ctx context.Context, process Process) (pid int, err error) {
	err = wait.Retry(ctx, processTimeout, func(context.Context) error {
		var running bool
		if pid, running = r.FindProcess(process); !running {
			return fmt.Errorf("%s is not running", process)
		}
		return nil
	})
	return pid, err
}

func (r *Router) waitForExit(ctx context.Context, process Process, pid int) error {
	return wait.Retry(ctx, processTimeout, func(context.Context) error {
		if current, running := r.FindProcess(process); running && current == pid {
			return fmt.Errorf("%s (pid %d) has not exited", process, pid)
		}
		return nil
	})
}

// WaitUntilStopped spins until a process has handled SIGSTOP.
func WaitUntilStopped(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	for start := time.Now(); ; runtime.Gosched() {
		stat, err := process.Stat()
		if err != nil || stat.State == "T" {
			return err
		}
		if time.Since(start) > stopTimeout {
			return fmt.Errorf("process %d is in state %s, %s after SIGSTOP", pid, stat.State, stopTimeout)
		}
	}
}

func (r *Router) signalIfRunning(process Process, signal syscall.Signal) error {
	if pid, running := r.FindProcess(process); running {
		return syscall.Kill(pid, signal)
	}
	return nil
}

func (r *Router) getLogDirectories() []string {
	directories := []string{r.Directory}
	if r.logPipe == nil {
		for _, process := range r.GetMembers() {
			directories = append(directories, r.GetProcessDirectory(process))
		}
	}
	return directories
}

// FindPanics returns an error for each log of the router that shows a panic. A
// respawn can hide one from every other observation. After a limit-memory fault,
// a failed allocation is expected.
func (r *Router) FindPanics() (err error) {
	for _, directory := range r.getLogDirectories() {
		rotatedNames, _ := fs.Glob(os.DirFS(directory), logName+"-*") // The pattern is valid.
		for _, name := range append(rotatedNames, logName) {
			path := filepath.Join(directory, name)
			text, readErr := os.ReadFile(path)
			for _, line := range panicPattern.FindAll(text, -1) {
				if !r.hadMemoryLimit.Load() || !outOfMemoryPattern.Match(line) {
					readErr = fmt.Errorf("%s: %s", path, line)
					break
				}
			}
			err = errors.Join(err, readErr)
		}
	}
	return err
}
