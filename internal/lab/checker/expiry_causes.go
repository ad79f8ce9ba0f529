package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
)

const (
	// maxHitlessRestartCount is the number of overlapping takeovers that must finish
	// in time. P5 lets a cycle of restarting routers or a crash loop end by the deadline.
	maxHitlessRestartCount = 2
	// maxBytesPerRoute bounds the mean size of the routes that a router sends, at one for each UPDATE.
	maxBytesPerRoute = 150
)

// mayExpire reports whether the lab kept a restart that concerns session from finishing
// before deadline. With isRouterMarker, the missing End-of-RIB is a router's. A restarting
// router waits for the tables of its neighbors, so the cause may then lie at the end of a
// chain of restarting routers.
func (c *checker) mayExpire(session *sessionHistory, deadline record.Time, isRouterMarker bool) bool {
	period := interval{deadline.Add(-c.getGracePeriod() - convergenceLimit), deadline}
	var chain []*routerHistory
	for _, end := range c.getEnds(session) {
		chain = append(chain, end.router)
	}
	restartCount := len(session.listNeighborFaults(period))
	for index := 0; index < len(chain); index++ {
		router, isRestarting := chain[index], false
		for _, restart := range router.restarts {
			if !period.intersects(interval{restart.Start, max(restart.settledAt, restart.End)}) {
				continue
			}
			// A processor that is back within the first half of the grace period has time to recover.
			if restart.Kind == record.ControlOutage && cmp.Or(restart.End, maxTime) >= deadline.Add(-c.getGracePeriod()/2) {
				return true
			}
			if isRestarting = true; restart.settledAt >= deadline.Add(-detectionTime) {
				restartCount++
			}
		}
		if !isRestarting || !isRouterMarker {
			continue
		}
		for _, other := range router.sessions {
			// A router stops waiting for a mere marker just before its own deadline, but not before that of an earlier restart.
			if !c.hasDeliveredTable(other, deadline) && c.withholdsTable(other, deadline, omitsEndOfRIBIf(session.Reverse != nil)) {
				return true
			}
			if far := c.getEnds(other); len(far) > 1 && !slices.Contains(chain, far[1].router) {
				chain = append(chain, far[1].router)
			}
		}
	}
	alsoWithholds := omitsEndOfRIBIf(true)
	if isRouterMarker {
		alsoWithholds = c.readsTooSlowly
	}
	return restartCount > maxHitlessRestartCount || c.withholdsTable(session, deadline, alsoWithholds)
}

func omitsEndOfRIBIf(isAwaited bool) func(workload.Behavior) bool {
	return func(behavior workload.Behavior) bool { return isAwaited && behavior.OmitEndOfRIB }
}

// readsTooSlowly reports whether a neighbor can need half of the grace period to read the router's table.
func (t *timeline) readsTooSlowly(behavior workload.Behavior) bool {
	return behavior.ReadBytesPerSecond > 0 && t.getTransferTime(behavior.ReadBytesPerSecond)*maxBytesPerRoute >= t.getGracePeriod()/2
}

// getTransferTime returns how long the whole workload takes. A routesPerSecond of 0 is unlimited.
func (t *timeline) getTransferTime(routesPerSecond int) time.Duration {
	if routesPerSecond == 0 {
		return 0
	}
	return time.Duration(t.record.Universe.Len()) * time.Second / time.Duration(routesPerSecond)
}

// listNeighborFaults returns the restarts and resets of an emulated neighbor that began within period.
func (s *sessionHistory) listNeighborFaults(period interval) (faults []record.Fault) {
	for _, fault := range s.router.faults {
		if s.Neighbor != nil && fault.Kind == record.NeighborFault && fault.Port == s.Port && period.contains(newInstant(fault.Start)) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// listAbsences returns the periods, up to end, in which faults kept an emulated neighbor from connecting.
func (s *sessionHistory) listAbsences(end record.Time) intervalSet {
	absences := slices.Clone(s.disruptions)
	for _, fault := range s.listNeighborFaults(interval{minTime, end}) {
		if fault.Downtime == nil {
			absences.add(fault.Start, s.findEventTime(emulator.SessionEstablished, fault.Start))
		} else {
			absences.add(fault.Start, fault.Start.Add(*fault.Downtime))
		}
	}
	return absences
}

// hasDeliveredTable reports whether an emulated neighbor sent End-of-RIB, on the connection that
// it has at deadline, before the second half of the grace period.
func (t *timeline) hasDeliveredTable(session *sessionHistory, deadline record.Time) bool {
	establishedAt := session.findConnectionStart(deadline)
	return establishedAt != maxTime && session.findCompletion(emulator.EndOfRIBSent, establishedAt) < deadline.Add(-t.getGracePeriod()/2)
}

// withholdsTable reports whether an emulated neighbor withheld its table, or had a behavior that
// satisfies alsoWithholds, for half or more of the grace period that ends at deadline.
func (t *timeline) withholdsTable(session *sessionHistory, deadline record.Time, alsoWithholds func(workload.Behavior) bool) bool {
	if session.Neighbor == nil {
		return false
	}
	period, absences := interval{deadline.Add(-t.getGracePeriod()), deadline}, session.listAbsences(deadline)
	withheld := slices.Clone(absences)
	for _, behaving := range session.findBehaviorPeriods(func(behavior workload.Behavior) bool {
		// A neighbor that does not read cannot answer an OPEN.
		return behavior.NeverReconnect || behavior.StopReading || behavior.LinkCut || alsoWithholds(behavior)
	}) {
		withheld.add(behaving.start, behaving.end)
	}
	// A delay starts at each loss of a connection, and applies while its behavior lasts.
	session.visitBehaviors(func(behavior workload.Behavior, behaving interval) {
		delay := max(behavior.ReconnectDelay, behavior.AcceptAndClose) + t.getTransferTime(behavior.RoutesPerSecond)
		for _, event := range session.getEventsFrom(period.start.Add(-convergenceLimit)) {
			if event.Kind != emulator.ConnectionLost || delay == 0 {
				continue
			}
			start := max(event.Time, behaving.start)
			if absence, found := absences.find(newInstant(start)); found {
				start = absence.end
			}
			withheld.add(start, min(start.Add(delay), behaving.end))
		}
	})
	return withheld.getOverlap(period) >= t.getGracePeriod()/2-timerTolerance
}
