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
// directory. The change proceeds without the lock after getBackupLockTimeout or an error.
func (n *Node) excludeBackups() (unlock func()) {
	directory, err := os.Open(n.found.directory)
	if err != nil {
		return func() {}
	}
	timeout := n.getBackupLockTimeout()
	deadline := time.Now().Add(timeout)
	for errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) && wait.Sleep(n.ctx, backupLockPollInterval) == nil {
		if time.Now().After(deadline) {
			n.logger.Warn("changing a directory that a backup has locked", "path", n.found.directory, "timeout", timeout)
			break
		}
	}
	return func() { directory.Close() }
}

// getBackupLockTimeout is at most a quarter of the time to a pending rollback, because a
// confirmation waits for the lock on each processor in turn and must precede that deadline.
func (n *Node) getBackupLockTimeout() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if remaining := time.Until(n.rollback.deadline); remaining > 0 {
		return min(backupLockTimeout, remaining/4)
	}
	return backupLockTimeout
}
