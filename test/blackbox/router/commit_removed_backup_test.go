//go:build blackbox

package router

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkFailoverAfterBackupChange commits a costly policy that begins to accept the routes of a third feed. changeBackup
// edits the backup feed in the same commit. The best feed then withdraws. Either config has a route for every prefix.
func checkFailoverAfterBackupChange(t *testing.T, changeBackup func(backup *speaker)) {
	const tableSize = 20_000
	r := newUnindexedRouter(t)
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

// checkFailoverToFilteredFeed commits a costly policy that rejects the routes of the third best feed, and optionally
// removes the second best. The best feed then withdraws. Neither config selects a route of the third feed.
func checkFailoverToFilteredFeed(t *testing.T, removesBackup bool) {
	const tableSize = 20_000
	r := newUnindexedRouter(t)
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	best, backup, filtered := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{}), r.addSpeaker(64602, speakerOptions{})
	best.announcePrefixes(prefixes...)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 70000), prefixes...)
	filtered.sendRoutes = func() { filtered.sendFullFeed(prefixes) }
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 3*tableSize)
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	r.waitUntilReady()

	var leakCount atomic.Int64
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			if bytes.Contains(update.Attributes[wire.AttributeASPath].Value, encodeWords(routerAS, filtered.as)) {
				leakCount.Add(int64(len(update.Announced)))
			}
		}
	})
	r.config["policies"], filtered.neighbor["import"] = fields{"costly": buildCostlyTerms(2000)}, "costly"
	if removesBackup {
		backup.neighbor = nil
	}
	r.commitConfig()
	best.sendWithdrawals(prefixes)
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of the filtered feed's routes announced to the observer", leakCount.Load(), 0)
}

func TestFailoverToFilteredFeed(t *testing.T)        { checkFailoverToFilteredFeed(t, true) }
func TestFailoverToFilteredFeedControl(t *testing.T) { checkFailoverToFilteredFeed(t, false) }
