//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkStalledCardLink delays the traffic between a processor and one card for stallDuration, which is less than the 3 s
// for which such a card stays in service. With isTakeover, that processor is the standby and takes over during the stall.
// The card's neighbor lacks graceful restart, and must keep its session and its route.
func checkStalledCardLink(t *testing.T, stallDuration time.Duration, isTakeover bool) {
	r := newFullRouter(t)
	r.setGracePeriod(120 * time.Second)
	proxies := r.addFabricProxies()
	observer := r.addSpeaker(64501, speakerOptions{})
	subject := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	prefixes := generatePrefixes(0, 2)
	subject.announcePrefixes(prefixes[0])
	r.startRouter()
	observer.waitForRoute(prefixes[0])
	waitUntil(t, readinessTimeout, "the protection of both sessions", func() bool { return r.findActive().Ready })

	activeSlot := r.getRedundancy().Slot
	stalledSlot := activeSlot
	if isTakeover {
		stalledSlot = 1 - activeSlot
	}
	cardIndex := len(processorNames) + subject.port["card"].(int)
	proxies.setCut(stalledSlot, cardIndex, true)
	if isTakeover {
		r.killProcesses(processorNames[activeSlot])
	}
	time.Sleep(stallDuration)
	proxies.setCut(stalledSlot, cardIndex, false)

	subject.announcePrefixes(prefixes[1])
	observer.waitForRoute(prefixes[1])
	r.waitUntilReady()
	assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), 0)
	subject.requireFirstSession()
}

// A card that answers the successor 1.6 s late keeps its protected sessions.
func TestStalledCardLinkInTakeover(t *testing.T) {
	checkStalledCardLink(t, 1600*time.Millisecond, true)
}

func TestStalledCardLinkInTakeoverControl(t *testing.T) {
	t.Run("without a takeover", func(t *testing.T) { checkStalledCardLink(t, 1600*time.Millisecond, false) })
	t.Run("short stall", func(t *testing.T) { checkStalledCardLink(t, 300*time.Millisecond, true) })
}
