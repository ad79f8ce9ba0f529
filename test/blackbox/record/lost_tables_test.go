//go:build blackbox

package record

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

// P1, P2, P5: a second crash before the standby is loaded costs no packet and no route of a neighbor with graceful
// restart. A neighbor without it may be reset once, and then has its routes back within 5 s.
func TestSecondCrash(t *testing.T)        { runSecondCrash(t, false) }
func TestSecondCrashControl(t *testing.T) { runSecondCrash(t, true) }

func runSecondCrash(t *testing.T, waitsForReadiness bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 200000
	r := newRouter(t, true, 120*time.Second, prefixCount)
	source := r.addSpeaker(speakerOptions{card: 0, hasBFD: true})
	source.addStableRoutes(0, prefixCount, 1)
	resettable := r.addSpeaker(speakerOptions{card: 1, hasBFD: true, noGracefulRestart: true})
	helper := r.addSpeaker(speakerOptions{card: 2, hasBFD: true})
	r.startConverged()
	r.startProbes([]*flow{{ingress: resettable, prefixIndex: 0}, {ingress: helper, prefixIndex: prefixCount - 1}})
	slot := r.findActive()
	r.signalMember(slot, syscall.SIGKILL)
	r.waitUntil(10*time.Second, "the takeover", func() bool { return r.findActive() == 1-slot && (!waitsForReadiness || r.isReady()) })
	wasReady, crashTime := r.isReady(), time.Now()
	r.signalMember(1-slot, syscall.SIGKILL)
	time.Sleep(2 * time.Second)
	r.requireConvergence("the takeover")
	r.assertNoProbeLoss(source)
	for _, s := range r.speakers {
		for _, failure := range s.bfd.takeFailures() {
			t.Errorf("BFD of speaker %d failed: %s", s.index, failure.cause)
		}
	}
	if wasReady {
		r.assertHitless()
		return
	}
	if disconnectCount := r.assertNoRouteEvents(source, helper); disconnectCount > 2 {
		t.Errorf("the two neighbors with graceful restart reconnected %d times, expected at most once each", disconnectCount)
	}
	routeEvents, disconnects := resettable.takeEvents()
	if len(disconnects) > 1 || len(disconnects) == 1 && disconnects[0].time.Before(crashTime) {
		t.Errorf("the neighbor without graceful restart has the disconnects %v, expected at most one, after %v", disconnects, crashTime)
	}
	if index := slices.IndexFunc(routeEvents, func(event routeEvent) bool { return event.cause != "session reset" }); index >= 0 {
		t.Errorf("the neighbor without graceful restart has the route event %+v, expected only those of its reset", routeEvents[index])
	}
}

// P1, P2, P5: after the loss of both processors, an expired route ends within 2 s and its packets take the replacement.
// No process has the replacement's attributes until its neighbor resends them, so the prefix may be withdrawn
// until then: once, and not before the deadline.
func TestCrashAtDeadlineWithoutTables(t *testing.T) {
	runDeadlineWithoutTables(t, 300*time.Millisecond)
}
func TestCrashBeforeDeadlineWithoutTables(t *testing.T) { runDeadlineWithoutTables(t, 4*time.Second) }

func runDeadlineWithoutTables(t *testing.T, timeBeforeDeadline time.Duration) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 4000
	r := newRouter(t, false, 120*time.Second, prefixCount)
	expiring := r.addSpeaker(speakerOptions{card: 0, restartSeconds: 6})
	alternative, receiver := r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	expiring.addStableRoutes(0, prefixCount, 1)
	alternative.addStableRoutes(0, prefixCount, 3)
	r.startConverged()
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: 0}, {ingress: receiver, prefixIndex: prefixCount - 1}})
	alternative.prefixesPerSecond.Store(1000)
	deadline := time.Now().Add(6 * time.Second)
	expiring.goOffline(false)
	time.Sleep(time.Until(deadline) - timeBeforeDeadline)
	r.forceTakeoverWithoutTables()
	time.Sleep(time.Until(deadline) - time.Second)
	isResent := make([]bool, prefixCount)
	if time.Until(deadline) > time.Second/2 {
		isResent = alternative.listSentPrefixes()
		t.Logf("prefixes have been resent 1 s before the deadline: %t", slices.Contains(isResent, true))
	}
	time.Sleep(time.Until(deadline) + 2*time.Second)
	if routeCount := receiver.countRoutesFrom(expiring.index); routeCount > 0 {
		t.Errorf("the receiver has %d expired routes 2 s after the deadline, expected 0", routeCount)
	}
	for card := range cardCount {
		if routeCount := r.countFIBEntries(card, alternative); routeCount != prefixCount {
			t.Errorf("card %d has %d replacements 2 s after the deadline, expected %d", card, routeCount, prefixCount)
		}
	}
	r.requireConvergence("the takeover")
	outages, _ := r.prober.takeOutages(func(_ *flow, egress uint8) bool { return int(egress) <= alternative.index })
	for _, found := range outages {
		t.Errorf("probes were lost for %v, expected at most 50 ms", found.duration)
	}
	routeEvents, _ := receiver.takeEvents()
	withdrawalCounts := make([]int, prefixCount)
	for _, event := range routeEvents {
		if event.next.isPresent {
			continue
		}
		withdrawalCounts[event.prefixIndex]++
		isDue := int(event.previous.source) == expiring.index && !event.time.Before(deadline)
		if !isDue || isResent[event.prefixIndex] || withdrawalCounts[event.prefixIndex] > 1 {
			t.Fatalf("the receiver has the route event %+v, expected one withdrawal after %v, and none for a resent prefix",
				event, deadline)
		}
	}
}

// listSentPrefixes reports for each prefix whether the current connection has been given its route.
func (s *speaker) listSentPrefixes() []bool {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	isSent := make([]bool, len(s.dirtyPrefixes))
	for prefixIndex, isDirty := range s.dirtyPrefixes {
		isSent[prefixIndex] = s.IsEstablished && !isDirty
	}
	return isSent
}
