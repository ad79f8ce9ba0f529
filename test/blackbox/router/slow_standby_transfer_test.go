//go:build blackbox

package router

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestSlowStandbyExpiresRestartingNeighbor has a neighbor restart gracefully and resend its table at once, while the standby
// runs for 3 ms in each 200 ms. The active processor is healthy, so it must read End-of-RIB within the grace period.
func TestSlowStandbyExpiresRestartingNeighbor(t *testing.T) {
	runRestartBesideSlowStandby(t, 3*time.Millisecond)
}

// TestSlowStandbyExpiresRestartingNeighborControl does not throttle the standby.
func TestSlowStandbyExpiresRestartingNeighborControl(t *testing.T) { runRestartBesideSlowStandby(t, 0) }

// throttleProcess lets a process run for runTime in each period, until the test ends.
func (r *router) throttleProcess(processName string, runTime, period time.Duration) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		for ctx.Err() == nil {
			r.signalProcessIfRunning(processName, syscall.SIGSTOP)
			time.Sleep(period - runTime)
			r.signalProcessIfRunning(processName, syscall.SIGCONT)
			time.Sleep(runTime)
		}
	})
	r.t.Cleanup(func() { cancel(); task.Wait() })
}

// runRestartBesideSlowStandby throttles the standby unless runTime is 0.
func runRestartBesideSlowStandby(t *testing.T, runTime time.Duration) {
	const prefixCount, bestPathCount, gracePeriod = 1_000_000, 50_000, 10 * time.Second
	r := newSerialRouter(t)
	r.setGracePeriod(gracePeriod)
	feeds, receiver := r.addFeeds(2), r.addSpeaker(64502, speakerOptions{})
	restarter, prefixes := feeds[0], generatePrefixes(0, prefixCount)
	restarter.sendRoutes = func() {
		restarter.sendGroups(prefixes, 1, func(index int) wire.AttributeSet {
			return restarter.buildAttributes(wire.AFIIPv4, 3356, 174, uint32(100_000+index))
		})
	}
	// Only the last bestPathCount prefixes use the restarter, so its stale marks do not overflow the cards' journals.
	feeds[1].announcePrefixes(prefixes[:prefixCount-bestPathCount]...)
	r.startRouter()
	waitUntil(t, time.Minute, "the table at the receiver", func() bool { return receiver.countRoutes() == prefixCount })
	r.waitUntilIdleAndReady()
	if runTime > 0 {
		r.throttleProcess(processorNames[1-r.getRedundancy().Slot], runTime, 200*time.Millisecond)
	}

	restarter.disconnectSession()
	startTime := time.Now()
	waitUntil(t, defaultTimeout, "stale routes", func() bool { return r.getNeighbor(restarter).Families[0].StaleCount > 0 })
	restarter.setOffline(false)
	waitUntil(t, 2*gracePeriod, "no stale route", func() bool { return r.getNeighbor(restarter).Families[0].StaleCount == 0 })
	t.Logf("no route is stale after %v, and ready is %t", time.Since(startTime), r.getRedundancy().Ready)
	time.Sleep(time.Second)
	assertEqual(t, "the reason for a refused restart", r.getNeighbor(restarter).RestartRefusal, "")
	assertEqual(t, "the number of unchanged routes that were withdrawn from the receiver", receiver.countDeletions(), 0)
}
