//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// startWithTwoSources returns a converged router. best and alternative announce the prefix indexes 0 to 999.
func startWithTwoSources(t *testing.T, isNonstop bool, gracePeriod time.Duration, bestOptions speakerOptions) (r *router, best, alternative, receiver *speaker) {
	r = newRouter(t, isNonstop, gracePeriod, 1010)
	best, alternative, receiver = r.addSpeaker(bestOptions), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	alternative.addStableRoutes(0, 1001, 3)
	r.startConverged()
	return r, best, alternative, receiver
}

// P3: without a processor, a prefix whose best path expires uses its backup, whose deadline has not passed.
func TestExpiryKeepsBackupPath(t *testing.T)        { runExpiryWithBackup(t, true) }
func TestExpiryKeepsBackupPathControl(t *testing.T) { runExpiryWithBackup(t, false) }

func runExpiryWithBackup(t *testing.T, killsProcessors bool) {
	if !runInNamespace(t) {
		return
	}
	r, best, alternative, receiver := startWithTwoSources(t, true, 120*time.Second, speakerOptions{restartSeconds: 3})
	best.goOffline(false)
	if time.Sleep(time.Second); killsProcessors {
		r.killBothProcessors()
	}
	time.Sleep(4 * time.Second)
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: 0}, {ingress: receiver, prefixIndex: 1000}})
	time.Sleep(5 * time.Second)
	r.assertNoProbeLoss(alternative)
	if entryCount := r.countFIBEntries(2, alternative); entryCount != 1001 {
		t.Errorf("card 2 has %d entries of the alternative, expected 1001", entryCount)
	}
}

// P3: a neighbor whose deadline the cards have enforced is down for the next processor, which does not wait for it.
func TestExpiredNeighborIsNotAwaited(t *testing.T)        { runExpiredNeighbor(t, 4*time.Second) }
func TestExpiredNeighborIsNotAwaitedControl(t *testing.T) { runExpiredNeighbor(t, 0) }

func runExpiredNeighbor(t *testing.T, outageDuration time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r, expired, alternative, receiver := startWithTwoSources(t, true, 120*time.Second, speakerOptions{restartSeconds: 4})
	expired.goOffline(false)
	time.Sleep(500 * time.Millisecond)
	release := r.killBothProcessors()
	time.AfterFunc(outageDuration, release)
	time.Sleep(8 * time.Second)
	r.waitUntil(10*time.Second, "the tables of the live neighbors", func() bool { return alternative.isIdle() && receiver.isIdle() })
	receiver.setRoute(1000, route{version: 7, pathLength: 1})
	delay := measureDelay(getObservationTimeout(), func() bool { return r.countFIBEntries(0, receiver) == 1 })
	if t.Logf("delay of a better path: %v", delay); delay > 5*time.Second {
		t.Errorf("a better path is not installed after %v, expected within 5 s", delay)
	}
	if status, err := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+expired.peerIPv4.String()); err != nil || status.State == "Restarting" {
		t.Errorf("the neighbor has the state %q (%v) after its deadline, expected a session that is down", status.State, err)
	}
	receiver.Mutex.Lock()
	defer receiver.Mutex.Unlock()
	if receiver.HasEndOfRIB != [2]bool{true, true} {
		t.Errorf("the receiver has the End-of-RIB markers %v, expected both", receiver.HasEndOfRIB)
	}
}

// P1: a card that returns from a cut uses the same deadline as the other cards.
func TestReturningCardAdoptsDeadline(t *testing.T)        { runReturningCard(t, true) }
func TestReturningCardAdoptsDeadlineControl(t *testing.T) { runReturningCard(t, false) }

func runReturningCard(t *testing.T, overlapsTakeover bool) {
	if !runInNamespace(t) {
		return
	}
	r, best, _, receiver := startWithTwoSources(t, false, 20*time.Second, speakerOptions{})
	startTime, member := time.Now(), 2+receiver.card
	heal := r.cutFabric(member, listOtherMembers(member)...)
	if overlapsTakeover {
		time.AfterFunc(13*time.Second, heal)
	} else {
		time.AfterFunc(5*time.Second, heal)
	}
	time.Sleep(12 * time.Second)
	best.sendPauseCount.Add(1)
	r.forceTakeover() // The deadline of best is 32 s after startTime.
	time.Sleep(time.Until(startTime.Add(19 * time.Second)))
	for _, card := range []int{0, receiver.card} {
		status, _ := getValue[cardStatus](r, 2+card, "/v1/card")
		if !status.Ready || len(status.Deadlines) == 0 {
			t.Fatalf("card %d has the status %+v, expected readiness and a deadline", card, status)
		}
		t.Logf("card %d has its first deadline at %v", card, status.Deadlines[0].Deadline.Sub(startTime))
	}
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: 0}})
	r.killBothProcessors()
	time.Sleep(time.Until(startTime.Add(29 * time.Second)))
	r.assertNoProbeLoss(best)
}

// P3: a card that is in service during a short cut from the active processor keeps the backup of an expired path.
func TestExpiryDuringCardCut(t *testing.T)        { runExpiryDuringCut(t, 1500*time.Millisecond) }
func TestExpiryDuringCardCutControl(t *testing.T) { runExpiryDuringCut(t, 3500*time.Millisecond) }

func runExpiryDuringCut(t *testing.T, cutDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r, best, _, receiver := startWithTwoSources(t, true, 120*time.Second, speakerOptions{restartSeconds: 3})
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: 0}})
	best.goOffline(false)
	time.Sleep(cutDelay)
	time.AfterFunc(2500*time.Millisecond, r.cutFabric(2+receiver.card, r.findActive()))
	time.Sleep(7 * time.Second)
	outages, _ := r.prober.takeOutages(func(_ *flow, egress uint8) bool { return egress != notReceived })
	for _, found := range outages {
		t.Errorf("a prefix with a valid alternative lost its probes for %v, expected at most 50 ms", found.duration)
	}
}

// A successor withdraws expired routes, whichever card it reads.
func TestRestoredCardHasExpiryLog(t *testing.T)        { runExpiryLog(t, true) }
func TestRestoredCardHasExpiryLogControl(t *testing.T) { runExpiryLog(t, false) }

func runExpiryLog(t *testing.T, restartsCard bool) {
	if !runInNamespace(t) {
		return
	}
	const unusedMember = 2 + 7
	r, expiring, alternative, receiver := startWithTwoSources(t, false, 120*time.Second, speakerOptions{restartSeconds: 2})
	expiring.addStableRoutes(1005, 1, 1)
	r.waitUntil(time.Second, "the route", func() bool { return receiver.hasRoute(1005) })
	expiring.goOffline(false)
	resume := receiver.goOffline(false)
	if time.Sleep(2200 * time.Millisecond); restartsCard {
		for member := unusedMember - 2; member <= unusedMember; member++ {
			r.signalMember(member, syscall.SIGKILL)
		}
	}
	time.Sleep(2500 * time.Millisecond)
	alternative.sendPauseCount.Add(1)
	// The card that notices the crash last has the latest deadline, so the successor reads it.
	time.AfterFunc(100*time.Millisecond, r.pauseMember(unusedMember))
	time.AfterFunc(300*time.Millisecond, r.killBothProcessors())
	resume()
	if delay := measureDelay(getObservationTimeout(), func() bool { return !receiver.hasRoute(1005) }); delay > 5*time.Second {
		t.Errorf("the receiver has the expired route %v after the crash, expected a withdrawal within 5 s", delay)
	}
}

// P2: an expired route is withdrawn within 2 s, also from the neighbor whose own path has replaced it.
func TestExpiredRouteReplacedByReceiver(t *testing.T)        { runReplacedByReceiver(t, 1) }
func TestExpiredRouteReplacedByReceiverControl(t *testing.T) { runReplacedByReceiver(t, 3) }

func runReplacedByReceiver(t *testing.T, pathLength uint8) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	expiring, receiver := r.addSpeaker(speakerOptions{restartSeconds: 3}), r.addSpeaker(speakerOptions{card: 1})
	expiring.addStableRoutes(0, 1000, 2)
	r.startConverged()
	deadline := time.Now().Add(3 * time.Second)
	expiring.goOffline(false)
	time.Sleep(2 * time.Second)
	// The pause of an unused card widens the window between programming and export.
	time.AfterFunc(300*time.Millisecond, r.pauseMember(2+7))
	receiver.addStableRoutes(0, 1000, pathLength)
	time.Sleep(150 * time.Millisecond)
	r.forceTakeover()
	time.Sleep(time.Until(deadline))
	if delay := measureDelay(getObservationTimeout(), func() bool { return receiver.countRoutesFrom(expiring.index) == 0 }); delay > 2*time.Second {
		t.Errorf("the receiver kept expired routes for %v after the deadline, expected at most 2 s", delay)
	}
}

// P5: the routes that a reconnected neighbor has not resent end at the deadline of the router's own restart, even if the processor is starved.
func TestUnmarkedExpiryUnderStarvedProcessor(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 8*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{})
	source.addStableRoutes(0, 1000, 1)
	proxies := []*controlProxy{r.addControlProxy(0, 1), r.addControlProxy(1, 1)}
	r.startConverged()
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.forceTakeover()
	// To card 1, a stalled stream is a processor that only sends heartbeats.
	time.Sleep(time.Until(deadline) - 700*time.Millisecond)
	proxies[r.findActive()].isInputStalled.Store(true)
	time.Sleep(time.Until(deadline) + 1500*time.Millisecond)
	if entryCount := r.countFIBEntries(1, source); entryCount > 0 {
		t.Errorf("card 1 has %d stale routes 1.5 s after the deadline, expected 0", entryCount)
	}
}
