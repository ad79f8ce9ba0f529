package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
)

// The files in the directory of a process that are not its own state.
const (
	LogFileName = "log"
	PIDFileName = "pid"
)

// State holds credentials and passwords, so only its owner can read it.
const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// GetProcessDirectory returns the state directory of one process of a router.
func GetProcessDirectory(routerDirectory string, member fabric.Member) string {
	return filepath.Join(routerDirectory, member.String())
}

// LockDirectory makes this process the only user of directory until it exits or
// calls unlock. It takes a POSIX record lock, whose holder FindProcess can query
// without competing for it.
func LockDirectory(directory string) (unlock func(), err error) {
	file, err := os.OpenFile(filepath.Join(directory, PIDFileName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		if pid, isRunning := FindProcess(directory); isRunning {
			return nil, fmt.Errorf("state directory %s is in use by process %d", directory, pid)
		}
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	// The content only informs operators, so a full disk does not prevent the start.
	if file.Truncate(0) == nil {
		fmt.Fprintln(file, os.Getpid())
	}
	return func() { file.Close() }, nil
}

// FindProcess returns the process that has locked directory. That process itself
// must not call it, because closing the file would release its lock.
func FindProcess(directory string) (pid int, isRunning bool) {
	file, err := os.Open(filepath.Join(directory, PIDFileName))
	if err != nil {
		return 0, false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	// Pid is 0 for a holder in another PID namespace, which cannot be signaled.
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK || lock.Pid <= 0 {
		return 0, false
	}
	return int(lock.Pid), true
}

func getHoldPath(routerDirectory string, member fabric.Member) string {
	return filepath.Join(routerDirectory, "hold-"+member.String())
}

// Hold keeps member from being started until Release. It does not stop the process.
func Hold(routerDirectory string, member fabric.Member) error {
	return os.WriteFile(getHoldPath(routerDirectory, member), nil, fileMode)
}

// Release ends the Hold of member, if there is one.
func Release(routerDirectory string, member fabric.Member) error {
	if err := os.Remove(getHoldPath(routerDirectory, member)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func isHeld(routerDirectory string, member fabric.Member) bool {
	_, err := os.Stat(getHoldPath(routerDirectory, member))
	return err == nil
}
