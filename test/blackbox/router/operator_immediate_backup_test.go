//go:build blackbox

package router

import (
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// delayWrites blocks each open of path for writing until duration has passed, as a briefly slow disk would.
func delayWrites(t *testing.T, path string, duration time.Duration) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, defaultTimeout, "a read lease on "+path, func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		return err == nil
	})
	time.AfterFunc(duration, func() { file.Close() })
}

// runRestoreOfImmediateBackup copies the standby's redundancy directory backupDelay after the acknowledgment
// of a commit, during which the write of its vote takes up to 1 s. The whole state directory is then lost.
// Without delayWrites, about one in 200 backups of `nsfr config commit && cp -a` has the previous vote.
func runRestoreOfImmediateBackup(t *testing.T, backupDelay time.Duration) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	time.Sleep(time.Second)
	delayWrites(t, r.getStatePath("processor-1", "redundancy", "vote"), time.Second)
	r.commitOriginatedPrefix(thirdPrefix)
	time.Sleep(backupDelay)
	backupPath := t.TempDir()
	r.runShell(backupPath, `cp -a processor-1/redundancy "$BACKUP"`)
	time.Sleep(2 * time.Second)
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	r.setOriginatedPrefix(firstPrefix)
	r.startSupervisor()
	r.waitUntilReady()
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, thirdPrefix)
}

func TestRestoreOfImmediateBackup(t *testing.T)        { runRestoreOfImmediateBackup(t, 0) }
func TestRestoreOfImmediateBackupControl(t *testing.T) { runRestoreOfImmediateBackup(t, 2*time.Second) }
