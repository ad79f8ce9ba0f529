//go:build blackbox

package router

import (
	"os"
	"syscall"
	"testing"
)

// runBootOnFullDisk creates the state with the executable that binaryVariable names, fills
// the state disk, and starts the current release. The router must run its committed config.
func runBootOnFullDisk(t *testing.T, binaryVariable string) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv(binaryVariable); r.binary == "" {
		t.Skipf("the environment variable %s is not set", binaryVariable)
	}
	mountSmallDisk(t, r.getStatePath())
	s := startRouterWithHistory(r, defaultCardCount, 0)
	r.stopSupervisor(syscall.SIGTERM)
	fillSmallDisk(r.getStatePath())
	r.binary = newBinary
	r.startSupervisor()
	assertRunningConfig(r, s, secondPrefix)
}

func TestUpgradeOnFullDisk(t *testing.T)        { runBootOnFullDisk(t, "NSFR_PREVIOUS_BINARY") }
func TestUpgradeOnFullDiskControl(t *testing.T) { runBootOnFullDisk(t, "NSFR_BINARY") }
