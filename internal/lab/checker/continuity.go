package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
)

// readinessAge bounds the age of the router's answer in Fault.NonstopRoutingReady.
const readinessAge = 100 * time.Millisecond

// continuity is what a restart did to the connection of a session.
type continuity uint8

const (
	// unaffected means that the session had no connection, or that another fault ended it.
	unaffected continuity = iota
	continued
	reconnected
)

func (t *timeline) findContinuity(session *sessionHistory, restart restart) continuity {
	// A connection that outlasts the detection of the failure is then exposed to the next fault.
	period := interval{restart.Start, restart.Start.Add(convergenceLimit)}
	for _, end := range t.getEnds(session) {
		if next := end.router.findRestart(interval{restart.detectedAt + 1, period.end}); next != nil {
			period.end = next.Start
		}
	}
	if disruption, found := session.disruptions.find(period); found {
		if disruption.start <= restart.detectedAt {
			return unaffected
		}
		period.end = disruption.start
	}
	switch {
	case session.Reverse != nil:
		return t.findLinkContinuity(session, period)
	case session.findConnectionStart(restart.Start) == maxTime:
		return unaffected
	case session.findEventTime(emulator.ConnectionLost, restart.Start) < period.end:
		return reconnected
	}
	return continued
}

// findLinkContinuity requires that neither router of a link reported a new connection within period.
func (t *timeline) findLinkContinuity(session *sessionHistory, period interval) continuity {
	if !session.router.hasNonstopRoutingAt(period.start) {
		return reconnected
	}
	for _, end := range t.getEnds(session) {
		before := end.router.getStatusBefore(period.start)
		if slices.Contains(before.PendingPorts, end.Port) {
			return unaffected
		}
		for _, status := range end.router.getStatusesFrom(period.start) {
			if status.Time <= period.end && slices.Contains(status.PendingPorts, end.Port) {
				return reconnected
			}
			// The counters also reveal a reconnection between two samples.
			if end.countConnectionLosses(&status) > end.countConnectionLosses(&before) {
				return reconnected
			}
			if status.LastTime >= period.end {
				break
			}
		}
	}
	return continued
}

func (s *sessionHistory) countConnectionLosses(status *record.Status) uint64 {
	return status.FlapCounts[s.Port] + status.RestartCounts[s.Port]
}

// findConnectionStart returns when an emulated neighbor established the connection
// that it had directly before instant, or maxTime.
func (s *sessionHistory) findConnectionStart(instant record.Time) record.Time {
	for _, event := range slices.Backward(s.events[:len(s.events)-len(s.getEventsFrom(instant))]) {
		switch event.Kind {
		case emulator.SessionEstablished:
			return event.Time
		case emulator.ConnectionLost:
			return maxTime
		}
	}
	return maxTime
}

// hadToContinue reports whether a connection that existed from establishedAt on,
// and closed within loss, went through processor failures that were all protected.
func (t *timeline) hadToContinue(session *sessionHistory, establishedAt record.Time, loss interval) bool {
	faultCount := 0
	for _, end := range t.getEnds(session) {
		for _, fault := range end.router.listProcessorFaults(interval{max(establishedAt, loss.start.Add(-convergenceLimit)), loss.end}) {
			if faultCount++; fault.Start.Sub(establishedAt) < readinessAge || !t.isProtected(end.router, fault) {
				return false
			}
		}
	}
	return faultCount > 0
}

// isProtected reports whether fault is the failure of a single processor, in a
// router that was ready for nonstop routing and had CPU time.
func (t *timeline) isProtected(router *routerHistory, fault record.Fault) bool {
	takeover := interval{fault.Start.Add(-readinessAge), fault.Start.Add(MaxDetectionTime)}
	return fault.Kind == record.Takeover && fault.NonstopRoutingReady && !t.starvations[router.Machine].intersects(takeover) &&
		!slices.ContainsFunc(router.faults, func(other record.Fault) bool {
			return other.Kind == record.StandbyOutage && interval{other.Start, cmp.Or(other.End, maxTime)}.intersects(interval{takeover.start, fault.Start})
		})
}
