//go:build blackbox

package record

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// startProtectedPair returns a router with nonstop routing, one source and one receiver without graceful restart.
func startProtectedPair(t *testing.T, prefixCount int) *router {
	r := newRouter(t, true, 120*time.Second, prefixCount)
	r.addSpeaker(speakerOptions{card: 0, hasBFD: true}).addStableRoutes(0, prefixCount, 1)
	r.addSpeaker(speakerOptions{card: 1, hasBFD: true, noGracefulRestart: true})
	r.startConverged()
	return r
}

// Protected sessions continue even if the successor needs over 1 s.
func TestSlowSuccessor(t *testing.T)        { runSlowSuccessor(t, true) }
func TestSlowSuccessorControl(t *testing.T) { runSlowSuccessor(t, false) }

func runSlowSuccessor(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := startProtectedPair(t, 5000)
	slot, stop := r.findActive(), func() {}
	if isStarved {
		stop = r.starveMember(1-slot, -20, 10*time.Second)
	}
	time.Sleep(time.Second)
	if status := r.getRedundancy(); !status.Ready {
		t.Skipf("the router reports that it is not ready: %s", status.Reason)
	}
	r.signalMember(slot, syscall.SIGKILL)
	time.Sleep(3 * time.Second)
	stop()
	r.requireConvergence("the takeover")
	r.assertHitless()
}

// The active processor resumes after some cards, but not all processes, have timed it out.
func TestPauseNearHeartbeatTimeout(t *testing.T)        { runPause(t, 0) }
func TestPauseNearHeartbeatTimeoutControl(t *testing.T) { runPause(t, 600*time.Millisecond) }

func runPause(t *testing.T, delayAfterTimeout time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 8000)
	r.initialSettings.UsesHeartbeatTimeout = true
	for card := range cardCount {
		r.addSpeaker(speakerOptions{card: card, noGracefulRestart: true}).addStableRoutes(1000*card, 1000, 1)
	}
	r.startConverged()
	for attempt := 0; attempt < 15; attempt++ {
		previous := r.getRedundancy().Epoch
		startTime, resume := time.Now(), r.pauseMember(previous.Slot)
		for isLive := true; isLive && time.Since(startTime) < 3*time.Second; {
			status, _ := getValue[cardStatus](r, 2+attempt%cardCount, "/v1/card")
			isLive = status.ProcessorLive
		}
		time.Sleep(delayAfterTimeout)
		resume()
		duration := time.Since(startTime).Round(time.Millisecond)
		time.Sleep(1300 * time.Millisecond)
		r.waitUntil(20*time.Second, "readiness", r.isReady)
		disconnectCount, lostRouteCount := 0, 0
		for _, s := range r.speakers {
			routeEvents, disconnects := s.takeEvents()
			disconnectCount, lostRouteCount = disconnectCount+len(disconnects), lostRouteCount+len(routeEvents)
		}
		if disconnectCount+lostRouteCount > 0 {
			t.Errorf("a pause of %v with %d new epochs closed %d connections and cost the neighbors %d routes, expected 0 and 0",
				duration, r.getRedundancy().Epoch.Counter-previous.Counter, disconnectCount, lostRouteCount)
		}
	}
}

// A takeover 14 s into a grace period of 20 s, with a table transfer of 4 s.
func TestLateTakeover(t *testing.T)        { runLateTakeover(t, 14*time.Second) }
func TestLateTakeoverControl(t *testing.T) { runLateTakeover(t, 2*time.Second) }

func runLateTakeover(t *testing.T, vacancy time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 20*time.Second, 4000)
	best, alternative := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 4000, 1)
	alternative.addStableRoutes(0, 4000, 3)
	r.startConverged()
	best.prefixesPerSecond.Store(1000)
	release := r.killBothProcessors()
	time.Sleep(vacancy)
	release()
	r.requireConvergence("the takeover")
	r.assertNoRouteEvents(r.speakers...)
}

// A helper that crashes at a neighbor's deadline withdraws no prefix that has a replacement.
// The expired routes leave each FIB within 2 s (P5), although the replacements' table transfer takes 4 s.
func TestCrashAtDeadline(t *testing.T) {
	runCrashAtDeadline(t, 300*time.Millisecond, (*router).killActive)
}
func TestCrashAtDeadlineControl(t *testing.T) {
	runCrashAtDeadline(t, 5*time.Second, (*router).killActive)
}

func runCrashAtDeadline(t *testing.T, timeBeforeDeadline time.Duration, crash func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 4000)
	expiring, alternative, receiver := r.addSpeaker(speakerOptions{card: 0, restartSeconds: 6}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	expiring.addStableRoutes(0, 4000, 1)
	alternative.addStableRoutes(0, 4000, 3)
	r.startConverged()
	alternative.prefixesPerSecond.Store(1000)
	expiring.goOffline(false)
	deadline := time.Now().Add(6 * time.Second)
	time.Sleep(time.Until(deadline) - timeBeforeDeadline)
	crash(r)
	time.Sleep(time.Until(deadline) + 2*time.Second)
	for card := range cardCount {
		if routeCount := r.countFIBEntries(card, expiring); routeCount > 0 {
			t.Errorf("card %d has %d expired routes 2 s after the deadline, expected 0", card, routeCount)
		}
	}
	r.requireConvergence("the takeover")
	withdrawalCount := 0
	routeEvents, _ := receiver.takeEvents()
	for _, event := range routeEvents {
		if !event.next.isPresent {
			withdrawalCount++
		}
	}
	if withdrawalCount > 0 {
		t.Errorf("%d prefixes with a valid replacement were withdrawn, expected 0", withdrawalCount)
	}
}

// A withdrawal during a recovery does not wait for another neighbor's transfer of 10 s.
func TestWithdrawalDuringRecovery(t *testing.T) { runHeldWithdrawal(t, true, (*router).killActive) }
func TestWithdrawalDuringRecoveryWithoutTables(t *testing.T) {
	runHeldWithdrawal(t, true, (*router).forceTakeoverWithoutTables)
}
func TestWithdrawalDuringRecoveryControl(t *testing.T) {
	runHeldWithdrawal(t, false, (*router).killActive)
}

func runHeldWithdrawal(t *testing.T, isTransferSlow bool, crash func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 5001)
	slow, source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	slow.addStableRoutes(1, 5000, 1)
	source.addStableRoutes(0, 1, 1)
	if r.startConverged(); isTransferSlow {
		slow.prefixesPerSecond.Store(500)
	}
	crash(r)
	time.Sleep(time.Second)
	source.setRoute(0, route{})
	fibDelay := measureDelay(20*time.Second, func() bool { return r.countFIBEntries(2, source) == 0 })
	if fibDelay > 2*time.Second {
		t.Errorf("the prefix left the FIB %v after its withdrawal, expected at most 2 s", fibDelay)
	}
	if delay := measureDelay(20*time.Second, func() bool { return !receiver.hasRoute(0) }); delay > 2*time.Second {
		t.Errorf("the prefix left the FIB after %v and stayed advertised for another %v, expected at most 2 s", fibDelay, delay)
	}
}

// Urgent changes above a neighbor's read rate do not starve its table transfer after a takeover.
// The control has changes of the same size and rate that are not urgent.
func TestUrgentChangesStarveTransfer(t *testing.T) { runStarvedTransfer(t, true, (*router).killActive) }
func TestUrgentChangesStarveTransferWithoutTables(t *testing.T) {
	runStarvedTransfer(t, true, (*router).forceTakeoverWithoutTables)
}
func TestUrgentChangesStarveTransferControl(t *testing.T) {
	runStarvedTransfer(t, false, (*router).killActive)
}

func runStarvedTransfer(t *testing.T, isUrgent bool, crash func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const stableCount, flappingCount = 300000, 10000
	r := newRouter(t, false, 30*time.Second, stableCount+flappingCount)
	stable, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	flapping := [2]*speaker{r.addSpeaker(speakerOptions{card: 2}), r.addSpeaker(speakerOptions{card: 3})}
	stable.addStableRoutes(flappingCount, stableCount, 1)
	for prefixIndex := range flappingCount {
		r.plans[prefixIndex].class = classFlapping
	}
	r.startConverged()
	receiver.readBytesPerSecond.Store(500_000)
	crash(r)
	for round := range 66 {
		for prefixIndex := round % 2; prefixIndex < flappingCount; prefixIndex += 2 {
			next := route{version: r.lastVersion.Add(1), pathLength: 2}
			if isUrgent {
				flapping[round/2%2].setRoute(prefixIndex, next)
				flapping[1-round/2%2].setRoute(prefixIndex, route{})
			} else {
				flapping[0].setRoute(prefixIndex, next)
			}
		}
		time.Sleep(500 * time.Millisecond)
	}
	r.assertNoRouteEvents(receiver)
}

// A slow read-back from the furthest card takes no advertised route out of its FIB.
func TestSlowReadBack(t *testing.T)              { runSlowReadBack(t, 20000, true) }
func TestSlowReadBackWithoutTables(t *testing.T) { runSlowReadBack(t, 20000, false) }
func TestSlowReadBackControl(t *testing.T)       { runSlowReadBack(t, 0, false) }

func runSlowReadBack(t *testing.T, readBackBytesPerSecond int64, keepsStandby bool) {
	if !runInNamespace(t) {
		return
	}
	const newPrefixIndex = 20000
	r := newRouter(t, false, 120*time.Second, newPrefixIndex+1)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 0})
	source.addStableRoutes(0, newPrefixIndex, 1)
	var proxies [2][cardCount]*controlProxy
	for slot := range 2 {
		for card := range cardCount {
			proxies[slot][card] = r.addControlProxy(slot, card)
		}
	}
	r.startConverged()
	slot := r.findActive()
	for _, proxy := range proxies[slot][1:] {
		proxy.isInputStalled.Store(true)
	}
	source.addStableRoutes(newPrefixIndex, 1, 1)
	r.waitUntil(3*time.Second, "the new prefix", func() bool { return receiver.hasRoute(newPrefixIndex) })
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: newPrefixIndex}})
	proxies[1-slot][0].outputBytesPerSecond.Store(readBackBytesPerSecond)
	source.prefixesPerSecond.Store(8000)
	if !keepsStandby { // Its replacement has no tables, and so reads the whole FIB.
		r.holdMember(slot)
		r.signalMember(1-slot, syscall.SIGKILL)
	}
	r.signalMember(slot, syscall.SIGKILL)
	time.Sleep(time.Second)
	r.requireConvergence("the takeover")
	r.assertNoProbeLoss(source)
	r.assertNoRouteEvents(receiver)
}

// The cards remove expired routes although the active processor only sends heartbeats.
func TestExpiryUnderStarvedProcessor(t *testing.T)        { runStarvedExpiry(t, true) }
func TestExpiryUnderStarvedProcessorControl(t *testing.T) { runStarvedExpiry(t, false) }

func runStarvedExpiry(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 5*time.Second, 1000)
	expiring := r.addSpeaker(speakerOptions{card: 0})
	expiring.addStableRoutes(0, 1000, 1)
	r.startConverged()
	expiring.goOffline(false)
	if time.Sleep(time.Second); isStarved {
		defer r.starveMember(r.findActive(), -20, 40*time.Second)()
	}
	time.Sleep(4 * time.Second)
	if delay := measureDelay(35*time.Second, func() bool { return r.countFIBEntries(1, expiring) == 0 }); delay > 2*time.Second {
		t.Errorf("the stale routes left the FIB %v after the deadline, expected at most 2 s", delay)
	}
}

// A successor that lacks CPU time loses no card and no BFD session.
func TestStarvedSuccessor(t *testing.T)        { runStarvedSuccessor(t, true) }
func TestStarvedSuccessorControl(t *testing.T) { runStarvedSuccessor(t, false) }

func runStarvedSuccessor(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 200000)
	for card := range cardCount {
		r.addSpeaker(speakerOptions{card: card, hasBFD: true}).addStableRoutes(25000*card, 25000, 1)
	}
	r.startConverged()
	slot, stop := r.findActive(), func() {}
	if r.holdMember(slot); isStarved {
		stop = r.starveMember(1-slot, getIntegerVariable("RECORD_BUSY_NICE", -12), 45*time.Second)
	}
	r.signalMember(slot, syscall.SIGKILL)
	time.Sleep(40 * time.Second)
	stop()
	r.requireConvergence("the takeover")
	for _, s := range r.speakers {
		for _, failure := range s.bfd.takeFailures() {
			t.Errorf("BFD of speaker %d failed: %s", s.index, failure.cause)
		}
	}
	r.assertNoRouteEvents(r.speakers...)
}

// 30 links with large tables fail and return during a burst, on a router that shares one CPU with busy loops.
func TestMassLinkFailure(t *testing.T)        { runMassLinkFailure(t, true) }
func TestMassLinkFailureControl(t *testing.T) { runMassLinkFailure(t, false) }

func runMassLinkFailure(t *testing.T, cutsLinks bool) {
	if !runInNamespace(t) {
		return
	}
	const markerCount = 1000
	tableSize := getIntegerVariable("RECORD_PREFIXES", 1000000)
	r, random := newRouter(t, getIntegerVariable("RECORD_NONSTOP", 1) == 1, 120*time.Second, tableSize+markerCount), rand.New(rand.NewPCG(1, 0))
	r.commandPrefix = []string{"taskset", "-c", strconv.Itoa(getLastCPU())}
	r.minRequestTimeout = 20 * time.Second
	var failingAddresses []string
	for index := range 40 {
		s := r.addSpeaker(speakerOptions{card: index % cardCount, hasBFD: index >= 10, extraBFDMultiplier: 32})
		if index >= 10 {
			failingAddresses = append(failingAddresses, s.speakerHost.String())
			for prefixIndex := range tableSize {
				s.table[prefixIndex] = route{version: uint32(1 + prefixIndex/8), pathLength: 5}
			}
		}
	}
	r.generateTables(random)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.speakers[1]
	for prefixIndex := tableSize; prefixIndex < len(r.plans); prefixIndex++ {
		for _, s := range r.speakers {
			s.table[prefixIndex] = route{}
		}
		r.plans[prefixIndex], source.table[prefixIndex] = prefixPlan{class: classChurning}, route{version: 1, pathLength: 1}
	}
	r.startConverged()
	paths, e := r.rankPaths(r.initialSettings), &episode{router: r}
	e.allowEffect(effectAll, func(s *speaker) bool { return s.index >= 10 && s != source })
	var stops []func()
	for range getIntegerVariable("RECORD_BUSY_LOOPS", 3) {
		stops = append(stops, r.startBusyLoop(0, 90*time.Second))
	}
	go r.runChurn(random)
	r.changesPerSecond.Store(20000)
	if cutsLinks {
		time.AfterFunc(3*time.Second, r.cutAddresses(failingAddresses...))
	}
	var maxDelay time.Duration
	for prefixIndex, deadline := tableSize, time.Now().Add(30*time.Second); time.Now().Before(deadline); prefixIndex++ {
		source.setRoute(prefixIndex, route{})
		maxDelay = max(maxDelay, measureDelay(40*time.Second, func() bool { return !receiver.hasRoute(prefixIndex) }))
		time.Sleep(100 * time.Millisecond)
	}
	r.changesPerSecond.Store(0)
	for _, stop := range stops {
		stop()
	}
	if t.Logf("longest delay of a withdrawal: %v", maxDelay); maxDelay > 5*time.Second {
		t.Errorf("a withdrawal between two unaffected neighbors took %v, expected at most 5 s", maxDelay)
	}
	time.Sleep(15 * time.Second)
	r.checkConvergence()
	e.checkRecord(r.initialSettings, paths)
	r.flushViolations("the link failures")
}
