package supervisor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/logqueue"
	"nsfr/internal/platform/release"
	"nsfr/internal/platform/statefile"
	"nsfr/internal/platform/wait"
)

// The files in the directory of a process that are not its own state.
const (
	LogFileName = logqueue.FileName
	PIDFileName = "pid"
)

// State holds credentials and passwords, so only its owner can read it.
const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// restoreInterval is how often a running process looks for deleted files that it can write again.
const restoreInterval = 2 * time.Second

// GetProcessDirectory returns the state directory of one process of a router.
func GetProcessDirectory(routerDirectory string, member fabric.Member) string {
	return filepath.Join(routerDirectory, member.String())
}

// LockDirectory makes this process the only user of directory until it exits or
// calls unlock. It creates the pid file as soon as that is possible, and again after its deletion,
// and repeats a write of it that has failed.
// Meanwhile the process's endpoints exclude a second one.
func LockDirectory(directory string) (unlock func(), err error) {
	file, err := lockPIDFile(directory)
	if err != nil && !errors.Is(err, errNoPIDFile) {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var current atomic.Pointer[os.File]
	current.Store(file)
	isWritten := file != nil && writePID(file) == nil
	go func() {
		// The locked descriptor may be read-only. Closing another one of the same file would release the lock.
		var writer *os.File
		for path := filepath.Join(directory, PIDFileName); wait.Sleep(ctx, restoreInterval) == nil; {
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || current.Load() == nil {
				if file, err := lockPIDFile(directory); err == nil {
					current.Swap(file).Close()
					writer.Close()
					writer, isWritten = nil, false
				}
			}
			if !isWritten && writer == nil && current.Load() != nil {
				writer, _ = os.OpenFile(path, os.O_WRONLY, 0) // The next round repeats a failed attempt.
			}
			isWritten = isWritten || writePID(writer) == nil
		}
		writer.Close()
		current.Load().Close() // unlock may have preceded a replacement.
	}()
	return func() {
		cancel()
		current.Load().Close()
	}, nil
}

var errNoPIDFile = errors.New("the pid file cannot be created")

// lockPIDFile also works on a read-only or full disk that has the file.
func lockPIDFile(directory string) (file *os.File, err error) {
	path := filepath.Join(directory, PIDFileName)
	file, writeError := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if writeError != nil {
		if file, err = os.Open(path); err != nil {
			if errors.Is(writeError, unix.EROFS) || errors.Is(writeError, unix.ENOSPC) || statefile.IsDamage(writeError) {
				return nil, fmt.Errorf("%w: %w", errNoPIDFile, writeError)
			}
			return nil, writeError
		}
	}
	// The first lock excludes others. The second has a holder that FindProcess can query.
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
	if err != nil {
		file.Close()
		if pid, isRunning := FindProcess(directory); isRunning {
			return nil, fmt.Errorf("state directory %s is in use by process %d", directory, pid)
		}
		return nil, fmt.Errorf("state directory %s is in use or cannot be locked: %w", directory, err)
	}
	return file, nil
}

// writePID informs operators. It overwrites the file in place, because a full disk may not return a freed block.
func writePID(file *os.File) error {
	size, err := file.WriteAt(fmt.Appendln(nil, os.Getpid()), 0)
	if err != nil {
		return err
	}
	return file.Truncate(int64(size))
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

// inspectionTimeout is how long a start waits for the disks of the processes.
const inspectionTimeout = 5 * time.Second

// processDirectory is what a starting supervisor finds in the directory of one process.
type processDirectory struct {
	member    fabric.Member
	path      string
	isRunning bool
	pid       int
	files     *StartupFiles // Nil if they are unreadable.
	vote      redundancy.Vote
	// readError is set if the vote is unknown, and may be intact.
	readError error
}

func (d processDirectory) hasProcess() bool { return d.isRunning }

func (d processDirectory) belongsToOtherRouter(files StartupFiles) bool {
	return d.files != nil && !bytes.Equal(d.files.Credentials.CertificatePEM, files.Credentials.CertificatePEM)
}

func inspectProcessDirectory(member fabric.Member, path string) processDirectory {
	directory := processDirectory{member: member, path: path}
	directory.pid, directory.isRunning = FindProcess(path)
	if files, err := LoadStartupFiles(path); err == nil {
		directory.files = &files
	}
	directory.vote, directory.readError = redundancy.ReadVote(path)
	return directory
}

// inspectProcessDirectories returns them in the order of their members. One whose disk hangs has only a readError.
func inspectProcessDirectories(routerDirectory string) (directories []processDirectory) {
	entries, _ := os.ReadDir(routerDirectory) // Reading the router's own files reports the error.
	var members []fabric.Member
	for _, entry := range entries {
		if member, err := fabric.ParseMember(entry.Name()); err == nil {
			path := filepath.Join(routerDirectory, entry.Name())
			members = append(members, member)
			directories = append(directories, processDirectory{member: member, path: path, readError: fmt.Errorf("%s was not read in %s", path, inspectionTimeout)})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	results := make(chan processDirectory, len(members))
	readRespondingDisks(ctx, routerDirectory, members, func(member fabric.Member) {
		results <- inspectProcessDirectory(member, GetProcessDirectory(routerDirectory, member))
	})
	for range members {
		select {
		case directory := <-results:
			directories[slices.Index(members, directory.member)] = directory
		case <-ctx.Done():
		}
	}
	slices.SortFunc(directories, func(a, b processDirectory) int { return cmp.Compare(a.member, b.member) })
	return directories
}

func getHoldPath(routerDirectory string, member fabric.Member) string {
	return release.GetHoldPath(routerDirectory, member.String())
}

// Hold keeps member from being started or replaced until Release. It does not stop the process.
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
