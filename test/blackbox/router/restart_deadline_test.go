//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runResentRoutesScenario restarts a neighbor that resends 1,000 of its 1,100 routes and defers End-of-RIB.
// injectFault runs faultLeadTime before the neighbor's deadline.
func runResentRoutesScenario(t *testing.T, faultLeadTime time.Duration, injectFault func(r *router, activeName string, source *speaker)) {
	const gracePeriod = 8 * time.Second
	r := newRouter(t)
	r.useHeartbeatTimeout()
	r.setGracePeriod(gracePeriod)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	resent, omitted := generatePrefixes(0, 1000), generatePrefixes(1000, 100)
	source.announcePrefixes(resent...)
	source.announcePrefixes(omitted...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 1100)
	r.waitUntilReady()
	activeName := r.getActiveProcessorName()
	probes := r.startProber(observer, 2*time.Millisecond, resent[0])

	source.disconnectSession()
	deadline := time.Now().Add(gracePeriod)
	source.setOptions(func(options *speakerOptions) {
		options.hasRestartBit, options.isOffline = true, false
		options.onEstablished = func() {
			for index := 0; index < len(resent); index += 100 {
				time.Sleep(200 * time.Millisecond)
				source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv4), resent[len(resent)-100-index:][:100]))
			}
		}
	})
	waitForValue(t, "the stale route count", func() int { return r.getNeighbor(source).Families[0].StaleCount }, len(omitted))
	time.Sleep(time.Until(deadline.Add(-faultLeadTime)))
	injectFault(r, activeName, source)
	time.Sleep(time.Until(deadline.Add(5 * time.Second)))

	probes.stopProbes()
	flow := probes.getStatistics(resent[0])
	assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), len(omitted))
	if flow.receivedCount != flow.sentCount {
		t.Errorf("%d of %d probes for a resent route were lost, with a gap of %v", flow.sentCount-flow.receivedCount, flow.sentCount, flow.maxGap)
	}
}

func TestDeadlineSparesResentRoutesAfterPause(t *testing.T) {
	runResentRoutesScenario(t, 500*time.Millisecond, func(r *router, activeName string, _ *speaker) {
		pid := r.signalProcess(activeName, syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		syscall.Kill(pid, syscall.SIGCONT)
	})
}

func killAndDelayReconnection(r *router, activeName string, source *speaker) {
	source.setOffline(true)
	r.killProcesses(activeName)
	time.Sleep(2 * time.Second)
	source.setOffline(false)
}

func TestDeadlineSparesResentRoutesAfterCrash(t *testing.T) {
	runResentRoutesScenario(t, 1500*time.Millisecond, killAndDelayReconnection)
}

// The neighbor reconnects 0.5 s before the deadline, and has not resent most routes again when it passes.
func TestDeadlineSparesResentRoutesControl(t *testing.T) {
	runResentRoutesScenario(t, 2600*time.Millisecond, killAndDelayReconnection)
}

// runPausedCardScenario kills both processors for outageDuration, while the unused card 2 is paused for
// pauseDuration. The source of the routes never reconnects.
func runPausedCardScenario(t *testing.T, pauseDuration, outageDuration time.Duration) {
	runOutageWithPausedCard(t, "card-2", pauseDuration, outageDuration)
}

// The probes enter on card 1, and no processor returns before its own deadline.
func TestPausedIngressCardWithoutProcessor(t *testing.T) {
	runOutageWithPausedCard(t, "card-1", 5*time.Second, 16*time.Second)
}

func runOutageWithPausedCard(t *testing.T, cardName string, pauseDuration, outageDuration time.Duration) {
	const gracePeriod = 10 * time.Second
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilReady()
	time.Sleep(time.Second)
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])

	r.setHeld(true, processorNames[:]...)
	source.setOffline(true)
	if pauseDuration > 0 {
		pid := r.signalProcess(cardName, syscall.SIGSTOP)
		defer time.AfterFunc(pauseDuration, func() { syscall.Kill(pid, syscall.SIGCONT) }).Stop()
		time.Sleep(50 * time.Millisecond)
	}
	r.killBothProcessors()
	deadline := time.Now().Add(gracePeriod)
	time.Sleep(outageDuration)
	t.Logf("card 0 has %d routes when the processors start", r.countFIBEntries())
	r.setHeld(false, processorNames[:]...)
	time.Sleep(time.Until(deadline.Add(pauseDuration + 6*time.Second)))

	flow := probes.getStatistics(prefixes[0])
	if excess := flow.lastReceiveTime.Sub(deadline); excess > 2*time.Second {
		t.Errorf("a stale route forwarded a probe %v after its deadline (longest gap before that: %v), expected at most 2s", excess, flow.maxGap)
	}
}

func TestPausedCardReinstallsNoExpiredRoutes(t *testing.T) {
	runPausedCardScenario(t, 12*time.Second, 13*time.Second)
}

func TestPausedCardMovesNoDeadline(t *testing.T) {
	runPausedCardScenario(t, 5*time.Second, 6*time.Second)
}

func TestPausedCardReinstallsNoExpiredRoutesControl(t *testing.T) {
	runPausedCardScenario(t, 0, 13*time.Second)
}

func TestPausedCardMovesNoDeadlineControl(t *testing.T) { runPausedCardScenario(t, 0, 6*time.Second) }

// runSequentialFamiliesScenario crashes the router. The neighbor then sends IPv4 for 5 s, and IPv6 after it.
func runSequentialFamiliesScenario(t *testing.T, options speakerOptions) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) {
		r := newRouter(t)
		r.setGracePeriod(120 * time.Second)
		r.setNonstopRouting(false)
		source, observer := r.addSpeaker(64501, options), r.addSpeaker(64502, speakerOptions{})
		ipv4Prefixes, ipv6Prefixes := generatePrefixes(0, 20000), generateIPv6Prefixes(0, 300)
		source.announcePrefixes(ipv4Prefixes...)
		source.announcePrefixes(ipv6Prefixes...)
		r.startRouter()
		waitForValue(t, "the observer's route count", observer.countRoutes, 20300)
		previous := r.waitForStandby(redundancyStatus{})
		probes := r.startProber(observer, 10*time.Millisecond, ipv4Prefixes[19999], ipv6Prefixes[0])
		source.setOptions(func(options *speakerOptions) {
			options.onEstablished = func() {
				for index := 0; index < len(ipv4Prefixes); index += 400 {
					source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv4), ipv4Prefixes[index:][:400]))
					time.Sleep(100 * time.Millisecond)
				}
				source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv6), ipv6Prefixes))
				source.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv4, nil))
				source.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv6, nil))
			}
		})
		crash(r)
		time.Sleep(8 * time.Second)
		r.waitForStandby(previous)
		probes.stopProbes()
		assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), 0)
		for _, flow := range []flowStatistics{probes.getStatistics(ipv4Prefixes[19999]), probes.getStatistics(ipv6Prefixes[0])} {
			if flow.receivedCount != flow.sentCount {
				t.Errorf("%d of %d probes were lost, with a gap of %v", flow.sentCount-flow.receivedCount, flow.sentCount, flow.maxGap)
			}
		}
	})
}

func TestIPv6RoutesOutlastIPv4Transfer(t *testing.T) {
	runSequentialFamiliesScenario(t, speakerOptions{noGracefulRestart: true})
}

func TestIPv6RoutesOutlastIPv4TransferControl(t *testing.T) {
	runSequentialFamiliesScenario(t, speakerOptions{})
}

func TestDeadlineSparesResentRoutesAfterPauseWithSilenceTimeout(t *testing.T) {
	TestDeadlineSparesResentRoutesAfterPause(t)
}

func TestDeadlineSparesResentRoutesAfterCrashWithSilenceTimeout(t *testing.T) {
	TestDeadlineSparesResentRoutesAfterCrash(t)
}
