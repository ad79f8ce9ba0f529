package checker

import (
	"cmp"
	"slices"

	"nsfr/internal/fabric"
	"nsfr/internal/record"
)

// getStatusesFrom returns the statuses that were sampled at or after start.
func (r *routerHistory) getStatusesFrom(start record.Time) []record.Status {
	index, _ := slices.BinarySearchFunc(r.statuses, start, func(status record.Status, start record.Time) int { return cmp.Compare(status.LastTime, start) })
	return r.statuses[index:]
}

// findNewEpoch returns the time of the first status with a higher epoch than
// any before start, or maxTime.
func (r *routerHistory) findNewEpoch(start record.Time) record.Time {
	var previous fabric.Epoch
	for _, status := range r.statuses {
		if status.Epoch.Compare(previous) <= 0 {
			continue
		}
		if status.LastTime >= start && status.Time >= start.Add(-timerTolerance) {
			return max(status.Time, start)
		}
		previous = status.Epoch
	}
	return maxTime
}

// findTableReceipt returns the first time, from start on, at which the router
// reported that it has the other router's whole table, or maxTime.
func (s *sessionHistory) findTableReceipt(start record.Time) record.Time {
	for _, status := range s.router.getStatusesFrom(start) {
		if !status.Unreachable && !slices.Contains(status.PendingPorts, s.Port) {
			return max(status.Time, start)
		}
	}
	return maxTime
}

// findSynchronization is findTableReceipt for both ends of a link at once.
func (t *timeline) findSynchronization(session *sessionHistory, start record.Time) record.Time {
	for {
		next := t.sessions[session.Reverse.ID].findTableReceipt(session.findTableReceipt(start))
		if next == start || next == maxTime {
			return next
		}
		start = next
	}
}

// addLinkHistory adds the cold start of one end of a link between routers, and
// the restarts of both routers.
func (t *timeline) addLinkHistory(session *sessionHistory) {
	startedAt := t.findSynchronization(session, minTime)
	session.addPossibleLoss(minTime, startedAt)
	session.port.possiblyDown.add(minTime, startedAt)

	for _, end := range t.getEnds(session) {
		for _, restart := range end.router.restarts {
			receivedAt := session.findTableReceipt(end.router.findNewEpoch(restart.Start))
			deadline := restart.lostAt.Add(t.getGracePeriod())
			// A link that is down owes no marker.
			if outage, found := session.disruptions.find(interval{restart.Start, min(receivedAt, deadline)}); found {
				session.addPossibleLoss(outage.start, receivedAt)
				receivedAt = min(receivedAt, max(outage.start, restart.Start).Add(detectionTime))
			}
			t.addLinkRetention(session, restart, receivedAt, deadline)
		}
	}
}

func (t *timeline) addLinkRetention(session *sessionHistory, restart restart, receivedAt, deadline record.Time) {
	t.deferrals.add(restart.Start, min(receivedAt, deadline))
	// Without an emulated neighbor, only the fault's start bounds the deadline from below.
	earliestDeadline := restart.Start.Add(t.getGracePeriod())
	session.addPossibleLoss(earliestDeadline.Add(-t.getSelectionMargin(session.router, restart.lostAt, deadline)), receivedAt)
	for family := range session.routes {
		session.retentions[family].add(restart.Start, min(receivedAt, deadline))
		if restart.Kind == record.ControlOutage {
			session.routes[family].certainlyDown.add(deadline, min(receivedAt, cmp.Or(restart.End, maxTime)))
		}
	}
	if deadline < min(receivedAt, t.record.End) {
		t.expiries = append(t.expiries, expiry{session, deadline})
	}
}
