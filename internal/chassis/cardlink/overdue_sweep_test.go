package cardlink

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// startOverdueSweep leaves the cards with one route that their processor has not swept 2 s after its deadline.
func (c *chassis) startOverdueSweep() {
	programmer, _ := c.takeOver(c.t.Context(), time.Hour)
	installRoute(programmer, 1)
	neighbor := fib.Neighbor{Address: netip.MustParseAddr("192.0.2.1")}
	neighbor.Families[route.IPv4].StaleDeadline.Time = time.Now().Add(-2 * time.Second)
	programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.FirstNeighborSource, State: neighbor})
	c.waitUntilSynchronized(programmer)
}

func TestInterruptedSweepIsLeftToTheSuccessor(t *testing.T) {
	c := newChassis(t)
	c.startOverdueSweep()
	if _, snapshot := c.takeOver(t.Context(), time.Hour); snapshot.RouteCounts[route.IPv4] != 1 {
		t.Errorf("the snapshot has %v routes, expected the unswept one", snapshot.RouteCounts)
	}
}

func TestCardsFinishASweepIfTheCandidateDoesNotConnect(t *testing.T) {
	c := newChassis(t)
	c.startOverdueSweep()
	for _, card := range c.cards {
		card.SetEpoch(c.epoch, false)
		card.SetCandidate(true)
	}
	testutil.WaitUntil(t, "all cards are empty", func() bool { return c.getRouteCounts() == [cardCount]int{} })
}
