package cardlink

import (
	"net"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

// Card 0 alone has the last batch, and delays one of its answers to the successor.
func TestTakeoverWaitsForAStarvedCardUntilTheStarvationDeadline(t *testing.T) {
	t.Parallel()
	const summaryWrite, tailWrite = 1, 2
	starvedCard := fabric.CardMember(0)
	for name, test := range map[string]struct {
		delayedWrite       int
		delay, gracePeriod time.Duration
		isStarved          bool
		expectedRouteCount int
	}{
		"late summary":           {summaryWrite, CutOffTimeout + time.Second, time.Hour, true, 2},
		"late tail":              {tailWrite, 2 * slowCardTimeout, time.Hour, true, 2},
		"no summary by deadline": {summaryWrite, time.Hour, 12 * time.Second, true, 1},
		"card that has CPU time": {summaryWrite, time.Hour, time.Hour, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChassis(t)
			mirror := c.advanceOnlyFirstCard(test.gracePeriod)
			c.injectFault(0, faultyConn{beforeWrite: func(writeCount int, _ net.Conn) {
				if writeCount == test.delayedWrite {
					select {
					case <-time.After(test.delay):
					case <-t.Context().Done():
					}
				}
			}})
			second, startTime := c.startEpoch(t.Context()), time.Now()
			getStarvedTime := func(member fabric.Member) time.Duration {
				if member == starvedCard && test.isStarved {
					return time.Since(startTime)
				}
				return 0
			}
			second.endpoint.SetStarvationClock(getStarvedTime)
			tail, err := second.ReadTail(mirror, starvedCard)
			routeCount, elapsed := len(listTailChanges(tail)), time.Since(startTime)
			if err != nil || routeCount != test.expectedRouteCount || tail.FencedCards.Contains(starvedCard) != (routeCount == 2) || elapsed > 10*time.Second {
				t.Errorf("after %v the tail has %d routes, fenced cards %b and error %v, expected %d routes", elapsed, routeCount, tail.FencedCards, err, test.expectedRouteCount)
			}
		})
	}
}
