//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runSwitchoverAfterFilteredChanges has a customer that is sent only one source's routes, over a paced port. While it restarts,
// a table that it is never sent moves to another source if isTableMoved is set. After a switchover it must get no withdrawal.
func runSwitchoverAfterFilteredChanges(t *testing.T, isTableMoved bool) {
	r := newSerialRouter(t)
	r.setGracePeriod(time.Minute)
	withdrawnCount := 0
	first, second := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source := r.addSpeaker(64503, speakerOptions{})
	customer := r.addSpeaker(64504, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCount += len(update.Withdrawn) }})
	table, exported := generatePrefixes(0, 50_000), generatePrefixes(50_000, 20_000)
	first.announceRoutes(first.buildAttributes(wire.AFIIPv4, 174), table...)
	source.sendRoutes = func() { source.sendFullFeed(exported) }
	r.config["policies"] = fields{"to-customer": []fields{{"match": fields{"as_path": "^64503_"}, "action": "accept"}}}
	first.neighbor["export"], second.neighbor["export"], source.neighbor["export"] = "reject", "reject", "reject"
	customer.neighbor["export"], customer.port["bgp_bandwidth_mbps"] = "to-customer", 2
	r.startRouter()
	r.waitForPathCount(defaultTimeout, len(table)+len(exported))
	waitForValue(t, "the customer's route count", customer.countRoutes, len(exported))
	waitForValue(t, "the customer's End-of-RIB count", customer.countEndOfRIBs, 1)

	customer.disconnectSession()
	waitForValue(t, "the customer's state", func() string { return r.getNeighbor(customer).State }, "Restarting")
	if isTableMoved {
		second.announcePrefixes(table...)
		r.waitForPathCount(defaultTimeout, 2*len(table)+len(exported))
	}
	time.Sleep(time.Second)
	r.waitUntilReady()
	r.runCommand("switchover")
	time.Sleep(500 * time.Millisecond)
	customer.setOffline(false)
	waitUntil(t, defaultTimeout, "the second End-of-RIB", func() bool { return customer.countEndOfRIBs() > 1 })
	assertEqual(t, "the number of withdrawals of prefixes that were never advertised",
		readState(customer, func(*speakerState) int { return withdrawnCount }), 0)
}

func TestSwitchoverBesideAbsentNeighborWithdrawsNoFilteredRoute(t *testing.T) {
	runSwitchoverAfterFilteredChanges(t, true)
}

func TestSwitchoverBesideAbsentNeighborWithdrawsNoFilteredRouteControl(t *testing.T) {
	runSwitchoverAfterFilteredChanges(t, false)
}
