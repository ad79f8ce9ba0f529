//go:build blackbox

package record

import (
	"testing"
	"time"
)

// The removal of a neighbor on a paused card delays the rest of the commit for no other neighbor.
func TestRemovalOnPausedCardDelaysNoPolicy(t *testing.T)        { runRemovalOnPausedCard(t, true) }
func TestRemovalOnPausedCardDelaysNoPolicyControl(t *testing.T) { runRemovalOnPausedCard(t, false) }

func runRemovalOnPausedCard(t *testing.T, removesNeighbor bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 200)
	source, receiver, removed := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 100, 1)
	removed.addStableRoutes(100, 100, 1)
	r.startConverged()
	defer r.pauseMember(2 + removed.card)()
	go r.commitChange(func(next *settings) {
		next.Neighbors[removed.index].IsRemoved, next.Neighbors[receiver.index].Export = removesNeighbor, exportFiltered
	}, 0)
	r.assertDelay("the withdrawal of the filtered routes", 0, 3*time.Second, func() bool { return receiver.countRoutesFrom(source.index) == 0 })
}
