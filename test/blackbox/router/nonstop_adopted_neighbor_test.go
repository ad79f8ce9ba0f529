//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// checkTakeoverAfterAdoption lets a neighbor restart while the active processor is stopped, so that the successor adopts
// its paths. A second takeover comes before the neighbor has resent them. finishRestart must then remove all but keptCount.
func checkTakeoverAfterAdoption(t *testing.T, gracePeriod time.Duration, keptCount int, finishRestart func(restarter *speaker)) {
	r := newSerialFullRouter(t)
	r.setGracePeriod(gracePeriod)
	restarter, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	prefixes := generatePrefixes(0, 100)
	restarter.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilReady()

	first := r.getActiveProcessorName()
	r.signalProcessIfRunning(first, syscall.SIGSTOP)
	restarter.setOptions(func(options *speakerOptions) { options.isTableDeferred, options.hasRestartBit = true, true })
	restarter.disconnectSession()
	r.killProcesses(first)
	restarter.setOffline(false)
	waitUntil(t, defaultTimeout, "a successor", func() bool { return r.getActiveProcessorName() != first })
	waitUntil(t, defaultTimeout, "the protection of both sessions", func() bool {
		status := r.findActive()
		return r.getNeighbor(restarter).State == "Established" && status.Role == "active" && len(status.Unprotected) == 0
	})
	restarter.announcePrefixes(prefixes[0])

	second := r.getActiveProcessorName()
	r.killProcesses(second)
	waitUntil(t, defaultTimeout, "a second successor", func() bool { return r.getActiveProcessorName() != second })
	time.Sleep(time.Second)
	assertEqual(t, "the observer's deletion count", observer.countDeletions(), 0)
	restarter.withdrawPrefixes(prefixes[keptCount:][:1]...)
	finishRestart(restarter)
	waitUntil(t, gracePeriod+2*time.Second, "the sweep", func() bool { return observer.countRoutes() == keptCount })
	assertEqual(t, "the restarter's disconnect count", restarter.countDisconnects(), 1)
	assertEqual(t, "the observer's disconnect count", observer.countDisconnects(), 0)
}

func TestAdoptedNeighborContinuesUntilEndOfRIB(t *testing.T) {
	checkTakeoverAfterAdoption(t, time.Minute, 99, (*speaker).sendTable)
}

func TestAdoptedNeighborKeepsItsDeadline(t *testing.T) {
	checkTakeoverAfterAdoption(t, 20*time.Second, 1, func(*speaker) {})
}
