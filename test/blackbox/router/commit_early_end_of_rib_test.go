//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkCommitDuringRepairedTransfer restarts a paced neighbor gracefully. The best feed withdraws at the start of the
// transfer, so the backup's routes are sent as repairs. A commit follows before their end. Each prefix always has a route.
func checkCommitDuringRepairedTransfer(t *testing.T, hasFailover bool) {
	tableSize := getIntegerSetting("TABLE_SIZE", 50_000)
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	target, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	best, backup := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{})
	best.sendRoutes, backup.sendRoutes = func() { best.sendFullFeed(prefixes) }, func() { backup.sendFullFeed(prefixes) }
	best.neighbor["export"], backup.neighbor["export"] = "reject", "reject"
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*tableSize)
	waitForValue(t, "the route count", target.countRoutes, tableSize)
	target.port["bgp_bandwidth_mbps"] = float64(tableSize) / 100_000
	r.commitConfig()
	r.waitUntilReady()
	target.disconnectSession()
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	if hasFailover {
		best.sendWithdrawals(prefixes)
	}
	waitUntil(t, time.Minute, "two thirds of the transfer", func() bool { return target.countNonStaleRoutes() > tableSize*2/3 })

	r.config["policies"] = fields{"to-target": []fields{{"match": fields{"as_path": "_65000_"}, "action": "reject"}, {"action": "accept"}}}
	target.neighbor["export"] = "to-target"
	if termCount := getIntegerSetting("TERM_COUNT", 200); termCount > 0 {
		r.config["policies"].(fields)["from-backup"] = append(buildCostlyTerms(termCount), fields{"action": "accept"})
		backup.neighbor["import"] = "from-backup"
	}
	r.commitConfig()
	waitUntil(t, time.Minute, "the second End-of-RIB", func() bool { return target.countEndOfRIBs() > 1 })
	assertEqual(t, "the number of routes that the neighbor deleted at End-of-RIB", target.countDeletions(), 0)
}

func TestExportCommitDuringRepairedTransfer(t *testing.T) { checkCommitDuringRepairedTransfer(t, true) }
func TestExportCommitDuringRepairedTransferControl(t *testing.T) {
	checkCommitDuringRepairedTransfer(t, false)
}
