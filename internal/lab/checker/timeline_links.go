package checker

import (
	"cmp"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/lab/record"
)

// getStatusesFrom returns the statuses that were sampled at or after start.
func (r *routerHistory) getStatusesFrom(start record.Time) []record.Status {
	index, _ := slices.BinarySearchFunc(r.statuses, start, func(status record.Status, start record.Time) int { return cmp.Compare(status.LastTime, start) })
	return r.statuses[index:]
}

// findNewEpoch returns when a processor first won an epoch after start, or maxTime.
func (r *routerHistory) findNewEpoch(start record.Time) record.Time {
	for _, step := range r.recoverySteps {
		if step.Name == api.EventEpochWon && step.Time >= start {
			return step.Time
		}
	}
	return maxTime
}

// keptEpoch reports whether the processor that was active at start still was
// once the cards had had time to replace it.
func (r *routerHistory) keptEpoch(start record.Time) bool {
	statuses := r.getStatusesFrom(start)
	for index, status := range statuses {
		if !status.Unreachable && (status.LastTime >= start.Add(detectionTime) || index == len(statuses)-1) {
			return r.findNewEpoch(start) > max(status.Time, start.Add(detectionTime)) && status.Epoch == r.getStatusBefore(start).Epoch
		}
	}
	return false
}

// getStatusBefore returns the last answer of an active processor before instant, or the zero status.
func (r *routerHistory) getStatusBefore(instant record.Time) record.Status {
	for _, status := range slices.Backward(r.statuses) {
		if status.Time < instant && !status.Unreachable {
			return status
		}
	}
	return record.Status{}
}

func (r *routerHistory) hasNonstopRoutingAt(instant record.Time) bool {
	return r.getStatusBefore(instant).NonstopRouting
}

// findResendTimes returns when a router that restarted at start had the table of
// the router at the far end of link, and when that helper had the restarter's.
// Until the first of these, the helper's status may describe the old connection.
func (t *timeline) findResendTimes(link *sessionHistory, start record.Time) (importedAt, exportedAt record.Time) {
	importedAt = t.findTableReceipt(link, link.router.findNewEpoch(start))
	return importedAt, t.findTableReceipt(t.sessions[link.Reverse.ID], importedAt)
}

// findTableReceipt returns the first time, from start on, at which the router
// reported that it has the other router's whole table, or maxTime.
func (t *timeline) findTableReceipt(link *sessionHistory, start record.Time) record.Time {
	pendingUntil := start
	for _, status := range link.router.getStatusesFrom(start) {
		if status.Unreachable || slices.Contains(status.PendingPorts, link.Port) {
			pendingUntil = status.LastTime
		} else if converged := t.findConvergence(pendingUntil); converged.contains(newInstant(status.Time)) {
			return converged.start
		} else {
			return max(status.Time, start)
		}
	}
	return maxTime
}

// findSynchronization is findTableReceipt for the later end of a link.
func (t *timeline) findSynchronization(session *sessionHistory, start record.Time) record.Time {
	return max(t.findTableReceipt(session, start), t.findTableReceipt(t.sessions[session.Reverse.ID], start))
}

func (t *timeline) addColdStart(session *sessionHistory) {
	startedAt := t.findSynchronization(session, minTime)
	session.addPossibleLoss(minTime, startedAt)
	session.port.possiblyDown.add(minTime, startedAt)
}

// addLinkHistory adds the cold start of one end of a link between routers, and
// the restarts of both routers.
func (t *timeline) addLinkHistory(session *sessionHistory) {
	t.addColdStart(session)
	for _, end := range t.getEnds(session) {
		for _, restart := range end.router.restarts {
			if t.findContinuity(end, restart) == continued {
				continue
			}
			importedAt, receivedAt := t.findResendTimes(end, restart.Start)
			if end == session {
				receivedAt = importedAt
			}
			deadline := restart.lostAt.Add(t.getGracePeriod())
			// No marker is pending on a link that is down.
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
