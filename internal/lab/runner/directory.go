package runner

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"nsfr/internal/supervisor"
)

// RunsDirectory holds the directories of the labs that were given none.
const RunsDirectory = "nsfr-runs"

// Names within a lab's directory.
const (
	// RoutersName holds one directory for each router. Only its owner can enter it.
	RoutersName = "routers"
	binaryName  = "nsfr"
	configName  = "router.yaml"
	logName     = supervisor.LogFileName
)

// CreateRunDirectory creates directory or, if that is empty, a new one under
// RunsDirectory for a run called name. It refuses a directory that holds a lab.
func CreateRunDirectory(directory, name string) (string, error) {
	if directory != "" {
		if _, err := os.Stat(filepath.Join(directory, RoutersName)); err == nil {
			return "", fmt.Errorf("directory %s already holds a lab: remove it or name another", directory)
		}
		return directory, os.MkdirAll(directory, 0o755)
	}
	if err := os.MkdirAll(RunsDirectory, 0o755); err != nil {
		return "", err
	}
	base := filepath.Join(RunsDirectory, name+time.Now().Format("-20060102-150405"))
	for directory, attempt := base, 2; ; directory, attempt = fmt.Sprintf("%s-%d", base, attempt), attempt+1 {
		if err := os.Mkdir(directory, 0o755); !errors.Is(err, os.ErrExist) {
			return directory, err
		}
	}
}

// createDirectory also copies the binary, so that a rebuild does not change a running lab.
func (l *Lab) createDirectory() error {
	directory, err := CreateRunDirectory(l.options.Directory, l.options.Name)
	if err != nil {
		return err
	}
	if l.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(l.Directory, RoutersName), 0o700); err != nil {
		return err
	}
	l.addCleanup(l.removeBinaries)
	return copyExecutable(cmp.Or(l.options.Binary, "/proc/self/exe"), l.getBinaryPath())
}

func (l *Lab) getBinaryPath() string { return filepath.Join(l.Directory, binaryName) }

func (l *Lab) removeBinaries() error {
	err := os.RemoveAll(l.getBinaryPath())
	for _, router := range l.Routers {
		err = errors.Join(err, os.RemoveAll(router.getBinaryPath()))
	}
	return err
}

// copyExecutable replaces destination atomically, since it may be running.
func copyExecutable(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	// A child forked during the write would hold the file open, and executing it would fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	temporary := destination + ".new"
	if err := os.WriteFile(temporary, content, 0o755); err != nil {
		return err
	}
	return os.Rename(temporary, destination)
}
