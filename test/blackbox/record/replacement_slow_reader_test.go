//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: the alternatives to an absent neighbor's paths reach a slow reader before its stale timer expires.
func TestAlternativesReachSlowReader(t *testing.T) {
	runAbsentSourceWithReader(t, 300_000, (*router).killActive)
}

func TestAlternativesReachSlowReaderWithoutTables(t *testing.T) {
	runAbsentSourceWithReader(t, 300_000, (*router).forceTakeoverWithoutTables)
}

func TestAlternativesReachSlowReaderControl(t *testing.T) {
	runAbsentSourceWithReader(t, 0, (*router).killActive)
}

func runAbsentSourceWithReader(t *testing.T, readBytesPerSecond int64, crash func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 40_000
	r := newRouter(t, false, 20*time.Second, prefixCount)
	absent, backup, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	absent.addStableRoutes(0, prefixCount, 1)
	backup.addStableRoutes(0, prefixCount, 3)
	r.startConverged()
	receiver.readBytesPerSecond.Store(readBytesPerSecond)
	absent.offlineCount.Add(1)
	crash(r)
	time.Sleep(23 * time.Second)
	events, _ := receiver.takeEvents()
	deletionCount := 0
	for _, event := range events {
		if !event.next.isPresent {
			deletionCount++
		}
	}
	if deletionCount > 0 {
		t.Errorf("the receiver deleted %d prefixes that have a live path, expected 0", deletionCount)
	}
}
