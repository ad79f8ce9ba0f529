//go:build blackbox

package router

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkCustomerReturnsWithFilter takes a customer without a filter out of service. One commit then returns it with
// an import policy that rejects its routes, and gives a transit a costly policy. Neither config accepts a route of the customer.
func checkCustomerReturnsWithFilter(t *testing.T, setInService func(customer *speaker, isInService bool)) {
	const tableSize, customerAS = 20_000, 64501
	r := newUnindexedRouter(t)
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	transit, customer := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(customerAS, speakerOptions{})
	transit.sendRoutes = func() { transit.sendFullFeed(prefixes) }
	customer.neighbor["export"] = "reject"
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	r.waitUntilReady()
	setInService(customer, false)
	r.commitConfig()
	waitForValue(t, "the customer's disconnect count", customer.countDisconnects, 1)
	customer.announcePrefixes(prefixes...)
	r.waitUntilReady()
	time.Sleep(time.Second)

	var leakCount atomic.Int64
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			if bytes.HasSuffix(update.Attributes[wire.AttributeASPath].Value, wire.NetworkOrder.AppendUint32(nil, customerAS)) {
				leakCount.Add(int64(len(update.Announced)))
			}
		}
	})
	r.config["policies"] = fields{"from-transit": append(buildCostlyTerms(getIntegerSetting("TERM_COUNT", 2000)), fields{"action": "accept"})}
	transit.neighbor["import"], customer.neighbor["import"] = "from-transit", "reject"
	setInService(customer, true)
	r.commitConfig()
	waitForValue(t, "the path count", r.countPaths, 2*tableSize)
	time.Sleep(2 * time.Second)
	entryCount := 0
	for _, port := range r.getFIB() {
		if port == customer.port["name"] {
			entryCount++
		}
	}
	assertEqual(t, "the number of FIB entries with the customer's port", entryCount, 0)
	assertEqual(t, "the number of the customer's routes announced to the observer", leakCount.Load(), 0)
}

func TestEnabledPortFollowsNewImportPolicy(t *testing.T) {
	checkCustomerReturnsWithFilter(t, func(customer *speaker, isInService bool) { customer.port["disabled"] = !isInService })
}

func TestEnabledPortFollowsNewImportPolicyControl(t *testing.T) {
	checkCustomerReturnsWithFilter(t, func(customer *speaker, isInService bool) { customer.isPortOmitted = !isInService })
}
