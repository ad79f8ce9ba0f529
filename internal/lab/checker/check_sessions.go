package checker

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/route"
)

// checkSessions requires a cause other than a takeover behind every dropped
// session and every expired grace period.
func (c *checker) checkSessions() {
	c.addMeasurement(UnexplainedResetCount, 0)
	for _, session := range c.sessions {
		if !session.Kind.HasSession() {
			continue
		}
		if count := max(len(session.retentions[route.IPv4]), len(session.retentions[route.IPv6])); count > 0 {
			c.addMeasurement(RetainedSessionCount, count)
			c.p2.isExercised.Store(true)
		}
		c.measureResets(session)
		if session.Neighbor != nil {
			c.checkNeighborEvents(session)
		} else {
			c.checkLinkCounters(session)
		}
		c.checkContinuedConnections(session)
	}
	for _, expired := range slices.Compact(slices.Clone(c.expiries)) {
		c.addMeasurement(ExpiryCount, 1)
		if !c.mayExpire(expired.session, expired.deadline, expired.session.Reverse != nil) {
			c.addSessionViolation(expired.session, expired.deadline, "reached the end of its grace period before End-of-RIB, although every neighbor cooperated")
		}
	}
}

func (c *checker) checkNeighborEvents(session *sessionHistory) {
	unreadPeriods := session.findUnreadPeriods()
	// isExcluded holds from a loss that the lab caused until the next session is complete.
	isCapable, isExcluded := false, false
	for _, event := range session.events {
		isDisrupted := session.disruptions.includes(event.Time)
		switch event.Kind {
		case emulator.OpenSent:
			isCapable = event.Open.GracefulRestart
		case emulator.ConnectionLost:
			isExcluded = isDisrupted || event.Reason == emulator.ReasonOwnRestart || event.Reason == emulator.ReasonOwnReset
			isSilent := event.Reason == emulator.ReasonClosed || event.Reason == emulator.ReasonReplaced
			isTakeover := session.router.hasLostProcessorAt(event.Time) || unreadPeriods.intersects(interval{event.Time.Add(-convergenceLimit), event.Time})
			switch {
			case isExcluded:
			case c.hadToContinue(session, session.findConnectionStart(event.Time), newInstant(event.Time)):
				c.addUnexplainedReset(session, event.Time, "lost its connection (%s), although the router was ready for nonstop routing", event.Reason)
			case isTakeover && !isCapable:
				isExcluded = true
			case !isTakeover || !isSilent:
				c.addUnexplainedReset(session, event.Time, "lost its connection (%s) without a fault that explains it", event.Reason)
			}
		case emulator.SessionDown, emulator.RoutesSwept:
			if !isExcluded && !isDisrupted {
				c.checkDeletion(session, event)
			}
		}
	}
}

// addSessionViolation adds a violation of P2. Its description follows the name of session.
func (c *checker) addSessionViolation(session *sessionHistory, instant record.Time, format string, arguments ...any) {
	c.attributeSessions(instant, session.Session)
	c.p2.addViolation(instant, "%s "+format, append([]any{session}, arguments...)...)
}

// addUnexplainedReset is addSessionViolation for a violation that no missed deadline explains.
func (c *checker) addUnexplainedReset(session *sessionHistory, instant record.Time, format string, arguments ...any) {
	c.addMeasurement(UnexplainedResetCount, 1)
	c.addSessionViolation(session, instant, format, arguments...)
}

// checkContinuedConnections requires a processor behind every connection that stays
// open. Otherwise the neighbor's grace period would start too late, or never.
func (c *checker) checkContinuedConnections(session *sessionHistory) {
	for _, restart := range session.router.restarts {
		if c.findContinuity(session, restart) == continued {
			c.p2.isExercised.Store(true)
		}
		outage := interval{restart.Start, restart.Start.Add(detectionTime + withdrawalLimit)}
		if restart.Kind != record.ControlOutage || cmp.Or(restart.End, c.record.End) < outage.end || session.findConnectionStart(outage.end) > outage.start {
			continue
		}
		if !session.disruptions.intersects(outage) && !session.findUnreadPeriods().intersects(outage) {
			c.addSessionViolation(session, outage.end, "still has its connection %s after the loss of both processors", outage.end.Sub(outage.start))
		}
	}
}

// checkDeletion judges the end of a session, or of all its stale routes, at an emulated neighbor.
func (c *checker) checkDeletion(session *sessionHistory, event record.SessionEvent) {
	addViolation := c.addUnexplainedReset
	if event.Reason == emulator.ReasonDeadline {
		addViolation = c.addSessionViolation
	}
	switch {
	case event.Reason == emulator.ReasonEndOfRIB: // checkRouteEvents judges each route.
	case event.Reason == emulator.ReasonDeadline && c.mayExpire(session, event.Time, true):
	case event.Reason == emulator.ReasonSecondLoss: // RFC 4724 requires it, and P5 allows it.
	case event.Reason == emulator.ReasonNoForwarding && session.routes[event.Family].possiblyDown.includes(event.Time):
	case event.Kind == emulator.SessionDown:
		c.addMeasurement(SessionDropCount, 1)
		addViolation(session, event.Time, "dropped the session (%s)", event.Reason)
	case event.Count > 0:
		c.addMeasurement(WithdrawnRouteCount, event.Count)
		addViolation(session, event.Time, "deleted %d %s routes (%s)", event.Count, event.Family, event.Reason)
	case event.Reason == emulator.ReasonDeadline:
		c.addSessionViolation(session, event.Time, "was not sent its %s End-of-RIB within the grace period", event.Family)
	}
}

// checkLinkCounters uses the counters of a session between routers, which no emulated neighbor sees.
func (c *checker) checkLinkCounters(session *sessionHistory) {
	var previous *record.Status
	for index := range session.router.statuses {
		status := &session.router.statuses[index]
		if status.Unreachable {
			continue
		}
		if previous != nil && session.countConnectionLosses(status) > session.countConnectionLosses(previous) {
			c.checkLinkLoss(session, previous, status)
		}
		previous = status
	}
}

// checkLinkLoss judges the loss of a connection between two successive statuses.
func (c *checker) checkLinkLoss(session *sessionHistory, previous, current *record.Status) {
	period := interval{previous.LastTime, current.Time}
	if session.Kind == topology.LoopbackSession {
		period = getPeriodBetween(previous, current)
	}
	switch {
	case session.routes[route.IPv4].possiblyDown.intersects(period.widen(detectionTime)):
	case current.FlapCounts[session.Port] > previous.FlapCounts[session.Port]:
		c.addMeasurement(SessionDropCount, 1)
		c.addUnexplainedReset(session, current.Time, "dropped the session")
	case session.Kind == topology.LoopbackSession && session.disruptions.intersects(period.widen(timerTolerance)): // Its anchor failed.
	case session.Kind == topology.LoopbackSession && !c.hasProcessorFault(session, period):
		c.addUnexplainedReset(session, current.Time, "lost its connection, although no processor failed and the IGP connected its ends")
	case !slices.Contains(previous.PendingPorts, session.Port) && c.hadToContinue(session, minTime, period.widen(timerTolerance)):
		c.addUnexplainedReset(session, current.Time, "lost its connection, although the failed router was ready for nonstop routing")
	}
}

// hasProcessorFault reports whether the fault of an active processor at either end can explain a connection loss within period.
func (t *timeline) hasProcessorFault(session *sessionHistory, period interval) bool {
	window := interval{period.start.Add(-convergenceLimit), period.end}
	return slices.ContainsFunc(t.getEnds(session), func(end *sessionHistory) bool {
		return slices.ContainsFunc(end.router.faults, func(fault record.Fault) bool {
			return fault.Kind.FailsActiveProcessor() && getFaultPeriod(fault).intersects(window)
		})
	})
}

// listRefusals returns each distinct refusal of graceful restart after the first fault.
func (c *checker) listRefusals() []string {
	refusals, firstFault := map[string]bool{}, maxTime
	for _, fault := range c.record.Faults {
		firstFault = min(firstFault, fault.Start)
	}
	for _, router := range c.routers {
		var initial map[string]string
		for _, status := range router.statuses {
			if status.Time < firstFault && !status.Unreachable {
				initial = status.Refusals
			}
			for port, reason := range status.Refusals {
				if reason != initial[port] {
					refusals[fmt.Sprintf("%s: %s", path.Join(router.Name, port), reason)] = true
				}
			}
		}
	}
	c.addMeasurement(RefusalCount, len(refusals))
	return slices.Sorted(maps.Keys(refusals))
}
