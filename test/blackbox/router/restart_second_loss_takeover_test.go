//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRoutesAfterSecondLoss lets a neighbor without the N bit lose its connection again before End-of-RIB, which deletes
// its stale routes (RFC 4724 section 4.2). They must not return with replaceActive.
func checkRoutesAfterSecondLoss(t *testing.T, replaceActive func(*router)) {
	const ipv4Count, ipv6Count = 50_000, 10
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	observer, source := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noNotificationBit: true})
	source.announcePrefixes(generatePrefixes(0, ipv4Count)...)
	source.announcePrefixes(generateIPv6Prefixes(0, ipv6Count)...)
	r.startRouter()
	for round := range 10 {
		waitForValue(t, "the observer's route count", observer.countRoutes, ipv4Count+ipv6Count)
		r.waitUntilReady()
		source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
		source.disconnectSession()
		time.Sleep(300 * time.Millisecond)
		source.setOffline(false)
		waitUntil(t, defaultTimeout, "the second connection", source.isEstablished)
		time.Sleep(300 * time.Millisecond)
		source.disconnectSession()
		waitForValue(t, "the observer's route count", observer.countRoutes, 0)
		r.waitUntilReady()
		replaceActive(r)
		if time.Sleep(500 * time.Millisecond); observer.countRoutes() > 0 {
			t.Fatalf("in round %d, %d deleted routes are advertised again and %d are in the FIB, expected 0", round, observer.countRoutes(), r.countFIBEntries())
		}
		source.setOptions(func(options *speakerOptions) { options.isTableDeferred, options.isOffline = false, false })
	}
}

// startSecondConnection returns a router whose source is about to have such a loss, which sweeps IPv4 first.
func startSecondConnection(t *testing.T) (r *router, observer, source *speaker) {
	const ipv4Count, ipv6Count = 200_000, 10
	r = newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	observer, source = r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noNotificationBit: true})
	source.announcePrefixes(generatePrefixes(0, ipv4Count)...)
	source.announcePrefixes(generateIPv6Prefixes(0, ipv6Count)...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, ipv4Count+ipv6Count)
	r.waitUntilReady()
	source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	source.disconnectSession()
	time.Sleep(300 * time.Millisecond)
	source.setOffline(false)
	waitUntil(t, defaultTimeout, "the second connection", source.isEstablished)
	time.Sleep(time.Second)
	return r, observer, source
}

// checkCrashInSecondLoss kills the active processor killDelay after that loss.
func checkCrashInSecondLoss(t *testing.T, killDelay time.Duration) {
	r, observer, source := startSecondConnection(t)
	activeName := r.getActiveProcessorName()
	source.disconnectSession()
	time.Sleep(killDelay)
	r.killProcesses(activeName)
	pollCondition(5*time.Second, func() bool { return observer.countRoutes() == 0 })
	assertEqual(t, "the observer's route count", observer.countRoutes(), 0)
}

func TestCrashInSecondLoss(t *testing.T)        { checkCrashInSecondLoss(t, 16*time.Millisecond) }
func TestCrashInSecondLossControl(t *testing.T) { checkCrashInSecondLoss(t, 2*time.Second) }

func TestLossOfBothProcessorsInSecondLoss(t *testing.T) {
	r, observer, source := startSecondConnection(t)
	source.disconnectSession()
	for deadline := time.Now().Add(defaultTimeout); observer.countDeletions() == 0 && time.Now().Before(deadline); {
		time.Sleep(100 * time.Microsecond)
	}
	r.killBothProcessors()
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
}

func TestSecondLossSurvivesSwitchover(t *testing.T) {
	checkRoutesAfterSecondLoss(t, func(r *router) { r.runCommand("switchover") })
}

func TestSecondLossSurvivesCrash(t *testing.T) {
	checkRoutesAfterSecondLoss(t, func(r *router) { r.killProcesses(r.getActiveProcessorName()) })
}

func TestSecondLossSurvivesSwitchoverControl(t *testing.T) {
	checkRoutesAfterSecondLoss(t, func(*router) {})
}
