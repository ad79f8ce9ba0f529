package checker

import (
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A probe process that stalls for bfdStallLimit within one bfdStallWindow may miss three BFD packets.
const (
	bfdStallLimit  = 90 * time.Millisecond
	bfdStallWindow = 250 * time.Millisecond
)

// maxHoldDownTime bounds how long a router may leave a link unused after repeated BFD failures.
const maxHoldDownTime = time.Minute + convergenceLimit

// addNeighborHistory derives the history of a session from the events of its emulated neighbor.
func (t *timeline) addNeighborHistory(session *sessionHistory) {
	if !slices.Contains(t.record.Machines, session.Router.Machine) {
		t.addPortOutage(session, interval{minTime, maxTime}, maxTime)
		return
	}
	t.addBFDHistory(session)
	causesResets := func(behavior workload.Behavior) bool { return behavior.UnparsableUpdate }
	for _, period := range session.findBehaviorPeriods(causesResets) {
		session.addPossibleLoss(period.start, t.addReset(session, period)) // The router reads none of the table.
	}
	for _, family := range route.Families {
		if !session.Neighbor.Families[family] {
			continue
		}
		machine := retentionMachine{timeline: t, session: session, family: family, lostAt: maxTime, tableSentAt: minTime}
		for _, event := range session.events {
			machine.handleEvent(event)
		}
		machine.finish()
		session.addReceptionHistory(family)
	}
}

// findOnset returns the earliest time at which the router may have seen a failure
// that the neighbor logged at instant.
func (s *sessionHistory) findOnset(instant record.Time) record.Time {
	if cause, found := s.disruptions.find(newInstant(instant)); found {
		return max(cause.start, instant.Add(-convergenceLimit))
	}
	return instant.Add(-timerTolerance)
}

// isCausedByStall reports whether the lab's own probe process explains a BFD failure.
// The failure is a violation nonetheless, because the router may have caused the stall.
func (t *timeline) isCausedByStall(session *sessionHistory, failure record.BFDEvent) bool {
	return t.stalls[session.Router.Machine].getOverlap(interval{failure.Time.Add(-bfdStallWindow), failure.Time}) >= bfdStallLimit
}

// addBFDHistory makes the link possibly down while BFD is not Up or has just returned. Whether a
// failure was false is a separate verdict.
func (t *timeline) addBFDHistory(session *sessionHistory) {
	if session.Neighbor.BFDDisabled {
		return
	}
	downSince, failureCount := minTime, 0
	for _, event := range append(slices.Clip(session.bfdEvents), record.BFDEvent{Time: maxTime, Up: true}) {
		if event.Up {
			restoredAt := event.Time
			// The router holds an unstable link down, and its session shows until when.
			if failureCount > 1 && session.findConnectionStart(event.Time) == maxTime {
				restoredAt = min(session.findEventTime(emulator.SessionEstablished, event.Time), event.Time.Add(maxHoldDownTime))
			}
			session.port.possiblyDown.add(downSince, restoredAt)
			session.addPossibleLoss(downSince, restoredAt)
			downSince = maxTime
			continue
		}
		failureCount++
		downSince = session.findOnset(event.Time)
		if t.isCausedByStall(session, event) {
			stall, _ := t.stalls[session.Router.Machine].find(interval{event.Time.Add(-bfdStallWindow), event.Time})
			t.addPortOutage(session, interval{stall.start, event.Time}, maxTime)
		}
	}
}

// addReceptionHistory finds the periods in which the neighbor lacks the router's current table.
func (s *sessionHistory) addReceptionHistory(family route.Family) {
	laggingSince, incompleteSince := minTime, minTime
	for _, event := range append(slices.Clip(s.events), record.SessionEvent{Kind: emulator.EndOfRIBReceived, Family: family, Time: maxTime}) {
		switch {
		case event.Kind == emulator.ConnectionLost:
			laggingSince = min(laggingSince, event.Time)
			if event.Reason == emulator.ReasonOwnRestart {
				incompleteSince = min(incompleteSince, event.Time)
			}
		case event.Family != family:
		case event.Kind == emulator.RoutesSwept && event.Reason != emulator.ReasonEndOfRIB && event.Count > 0:
			incompleteSince = min(incompleteSince, event.Time)
		case event.Kind == emulator.EndOfRIBReceived:
			s.lagging[family].add(laggingSince, event.Time)
			s.incomplete[family].add(incompleteSince, event.Time)
			laggingSince, incompleteSince = maxTime, maxTime
		}
	}
	for _, period := range s.findUnreadPeriods() {
		s.lagging[family].add(period.start, period.end)
	}
}

// findUnreadPeriods returns the periods in which the neighbor reads its socket slowly or not at all.
func (s *sessionHistory) findUnreadPeriods() intervalSet {
	return s.findBehaviorPeriods(func(behavior workload.Behavior) bool { return behavior.StopReading || behavior.ReadBytesPerSecond > 0 })
}

// retentionMachine applies the rules of graceful restart to the routes that a
// router has from an emulated neighbor, in one family. A time field that does
// not apply is maxTime, except for tableSentAt.
type retentionMachine struct {
	timeline *timeline
	session  *sessionHistory
	family   route.Family

	// sentOpen is the neighbor's latest OPEN. ownOpen and routerOpen belong to the latest session.
	sentOpen, ownOpen, routerOpen emulator.OpenFlags
	isHardReset                   bool
	// establishedAt belongs to the latest session, and tableSentAt to the latest complete table.
	establishedAt, tableSentAt record.Time
	// lostAt is the start of the retention in progress. The two flags cover the time since then.
	lostAt                       record.Time
	hasReconnected, hasSentTable bool

	possiblyDownSince, certainlyDownSince record.Time
}

func (m *retentionMachine) handleEvent(event record.SessionEvent) {
	m.expireBefore(event.Time)
	switch event.Kind {
	case emulator.OpenSent:
		m.sentOpen = *event.Open
	case emulator.SessionEstablished:
		m.establish(event)
	case emulator.NotificationSent, emulator.NotificationReceived:
		m.isHardReset = getErrorCode(event) == bgp.HardReset
	case emulator.ConnectionLost:
		m.loseConnection(event)
	case emulator.TableSent:
		if event.Family == m.family {
			m.completeTable(event.Time)
		}
	case emulator.EndOfRIBSent:
		if event.Family == m.family {
			m.endRetention(event.Time)
		}
	}
}

func (m *retentionMachine) establish(event record.SessionEvent) {
	m.establishedAt = event.Time
	wasCapable := m.ownOpen.Families[m.family]
	m.ownOpen, m.routerOpen, m.isHardReset, m.hasReconnected = m.sentOpen, *event.Open, false, true
	m.session.routes[m.family].certainlyDown.add(m.certainlyDownSince, event.Time)
	m.certainlyDownSince = maxTime
	if wasCapable && !m.ownOpen.Forwarding[m.family] { // RFC 4724 section 4.2
		m.possiblyDownSince = min(m.possiblyDownSince, event.Time.Add(-timerTolerance))
	}
}

func (m *retentionMachine) loseConnection(event record.SessionEvent) {
	earliest := m.session.findOnset(event.Time)
	hasNotificationBit := m.ownOpen.Notification && m.routerOpen.Notification
	isSilent := slices.Contains([]emulator.Reason{emulator.ReasonClosed, emulator.ReasonReplaced, emulator.ReasonOwnRestart}, event.Reason)
	isCapable := m.ownOpen.Families[m.family] && m.routerOpen.GracefulRestart
	switch {
	case m.session.port.possiblyDown.includes(event.Time):
		m.possiblyDownSince = min(m.possiblyDownSince, earliest)
		m.endRetention(event.Time)
	case isSilent && m.session.router.hasLostProcessorAt(event.Time) && !m.session.disruptions.includes(event.Time):
		// The cards keep forwarding on the routes of any neighbor.
		closedAt := m.session.router.findClosingTime(event.Time)
		m.addInterruptedResend(event, closedAt)
		m.startRetention(closedAt)
	case isCapable && (isSilent || hasNotificationBit && !m.isHardReset):
		if m.lostAt != maxTime && !hasNotificationBit { // RFC 8538 section 4.1
			m.possiblyDownSince = min(m.possiblyDownSince, earliest)
		}
		m.startRetention(event.Time)
	default:
		m.possiblyDownSince, m.certainlyDownSince = min(m.possiblyDownSince, earliest), event.Time
		m.endRetention(event.Time)
	}
}

func (m *retentionMachine) startRetention(instant record.Time) {
	if m.lostAt != maxTime {
		return
	}
	m.lostAt, m.hasReconnected, m.hasSentTable = instant, false, false
}

// interruptedResend is a connection that a takeover closed during a retention. The routes that
// the neighbor had resent on it are stale only from then on, and so have a deadline of their own.
type interruptedResend struct {
	connection interval
	// getIndexes returns the resent prefixes. It is nil if the neighbor had sent its whole table.
	getIndexes func() workload.Bitset
}

func (m *retentionMachine) addInterruptedResend(loss record.SessionEvent, closedAt record.Time) {
	if m.lostAt == maxTime {
		return
	}
	resend := interruptedResend{connection: interval{m.establishedAt, closedAt}}
	for _, progress := range loss.Transfers {
		if feed := m.timeline.record.Universe.NewFeed(m.session.Neighbor.Feed); progress.Family == m.family {
			resend.getIndexes = sync.OnceValue(func() workload.Bitset { return feed.FindTransferredIndexes(progress) })
		}
	}
	if resend.getIndexes != nil || m.tableSentAt >= m.establishedAt {
		m.session.interruptedResends[m.family] = append(m.session.interruptedResends[m.family], resend)
	}
}

// findClosingTime returns when the router closed a connection whose loss a
// neighbor logged at instant. A busy neighbor logs it late.
func (r *routerHistory) findClosingTime(instant record.Time) record.Time {
	for _, restart := range slices.Backward(r.restarts) {
		if restart.Start <= instant && instant.Sub(restart.Start) <= MaxDetectionTime {
			return min(instant, restart.lostAt)
		}
	}
	return instant
}

func (m *retentionMachine) completeTable(instant record.Time) {
	m.session.routes[m.family].possiblyDown.add(m.possiblyDownSince, instant)
	m.possiblyDownSince, m.hasSentTable, m.tableSentAt = maxTime, true, instant
	if !m.ownOpen.GracefulRestart { // The end of the table stands in for the marker.
		m.endRetention(instant)
	}
}

func (m *retentionMachine) endRetention(instant record.Time) {
	m.session.retentions[m.family].add(m.lostAt, instant)
	m.timeline.deferrals.add(m.lostAt, instant)
	m.lostAt = maxTime
}

func (m *retentionMachine) getDeadline() record.Time {
	return m.lostAt.Add(m.timeline.getGracePeriod())
}

// expireBefore applies what ends the retention in progress before instant: a
// failure of the link, or the deadline.
func (m *retentionMachine) expireBefore(instant record.Time) {
	if m.lostAt == maxTime {
		return
	}
	deadline := m.getDeadline()
	if outage, found := m.session.port.possiblyDown.find(interval{m.lostAt, min(instant, deadline)}); found {
		m.possiblyDownSince = min(m.possiblyDownSince, outage.start)
		m.endRetention(outage.start.Add(detectionTime))
		return
	}
	selectedAt := deadline.Add(-m.timeline.getSelectionMargin(m.session.router, m.lostAt, deadline))
	m.session.router.forcedSelections.add(selectedAt, min(instant, deadline))
	if selectedAt < instant && !m.hasSentTable {
		m.possiblyDownSince = min(m.possiblyDownSince, selectedAt)
	}
	if deadline >= instant {
		return
	}
	if !m.hasReconnected {
		m.certainlyDownSince = deadline
	}
	if deadline < m.timeline.record.End {
		m.timeline.expiries = append(m.timeline.expiries, expiry{m.session, deadline})
	}
	m.endRetention(deadline)
}

func (m *retentionMachine) finish() {
	m.expireBefore(maxTime)
	routes := &m.session.routes[m.family]
	routes.possiblyDown.add(m.possiblyDownSince, maxTime)
	routes.certainlyDown.add(m.certainlyDownSince, maxTime)
}
