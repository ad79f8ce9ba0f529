package cardlink

import (
	"testing"
	"time"

	"nsfr/internal/testutil"
)

func TestPauseCountsUntilTheProcessorConfirmsIt(t *testing.T) {
	var pauses pauseTracker
	start := time.Now()
	pauses.update(start.Add(-pauseCheckInterval))
	pauses.update(start)
	first, _ := pauses.update(start.Add(time.Minute))
	pauses.update(start.Add(3 * time.Minute))
	pauses.confirm(first)
	if total, unconfirmed := pauses.update(start.Add(3 * time.Minute)); total != 3*time.Minute || unconfirmed != 2*time.Minute {
		t.Errorf("%s of %s are unconfirmed, expected 2m of 3m", unconfirmed, total)
	}
}

func TestProcessorConfirmsAPause(t *testing.T) {
	c := newChassis(t)
	c.takeOver(t.Context(), time.Hour)
	c.cards[0].mutex.Lock()
	pauses := c.cards[0].pauses
	c.cards[0].mutex.Unlock()
	pauses.update(time.Now().Add(-time.Minute))
	testutil.WaitUntil(t, "the pause is confirmed", func() bool {
		total, unconfirmed := pauses.update(time.Now())
		return total >= time.Minute && unconfirmed == 0
	})
}

func TestRestartedCardLearnsTheExpiredPrefixes(t *testing.T) {
	c := newChassis(t)
	c.fenceAtStaleDeadline()
	testutil.WaitUntil(t, "all cards are empty", func() bool { return c.getRouteCounts() == [cardCount]int{} })
	c.startCard(0)
	if c.takeOver(t.Context(), time.Hour); len(c.cards[0].options.Replica.ListExpired()) == 0 {
		t.Error("card 0 lists no expired prefix, expected 1")
	}
}
