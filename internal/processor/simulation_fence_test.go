package processor

import (
	"cmp"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
)

// reactionTime lets a processor act on what the cards do to its relays.
const reactionTime = 150 * time.Millisecond

func (s *schedule) settleWithProtection() {
	s.settle(func(a *active) error { return cmp.Or(s.checkConvergence(a), s.checkProtection(a)) })
}

func TestProcessorThatBecomesLiveAgainKeepsEveryConnection(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settleWithProtection()
		s.endEpoch("pause", true)
		s.announceEpoch(false)
		s.churn(20)
		time.Sleep(reactionTime)
		s.announceEpoch(true)
		s.settleWithProtection()
	}), 1, nil)
}

func TestFencedProcessorEndsNoSessionWhileItsStandbyFollows(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settleWithProtection()
		s.endEpoch("lost lease", true)
		s.cards[0].relay.SetEpoch(fabric.Epoch{Counter: 2, Slot: 1}, false)
		time.Sleep(reactionTime)
		s.elect(1)
		s.follow(0)
		s.settleWithProtection()
	}), 1, nil)
}
