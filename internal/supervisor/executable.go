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

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/release"
)

// A process that is respawned must be able to join the processes that still run. So each child keeps
// the executable of its last process open, which preserves that file through an installation. It changes to the
// selected one only if that passes the checks of an upgrade: for the fabric protocol, the state files and the config.
// A processor also keeps the executable before that, and returns to it if a later commit makes the current one fail.

// versionTimeout bounds the time that an executable may take to report its version.
const versionTimeout = 10 * time.Second

// executable is an open executable file. It can be run after its path has been replaced or deleted.
type executable struct {
	file *os.File
	// version is what the file has reported, or zero.
	version api.ExecutableVersion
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
	if e.version.Newest != 0 {
		return e.version.Versions, nil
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
		err = json.Unmarshal(output.Bytes(), &e.version)
	}
	if err != nil {
		return e.version.Versions, fmt.Errorf("read the version of %s: %w", e.file.Name(), err)
	}
	return e.version.Versions, nil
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

// checkState returns an error unless e can run on the state files and the config in the directory of the process.
func (c *child) checkState(e *executable) error {
	if _, err := e.readVersions(); err != nil {
		return err
	} else if err := e.version.CheckState(c.directory); err != nil || !c.member.IsProcessor() {
		return err
	}
	vote, _ := redundancy.ReadVote(c.directory) // The process reports an unreadable vote.
	text := redundancy.ReadStoredConfig(c.directory, vote)
	if text == nil {
		text = c.files.StartupConfig
	}
	if err := release.CheckConfig(context.Background(), e.getPath(), string(text)); err != nil {
		return fmt.Errorf("%s cannot run the committed config: %w", e.file.Name(), err)
	}
	return nil
}

// checkChange returns an error unless next may replace c.executable. A check that both fail, as
// for a committed config that the rules for a new one refuse, is no reason against next.
func (c *child) checkChange(next *executable) error {
	if err := c.executable.checkSuccessor(next); err != nil || c.executable.isSameFile(next) {
		return err
	}
	if err := c.checkState(next); err != nil && c.checkState(c.executable) == nil {
		return err
	}
	return nil
}

// restorePreviousExecutable follows a process that has failed soon after its start.
func (c *child) restorePreviousExecutable() {
	previous := c.previousExecutable
	if previous == nil {
		return
	}
	if err := c.checkState(c.executable); err != nil && c.executable.checkSuccessor(previous) == nil && c.checkState(previous) == nil {
		c.logger.Warn("the process returns to its previous release", "error", err)
		c.executable, c.previousExecutable = previous, c.executable
	}
}

// replaceExecutable takes ownership of next.
func (c *child) replaceExecutable(next *executable) {
	unused := c.executable
	if unused != nil && c.member.IsProcessor() && !unused.isSameFile(next) {
		unused, c.previousExecutable = c.previousExecutable, unused
	}
	if c.executable = next; unused != nil {
		unused.file.Close()
	}
}

// selectExecutable updates c.executable, and returns the path with which to start the next process.
func (c *child) selectExecutable() (path string, err error) {
	selectedPath := c.options.getReleases().GetSelectedPath()
	selected, err := openExecutable(selectedPath)
	switch {
	case c.executable == nil && err != nil:
		return "", err
	case c.executable == nil:
		c.executable, _ = openExecutable(c.options.Executable) // The way back, unless it has been removed.
	case err == nil:
		if err = c.checkChange(selected); err != nil {
			selected.file.Close()
		}
	}
	if err != nil {
		c.logger.Warn("the process keeps the running release, because the installed executable cannot join the router", "error", err)
		return c.executable.getPath(), nil
	}
	c.replaceExecutable(selected)
	return selectedPath, nil
}
