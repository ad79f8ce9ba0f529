//go:build blackbox

package router

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// runRestoreOverImageOfEpoch starts from an older image of the state directory, and restores a current backup.
// The router has switched over switchoverCount times between the image and the backup.
func runRestoreOverImageOfEpoch(t *testing.T, switchoverCount int) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	imagePath := r.copyDisk(".")
	for range switchoverCount {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	r.commitOriginatedPrefix(thirdPrefix)
	backupPath := r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell(imagePath, `rm -r *; cp -a "$BACKUP"/. .`)
	r.startSupervisor()
	r.waitUntilReady()
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, thirdPrefix)
}

func TestRestoreOverImageOfSameEpoch(t *testing.T)        { runRestoreOverImageOfEpoch(t, 0) }
func TestRestoreOverImageOfSameEpochControl(t *testing.T) { runRestoreOverImageOfEpoch(t, 3) }

// runRestoreOfOutdatedBackup restores a backup that lacks the last commit. The status must give the reason for the refusal.
func runRestoreOfOutdatedBackup(t *testing.T, startsNewHistory bool) {
	r := newRouter(t)
	startEightCardRouter(r, 0)
	backupPath := r.copyDisk("processor-1")
	if startsNewHistory {
		r.startNewHistory()
	}
	r.commitOriginatedPrefix(thirdPrefix)
	r.restoreBackup(backupPath)
	if !pollCondition(5*time.Second, func() bool { return strings.Contains(r.describeCommand("show", "redundancy"), "Restore") }) {
		t.Errorf("the status does not mention the backup\n%s", r.describeCommand("show", "redundancy"))
	}
}

func TestOutdatedBackupIsReported(t *testing.T)        { runRestoreOfOutdatedBackup(t, false) }
func TestOutdatedBackupIsReportedControl(t *testing.T) { runRestoreOfOutdatedBackup(t, true) }

// runRestoreWithActiveDisk restores a backup after a new history. The runbook makes processor 1 active.
func runRestoreWithActiveDisk(t *testing.T, isFull bool) {
	r := newRouter(t)
	mountSmallDisk(t, r.getStatePath("processor-1"))
	startRouterWithHistory(r, 4, 0)
	backupPath := r.copyDisk("processor-0")
	r.setOriginatedPrefix(firstPrefix)
	r.startNewHistory()
	r.waitUntilReady()
	if isFull {
		fillSmallDisk(r.getStatePath("processor-1"))
	}
	r.restoreBackup(backupPath)
	if !pollCondition(5*time.Second, func() bool { return strings.Contains(r.describeCommand("show", "redundancy"), "Restore") }) {
		t.Errorf("the status does not mention the backup\n%s", r.describeCommand("show", "redundancy"))
	}
}

func TestBlockedRestoreIsReported(t *testing.T)        { runRestoreWithActiveDisk(t, true) }
func TestBlockedRestoreIsReportedControl(t *testing.T) { runRestoreWithActiveDisk(t, false) }
