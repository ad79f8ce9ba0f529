//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkFilteredReceiverInRecovery kills both processors of a router whose paced customer is sent only 100 routes of a
// large table. change runs during the recovery, which a late neighbor prolongs, and alters none of those 100 routes.
func checkFilteredReceiverInRecovery(t *testing.T, change func(r *router, transit, customer *speaker)) {
	const gracePeriod = 30 * time.Second
	r := newSerialRouter(t)
	r.setGracePeriod(gracePeriod)
	withdrawnCount := 0
	transit, source, late := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	customer := r.addSpeaker(64504, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCount += len(update.Withdrawn) }})
	table, exported := generatePrefixes(0, filteredTableSize), generatePrefixes(filteredTableSize, 100)
	transit.sendRoutes = func() { transit.sendFullFeed(table) }
	source.announcePrefixes(exported...)
	r.config["policies"] = fields{"to-customer": []fields{{"match": fields{"as_path": "^64502$"}, "action": "accept"}}}
	transit.neighbor["export"], source.neighbor["export"], late.neighbor["export"], customer.neighbor["export"] = "reject", "reject", "reject", "to-customer"
	customer.port["bgp_bandwidth_mbps"] = 0.25
	r.startRouter()
	r.waitForPathCount(time.Minute, len(table)+len(exported))
	waitForValue(t, "the customer's route count", customer.countRoutes, len(exported))
	r.waitUntilReady()

	for _, s := range []*speaker{source, late} {
		s.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	crashTime := time.Now()
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && customer.countOpens() > 1 && source.countOpens() > 1 && late.countOpens() > 1
	})
	r.waitForPathCount(defaultTimeout, len(table))
	time.Sleep(time.Second)
	change(r, transit, customer)
	time.Sleep(time.Second)
	source.sendTable()
	late.sendTable()
	waitForValue(t, "the number of resent routes", customer.countNonStaleRoutes, len(exported))
	time.Sleep(time.Second)
	withdrawalTime := time.Now()
	source.withdrawPrefixes(exported[0])
	pollCondition(time.Minute, func() bool { return customer.getRoute(exported[0]) == nil })
	if delay := time.Since(withdrawalTime); delay > 2*time.Second {
		t.Errorf("the customer kept a withdrawn route for %v, expected less than 2 s", delay.Round(time.Second))
	}
	pollCondition(time.Minute, func() bool { return customer.countEndOfRIBs() > 1 })
	if delay := time.Since(crashTime); delay > gracePeriod {
		t.Errorf("End-of-RIB came %v after the crash, expected at most the grace period of %v", delay.Round(time.Second), gracePeriod)
	}
	assertEqual(t, "the number of withdrawals of prefixes that were never advertised", readState(customer, func(*speakerState) int { return withdrawnCount - 1 }), 0)
}

const filteredTableSize = 250_000

func TestExportCommitInRecoveryWithdrawsFilteredTable(t *testing.T) {
	checkFilteredReceiverInRecovery(t, func(r *router, _, _ *speaker) {
		r.config["policies"].(fields)["to-customer"] = []fields{{"match": fields{"as_path": "^(64502|64999)$"}, "action": "accept"}}
		r.commitConfig()
	})
}

func TestExportCommitInRecoveryWithdrawsFilteredTableControl(t *testing.T) {
	checkFilteredReceiverInRecovery(t, func(*router, *speaker, *speaker) {})
}

func TestAttributeChangeInRecoveryWithdrawsFilteredTable(t *testing.T) {
	checkFilteredReceiverInRecovery(t, func(_ *router, transit, _ *speaker) {
		transit.sendFullTable(generatePrefixes(0, filteredTableSize))
	})
}

func TestAttributeChangeInRecoveryWithdrawsFilteredTableControl(t *testing.T) {
	checkFilteredReceiverInRecovery(t, func(*router, *speaker, *speaker) {})
}
