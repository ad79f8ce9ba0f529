package schedule

import (
	"context"
	"time"

	"nsfr/internal/api"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "crash-active", weight: 6, run: func(s *schedule) bool { return s.crashProcessor(s.drawLeader(), s.drawRestartDelay()) }},
		{name: "crash-standby", weight: 2, run: func(s *schedule) bool { return s.crashProcessor(s.getFollower(), s.drawRestartDelay()) }},
		{name: "crash-both", weight: 4, run: (*schedule).crashBothProcessors},
		{name: "pause-active", weight: 3, needsOverlay: true, run: func(s *schedule) bool { return s.pauseProcessor(s.drawLeader()) }},
		{name: "pause-standby", weight: 2, needsOverlay: true, run: func(s *schedule) bool { return s.pauseProcessor(s.getFollower()) }},
		{name: "switchover", weight: 4, run: func(s *schedule) bool { return s.switchOver(false) }},
		{name: "forced-switchover", weight: 2, run: func(s *schedule) bool { return s.switchOver(true) }},
		{name: "restart-card", weight: 1, run: (*schedule).restartCard},
		{name: "pause-card", weight: 3, needsOverlay: true, run: (*schedule).pauseCard},
	}})
}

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
		c.isFaulty, c.resumeTime = false, s.getTime()
		end()
	})
	return true
}
