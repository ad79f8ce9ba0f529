package schedule

import (
	"context"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/redundancy"
	"nsfr/test/simulator/virtual"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "crash-active", weight: 6, themes: themeAll, run: (*schedule).crashActive},
		{name: "crash-standby", weight: 2, run: (*schedule).crashStandby},
		{name: "crash-both", weight: 4, themes: themeDeadlines | themeCommits, run: (*schedule).crashBothProcessors},
		{name: "pause-active", weight: 3, themes: themeCommits | themeFabric, needsOverlay: true, run: (*schedule).pauseActive},
		{name: "pause-standby", weight: 2, needsOverlay: true, run: (*schedule).pauseStandby},
		{name: "crash-loop", weight: 1, themes: themeDeadlines, run: (*schedule).crashRepeatedly},
		{name: "starve-processor", weight: 1, themes: themeDeadlines, needsOverlay: true, run: (*schedule).starveProcessor},
		{name: "switchover", weight: 4, themes: themeAll, run: func(s *schedule) bool { return s.switchOver(false) }},
		{name: "forced-switchover", weight: 2, run: func(s *schedule) bool { return s.switchOver(true) }},
		{name: "restart-card", weight: 1, themes: themeFabric, run: (*schedule).restartCard},
		{name: "pause-card", weight: 3, themes: themeDeadlines | themeFabric, needsOverlay: true, run: (*schedule).pauseCard},
	}})
}

func (s *schedule) crashActive() bool { return s.crashProcessor(s.drawLeader(), s.drawRestartDelay()) }
func (s *schedule) crashStandby() bool {
	return s.crashProcessor(s.getFollower(), s.drawRestartDelay())
}
func (s *schedule) pauseActive() bool {
	return virtual.HasOverlay() && s.pauseProcessor(s.drawLeader())
}
func (s *schedule) pauseStandby() bool { return s.pauseProcessor(s.getFollower()) }

// drawLeader returns the active processor, or else one that may be about to succeed it.
func (s *schedule) drawLeader() *processorMember {
	if p := s.getActive(); p != nil {
		return p
	}
	return drawMatching(s, s.processors[:], func(p *processorMember) bool { return p.isRunning() })
}

func (s *schedule) getFollower() *processorMember { return s.processors[1-s.epoch.Slot] }

// drawRestartDelay is usually that of a supervisor.
func (s *schedule) drawRestartDelay() time.Duration {
	if s.drawChance(0.5) {
		return s.drawDuration(10*time.Millisecond, 2*time.Second)
	}
	return s.drawOutage()
}

func (s *schedule) crashProcessor(p *processorMember, restartDelay time.Duration) bool {
	if p == nil || p.isDead {
		return false
	}
	s.prepareProcessorFault(p, exitDetectionTime)
	s.kill(&p.member)
	s.repairAfter(restartDelay, func() { s.startProcessor(p.slot) })
	return true
}

func (s *schedule) crashBothProcessors() bool {
	delay := s.drawRestartDelay()
	hasCrashed := s.crashProcessor(s.getFollower(), delay+s.drawDuration(time.Millisecond, 2*time.Second))
	return s.crashProcessor(s.processors[s.epoch.Slot], delay) || hasCrashed
}

// crashRepeatedly kills each processor shortly after its election.
func (s *schedule) crashRepeatedly() bool {
	for range 2 + s.random.IntN(3) {
		s.crashActive()
		s.waitUntil(s.gracePeriod, func() bool { return s.getActive() != nil })
		s.sleep(s.drawDuration(time.Millisecond, 3*time.Second))
	}
	return true
}

// starveProcessor slows all work of a processor but its heartbeats.
func (s *schedule) starveProcessor() bool {
	p := drawOne(s, s.processors[:]...)
	if !p.isRunning() || !s.costs.starved.CompareAndSwap(nil, p.Process) {
		return false
	}
	s.trace("starve %s", p.Host)
	for slot := range s.cards {
		s.allowCardLoss(slot) // Unlike a real shortage, this one does not show in the heartbeats.
	}
	endInterference, endDisturbance := s.interfere(), s.disturb(3*time.Second)
	end := sync.OnceFunc(func() {
		s.trace("%s has CPU time", p.Host)
		s.costs.starved.Store(nil)
		endInterference()
		endDisturbance()
	})
	duration := s.drawOutage()
	s.repairAfter(duration, end)
	// Nor does the watchdog see it, which would stop a processor that takes ProgressTimeout to leave its role.
	wasActive := s.holder == p
	hasLostRole := func() bool {
		isActive := s.getActive() == p
		wasActive = wasActive || isActive
		return wasActive && !isActive
	}
	s.start(func() {
		if s.waitUntil(duration, hasLostRole) {
			s.runAfter(redundancy.ProgressTimeout/2, end)
		}
	})
	return true
}

func (s *schedule) pauseProcessor(p *processorMember) bool {
	if p == nil || !p.isRunning() {
		return false
	}
	s.prepareProcessorFault(p, interferenceTime)
	s.pause(&p.member, s.drawOutage(), func() {})
	return true
}

func (s *schedule) switchOver(isForced bool) bool {
	before, p := s.readStatus(), s.getActive()
	if p == nil {
		return false
	}
	// The router must refuse a switchover that is not hitless. A forced one happens later than the status.
	before.isReady = true
	if isForced {
		before = status{}
	}
	s.expectTakeover(before)
	s.switchoverCount++
	endDisturbance := s.disturb(0)
	s.start(func() {
		err := s.call(p, func(ctx context.Context, backend api.Backend) error {
			if isForced {
				return backend.ForceSwitchover(ctx)
			}
			return backend.Switchover(ctx)
		})
		s.trace("switchover returns %v", err)
		s.switchoverCount--
		endDisturbance()
	})
	return true
}

func (s *schedule) restartCard() bool {
	c := s.drawCard()
	if c == nil {
		return false
	}
	end := s.prepareCardFault(c, time.Hour, 0)
	c.isFaulty = true
	s.kill(&c.member)
	s.repairAfter(s.drawRestartDelay(), func() {
		s.startCard(c.slot)
		// The next card fault waits until this card has a FIB again.
		s.start(func() {
			s.waitUntil(time.Hour, func() bool { return s.cards[c.slot].entries != nil })
			end()
		})
	})
	return true
}

func (s *schedule) pauseCard() bool {
	c, duration := s.drawCard(), s.drawOutage()
	if c == nil {
		return false
	}
	end := s.prepareCardFault(c, duration, cardSilenceTimeout)
	c.isFaulty = true
	epoch := s.epoch
	s.pause(&c.member, duration, func() {
		if s.epoch != epoch {
			c.reconnectionTime = s.getTime() // It has missed an epoch, and cannot know when its own ended.
		}
		if duration > cardSilenceTimeout {
			c.longPauseEnd = s.getTime()
		}
		c.isFaulty, c.resumeTime = false, s.getTime()
		end()
	})
	return true
}
