//go:build blackbox

package router

import (
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkWithdrawalsOfUnexportedPrefixes restarts a quiet router gracefully. A neighbor whose export rejects every
// route must be sent no prefix. With hasOldRemovals, 4,000 prefixes have left the table before.
func checkWithdrawalsOfUnexportedPrefixes(t *testing.T, hasOldRemovals bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	source, filtered := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	var withdrawalCount atomic.Int64
	filtered.neighbor["export"] = "reject"
	filtered.options.onUpdate = func(update wire.UpdateMessage) { withdrawalCount.Add(int64(len(update.Withdrawn))) }
	source.announcePrefixes(generatePrefixes(0, 5000)...)
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, 5000)
	r.waitUntilReady()
	if hasOldRemovals {
		source.withdrawPrefixes(generatePrefixes(0, 4000)...)
		waitForValue(t, "the FIB size", r.countFIBEntries, 1000)
	}
	time.Sleep(3 * time.Second)
	for index := range 2 {
		r.forceTakeover()
		waitForValue(t, "the End-of-RIB count", filtered.countEndOfRIBs, index+2)
		assertEqual(t, "the count of withdrawn prefixes", withdrawalCount.Swap(0), 0)
	}
}

// A takeover sends no spurious withdrawal.
func TestQuietRecoveryAfterOldRemovals(t *testing.T) { checkWithdrawalsOfUnexportedPrefixes(t, true) }
func TestQuietRecoveryAfterOldRemovalsControl(t *testing.T) {
	checkWithdrawalsOfUnexportedPrefixes(t, false)
}

// checkWithdrawalBehindOldRemovals withdraws a live route when a paced target has reconnected after a takeover.
func checkWithdrawalBehindOldRemovals(t *testing.T, hasOldRemovals bool) {
	const removalCount = 4096
	r := newRouter(t)
	r.setNonstopRouting(false)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	live := generatePrefixes(removalCount, 1)
	source.announcePrefixes(live...)
	r.startRouter()
	if hasOldRemovals {
		source.announcePrefixes(generatePrefixes(0, removalCount)...)
		source.announcePrefixes(generateIPv6Prefixes(0, removalCount)...)
		waitForValue(t, "the route count", target.countRoutes, 2*removalCount+1)
		source.withdrawPrefixes(generatePrefixes(0, removalCount)...)
		source.withdrawPrefixes(generateIPv6Prefixes(0, removalCount)...)
	}
	waitForValue(t, "the route count", target.countRoutes, 1)
	target.port["bgp_bandwidth_mbps"] = 0.1
	r.commitConfig()
	r.waitUntilReady()
	r.killProcesses(r.getActiveProcessorName())
	waitUntil(t, defaultTimeout, "new sessions", func() bool {
		return source.countEndOfRIBs() > 1 && target.countOpens() > 1 && target.isEstablished()
	})
	startTime := time.Now()
	source.withdrawPrefixes(live...)
	target.waitForWithdrawal(live[0])
	if delay := time.Since(startTime); delay > time.Second {
		t.Errorf("the withdrawal took %v, expected at most 1s", delay)
	}
}

func TestWithdrawalBehindOldRemovals(t *testing.T)        { checkWithdrawalBehindOldRemovals(t, true) }
func TestWithdrawalBehindOldRemovalsControl(t *testing.T) { checkWithdrawalBehindOldRemovals(t, false) }
