package checker

import (
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/wire/route"
)

// maxGapCount bounds the gaps that a Takeover lists.
const maxGapCount = 5000

// Takeover describes the loss of one active processor and the recovery from it.
type Takeover struct {
	Router      string `json:"router"`
	Description string `json:"description"`
	// End is the end of recovery or, if it did not complete, of the grace period.
	Start record.Time `json:"start"`
	End   record.Time `json:"end"`
	// Complete is set if every working session continued, or exchanged End-of-RIB within the grace period.
	Complete        bool    `json:"complete"`
	RecoverySeconds float64 `json:"recovery_seconds"`
	// IsObserved is set if markers gave RecoverySeconds. Otherwise the router's own report is part of it.
	IsObserved     bool    `json:"observed,omitempty"`
	MaxProbeGapMs  float64 `json:"max_probe_gap_ms"`
	LostProbeCount int     `json:"lost_probe_count"`
	// These count the sessions that kept and that lost their connection. A session
	// that had none, or that another fault reset, is in neither.
	ContinuedSessionCount   int `json:"continued_session_count"`
	ReconnectedSessionCount int `json:"reconnected_session_count"`

	Resends []Resend              `json:"-"`
	Steps   []record.RecoveryStep `json:"-"`
	// Gaps lists the gaps that lost probes or lasted unusually long.
	Gaps []Gap `json:"-"`
}

// Resend is the course of a session that did not continue through a takeover. A time is 0 if its
// event did not happen within the grace period, or was not observed.
type Resend struct {
	Port        string
	Established record.Time
	// Imported is the neighbor's last End-of-RIB, and Exported the router's.
	Imported, Exported record.Time
	// RetainedCount and SweptCount count the routes that an emulated neighbor marked stale and deleted.
	RetainedCount, SweptCount int
}

func (c *checker) describeTakeovers() {
	for _, router := range c.routers {
		for _, restart := range router.restarts {
			takeover := c.describeTakeover(router, restart)
			if c.record.Topology.Workload.Markers && restart.Kind == record.Takeover {
				c.applyObservedRecovery(&takeover)
			}
			if takeover.Complete {
				c.raiseMeasurement(RecoveryTime, takeover.RecoverySeconds)
			}
			c.addMeasurement(ContinuedSessionCount, takeover.ContinuedSessionCount)
			c.addMeasurement(ReconnectedSessionCount, takeover.ReconnectedSessionCount)
			c.takeovers = append(c.takeovers, takeover)
		}
	}
	c.takeovers = sortByTime(c.takeovers, func(takeover Takeover) record.Time { return takeover.Start })
}

// applyObservedRecovery replaces the recovery time by the one that the lab measured with markers. That can
// miss the end of another router's resend, so a takeover with a reconnected session keeps the longer time.
func (c *checker) applyObservedRecovery(takeover *Takeover) {
	index := slices.IndexFunc(c.record.Measurements, func(observed record.Measurement) bool {
		return observed.Name == record.ObservedRecoveryTime && observed.Router == takeover.Router && observed.Time == takeover.Start
	})
	if takeover.IsObserved = index >= 0; !takeover.IsObserved {
		c.addMeasurement(UnobservedTakeoverCount, 1)
		return
	}
	c.addMeasurement(UnobservedTakeoverCount, 0)
	if seconds := c.record.Measurements[index].Value; takeover.ReconnectedSessionCount == 0 || seconds > takeover.RecoverySeconds {
		takeover.RecoverySeconds = seconds
	}
}

func (c *checker) describeTakeover(router *routerHistory, restart restart) Takeover {
	deadline := min(restart.lostAt.Add(c.getGracePeriod()), c.record.End)
	takeover := Takeover{Router: router.Name, Description: restart.Description, Start: restart.Start, End: restart.detectedAt}
	for _, session := range router.sessions {
		switch c.findContinuity(session, restart) {
		case continued:
			takeover.ContinuedSessionCount++
			continue
		case reconnected:
			takeover.ReconnectedSessionCount++
		}
		resend := c.describeResend(session, restart.Start, deadline)
		completedAt := max(resend.Imported, resend.Exported)
		if !session.disruptions.intersects(interval{restart.Start, min(completedAt, deadline)}) {
			takeover.End = max(takeover.End, completedAt)
		}
		for _, instant := range []*record.Time{&resend.Established, &resend.Imported, &resend.Exported} {
			if *instant > deadline {
				*instant = 0
			}
		}
		takeover.Resends = append(takeover.Resends, resend)
	}
	period := interval{restart.Start, deadline}
	if next := router.findRestart(interval{restart.Start + 1, deadline}); next != nil {
		period.end = next.Start
	}
	for _, step := range router.recoverySteps {
		isRepeated := slices.ContainsFunc(takeover.Steps, func(earlier record.RecoveryStep) bool { return earlier.Name == step.Name })
		if period.contains(newInstant(step.Time)) && !isRepeated {
			takeover.Steps = append(takeover.Steps, step)
			if step.Name == api.EventFIBConverged {
				takeover.End = max(takeover.End, step.Time)
				c.checkConvergenceTime(restart, step.Time)
			}
		}
	}
	takeover.Complete, takeover.End = takeover.End <= deadline, min(takeover.End, deadline)
	takeover.RecoverySeconds = takeover.End.Sub(takeover.Start).Seconds()
	return takeover
}

// extendTakeover makes the last takeover of a router end no earlier than a dump
// at its deadline that has a wrong entry, whatever the router reported.
func (c *checker) extendTakeover(dump *record.Dump) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, takeover := range slices.Backward(c.takeovers) {
		if takeover.Router == dump.Router && takeover.Start < dump.Start {
			extended := &c.takeovers[index]
			extended.End = max(takeover.End, dump.Start)
			extended.RecoverySeconds = extended.End.Sub(takeover.Start).Seconds()
			c.measurements[RecoveryTime] = max(c.measurements[RecoveryTime], extended.RecoverySeconds)
			return
		}
	}
}

// describeResend gives maxTime for an event that never happened.
func (c *checker) describeResend(session *sessionHistory, start, deadline record.Time) Resend {
	resend := Resend{Port: session.Port, Established: session.findEventTime(emulator.SessionEstablished, start)}
	if session.Reverse != nil {
		resend.Imported, resend.Exported = c.findResendTimes(session, start)
		return resend
	}
	resend.Imported = session.findCompletion(emulator.EndOfRIBSent, resend.Established)
	if resend.Imported == maxTime {
		resend.Imported = session.findCompletion(emulator.TableSent, resend.Established)
	}
	resend.Exported = session.findCompletion(emulator.EndOfRIBReceived, resend.Established)
	for _, event := range session.getEventsFrom(start) {
		if event.Time > min(resend.Exported, deadline.Add(withdrawalLimit)) {
			break
		}
		if event.Kind == emulator.RoutesRetained && event.Time <= resend.Established {
			resend.RetainedCount += event.Count
		} else if event.Kind == emulator.RoutesSwept {
			resend.SweptCount += event.Count
		}
	}
	return resend
}

// findCompletion returns when an event of kind has happened in every family since start, or maxTime.
func (s *sessionHistory) findCompletion(kind emulator.EventKind, start record.Time) record.Time {
	var seen route.FamilySet
	for _, event := range s.getEventsFrom(start) {
		if event.Kind == kind {
			if seen[event.Family] = true; seen == s.Neighbor.Families {
				return event.Time
			}
		}
	}
	return maxTime
}

// addTakeoverGap attributes a gap that lies in period to each takeover in progress.
func (c *checker) addTakeoverGap(period interval, gap Gap) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.takeovers {
		takeover := &c.takeovers[index]
		if !period.intersects(interval{takeover.Start, takeover.End.Add(convergenceLimit)}) {
			continue
		}
		takeover.MaxProbeGapMs = max(takeover.MaxProbeGapMs, getMilliseconds(gap.Duration))
		takeover.LostProbeCount += gap.LostCount
		if (gap.LostCount > 0 || gap.Duration >= minReportedGap) && gap.Start >= takeover.Start.Add(-probeGapLimit) && len(takeover.Gaps) < maxGapCount {
			takeover.Gaps = append(takeover.Gaps, gap)
		}
	}
}
