//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkWithdrawalsAfterRestart restarts the sessions of a router in which no route changes. The
// customer is sent 100 routes of a larger table, and the transit provider none.
func checkWithdrawalsAfterRestart(t *testing.T, hasNonstopRouting bool, restart func(*router)) {
	r := newRouter(t)
	r.setNonstopRouting(hasNonstopRouting)
	var withdrawnCounts [2]int
	transit := r.addSpeaker(64501, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCounts[0] += len(update.Withdrawn) }})
	customer := r.addSpeaker(64502, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCounts[1] += len(update.Withdrawn) }})
	table, exported := generatePrefixes(0, 10_000), generatePrefixes(10_000, 100)
	transit.sendRoutes = func() { transit.sendFullFeed(table) }
	transit.announcePrefixes(exported...)
	r.config["policies"] = fields{"to-customer": []fields{{"match": fields{"as_path": "^64501$"}, "action": "accept"}}}
	customer.neighbor["export"] = "to-customer"
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, len(table)+len(exported))
	waitForValue(t, "the customer's route count", customer.countRoutes, len(exported))
	r.waitUntilReady()
	transit.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	restart(r)
	waitUntil(t, defaultTimeout, "new sessions", func() bool {
		return transit.countOpens() > 1 && transit.isEstablished() && customer.countOpens() > 1 && customer.isEstablished()
	})
	time.Sleep(500 * time.Millisecond)
	transit.sendTable()
	for index, s := range []*speaker{transit, customer} {
		waitForValue(t, "the End-of-RIB count", s.countEndOfRIBs, 2)
		assertEqual(t, "the withdrawal count on "+s.port["name"].(string), readState(s, func(*speakerState) int { return withdrawnCounts[index] }), 0)
	}
}

func TestQuietRecoverySendsNoWithdrawal(t *testing.T) {
	t.Run("BothProcessorsKilled", func(t *testing.T) { checkWithdrawalsAfterRestart(t, true, (*router).killBothProcessors) })
	t.Run("SwitchoverWithoutNonstopRouting", func(t *testing.T) {
		checkWithdrawalsAfterRestart(t, false, func(r *router) { r.runCommand("switchover") })
	})
}

func TestQuietRecoverySendsNoWithdrawalControl(t *testing.T) {
	checkWithdrawalsAfterRestart(t, true, func(r *router) { r.runCommand("clear", "bgp", "all", "graceful") })
}

// checkWithdrawalsAfterExportCommit kills both processors, and with hasCommit widens the export
// policy of a customer that has yet to reconnect. Both policies pass the same 100 routes.
func checkWithdrawalsAfterExportCommit(t *testing.T, hasCommit bool) {
	r := newRouter(t)
	withdrawnCount := 0
	transit := r.addSpeaker(64501, speakerOptions{})
	customer := r.addSpeaker(64502, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCount += len(update.Withdrawn) }})
	transit.sendRoutes = func() { transit.sendFullFeed(generatePrefixes(0, 10_000)) }
	transit.announcePrefixes(generatePrefixes(10_000, 100)...)
	setExportPattern := func(pattern string) {
		r.config["policies"] = fields{"to-customer": []fields{{"match": fields{"as_path": pattern}, "action": "accept"}}}
	}
	setExportPattern("^64501$")
	customer.neighbor["export"] = "to-customer"
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, 10_100)
	r.waitUntilReady()
	customer.setOffline(true)
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
	waitForValue(t, "the path count", r.countPaths, 10_100)
	if hasCommit {
		setExportPattern("^(64501|64999)$")
		r.commitConfig()
	}
	customer.setOffline(false)
	waitForValue(t, "the End-of-RIB count", customer.countEndOfRIBs, 2)
	assertEqual(t, "the withdrawal count", readState(customer, func(*speakerState) int { return withdrawnCount }), 0)
}

func TestExportCommitBeforeReconnectionSendsNoWithdrawal(t *testing.T) {
	checkWithdrawalsAfterExportCommit(t, true)
}

func TestExportCommitBeforeReconnectionSendsNoWithdrawalControl(t *testing.T) {
	checkWithdrawalsAfterExportCommit(t, false)
}
