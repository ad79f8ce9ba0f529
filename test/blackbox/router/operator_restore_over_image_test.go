//go:build blackbox

package router

import (
	"syscall"
	"testing"
)

// runRestoreOverImage loses the state directory and follows the restore runbook with a current backup.
// With restoresImage, the router first starts from an older image of that directory, and commits nothing.
func runRestoreOverImage(t *testing.T, restoresImage bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	imagePath := r.copyDisk(".")
	for range 3 {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	r.commitOriginatedPrefix(thirdPrefix)
	backupPath := r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	if restoresImage {
		r.runShell(imagePath, `cp -a "$BACKUP"/. .`)
	}
	r.setOriginatedPrefix(firstPrefix)
	r.startSupervisor()
	r.waitUntilReady()
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, thirdPrefix)
}

func TestRestoreOverOlderImage(t *testing.T)        { runRestoreOverImage(t, true) }
func TestRestoreOverOlderImageControl(t *testing.T) { runRestoreOverImage(t, false) }
