package schedule

import (
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/test/simulator/model"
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
	hasLead := s.drawChance(0.5)
	if hasLead {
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
	latestAnswerTime := s.getTime() + cardlink.ContinuationTimeout + 3*time.Second
	isNear := func(deadline model.Time) bool { return deadline < latestAnswerTime }
	if hasLead && s.isExcluded("expiry-on-late-card") && (s.model.IsRecovering() || slices.ContainsFunc(s.model.ListDeadlines(), isNear)) {
		before = status{}
	}
	s.expectTakeover(before)
	s.kill(&active.member)
	s.repairAfter(s.drawRestartDelay(), func() { s.startProcessor(active.slot) })
	s.runAfter(cardlink.ContinuationTimeout, func() { s.allowLatePaths(c, hasLead, before) })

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
		s.cardFaultEnds[c.slot], s.interferenceEnd = s.getTime()+interferenceTime, s.getTime()+interferenceTime
		s.interferenceCount--
		endDisturbance()
	})
	return true
}

// allowLatePaths precedes the promotion. A path that the cards lack may have been withdrawn
// by the late input, or admitted by the commit. The successor cannot tell, and omits it until the card answers.
// If the standby lags, its paths may also be older than what the predecessor has selected from.
// A neighbor that reconnects may then be sent stale routes that only its own card had replaced.
func (s *schedule) allowLatePaths(c *cardMember, isStandbyBehind bool, before status) {
	for _, n := range s.neighbors {
		if n.getCardSlot() == c.slot && isStandbyBehind && s.isExcluded("replaced-path-on-late-card") {
			s.model.AllowEarlierPaths(n.index)
			isProtected := before.isValid && before.neighbors[n.index].Protected
			for prefix := 0; prefix < len(n.routes) && !isProtected; prefix++ {
				s.rewindCardPaths(c, &n.routes[prefix].cursor)
			}
		}
		if n.getCardSlot() == c.slot && s.model.HasUnsettledCommit() && s.isExcluded("late-card-in-commit") {
			s.model.AllowOmission(n.index)
		}
	}
}

// rewindCardPaths lets the earlier paths of the neighbors on c return, but no other path and no revision.
func (s *schedule) rewindCardPaths(c *cardMember, cursor *model.Cursor) {
	for _, n := range s.neighbors {
		if n.getCardSlot() == c.slot {
			cursor.Rewind(n.index)
		}
	}
}
