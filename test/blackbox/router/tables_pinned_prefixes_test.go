//go:build blackbox

package router

import (
	"net/netip"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runLeakWithPin calls injectFault while the RIB has 3,500,000 leaked prefixes. The leak is then
// withdrawn, and the transit announces 2,000,000 other prefixes and withdraws one.
func runLeakWithPin(t *testing.T, injectFault func(r *router, activeSlot int)) {
	const leakedCount, tableCount = 3_500_000, 2_000_000
	r := newSerialRouter(t)
	leaker, transit, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	leaker.neighbor["export"], transit.neighbor["export"] = "reject", "reject"
	r.exportOnlyProbePrefix(observer)
	leaked, probePrefix := generatePrefixes(tableCount, leakedCount), netip.MustParsePrefix("198.51.100.0/24")
	transit.announcePrefixes(probePrefix)
	r.startRouter()
	observer.waitForRoute(probePrefix)
	leaker.sendFullTable(leaked)
	r.waitForPathCount(time.Minute, leakedCount+1)
	r.waitUntilIdle()
	injectFault(r, r.getRedundancy().Slot)
	leaker.sendWithdrawals(leaked)
	r.waitForPathCount(time.Minute, 1)

	startTime := time.Now()
	transit.sendGroups(generatePrefixes(0, tableCount), prefixesPerUpdate, func(int) wire.AttributeSet { return transit.buildAttributes(wire.AFIIPv4) })
	transit.withdrawPrefixes(probePrefix)
	pollCondition(time.Minute, func() bool { return observer.getRoute(probePrefix) == nil })
	t.Logf("the withdrawal took %v", time.Since(startTime))
	if delay := time.Since(startTime); delay > defaultTimeout {
		t.Errorf("the transit's withdrawal took %v, expected at most %v", delay, defaultTimeout)
	}
}

func TestPausedStandbyBlocksImport(t *testing.T) {
	runLeakWithPin(t, func(r *router, activeSlot int) {
		r.killProcesses(processorNames[1-activeSlot])
		for deadline := time.Now().Add(defaultTimeout); !r.hasGoroutineIn(activeSlot, "(*Copier)"); {
			if time.Now().After(deadline) {
				t.Fatalf("the goroutine profile did not show (*Copier) within %v", defaultTimeout)
			}
		}
		r.signalProcess(processorNames[1-activeSlot], syscall.SIGSTOP)
	})
}

// TestPausedStandbyBlocksImportControl pauses the standby after its copy.
func TestPausedStandbyBlocksImportControl(t *testing.T) {
	runLeakWithPin(t, func(r *router, activeSlot int) {
		r.waitUntilReady()
		r.signalProcess(processorNames[1-activeSlot], syscall.SIGSTOP)
	})
}

func TestStalledDumpBlocksImport(t *testing.T) {
	runLeakWithPin(t, func(r *router, activeSlot int) {
		response, err := r.sendAPIRequest(r.commandContext, activeSlot, "/v1/routes", nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
	})
}
