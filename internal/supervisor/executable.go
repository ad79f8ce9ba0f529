package supervisor

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
)

// A process that is respawned must be able to join the processes that still run. So each child keeps
// the executable of its last process open, which preserves that file through an installation. It changes to the
// installed one only if the two have a fabric protocol version in common.

// versionTimeout bounds the time that an executable may take to report its version.
const versionTimeout = 10 * time.Second

// executable is an open executable file. It can be run after its path has been replaced or deleted.
type executable struct {
	file *os.File
	// versions is what the file has reported, or zero.
	versions fabric.Versions
}

func openExecutable(path string) (*executable, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &executable{file: file}, nil
}

// openRunningExecutable returns the executable of the process in preferred or else of the last
// process in directories, which is a card unless none runs. It returns nil if no process runs.
func openRunningExecutable(preferred processDirectory, directories []processDirectory) *executable {
	for _, directory := range slices.Backward(append(slices.Clone(directories), preferred)) {
		if !directory.isRunning {
			continue
		}
		if running, err := openExecutable(fmt.Sprintf("/proc/%d/exe", directory.pid)); err == nil {
			return running
		}
	}
	return nil
}

// getPath returns a path that names the file for as long as it is open.
func (e *executable) getPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), e.file.Fd())
}

func (e *executable) isSameFile(other *executable) bool {
	first, firstErr := e.file.Stat()
	second, secondErr := other.file.Stat()
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// readVersions runs the executable, unless it has already reported its protocol versions.
func (e *executable) readVersions() (fabric.Versions, error) {
	if e.versions.Newest != 0 {
		return e.versions, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), versionTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, e.getPath(), "version", "--json")
	var output bytes.Buffer
	command.Args[0], command.Stdout, command.WaitDelay = "nsfr", &output, time.Second
	forkMutex.Lock()
	err := command.Start()
	forkMutex.Unlock()
	if err == nil {
		err = command.Wait()
	}
	if err == nil {
		err = json.Unmarshal(output.Bytes(), &e.versions)
	}
	if err != nil {
		return e.versions, fmt.Errorf("read the version of %s: %w", e.file.Name(), err)
	}
	return e.versions, nil
}

// checkSuccessor returns an error unless a process of next can join those of e.
func (e *executable) checkSuccessor(next *executable) error {
	if e.isSameFile(next) {
		return nil
	}
	nextVersions, err := next.readVersions()
	if err != nil {
		return err
	}
	// If e itself cannot run, next is the only chance.
	versions, err := e.readVersions()
	if err != nil {
		return nil //nolint:nilerr
	}
	// An upgrade replaces the supervisor last, so it stands for the processes that are older than e.
	for _, running := range []fabric.Versions{versions, fabric.GetOwnVersions()} {
		if _, err := running.Negotiate(nextVersions); err != nil {
			return fmt.Errorf("%s speaks fabric protocol %s, and the router speaks %s", next.file.Name(), nextVersions, running)
		}
	}
	return nil
}

// selectExecutable updates c.executable, and returns the path with which to start the next process.
func (c *child) selectExecutable() (path string, err error) {
	selectedPath := c.options.getReleases().GetSelectedPath()
	installed, err := openExecutable(selectedPath)
	if c.executable == nil {
		c.executable = installed
		return selectedPath, err
	}
	if err == nil {
		err = c.executable.checkSuccessor(installed)
		if err == nil {
			c.executable, installed = installed, c.executable
		}
		installed.file.Close()
	}
	if err != nil {
		c.logger.Warn("the process keeps the running release, because the installed executable cannot join the router", "error", err)
		return c.executable.getPath(), nil
	}
	return selectedPath, nil
}
