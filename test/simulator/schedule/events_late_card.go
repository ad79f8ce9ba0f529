package schedule

import (
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/test/simulator/virtual"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "crash-beside-late-card", weight: 3, themes: themeCommits | themeFabric, run: (*schedule).crashBesideLateCard},
	}})
}

// crashBesideLateCard kills the active processor while one card cannot answer the standby. Unlike other faults of a card in a
// takeover, it excuses no closed connection. Sometimes that card alone has the last FIB batches.
func (s *schedule) crashBesideLateCard() bool {
	before, startTime := s.readStatus(), s.getTime()
	c, active, standby := s.drawCard(), s.getActive(), s.getFollower()
	if c == nil || s.isTakeoverInProgress() || s.hasInterference() || s.switchoverCount > 0 || !standby.isRunning() {
		return false
	}
	c.isIsolated = true
	endDisturbance := s.disturb(2 * time.Second)
	if s.drawChance(0.5) {
		s.count("late card with the last batches")
		lead := s.drawDuration(300*time.Millisecond, 1400*time.Millisecond)
		s.block("the FIB stream of the other processes", lead+500*time.Millisecond, func(link *virtual.Link) bool {
			isStream := isReplication(link) || hasService(link, fabric.ServiceCardControl)
			return isStream && link.Touches(active.Host) && !link.Touches(c.Host)
		}, func() {})
		s.sleepWithChurn(lead, 1)
	}
	// Only a continued connection can deliver its input later.
	lacksInput := func(n *neighbor) bool {
		return n.changeTime >= startTime || n.getCardSlot() == c.slot && n.connection == nil && !s.isSettled(n.changeTime)
	}
	if s.getActive() != active || !s.isNonstop() || slices.ContainsFunc(s.neighbors, lacksInput) {
		before = status{}
	}
	s.expectTakeover(before)
	s.kill(&active.member)
	s.repairAfter(s.drawRestartDelay(), func() { s.startProcessor(active.slot) })

	services := []fabric.Service{fabric.ServiceCardControl, fabric.ServiceRelay}
	services = drawOne(s, services, services, services[:1], services[1:])
	s.cardFaultEnds[c.slot] = s.getTime() + time.Hour
	s.interferenceCount++
	s.block(c.Host+" to the successor", s.drawDuration(900*time.Millisecond, 2300*time.Millisecond), func(link *virtual.Link) bool {
		return link.Joins(c.Host, standby.Host) && slices.ContainsFunc(services, func(service fabric.Service) bool {
			return hasService(link, service)
		})
	}, func() {
		c.isIsolated, c.reconnectionTime = false, s.getTime()
		for _, n := range s.neighbors {
			for prefix, installed := range c.entries {
				if n.getCardSlot() == c.slot && !s.isSettled(n.changeTime) {
					s.model.AllowOmission(n.index, prefix, installed.best == n.index)
				}
			}
		}
		s.cardFaultEnds[c.slot], s.interferenceEnd = s.getTime()+interferenceTime, s.getTime()+interferenceTime
		s.interferenceCount--
		endDisturbance()
	})
	return true
}
