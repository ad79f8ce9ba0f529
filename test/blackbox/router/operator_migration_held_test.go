//go:build blackbox

package router

import (
	"os"
	"syscall"
	"testing"
)

// stopPreviousRelease leaves the state of the previous release in its second config history,
// and returns a standby's disk of the first.
func stopPreviousRelease(t *testing.T) (*router, *speaker, string) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv("NSFR_PREVIOUS_BINARY"); r.binary == "" {
		t.Skip("the environment variable NSFR_PREVIOUS_BINARY is not set")
	}
	s := startEightCardRouter(r, 3)
	diskPath := r.copyDisk("processor-1")
	r.startNewHistory()
	r.commitOriginatedPrefix(thirdPrefix)
	r.stopSupervisor(syscall.SIGTERM)
	r.binary = newBinary
	return r, s, diskPath
}

func TestOldDiskAtMigration(t *testing.T) {
	r, s, diskPath := stopPreviousRelease(t)
	r.runShell(diskPath, `rm -r processor-1; cp -a "$BACKUP" processor-1`)
	r.startSupervisor()
	assertRunningConfig(r, s, thirdPrefix)
}

// runOldDiskAfterMigration upgrades a router whose standby is held. After the nine other processes
// have converted their votes, the standby returns with a disk of an earlier config history.
func runOldDiskAfterMigration(t *testing.T, restartsRouter bool) {
	r, s, diskPath := stopPreviousRelease(t)
	r.setHeld(true, "processor-1")
	r.startSupervisor()
	assertRunningConfig(r, s, thirdPrefix)
	if restartsRouter {
		r.stopSupervisor(syscall.SIGTERM)
		r.startSupervisor()
	}
	r.runShell(diskPath, `remove_live processor-1; cp -a "$BACKUP" processor-1; rm hold-processor-1`)
	assertRunningConfig(r, s, thirdPrefix)
}

func TestOldDiskAfterMigration(t *testing.T)        { runOldDiskAfterMigration(t, false) }
func TestOldDiskAfterMigrationControl(t *testing.T) { runOldDiskAfterMigration(t, true) }
