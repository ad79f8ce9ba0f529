//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

const pacedTableSize = 50_000

// startPacedTarget starts a router whose target holds pacedTableSize routes and the returned extraCount
// ones, and needs about 10 s for another transfer.
func startPacedTarget(t *testing.T, extraCount int) (r *router, source, target *speaker, extra []netip.Prefix) {
	r = newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target = r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.sendRoutes = func() { source.sendFullTable(generatePrefixes(0, pacedTableSize)) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, pacedTableSize)
	extra = generatePrefixes(pacedTableSize, extraCount)
	source.announcePrefixes(extra...)
	waitForValue(t, "the route count", target.countRoutes, pacedTableSize+extraCount)
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()
	return r, source, target, extra
}

// assertWithdrawnBeforeEndOfRIB expects that the target loses the extra routes of startPacedTarget during its second transfer.
func assertWithdrawnBeforeEndOfRIB(t *testing.T, target *speaker, extra []netip.Prefix) {
	waitUntil(t, time.Minute, "the removal of the routes", func() bool {
		return target.getRoute(extra[0]) == nil && target.getRoute(extra[len(extra)-1]) == nil && target.countRoutes() <= pacedTableSize+1
	})
	assertEqual(t, "the End-of-RIB count at the removal", target.countEndOfRIBs(), 1)
	assertEqual(t, "the deletion count", target.countDeletions(), len(extra))
}

// checkLostWithdrawals ends the target's connection after the router has sent it withdrawalCount withdrawals, which it has not read.
func checkLostWithdrawals(t *testing.T, withdrawalCount int, isLost bool, crash func(*router)) {
	r, source, target, extra := startPacedTarget(t, withdrawalCount)
	target.setOptions(func(options *speakerOptions) { options.isReadPaused = isLost })
	source.announcePrefixes(generatePrefixes(2*pacedTableSize, 1)...) // It ends a read that has begun.
	waitForAdvertisedCount := func(count int) {
		waitForValue(t, "the advertised count", func() int { return r.getNeighbor(target).Families[0].AdvertisedCount }, count)
		time.Sleep(500 * time.Millisecond)
	}
	waitForAdvertisedCount(pacedTableSize + withdrawalCount + 1)
	source.withdrawPrefixes(extra...)
	waitForAdvertisedCount(pacedTableSize + 1)
	if target.disconnectSession(); crash != nil {
		crash(r)
	}
	target.setOptions(func(options *speakerOptions) { options.isReadPaused, options.isOffline = false, false })
	assertWithdrawnBeforeEndOfRIB(t, target, extra)
}

func TestLostWithdrawalIsRepeated(t *testing.T)        { checkLostWithdrawals(t, 10, true, nil) }
func TestLostWithdrawalIsRepeatedControl(t *testing.T) { checkLostWithdrawals(t, 10, false, nil) }
func TestManyLostWithdrawalsAreRepeated(t *testing.T)  { checkLostWithdrawals(t, 6000, true, nil) }

func TestLostWithdrawalIsRepeatedAfterCrash(t *testing.T) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) { checkLostWithdrawals(t, 10, true, crash) })
}

// checkRejectionOfRetainedRoutes commits an export policy that rejects routes which the target retains, after endConnection.
func checkRejectionOfRetainedRoutes(t *testing.T, endConnection func(*router, *speaker)) {
	r, _, target, extra := startPacedTarget(t, 10)
	endConnection(r, target)
	r.config["prefix_lists"] = fields{"extra": extra}
	r.config["policies"] = fields{"out": []fields{{"match": fields{"prefix_list": "extra"}, "action": "reject"}, {"action": "accept"}}}
	target.neighbor["export"] = "out"
	r.commitConfig()
	target.setOffline(false)
	assertWithdrawnBeforeEndOfRIB(t, target, extra)
}

func TestRejectedRetainedRouteIsWithdrawn(t *testing.T) {
	t.Run("NeighborRestarts", func(t *testing.T) {
		checkRejectionOfRetainedRoutes(t, func(r *router, target *speaker) {
			target.disconnectSession()
			waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(target).State }, "Restarting")
		})
	})
	t.Run("BothProcessorsKilled", func(t *testing.T) {
		checkRejectionOfRetainedRoutes(t, func(r *router, target *speaker) {
			target.setOffline(true)
			r.killBothProcessors()
			waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
		})
	})
}

func TestRejectedRetainedRouteIsWithdrawnControl(t *testing.T) {
	checkRejectionOfRetainedRoutes(t, func(*router, *speaker) {})
}
