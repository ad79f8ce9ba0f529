//go:build blackbox

package router

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// runNeighborCrashScenario crashes a neighbor without the C bit, so that TCP closes 150 ms before BFD fails.
// The active processor is paused for pauseDuration from 20 ms before the crash.
func runNeighborCrashScenario(t *testing.T, pauseDuration time.Duration, stopsBFD bool) {
	r := newRouter(t)
	r.useHeartbeatTimeout()
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true}), r.addSpeaker(64502, speakerOptions{})
	bfd := source.addBFDPeer(50 * time.Millisecond)
	bfd.setMultiplier(3)
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	r.waitUntilReady()
	activeName := r.getActiveProcessorName()
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])

	if pauseDuration > 0 {
		pid := r.signalProcess(activeName, syscall.SIGSTOP)
		time.AfterFunc(pauseDuration, func() { syscall.Kill(pid, syscall.SIGCONT) })
	}
	time.Sleep(20 * time.Millisecond)
	source.disconnectSession()
	if stopsBFD {
		bfd.setStopped(true)
	}
	time.Sleep(3 * time.Second)
	if stopsBFD {
		bfd.setStopped(false)
	}
	source.setOptions(func(options *speakerOptions) { options.hasRestartBit, options.isOffline = true, false })
	time.Sleep(4 * time.Second)

	probes.stopProbes()
	assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), 0)
	if flow := probes.getStatistics(prefixes[0]); flow.receivedCount != flow.sentCount {
		t.Errorf("%d of %d probes were lost, with a gap of %v; restart refusal: %q",
			flow.sentCount-flow.receivedCount, flow.sentCount, flow.maxGap, r.getNeighbor(source).RestartRefusal)
	}
}

func TestNeighborRestartDuringTakeover(t *testing.T) {
	runNeighborCrashScenario(t, 2*time.Second, true)
}

func TestNeighborRestartDuringShortPause(t *testing.T) {
	runNeighborCrashScenario(t, 300*time.Millisecond, true)
}

func TestNeighborRestartWithoutPauseControl(t *testing.T) { runNeighborCrashScenario(t, 0, true) }

func TestNeighborRestartWithBFDUpControl(t *testing.T) {
	runNeighborCrashScenario(t, 2*time.Second, false)
}

// runMultiplierScenario commits bfd.multiplier: 3 for 8 ports that have initialMultiplier, one port at a time.
// A further port of the same card has the final timers from the start.
func runMultiplierScenario(t *testing.T, initialMultiplier int) {
	const portCount = 9
	r := newRouter(t)
	var peers []*bfdPeer
	for index := range portCount {
		s := r.addSpeaker(uint32(64501+index), speakerOptions{})
		peers = append(peers, s.addBFDPeer(time.Second))
		s.port["card"], s.port["bfd"].(fields)["multiplier"] = 0, initialMultiplier
	}
	r.speakers[0].port["bfd"].(fields)["multiplier"] = 3
	r.startRouter()
	time.Sleep(30 * time.Second)
	countFailures := func() (count int) {
		for _, peer := range peers {
			count += peer.getState().failureCount
		}
		return count
	}
	assertEqual(t, "the number of BFD failures before the commits", countFailures(), 0)
	for _, s := range r.speakers[1:] {
		s.port["bfd"].(fields)["multiplier"] = 3
		r.commitConfig()
		time.Sleep(3300 * time.Millisecond)
	}
	assertEqual(t, "the number of BFD failures after the commits", countFailures(), 0)
}

func TestMultiplierCommitKeepsBFDUp(t *testing.T) { runMultiplierScenario(t, 1) }

func TestMultiplierCommitKeepsBFDUpControl(t *testing.T) { runMultiplierScenario(t, 4) }

// startSecondTrial fails BFD twice toward a neighbor that runs it only while BGP is established.
// It returns in the second trial connection, whose port is held down for 8 s.
func startSecondTrial(t *testing.T) (r *router, source *speaker) {
	r = newRouter(t)
	source = r.addSpeaker(64501, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	bfd := source.addBFDPeer(100 * time.Millisecond)
	source.options.onEstablished = func() { bfd.setStopped(false); source.sendTable() }
	source.options.onDisconnect = func() { bfd.setStopped(true) }
	bfd.setStopped(true)
	r.startRouter()
	for range 2 {
		waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
		time.Sleep(time.Second)
		bfd.setStopped(true)
		failureTime := time.Now()
		waitUntil(t, 15*time.Second, "BFD Up in a trial connection", bfd.isUp)
		t.Logf("the trial connection began %v after BFD stopped", time.Since(failureTime))
	}
	return r, source
}

func TestForcedSwitchoverDuringTrialRecovers(t *testing.T) {
	r, source := startSecondTrial(t)
	time.Sleep(time.Second)
	activeName, disconnectCount := r.getActiveProcessorName(), source.countDisconnects()
	if _, err := r.tryCommand("switchover"); err == nil || !strings.Contains(err.Error(), "trial connection") {
		t.Fatalf("the switchover during the hold returned %v, expected a refusal for the trial connection", err)
	}
	assertEqual(t, "the active processor after the refusal", r.getActiveProcessorName(), activeName)
	assertEqual(t, "the number of sessions that the refusal ended", source.countDisconnects()-disconnectCount, 0)
	assertEqual(t, "the FIB size during the hold", r.countFIBEntries(), 0)
	r.runCommand("switchover", "--force", "--wait")
	waitUntil(t, 30*time.Second, "the return of the routes", func() bool { return r.countFIBEntries() == 10 })
}

// runTrialScenario repeats a switchover from firstRequestDelay into the hold until the router accepts it.
// It returns the number of refusals.
func runTrialScenario(t *testing.T, firstRequestDelay time.Duration) (refusalCount int) {
	r, source := startSecondTrial(t)
	activeName, disconnectCount := r.getActiveProcessorName(), source.countDisconnects()
	time.Sleep(firstRequestDelay)
	waitUntil(t, defaultTimeout, "an accepted switchover", func() bool {
		_, err := r.tryCommand("switchover")
		if err != nil {
			refusalCount++
		}
		return err == nil
	})
	time.Sleep(2 * time.Second)
	assertEqual(t, "the active processor has changed", r.getActiveProcessorName() != activeName, true)
	assertEqual(t, "the number of sessions that the switchover ended", source.countDisconnects()-disconnectCount, 0)
	waitForValue(t, "the FIB size", r.countFIBEntries, 10)
	return refusalCount
}

// The first switchover that the router accepts, at the end of the hold, must already keep the session.
func TestSwitchoverKeepsTrialSession(t *testing.T) {
	t.Logf("%d requests were refused", runTrialScenario(t, 4*time.Second))
}

func TestSwitchoverKeepsTrialSessionControl(t *testing.T) {
	assertEqual(t, "the number of refused requests", runTrialScenario(t, 12*time.Second), 0)
}

func TestNeighborRestartDuringTakeoverWithSilenceTimeout(t *testing.T) {
	TestNeighborRestartDuringTakeover(t)
}

func TestNeighborRestartDuringShortPauseWithSilenceTimeout(t *testing.T) {
	TestNeighborRestartDuringShortPause(t)
}
