//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkChangeUnderCostlyFilter changes, during a recovery, the attributes of routes that an export
// policy of termCount terms rejects before and after.
func checkChangeUnderCostlyFilter(t *testing.T, termCount int) {
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	withdrawnCount := 0
	transit, late := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	customer := r.addSpeaker(64502, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCount += len(update.Withdrawn) }})
	prefixes := generatePrefixes(0, 20_000)
	sendTable := func(as uint32) {
		transit.sendGroups(prefixes, 2, func(index int) wire.AttributeSet {
			return transit.buildAttributes(wire.AFIIPv4, as, 111112, 111113, 111114, uint32(100_000+index))
		})
	}
	transit.sendRoutes = func() { sendTable(111111) }
	r.config["policies"] = fields{"to-customer": append(buildCostlyTerms(termCount), fields{"action": "reject"})}
	customer.neighbor["export"] = "to-customer"
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, len(prefixes))
	r.waitUntilReady()
	late.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	r.killBothProcessors()
	waitUntil(t, time.Minute, "the resent table", func() bool {
		return r.findActive().StandbySynchronized && r.countPaths() == len(prefixes) && customer.countOpens() > 1
	})
	time.Sleep(3 * time.Second)
	sendTable(111110)
	time.Sleep(3 * time.Second)
	late.sendTable()
	waitUntil(t, time.Minute, "End-of-RIB", func() bool { return customer.countEndOfRIBs() == 2 })
	assertEqual(t, "the withdrawal count", readState(customer, func(*speakerState) int { return withdrawnCount }), 0)
}

func TestChangeUnderCostlyFilterSendsNoWithdrawal(t *testing.T) { checkChangeUnderCostlyFilter(t, 50) }
func TestChangeUnderCostlyFilterSendsNoWithdrawalControl(t *testing.T) {
	checkChangeUnderCostlyFilter(t, 0)
}
