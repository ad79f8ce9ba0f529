//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: two route reflectors send a prefix with the same next hop, so its FIB entry has no backup port.
// One withdraws it during a recovery, before the other has resent it.
func TestSecondPathOnSamePort(t *testing.T) { runSecondPathOnSamePort(t, (*router).forceTakeover) }
func TestSecondPathOnSamePortWithoutTables(t *testing.T) {
	runSecondPathOnSamePort(t, (*router).forceTakeoverWithoutTables)
}
func TestSecondPathOnSamePortControl(t *testing.T) { runSecondPathOnSamePort(t, nil) }

func runSecondPathOnSamePort(t *testing.T, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 4)
	first, second := r.addSpeaker(speakerOptions{card: 0, isInternal: true}), r.addSpeaker(speakerOptions{card: 1, isInternal: true})
	receiver := r.addSpeaker(speakerOptions{card: 2})
	first.addStableRoutes(0, 4, 1)
	r.startConverged()
	announcement := first.encodeAnnouncement(route{version: 1, pathLength: 1}, []int{0, 1, 2, 3})
	second.sendMessage(announcement)
	if time.Sleep(500 * time.Millisecond); replaceActive != nil {
		second.markerPauseCount.Add(1)
		replaceActive(r)
	}
	time.Sleep(time.Second)
	for prefixIndex := range 4 {
		first.setRoute(prefixIndex, route{})
	}
	time.Sleep(500 * time.Millisecond)
	second.sendMessage(announcement)
	second.markerPauseCount.Store(0)
	time.Sleep(time.Second)
	r.assertNoRouteEvents(receiver)
}
