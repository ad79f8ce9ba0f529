//go:build blackbox

package router

import (
	"testing"
)

// checkUnsentWithdrawals withdraws routes that the target retains without a connection, so that no withdrawal reaches its card.
func checkUnsentWithdrawals(t *testing.T, hasNonstopRouting bool, crash func(*router)) {
	r, source, target, extra := startPacedTarget(t, 10)
	if !hasNonstopRouting {
		r.setNonstopRouting(false)
		r.commitConfig()
		r.waitUntilReady()
	}
	target.disconnectSession()
	waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(target).State }, "Restarting")
	source.withdrawPrefixes(extra...)
	waitForValue(t, "the FIB size", r.countFIBEntries, pacedTableSize)
	crash(r)
	target.setOffline(false)
	assertWithdrawnBeforeEndOfRIB(t, target, extra)
}

func TestUnsentWithdrawalAfterLossOfBothProcessors(t *testing.T) {
	checkUnsentWithdrawals(t, true, (*router).killBothProcessors)
}

func TestUnsentWithdrawalAfterLossOfBothProcessorsControl(t *testing.T) {
	checkUnsentWithdrawals(t, true, func(*router) {})
}

func TestUnsentWithdrawalWithoutNonstopRouting(t *testing.T) {
	checkUnsentWithdrawals(t, false, (*router).killBothProcessors)
}

func TestUnsentWithdrawalWithoutNonstopRoutingControl(t *testing.T) {
	checkUnsentWithdrawals(t, false, func(*router) {})
}
