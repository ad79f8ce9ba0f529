package schedule

import (
	"cmp"
	"context"
	"slices"
	"testing/synctest"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/redundancy"
	"nsfr/test/simulator/model"
)

const (
	// interferenceTime is how long after a fault the router's status may still ignore it, and how long a takeover
	// may still depend on every process.
	interferenceTime = 1500 * time.Millisecond
	// exitDetectionTime is the same for the exit of a processor.
	exitDetectionTime = 200 * time.Millisecond
	// A card and its sessions outlast a pause or a total cut of cardSilenceTimeout, and a cut from the processor of cardCutTimeout.
	cardSilenceTimeout, cardCutTimeout = 400 * time.Millisecond, 1700 * time.Millisecond
)

// takeoverState decides which faults the router must survive without any loss: those that meet no other.
type takeoverState struct {
	// interferenceCount is the number of faults in progress that can make a takeover fail, and
	// interferenceEnd the end of the effects of the others.
	interferenceCount int
	interferenceEnd   model.Time
	// takeoverTime is the time of the last fault of an active processor, or of the last election.
	takeoverTime model.Time
	// expectsElection is set from such a fault until the next election.
	expectsElection bool
	// cardFaultEnds holds the time until which the last fault of each card has effects.
	cardFaultEnds [cardCount]model.Time
}

// status is what the active processor reports at one instant.
type status struct {
	isValid, isReady bool
	redundancy       api.Redundancy
	// neighbors is indexed like the schedule's.
	neighbors []api.Neighbor
}

// readStatus returns the zero value if there is no active processor. Only the script may call it.
func (s *schedule) readStatus() status {
	for range 10 {
		s.runUnlocked(synctest.Wait)
		p, startTime := s.getActive(), s.getTime()
		if p == nil {
			break
		}
		result := status{neighbors: make([]api.Neighbor, s.neighborCount)}
		var summary api.BGPSummary
		var err error
		s.runUnlocked(func() {
			summary, _ = p.backend.GetBGPSummary(context.Background()) // A successor that has no sessions yet protects none.
			result.redundancy, err = p.backend.GetRedundancy(context.Background())
		})
		// A status that has waited for a lock may be outdated.
		if err == nil && s.getTime() == startTime {
			for _, n := range summary.Neighbors {
				result.neighbors[findNeighborIndex(n.Address)] = n
			}
			result.isValid, result.isReady = true, result.redundancy.Ready
			return result
		}
	}
	return status{}
}

func (s *schedule) hasInterference() bool {
	return s.interferenceCount > 0 || s.getTime() < s.interferenceEnd
}

func (s *schedule) isTakeoverInProgress() bool {
	return s.getActive() == nil || s.getTime() < s.takeoverTime+interferenceTime
}

func (s *schedule) isNonstop() bool {
	return !s.model.HasRevision(func(config *model.Config) bool { return !config.NonstopRouting })
}

// expectTakeover precedes a fault of the active processor. It records which connections and paths must survive that.
func (s *schedule) expectTakeover(before status) {
	isTrusted := before.isValid && !s.hasInterference()
	isNonstop := s.isNonstop()
	s.model.LoseProcessor()
	s.takeoverTime, s.expectsElection = s.getTime(), true
	s.quietTime = max(s.quietTime, s.getTime()+time.Second)
	var closed, forgotten model.Set
	for _, n := range s.neighbors {
		n.isRestartKnown = n.isRestartKnown && n.changeTime <= s.detectedTime
		if isTrusted && isNonstop && n.connection != nil && (before.isReady || before.neighbors[n.index].Protected) {
			s.count("takeover of a protected session")
			continue
		}
		closed |= 1 << n.index
		n.allowClose()
		if !isTrusted || !before.isReady {
			forgotten |= 1 << n.index
		}
	}
	s.model.Forget(forgotten)
	for _, n := range s.neighbors {
		if n.isHalfEstablished && forgotten.Has(n.index) {
			s.model.Await(n.index)
		}
	}
	s.trace("takeover may close %08b and forget %08b; ready %t %q", closed, forgotten, before.isReady, before.redundancy.Reason)
	if s.hasCardFault() {
		for slot := range s.cards {
			// A processor that is paused together with a majority stays active, and finds the other cards silent.
			if s.getTime() < s.cardFaultEnds[slot] || s.processors[0].isPaused || s.processors[1].isPaused {
				s.allowCardLoss(slot)
			}
		}
	}
}

// interfere precedes a fault that can make a takeover fail, or leave `ready` outdated.
func (s *schedule) interfere() (end func()) {
	if s.isTakeoverInProgress() {
		s.expectTakeover(status{})
	}
	s.interferenceCount++
	return func() {
		s.interferenceCount--
		s.interferenceEnd = max(s.interferenceEnd, s.getTime()+interferenceTime)
	}
}

// prepareProcessorFault precedes a fault of p.
func (s *schedule) prepareProcessorFault(p *processorMember, detectionTime time.Duration) {
	before := s.readStatus()
	switch active := s.getActive(); {
	case active == p:
		s.expectTakeover(before)
	case active == nil || s.switchoverCount > 0:
		s.expectTakeover(status{})
	default:
		s.interferenceEnd = max(s.interferenceEnd, s.getTime()+detectionTime)
	}
}

func (s *schedule) hasCardFault() bool { return s.getTime() < slices.Max(s.cardFaultEnds[:]) }

// drawCard returns the card for the next card fault, or nil. Only one card fails at a time.
func (s *schedule) drawCard() *cardMember {
	if s.hasCardFault() {
		return nil
	}
	c := cmp.Or(s.nextFaultyCard, drawOne(s, drawOne(s, s.cards[:]...), s.cards[s.focus.getCardSlot()]))
	s.nextFaultyCard = nil
	return c
}

// prepareCardFault precedes a fault that keeps the card from working for duration. Its sessions must survive up to timeout.
func (s *schedule) prepareCardFault(c *cardMember, duration, timeout time.Duration) (end func()) {
	if duration > timeout || s.hasInterference() || s.isTakeoverInProgress() {
		s.allowCardLoss(c.slot)
	} else {
		s.count("card fault that must close no connection")
	}
	s.cardFaultEnds[c.slot] = s.getTime() + time.Hour
	endInterference, endDisturbance := s.interfere(), s.disturb(min(duration, 3*time.Second))
	return func() {
		s.cardFaultEnds[c.slot] = s.getTime() + interferenceTime
		endInterference()
		endDisturbance()
	}
}

// allowCardLoss permits the router to take the card's ports down.
func (s *schedule) allowCardLoss(slot int) {
	for _, n := range s.neighbors {
		if n.isLoopback() {
			n.allowAnchorLoss(slot)
		} else if getCardSlot(n.index) == slot {
			n.allowFlush()
			s.model.Revive(n.index)
		}
	}
}

// observeView precedes a card's reaction to a change of its epoch or of the liveness of its processor.
func (s *schedule) observeView(view redundancy.View) {
	if !view.ProcessorLive {
		s.observeProcessorLoss()
		return
	}
	holder := s.processors[view.Epoch.Slot]
	for _, n := range s.neighbors {
		if holder.startTime <= n.outageTime {
			n.outageTime = 0 // This processor may continue the connection.
		}
	}
	if view.Epoch.Compare(s.epoch) <= 0 {
		return
	}
	if !s.expectsElection && s.holder != nil {
		s.count("election without a fault of the active processor")
		s.expectTakeover(status{})
	}
	s.epoch, s.holder, s.takeoverTime, s.expectsElection = view.Epoch, holder, s.getTime(), false
	s.quietTime = max(s.quietTime, s.getTime()+time.Second)
	s.model.StartEpoch()
}

// observeProcessorLoss records the start of the cards' grace period.
func (s *schedule) observeProcessorLoss() {
	for _, c := range s.cards {
		if c.view.ProcessorLive && !c.isFaulty && !c.isDead {
			return
		}
	}
	for _, n := range s.neighbors {
		s.model.BoundDeadlines(n.index, s.getTime())
		if n.connection != nil && n.outageTime == 0 {
			n.outageTime = s.getTime()
		}
	}
}
