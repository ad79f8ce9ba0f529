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
)

// A process that is respawned must be able to join the processes that still run. So each child keeps
// the executable of its last process open, which preserves that file through an installation. It changes to the
// installed one only if that speaks the same fabric protocol.

// versionTimeout bounds the time that an executable may take to report its version.
const versionTimeout = 10 * time.Second

// executable is an open executable file. It can be run after its path has been replaced or deleted.
type executable struct {
	file *os.File
	// protocol is the fabric protocol that the file has reported, or 0.
	protocol int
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

// readProtocol runs the executable, unless it has already reported its fabric protocol.
func (e *executable) readProtocol() (int, error) {
	if e.protocol != 0 {
		return e.protocol, nil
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
	var report struct {
		FabricProtocol int `json:"fabric_protocol"`
	}
	if err == nil {
		err = json.Unmarshal(output.Bytes(), &report)
	}
	if err != nil {
		return 0, fmt.Errorf("read the version of %s: %w", e.file.Name(), err)
	}
	e.protocol = report.FabricProtocol
	return e.protocol, nil
}

// checkSuccessor returns an error unless a process of next can join those of e.
func (e *executable) checkSuccessor(next *executable) error {
	if e.isSameFile(next) {
		return nil
	}
	nextProtocol, err := next.readProtocol()
	if err != nil {
		return err
	}
	// If e itself cannot run, next is the only chance.
	if protocol, err := e.readProtocol(); err == nil && protocol != nextProtocol {
		return fmt.Errorf("%s speaks fabric protocol %d, and the router speaks %d", next.file.Name(), nextProtocol, protocol)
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
