//go:build blackbox

package router

import (
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkFailoverAfterBackupChange commits a costly policy that begins to accept the routes of a third feed. changeBackup
// edits the backup feed in the same commit. The best feed then withdraws. Either config has a route for every prefix.
func checkFailoverAfterBackupChange(t *testing.T, changeBackup func(backup *speaker)) {
	const tableSize = 20_000
	r := newSerialRouter(t)
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	best, backup, successor := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{}), r.addSpeaker(64602, speakerOptions{})
	best.announcePrefixes(prefixes...)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 70000), prefixes...)
	successor.neighbor["import"], successor.sendRoutes = "reject", func() { successor.sendFullFeed(prefixes) }
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 3*tableSize)
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	r.waitUntilReady()

	r.config["policies"] = fields{"from-transit": append(buildCostlyTerms(getIntegerSetting("TERM_COUNT", 2000)), fields{"action": "accept"})}
	successor.neighbor["import"] = "from-transit"
	changeBackup(backup)
	r.commitConfig()
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		best.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv4, chunk))
	}
	time.Sleep(3 * time.Second)
	t.Logf("the observer has %d routes", observer.countRoutes())
	assertEqual(t, "the number of FIB entries", r.countFIBEntries(), tableSize)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestFailoverAfterBackupRemoval(t *testing.T) {
	checkFailoverAfterBackupChange(t, func(backup *speaker) { backup.neighbor = nil })
}

func TestFailoverAfterBackupPortIsDisabled(t *testing.T) {
	checkFailoverAfterBackupChange(t, func(backup *speaker) { backup.port["disabled"] = true })
}

func TestFailoverAfterBackupRemovalControl(t *testing.T) {
	checkFailoverAfterBackupChange(t, func(*speaker) {})
}
