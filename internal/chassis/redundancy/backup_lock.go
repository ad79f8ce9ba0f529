package redundancy

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/wait"
)

const (
	// backupLockTimeout keeps a backup that hangs from blocking a commit. It is below diskStallTimeout.
	backupLockTimeout      = 2 * time.Second
	backupLockPollInterval = time.Millisecond
)

// excludeBackups must precede each removal or renaming of a file in a running processor's directory,
// which fails a copy that has already listed that file. A backup holds an exclusive flock(2) on the
// directory. The change proceeds without the lock after backupLockTimeout or an error.
func (n *Node) excludeBackups() (unlock func()) {
	directory, err := os.Open(n.found.directory)
	if err != nil {
		return func() {}
	}
	deadline := time.Now().Add(backupLockTimeout)
	for errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) && wait.Sleep(n.ctx, backupLockPollInterval) == nil {
		if time.Now().After(deadline) {
			n.logger.Warn("changing a directory that a backup has locked", "path", n.found.directory, "timeout", backupLockTimeout)
			break
		}
	}
	return func() { directory.Close() }
}
