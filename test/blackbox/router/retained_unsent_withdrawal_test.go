//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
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

// The prefixes stay in the FIB, and their source resends them as the lost processors last had them.
func TestUnsentNoExportAfterLossOfBothProcessors(t *testing.T) {
	const noExport = 0xffffff01
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	silent := r.addSpeaker(64503, speakerOptions{})
	prefixes := generatePrefixes(0, 10)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	r.waitUntilReady()
	target.disconnectSession()
	waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(target).State }, "Restarting")
	attributes := source.buildAttributes(wire.AFIIPv4)
	attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(noExport)}
	source.announceRoutes(attributes, prefixes...)
	waitForValue(t, "the route count of a connected neighbor", silent.countRoutes, 0)
	silent.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	r.killBothProcessors()
	target.setOffline(false)
	waitUntil(t, 20*time.Second, "the withdrawals", func() bool { return target.countRoutes() == 0 })
	assertEqual(t, "the End-of-RIB count at the withdrawals", target.countEndOfRIBs(), 1)
}
