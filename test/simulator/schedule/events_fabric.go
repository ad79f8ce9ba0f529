package schedule

import (
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/test/simulator/virtual"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "isolate-active", weight: 1, run: (*schedule).isolateActive},
		{name: "cut-processors", weight: 1, run: (*schedule).cutProcessors},
		{name: "cut-card", weight: 3, themes: themeFabric, run: (*schedule).cutCard},
		{name: "delay-replication", weight: 3, themes: themeFabric, run: (*schedule).delayReplication},
		{name: "delay-card-service", weight: 2, themes: themeFabric, run: (*schedule).delayCardService},
		{name: "break-replication", weight: 1, themes: themeFabric, run: (*schedule).breakReplication},
		{name: "break-card-service", weight: 2, themes: themeFabric, run: (*schedule).breakCardService},
	}})
}

// block delays the matching links for duration, and then calls onEnd.
func (s *schedule) block(description string, duration time.Duration, matches func(*virtual.Link) bool, onEnd func()) {
	s.trace("block %s for %s", description, duration)
	unblock := s.network.Block(matches)
	s.repairAfter(duration, func() {
		s.trace("unblock %s", description)
		unblock()
		onEnd()
	})
}

func (s *schedule) isolateActive() bool {
	p := s.getActive()
	if p == nil {
		return false
	}
	s.prepareProcessorFault(p, interferenceTime)
	p.isIsolated = true
	s.block(p.Host, s.drawOutage(), func(link *virtual.Link) bool { return link.Touches(p.Host) }, func() { p.isIsolated = false })
	return true
}

func (s *schedule) joinsProcessors(link *virtual.Link) bool {
	return link.Joins(fabric.ProcessorMember(0).String(), fabric.ProcessorMember(1).String())
}

func (s *schedule) cutProcessors() bool {
	s.block("the link between the processors", s.drawOutage(), s.joinsProcessors, s.interfere())
	return true
}

// cutCard separates a card from the active processor, or from the whole router.
func (s *schedule) cutCard() bool {
	c, duration := s.drawCard(), s.drawOutage()
	if c == nil {
		return false
	}
	if host := s.processors[s.epoch.Slot].Host; s.drawChance(0.6) {
		s.blockCard(c, c.Host+" to "+host, duration, cardCutTimeout, func(link *virtual.Link) bool { return link.Joins(c.Host, host) })
	} else {
		isFabric := func(link *virtual.Link) bool { return link.Touches(c.Host) && !link.Touches("") }
		s.blockCard(c, c.Host, duration, cardSilenceTimeout, isFabric)
	}
	return true
}

func (s *schedule) blockCard(c *cardMember, description string, duration, timeout time.Duration, matches func(*virtual.Link) bool) {
	end := s.prepareCardFault(c, duration, timeout)
	c.isFaulty, c.isIsolated = true, true
	s.block(description, duration, matches, func() {
		c.isFaulty, c.isIsolated, c.reconnectionTime = false, false, s.getTime()
		end()
	})
}

func isReplication(link *virtual.Link) bool { return hasService(link, fabric.ServiceReplication) }

// delayReplication makes the standby lag, which `ready` must allow for.
func (s *schedule) delayReplication() bool {
	if s.isTakeoverInProgress() && s.switchoverCount > 0 {
		return false
	}
	s.block("replication", s.drawDuration(10*time.Millisecond, 8*time.Second), isReplication, func() {})
	return true
}

func (s *schedule) breakReplication() bool {
	s.interferenceEnd = max(s.interferenceEnd, s.getTime()+exitDetectionTime)
	return s.network.Reset(isReplication) > 0
}

// drawCardService returns the FIB stream or the relays of a card.
func (s *schedule) drawCardService(c *cardMember) (description string, matches func(*virtual.Link) bool) {
	service := drawOne(s, fabric.ServiceCardControl, fabric.ServiceRelay)
	return string(service) + " of " + c.Host, func(link *virtual.Link) bool { return link.Touches(c.Host) && hasService(link, service) }
}

func (s *schedule) delayCardService() bool {
	c := s.drawCard()
	if c == nil {
		return false
	}
	description, matches := s.drawCardService(c)
	s.blockCard(c, description, s.drawDuration(10*time.Millisecond, 5*time.Second), cardCutTimeout, matches)
	return true
}

func (s *schedule) breakCardService() bool {
	c := s.drawCard()
	if c == nil {
		return false
	}
	description, matches := s.drawCardService(c)
	s.trace("break %s", description)
	s.prepareCardFault(c, time.Second, cardCutTimeout)()
	return s.network.Reset(matches) > 0
}
