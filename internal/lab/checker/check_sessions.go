package checker

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// checkSessions requires a cause other than a takeover behind every dropped
// session and every expired grace period.
func (c *checker) checkSessions() {
	for _, session := range c.sessions {
		if count := max(len(session.retentions[route.IPv4]), len(session.retentions[route.IPv6])); count > 0 {
			c.addMeasurement(RetainedSessionCount, count)
			c.p2.isExercised.Store(true)
		}
		if session.Neighbor != nil {
			c.checkNeighborEvents(session)
		} else {
			c.checkLinkFlaps(session)
		}
	}
	for _, expired := range slices.Compact(slices.Clone(c.expiries)) {
		c.addMeasurement(ExpiryCount, 1)
		if !c.mayExpire(expired.session, expired.deadline) {
			c.p2.addViolation(expired.deadline, "the grace period of %s ended before End-of-RIB, although every neighbor cooperated", expired.session)
		}
	}
}

func (c *checker) checkNeighborEvents(session *sessionHistory) {
	unreadPeriods := session.findBehaviorPeriods(func(behavior workload.Behavior) bool { return behavior.StopReading })
	// isExcluded holds from a loss that the lab caused until the next session is complete.
	isCapable, isExcluded := false, false
	for _, event := range session.events {
		isDisrupted := session.disruptions.includes(event.Time)
		switch event.Kind {
		case emulator.OpenSent:
			isCapable = event.Open.GracefulRestart
		case emulator.ConnectionLost:
			isExcluded = isDisrupted || !isCapable || event.Reason == emulator.ReasonOwnRestart || event.Reason == emulator.ReasonOwnReset
			isSilent := event.Reason == emulator.ReasonClosed || event.Reason == emulator.ReasonReplaced
			isTakeover := session.router.hasLostProcessorAt(event.Time) || unreadPeriods.intersects(interval{event.Time.Add(-convergenceLimit), event.Time})
			if !isExcluded && (!isSilent || !isTakeover) {
				c.p2.addViolation(event.Time, "%s lost its connection (%s) without a fault that explains it", session, event.Reason)
			}
		case emulator.SessionDown, emulator.RoutesSwept:
			if !isExcluded && !isDisrupted {
				c.checkDeletion(session, event)
			}
		}
	}
}

// checkDeletion judges the end of a session, or of all its stale routes, at an emulated neighbor.
func (c *checker) checkDeletion(session *sessionHistory, event record.SessionEvent) {
	switch {
	case event.Reason == emulator.ReasonEndOfRIB: // checkRouteEvents judges each route.
	case event.Reason == emulator.ReasonDeadline && c.mayExpire(session, event.Time):
	case event.Reason == emulator.ReasonSecondLoss: // RFC 4724 requires it, and P5 allows it.
	case event.Reason == emulator.ReasonNoForwarding && session.routes[event.Family].possiblyDown.includes(event.Time):
	case event.Kind == emulator.SessionDown:
		c.addMeasurement(SessionDropCount, 1)
		c.p2.addViolation(event.Time, "%s dropped the session (%s)", session, event.Reason)
	case event.Count > 0:
		c.addMeasurement(WithdrawnRouteCount, event.Count)
		c.p2.addViolation(event.Time, "%s deleted %d %s routes (%s)", session, event.Count, event.Family, event.Reason)
	}
}

// mayExpire reports whether the lab kept a restart that concerns session from
// finishing before deadline. Routers wait for each other's End-of-RIB, so the
// cause may be at any router that was restarting.
func (c *checker) mayExpire(session *sessionHistory, deadline record.Time) bool {
	period := interval{deadline.Add(-c.getGracePeriod() - convergenceLimit), deadline}
	restartCount := 0
	for _, router := range c.routers {
		isInvolved := router == session.router
		for _, restart := range router.restarts {
			if !period.intersects(interval{restart.Start, max(restart.settledAt, restart.End)}) {
				continue
			}
			if restart.Kind == record.ControlOutage {
				return true
			}
			isInvolved = true
			if restart.settledAt >= deadline.Add(-detectionTime) {
				restartCount++
			}
		}
		if isInvolved && slices.ContainsFunc(router.sessions, func(other *sessionHistory) bool { return other.delaysRestart(period) }) {
			return true
		}
	}
	return restartCount > maxHitlessRestartCount
}

// maxHitlessRestartCount is the number of overlapping takeovers that must finish
// in time. P5 lets a cycle of restarting routers or a crash loop end by the deadline.
const maxHitlessRestartCount = 2

// delaysRestart reports whether an emulated neighbor withheld its table or marker within period.
func (s *sessionHistory) delaysRestart(period interval) bool {
	if s.Neighbor == nil {
		return false
	}
	return s.disruptions.intersects(period) || s.findBehaviorPeriods(func(behavior workload.Behavior) bool {
		return behavior.NeverReconnect || behavior.OmitEndOfRIB || behavior.StopReading ||
			behavior.RoutesPerSecond > 0 || behavior.ReconnectDelay > 0 || behavior.AcceptAndClose > 0
	}).intersects(period)
}

// checkLinkFlaps uses the flap counter of a session between routers, which no emulated neighbor sees.
func (c *checker) checkLinkFlaps(session *sessionHistory) {
	var previous *record.Status
	for index := range session.router.statuses {
		status := &session.router.statuses[index]
		if status.Unreachable {
			continue
		}
		if previous != nil && status.FlapCounts[session.Port] > previous.FlapCounts[session.Port] {
			period := interval{previous.LastTime, status.Time}.widen(detectionTime)
			if !session.routes[route.IPv4].possiblyDown.intersects(period) {
				c.addMeasurement(SessionDropCount, 1)
				c.p2.addViolation(status.Time, "%s dropped the session", session)
			}
		}
		previous = status
	}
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
