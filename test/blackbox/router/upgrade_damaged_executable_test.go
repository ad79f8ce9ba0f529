//go:build blackbox

package router

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// truncateStoredExecutable cuts the router's copy of the executable whose digest starts with digest to half of its size.
func (r *router) truncateStoredExecutable(digest string) {
	paths, _ := filepath.Glob(r.getStatePath("executables", digest+"*"))
	if len(paths) != 1 {
		r.t.Fatalf("the router stores %d executables with the digest %s, expected 1", len(paths), digest)
	}
	content, err := os.ReadFile(paths[0])
	if err != nil {
		r.t.Fatal(err)
	}
	installExecutable(r.t, paths[0], content[:len(content)/2])
}

// checkUpgradeAfterCheck lets `upgrade check` store an executable, whose copy is then damaged if isDamaged is set.
// The upgrade to the intact file must succeed.
func checkUpgradeAfterCheck(t *testing.T, isDamaged bool) {
	r := newSerialRouter(t)
	r.startRouter()
	path := filepath.Join(r.directory, "nsfr-next")
	digest := r.writeExecutableVariant(path, "next")
	r.runCommand("upgrade", "check", path)
	if isDamaged {
		r.truncateStoredExecutable(digest)
	}
	r.runCommand("upgrade", path)
	assertEqual(t, "the running executable", r.listRunningDigests(), digest)
}

func TestUpgradeReplacesDamagedCopy(t *testing.T)        { checkUpgradeAfterCheck(t, true) }
func TestUpgradeReplacesDamagedCopyControl(t *testing.T) { checkUpgradeAfterCheck(t, false) }

// checkRestartAfterUpgrade stops an upgraded router, and damages its stored executable if isDamaged is set.
// The installed executable is intact, so the router must start, or the supervisor must exit with an error.
func checkRestartAfterUpgrade(t *testing.T, isDamaged bool) {
	r := newSerialRouter(t)
	r.startRouter()
	path := filepath.Join(r.directory, "nsfr-next")
	digest := r.writeExecutableVariant(path, "next")
	r.runCommand("upgrade", path)
	r.stopSupervisor(syscall.SIGTERM)
	if isDamaged {
		r.truncateStoredExecutable(digest)
	}
	r.startSupervisor()
	if !pollCondition(10*time.Second, func() bool {
		_, err := r.tryCommand("show", "bgp", "summary")
		return err == nil || r.getSupervisor().hasExited()
	}) {
		_, err := r.tryCommand("upgrade", path)
		t.Errorf("the supervisor runs, but no processor does. Another upgrade has the result %v", err)
	}
}

func TestRestartWithDamagedStoredExecutable(t *testing.T)        { checkRestartAfterUpgrade(t, true) }
func TestRestartWithDamagedStoredExecutableControl(t *testing.T) { checkRestartAfterUpgrade(t, false) }
