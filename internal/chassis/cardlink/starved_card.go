package cardlink

import (
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

// A successor can continue a connection only together with the FIB position and the retained
// input of its card. A takeover therefore waits for such a card while that lacks CPU time, but only
// until the starvation deadline: a quarter of the time to the earliest grace deadline on the cards.
// The rest is left for the sessions that restart.
const starvationDeadlineDivisor = 4

// limitStarvationDeadline applies the summary of one card. The caller holds mutex.
func (p *Programmer) limitStarvationDeadline(reported summary) {
	if reported.NextDeadline.IsZero() {
		return
	}
	deadline := time.Now().Add(time.Until(reported.NextDeadline.Add(reported.SuccessorExtension)) / starvationDeadlineDivisor)
	if previous := p.starvationDeadline.Load(); previous == nil || deadline.Before(*previous) {
		p.starvationDeadline.Store(&deadline)
	}
}

// mayAwaitStarvedCard is false from the starvation deadline on, and while no card has reported a grace deadline.
func (p *Programmer) mayAwaitStarvedCard() bool {
	deadline := p.starvationDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// NewTakeoverClock returns the starvation clock of card, which stops at the starvation deadline.
func (p *Programmer) NewTakeoverClock(card fabric.Member) wait.StarvationClock {
	getStarvedTime, latest := p.endpoint.GetStarvationClock(card), new(atomic.Int64)
	latest.Store(int64(getStarvedTime()))
	return func() time.Duration {
		if p.mayAwaitStarvedCard() {
			latest.Store(int64(getStarvedTime()))
		}
		return time.Duration(latest.Load())
	}
}

// awaitStarvedCards gives each of cards that is reachable until CutOffTimeout of its
// running time in this epoch to send its summary. The caller holds mutex.
func (p *Programmer) awaitStarvedCards(cards []fabric.Member) {
	isPending := func(link *link) bool {
		return link.source == nil && !link.Lost && !link.unreachable && slices.Contains(cards, link.member) &&
			link.getRunningTime()-link.startTime < CutOffTimeout
	}
	for p.hasLink(isPending) && p.mayAwaitStarvedCard() && p.ctx.Err() == nil {
		timer := time.AfterFunc(redialInterval, p.wakeWaiters)
		p.progress.Wait()
		timer.Stop()
	}
}
