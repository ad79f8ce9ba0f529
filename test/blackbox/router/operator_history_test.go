//go:build blackbox

package router

import (
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
)

// assertHistory waits for a ready router, and requires the output of `config history` and the prefix of the config.
func assertHistory(r *router, expectedHistory string, expectedPrefix netip.Prefix) {
	r.t.Helper()
	r.waitUntilReady()
	pollCondition(defaultTimeout, func() bool { return r.describeCommand("config", "history") == expectedHistory })
	assertEqual(r.t, "the config history", r.describeCommand("config", "history"), expectedHistory)
	if text := r.describeCommand("config", "show"); !strings.Contains(text, expectedPrefix.String()) {
		r.t.Errorf("the config lacks %v:\n%s", expectedPrefix, text)
	}
}

// runMigration upgrades the state of the release that binaryVariable names. It restarts
// the router when a minority has converted its votes, and again when the processors have not.
func runMigration(t *testing.T, binaryVariable string) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv(binaryVariable); r.binary == "" {
		t.Skipf("the environment variable %s is not set", binaryVariable)
	}
	startEightCardRouter(r, 1)
	r.commitOriginatedPrefix(thirdPrefix)
	history, backupPath := r.describeCommand("config", "history"), r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.binary = newBinary

	// A crash leaves each vote in either version. Restoring the files selects which were converted.
	for _, unconverted := range []string{"processor-* card-[0-4]", "processor-* card-[01]"} {
		r.runShell(backupPath, `[ -e "$BACKUP.all" ] || cp -a . "$BACKUP.all"`)
		r.startSupervisor()
		assertHistory(r, history, thirdPrefix)
		r.stopSupervisor(syscall.SIGTERM)
		r.runShell(backupPath, `rm history-id; for name in `+unconverted+`; do rm -r $name; cp -a "$BACKUP.all/$name" .; done`)
	}
	r.startSupervisor()
	assertHistory(r, history, thirdPrefix)
	if text := r.describeCommand("config", "show", "2"); !strings.Contains(text, secondPrefix.String()) {
		t.Errorf("revision 2 lacks %v:\n%s", secondPrefix, text)
	}

	// In a new history, that release's disk changes nothing, and its backup is restored.
	r.setOriginatedPrefix(firstPrefix)
	r.startNewHistory()
	r.waitUntilReady()
	newHistory := r.describeCommand("config", "history")
	r.replaceDisk("processor-1", backupPath)
	assertHistory(r, newHistory, firstPrefix)
	r.restoreBackup(backupPath)
	assertHistory(r, history, thirdPrefix)
}

func TestMigrationFromOldRelease(t *testing.T)      { runMigration(t, "NSFR_OLD_BINARY") }
func TestMigrationFromPreviousRelease(t *testing.T) { runMigration(t, "NSFR_PREVIOUS_BINARY") }
func TestMigrationFromLastRelease(t *testing.T)     { runMigration(t, "NSFR_LAST_BINARY") }

// assertFirstRevision requires a new history with the config file, which originates expected.
func assertFirstRevision(r *router, expected netip.Prefix) {
	r.t.Helper()
	r.waitUntilReady()
	assertEqual(r.t, "the config revision", r.getRedundancy().ConfigRevision, 1)
	assertHistory(r, r.describeCommand("config", "history"), expected)
}

// The new state directory of a renumbered router has one disk of the previous one at its first start.
func TestRenumberingWithUsedDisk(t *testing.T) {
	r := newRouter(t)
	startEightCardRouter(r, 1)
	for processName, routerID := range map[string]string{"card-7": "192.0.2.98", "processor-1": "192.0.2.99"} {
		diskPath := r.copyDisk(processName)
		r.stopSupervisor(syscall.SIGTERM)
		r.runShell(diskPath, `rm -r *; cp -a "$BACKUP" `+processName)
		r.config["router_id"] = routerID
		r.setOriginatedPrefix(thirdPrefix)
		r.startSupervisor()
		assertFirstRevision(r, thirdPrefix)
		r.commitOriginatedPrefix(secondPrefix)
	}
}

func TestNewHistoryWithReadOnlyCardDisk(t *testing.T) {
	r := newRouter(t)
	startEightCardRouter(r, 1)
	r.stopSupervisor(syscall.SIGTERM)
	makeWritable := makeReadOnly(t, r.getStatePath("card-0"))
	r.runShell("", "rm -r */redundancy startup-config.yaml || true")
	r.setOriginatedPrefix(thirdPrefix)
	r.startSupervisor()
	assertFirstRevision(r, thirdPrefix)
	waitUntil(t, defaultTimeout, "the route on card-0", func() bool { _, isInstalled := r.getFIB()[thirdPrefix]; return isInstalled })
	r.stopSupervisor(syscall.SIGTERM)
	makeWritable()
	r.startSupervisor()
	assertFirstRevision(r, thirdPrefix)
}

// All disks are lost while the supervisor runs.
func TestRestoreUnderTheSameSupervisor(t *testing.T) {
	r := newRouter(t)
	startEightCardRouter(r, 0)
	history, backupPath := r.describeCommand("config", "history"), r.copyDisk("processor-1")
	r.setOriginatedPrefix(thirdPrefix)
	r.writeConfig()
	r.runShell("", `for name in processor-* card-*; do touch hold-$name; done; kill -KILL $(cat */pid); sleep 1
		remove_live processor-* card-*; rm hold-*`)
	assertFirstRevision(r, thirdPrefix)
	r.restoreBackup(backupPath)
	assertHistory(r, history, secondPrefix)
}
