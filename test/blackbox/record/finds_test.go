//go:build blackbox

package record

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// A switchover without force is either refused or hitless.
func TestImmediateSwitchback(t *testing.T)        { runSwitchback(t, false) }
func TestImmediateSwitchbackControl(t *testing.T) { runSwitchback(t, true) }

func runSwitchback(t *testing.T, waitsForReadiness bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 16000)
	for index := range 16 {
		r.addSpeaker(speakerOptions{card: index % cardCount, noGracefulRestart: index == 15}).addStableRoutes(1000*index, 1000*min(15-index, 1), 1)
	}
	r.startConverged()
	for attempt := 1; attempt <= 20 && !t.Failed(); attempt++ {
		slot := r.findActive()
		if status, body, err := r.sendRequest(slot, "/v1/switchover", fields{}, 5*time.Second); status != 200 {
			t.Fatalf("first switchover: status %d: %s %v", status, body, err)
		}
		if waitsForReadiness {
			r.waitUntil(10*time.Second, "readiness", r.isReady)
		}
		status := 503
		for deadline := time.Now().Add(5 * time.Second); status == 503 && time.Now().Before(deadline); {
			status, _, _ = r.sendRequest(1-slot, "/v1/switchover", fields{}, 5*time.Second)
		}
		time.Sleep(500 * time.Millisecond)
		r.waitUntil(20*time.Second, "readiness", r.isReady)
		if r.assertHitless(); t.Failed() {
			t.Logf("attempt %d: the second switchover had status %d", attempt, status)
		}
	}
}

// restartScenario combines a neighbor's graceful restart with a takeover. replaceActive is nil if there is no takeover.
type restartScenario struct {
	restartsNeighbor bool
	replaceActive    func(*router)
}

var (
	switchoverDuringRestart = restartScenario{restartsNeighbor: true, replaceActive: (*router).requestSwitchover}
	crashDuringRestart      = restartScenario{restartsNeighbor: true, replaceActive: (*router).forceTakeover}
	restartOnly             = restartScenario{restartsNeighbor: true}
	crashOnly               = restartScenario{replaceActive: (*router).forceTakeover}
)

// injectFaults starts the restart of neighbor, and the takeover 1 s later.
func (scenario restartScenario) injectFaults(r *router, neighbor *speaker) {
	if scenario.restartsNeighbor {
		neighbor.goOffline(false)
	}
	if time.Sleep(time.Second); scenario.replaceActive != nil {
		scenario.replaceActive(r)
	}
}

// requestSwitchover accepts a refusal, since an unforced switchover is either refused or hitless.
func (r *router) requestSwitchover() {
	if output, err := r.runCommand("switchover"); err != nil {
		r.t.Logf("the switchover was refused: %s", output)
	}
}

// forceTakeover sends SIGKILL to the active processor regardless of `ready`, and waits until the other one is active.
func (r *router) forceTakeover() {
	var slot int
	r.waitUntil(5*time.Second, "an active processor", func() bool { slot = r.findActive(); return slot >= 0 })
	r.signalMember(slot, syscall.SIGKILL)
	r.waitUntil(10*time.Second, "the takeover", func() bool { return r.findActive() == 1-slot })
}

// forceTakeoverWithoutTables kills both processors, and waits until a replacement, which has no paths, is active.
func (r *router) forceTakeoverWithoutTables() {
	r.killBothProcessors()()
	r.waitUntil(10*time.Second, "the takeover", func() bool { return r.findActive() >= 0 })
}

// A committed policy applies to the stale routes of a restarting neighbor.
func TestImportPolicyAfterSwitchover(t *testing.T)        { runPolicyChange(t, true, switchoverDuringRestart) }
func TestImportPolicyAfterSwitchoverControl(t *testing.T) { runPolicyChange(t, true, restartOnly) }
func TestImportPolicyAfterCrash(t *testing.T)             { runPolicyChange(t, true, crashDuringRestart) }
func TestImportPolicyAfterCrashControl(t *testing.T)      { runPolicyChange(t, true, crashOnly) }
func TestExportPolicyAfterSwitchover(t *testing.T) {
	runPolicyChange(t, false, switchoverDuringRestart)
}
func TestExportPolicyAfterSwitchoverControl(t *testing.T) { runPolicyChange(t, false, restartOnly) }
func TestExportPolicyAfterCrash(t *testing.T)             { runPolicyChange(t, false, crashDuringRestart) }
func TestExportPolicyAfterCrashControl(t *testing.T)      { runPolicyChange(t, false, crashOnly) }

// startWithRestartingNeighbor returns a router after the faults of scenario. restarting is its best source for 1,000 prefixes.
// alternative has longer paths for those, and the only path for the prefix index 1,000.
func startWithRestartingNeighbor(t *testing.T, scenario restartScenario) (r *router, restarting, alternative, receiver *speaker) {
	r = newRouter(t, true, 120*time.Second, 1001)
	restarting, alternative, receiver = r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	restarting.addStableRoutes(0, 1000, 1)
	alternative.addStableRoutes(0, 1001, 3)
	r.startConverged()
	scenario.injectFaults(r, restarting)
	time.Sleep(time.Second)
	return r, restarting, alternative, receiver
}

func getObservationTimeout() time.Duration {
	return time.Duration(getIntegerVariable("RECORD_OBSERVATION_SECONDS", 20)) * time.Second
}

func runPolicyChange(t *testing.T, isImport bool, scenario restartScenario) {
	if !runInNamespace(t) {
		return
	}
	r, restarting, _, receiver := startWithRestartingNeighbor(t, scenario)
	r.commitUntilAcknowledged(func(next *settings) {
		if isImport {
			next.Neighbors[restarting.index].Import = importFiltered
		} else {
			next.Neighbors[receiver.index].Export = exportFiltered
		}
	})
	delay := measureDelay(getObservationTimeout(), func() bool { return receiver.countRoutesFrom(restarting.index) == 0 })
	if t.Logf("delay: %v", delay); delay > 5*time.Second {
		t.Errorf("%v after the commit, the receiver has %d rejected routes, expected 0 within 5 s; the FIB has %d of that source",
			delay, receiver.countRoutesFrom(restarting.index), r.countFIBEntries(0, restarting))
	}
}

// After a switchover that was ready, a new session gets every prefix that has a usable path.
func TestNewSessionAfterSwitchover(t *testing.T)        { runNewSession(t, switchoverDuringRestart) }
func TestNewSessionAfterSwitchoverControl(t *testing.T) { runNewSession(t, restartOnly) }
func TestNewSessionAfterCrash(t *testing.T)             { runNewSession(t, crashDuringRestart) }
func TestNewSessionAfterCrashControl(t *testing.T)      { runNewSession(t, crashOnly) }

func runNewSession(t *testing.T, scenario restartScenario) {
	if !runInNamespace(t) {
		return
	}
	r, restarting, alternative, receiver := startWithRestartingNeighbor(t, scenario)
	resume := receiver.goOffline(true)
	r.waitUntil(5*time.Second, "the reset", func() bool { return !receiver.hasRoute(1000) })
	resume()
	countRoutes := func() int {
		return receiver.countRoutesFrom(restarting.index) + receiver.countRoutesFrom(alternative.index)
	}
	delay := measureDelay(getObservationTimeout(), func() bool { return countRoutes() == 1001 })
	if t.Logf("delay: %v", delay); delay > 5*time.Second {
		t.Errorf("%v after its reset, the receiver has %d routes, expected 1001 within 5 s", delay, countRoutes())
	}
}

// A switchover that was ready delays no withdrawal between two protected sessions.
func TestWithdrawalAfterSwitchover(t *testing.T)        { runWithdrawal(t, switchoverDuringRestart) }
func TestWithdrawalAfterSwitchoverControl(t *testing.T) { runWithdrawal(t, restartOnly) }
func TestWithdrawalAfterCrash(t *testing.T)             { runWithdrawal(t, crashDuringRestart) }
func TestWithdrawalAfterCrashControl(t *testing.T)      { runWithdrawal(t, crashOnly) }

func runWithdrawal(t *testing.T, scenario restartScenario) {
	if !runInNamespace(t) {
		return
	}
	_, _, alternative, receiver := startWithRestartingNeighbor(t, scenario)
	alternative.setRoute(1000, route{})
	if delay := measureDelay(20*time.Second, func() bool { return !receiver.hasRoute(1000) }); delay > 2*time.Second {
		t.Errorf("the withdrawal took %v, expected at most 2 s", delay)
	}
}

// P1: a neighbor's deadline spares the routes that it has resent, also if the helper crashes just before it.
func TestResentRoutesAtDeadline(t *testing.T)        { runResentRoutes(t, func(r *router) { r.killActive() }) }
func TestResentRoutesAtDeadlineControl(t *testing.T) { runResentRoutes(t, func(*router) {}) }
func TestResentRoutesWithoutProcessorControl(t *testing.T) {
	runResentRoutes(t, func(r *router) { time.AfterFunc(3*time.Second, r.killBothProcessors()) })
}

func runResentRoutes(t *testing.T, injectFault func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const reconnectDelay, timeBeforeDeadline = 3 * time.Second, time.Second
	r := newRouter(t, true, time.Duration(getIntegerVariable("RECORD_GRACE_SECONDS", 12))*time.Second, 1000)
	restarting, receiver := r.addSpeaker(speakerOptions{card: 0, hasBFD: true}), r.addSpeaker(speakerOptions{card: 1, hasBFD: true})
	restarting.addStableRoutes(0, 1000, 1)
	r.startConverged()
	r.startProbes([]*flow{{ingress: receiver}})
	restarting.markerPauseCount.Add(1)
	restarting.closeSession(true, false)
	time.Sleep(r.gracePeriod - timeBeforeDeadline)
	if status, err := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+restarting.peerIPv4.String()); err != nil || status.Families[0].StaleCount+status.Families[1].StaleCount > 0 {
		t.Fatalf("the neighbor has not resent every route: %+v %v", status, err)
	}
	restarting.offlineCount.Add(1)
	injectFault(r)
	time.Sleep(reconnectDelay)
	restarting.offlineCount.Add(-1)
	restarting.markerPauseCount.Add(-1)
	r.requireConvergence("the takeover")
	r.assertNoRouteEvents(receiver)
	r.assertNoProbeLoss(restarting)
}

// P5: a card that was paused when both processors died brings no expired route back.
func TestPausedCardRestoresExpiredRoutes(t *testing.T)        { runPausedCard(t, true) }
func TestPausedCardRestoresExpiredRoutesControl(t *testing.T) { runPausedCard(t, false) }

func runPausedCard(t *testing.T, isPaused bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 15*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{card: 0})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	if isPaused {
		time.AfterFunc(12*time.Second, r.pauseMember(2+7))
	}
	release, deadline := r.killBothProcessors(), time.Now().Add(r.gracePeriod)
	source.goOffline(false)
	time.Sleep(time.Until(deadline) - 300*time.Millisecond)
	countBefore := r.countFIBEntries(1, source)
	time.Sleep(time.Until(deadline) + 300*time.Millisecond)
	if countAfter := r.countFIBEntries(1, source); countBefore != 1000 || countAfter != 0 {
		t.Fatalf("card 1 has %d routes before the deadline and %d after it, expected 1000 and 0", countBefore, countAfter)
	}
	release()
	time.Sleep(3 * time.Second)
	if routeCount := r.countFIBEntries(1, source); routeCount > 0 {
		pollCondition(20*time.Second, func() bool { return r.countFIBEntries(1, source) == 0 })
		t.Errorf("card 1 got %d expired routes back and held them until %v after the deadline, expected 0", routeCount, time.Since(deadline).Round(time.Millisecond))
	}
}

// P2: a restarting neighbor's retained path replaces a withdrawn best path, also after a switchover.
func TestRetainedPathAfterSwitchover(t *testing.T)        { runRetainedPath(t, switchoverDuringRestart) }
func TestRetainedPathAfterSwitchoverControl(t *testing.T) { runRetainedPath(t, restartOnly) }
func TestRetainedPathAfterCrash(t *testing.T)             { runRetainedPath(t, crashDuringRestart) }
func TestRetainedPathAfterCrashControl(t *testing.T)      { runRetainedPath(t, crashOnly) }

func runRetainedPath(t *testing.T, scenario restartScenario) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	best, restarting, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	restarting.addStableRoutes(0, 1000, 3)
	r.startConverged()
	scenario.injectFaults(r, restarting)
	time.Sleep(11 * time.Second)
	for prefixIndex := range 1000 {
		best.setRoute(prefixIndex, route{})
	}
	time.Sleep(3 * time.Second)
	if routeCount := receiver.countRoutesFrom(restarting.index); routeCount != 1000 {
		t.Errorf("15 s into the grace period the receiver has %d routes of the restarting neighbor and %d of the other, expected 1000 and 0", routeCount, receiver.countRoutesFrom(best.index))
	}
}

// A crash after an answer with ready set is hitless. The control requires a second such answer 30 ms later.
func TestCrashWhenReady(t *testing.T)        { runCrashWhenReady(t, false) }
func TestCrashWhenReadyControl(t *testing.T) { runCrashWhenReady(t, true) }

func runCrashWhenReady(t *testing.T, repeatsQuery bool) {
	if !runInNamespace(t) {
		return
	}
	r, random := newRouter(t, true, 120*time.Second, 8000), rand.New(rand.NewPCG(1, 0))
	for card := range cardCount {
		r.addSpeaker(speakerOptions{card: card, noGracefulRestart: true}).highestVersions = make([][maxSourceCount]uint32, len(r.plans))
	}
	r.traces = make([]prefixTrace, len(r.plans))
	r.generateTables(random)
	r.startConverged()
	go r.runChurn(rand.New(rand.NewPCG(2, 0)))
	takeoverCount := 0
	for deadline := time.Now().Add(time.Duration(getIntegerVariable("RECORD_SECONDS", 120)) * time.Second); time.Now().Before(deadline) && !t.Failed(); {
		paths := r.rankPaths(r.initialSettings)
		r.changesPerSecond.Store(5000)
		slot, actions := r.findActive(), ""
		for range 5 {
			var answer redundancyStatus
			for startTime := time.Now(); !answer.Ready; {
				if answer, _ = getValue[redundancyStatus](r, slot, "/v1/redundancy"); answer.Ready && repeatsQuery {
					time.Sleep(30 * time.Millisecond)
					answer, _ = getValue[redundancyStatus](r, slot, "/v1/redundancy")
				}
				if time.Since(startTime) > 30*time.Second {
					t.Fatalf("processor %d is not ready after 30 s: %s", slot, answer.Reason)
				}
			}
			if answer.Recovery.InProgress {
				actions += " (ready with recovery.in_progress)"
			}
			if answer.Recovery.InProgress || random.IntN(3) == 0 {
				r.signalMember(slot, syscall.SIGKILL)
				actions += " kill"
			} else if status, _, _ := r.sendRequest(slot, "/v1/switchover", fields{}, 5*time.Second); status != 200 {
				continue
			} else {
				actions += " switchover"
			}
			slot, takeoverCount = 1-slot, takeoverCount+1
		}
		r.changesPerSecond.Store(0)
		time.Sleep(300 * time.Millisecond)
		r.checkConvergence()
		(&episode{router: r}).checkRecord(r.initialSettings, paths)
		r.flushViolations(time.Now().Format(timeLayout) + actions)
	}
	t.Logf("%d takeovers", takeoverCount)
}
