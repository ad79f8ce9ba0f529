//go:build blackbox

package router

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// lockBackupDirectories takes the lock of the documented backup on each of names until the test ends.
func (r *router) lockBackupDirectories(names ...string) {
	for _, name := range names {
		directory, err := os.Open(r.getStatePath(name, "redundancy"))
		if err == nil {
			r.t.Cleanup(func() { directory.Close() })
			err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX)
		}
		if err != nil {
			r.t.Fatal(err)
		}
	}
}

// A confirmation that is sent 3 s before the deadline takes effect during a slow backup.
func TestConfirmationDuringSlowBackup(t *testing.T) {
	runConfirmationDuringBackup(t, processorNames[:]...)
}
func TestConfirmationDuringSlowBackupControl(t *testing.T) { runConfirmationDuringBackup(t) }

func runConfirmationDuringBackup(t *testing.T, lockedNames ...string) {
	r := newFullRouter(t)
	r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.waitUntilReady()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "4s")
	r.lockBackupDirectories(lockedNames...)
	time.Sleep(time.Second)
	if output, err := r.tryCommand("config", "confirm"); err != nil {
		t.Errorf("the confirmation 3 s before the deadline has failed: %v: %s", err, output)
	}
}
