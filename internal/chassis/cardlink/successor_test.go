package cardlink

import (
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil"
)

func TestRoutesWithoutGracefulRestartWaitForALiveSuccessor(t *testing.T) {
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	first.Configure(Settings{GracePeriod: ContinuationTimeout, SuccessorTimeout: time.Hour}.Encode())
	installRoute(first, 1)
	next := fabric.Epoch{Counter: c.epoch.Counter + 1, Slot: 1 - c.epoch.Slot}
	for _, card := range c.cards {
		card.SetEpoch(next, true)
	}
	time.Sleep(ContinuationTimeout * 3 / 2)
	c.assertRouteCounts([cardCount]int{1, 1, 1})
	for _, card := range c.cards {
		card.SetEpoch(next, false)
	}
	testutil.WaitUntil(t, "the routes expire without the successor", func() bool { return c.getRouteCounts() == [cardCount]int{} })
}
