package model

import "time"

// earlySweepTime is how long before a deadline the router may replace or delete a path.
const earlySweepTime = 1500 * time.Millisecond

// restart is the state of one family of one neighbor from the end of a connection until its End-of-RIB.
type restart struct {
	// endTime is never while the restart lasts.
	endTime Time
	// The router's deadline for the restart lies between these two.
	earliestDeadline, latestDeadline Time
	// lossTime is the latest end of a connection.
	lossTime Time
	// isHelped is set if the neighbor has restarted, and not the router.
	isHelped bool
	// awaitedUntil is when a recovery can stop waiting for this family.
	awaitedUntil Time
}

func (r *restart) finish(now Time) {
	r.endTime, r.awaitedUntil = min(r.endTime, now), min(r.awaitedUntil, now)
}

// Disconnect records the end of a connection. The input that has not settled may have been lost with it.
func (m *Model) Disconnect(index int, isByNeighbor bool) {
	s, now := &m.sources[index], m.getTime()
	s.isConnected = false
	earliest := min(now, m.processorLossTime) + m.gracePeriod - earlySweepTime
	for family := range s.families {
		r := &s.families[family]
		isRepeated := r.endTime > m.settledTime && r.latestDeadline > m.settledTime
		// A takeover gives the paths that a restarting neighbor has resent a deadline of their own.
		sparesResent := !isRepeated || r.isHelped && !isByNeighbor && m.processorLossTime != never
		if !isRepeated {
			r.earliestDeadline, r.isHelped = earliest, isByNeighbor && m.processorLossTime == never
		} else {
			r.isHelped = false
		}
		r.earliestDeadline = min(r.earliestDeadline, earliest)
		r.lossTime, r.latestDeadline = now, never
		for prefix := family; prefix < len(s.prefixes); prefix += FamilyCount {
			s.prefixes[prefix].markStale(now, m.settledTime, func(st *state, isSettled bool) {
				if st.earliestDeadline = min(st.earliestDeadline, earliest); !sparesResent || !isSettled {
					st.earliestDeadline = min(st.earliestDeadline, r.earliestDeadline)
				}
			})
		}
	}
	m.Revive(index)
	if isByNeighbor {
		m.leniencyTime = min(m.leniencyTime, now)
	}
}

// markStale calls setDeadline for each state that the router may hold. isSettled is set if there is only one.
func (h *history) markStale(now, settledTime Time, setDeadline func(st *state, isSettled bool)) {
	isSettled := len(h.states) < 2 || h.states[len(h.states)-2].supersededAt <= settledTime
	for position := range h.states {
		if st := &h.states[position]; st.supersededAt > settledTime {
			if st.supersededAt != never {
				// The router may have ended the restart, and still have the path as a backup.
				st.staleAt, st.latestDeadline = now, never
			}
			st.staleAt = min(st.staleAt, now)
			setDeadline(st, isSettled)
		}
	}
}

// Revive records that the router may have missed what a neighbor without a connection did last.
func (m *Model) Revive(index int) {
	s := &m.sources[index]
	if s.isConnected {
		return
	}
	mayFlush, mayForget := s.doubtTime > m.settledTime, s.forgetTime > m.settledTime
	for prefix := range s.prefixes {
		h := &s.prefixes[prefix]
		h.isStale = true
		for position := range h.states {
			if st := &h.states[position]; st.supersededAt > m.settledTime {
				st.supersededAt = never
			}
		}
		if mayFlush || h.absentUntil > m.settledTime {
			h.absentUntil = never
		}
		if mayForget || h.unknownUntil > m.settledTime {
			h.unknownUntil = never
		}
	}
	for family := range s.families {
		r := &s.families[family]
		if r.endTime > m.settledTime || r.lossTime > m.settledTime {
			r.endTime = never
		}
		if mayForget || r.awaitedUntil > m.settledTime {
			r.awaitedUntil = never
		}
	}
}

// HidePaths records that the next hop of a neighbor without a connection is unreachable. Its restart may continue.
func (m *Model) HidePaths(index int) {
	for family := range FamilyCount {
		m.Sweep(index, family)
	}
}

// RestoreHiddenPaths follows Revive, when the next hop of a neighbor without a connection is reachable again. The router may
// have kept its paths as stale ones. horizon is the settled time at HidePaths.
func (m *Model) RestoreHiddenPaths(index int, horizon Time) {
	s := &m.sources[index]
	if s.isConnected {
		return
	}
	for prefix := range s.prefixes {
		h := &s.prefixes[prefix]
		for _, st := range h.states {
			if st.supersededAt > horizon {
				st.supersededAt = never
				h.states = append(h.states, st)
			}
		}
	}
}

// AllowSweep permits the router to delete the neighbor's stale paths from delay on.
func (m *Model) AllowSweep(index int, delay time.Duration) {
	s := &m.sources[index]
	for prefix := range s.prefixes {
		for position := range s.prefixes[prefix].states {
			if st := &s.prefixes[prefix].states[position]; st.staleAt != never {
				st.earliestDeadline = min(st.earliestDeadline, m.getTime()+delay)
			}
		}
	}
	m.leniencyTime = min(m.leniencyTime, m.getTime()+delay)
}

// BoundDeadlines records that the grace period of the neighbor's stale paths began at startTime at the latest.
func (m *Model) BoundDeadlines(index int, startTime Time) {
	m.sources[index].boundDeadlines(m.getTime(), startTime+m.gracePeriod)
}

func (s *source) hasUndetectedLoss() bool {
	return s.families[0].latestDeadline == never || s.families[1].latestDeadline == never
}

// boundDeadlines applies to the connections that ended up to lossTime.
func (s *source) boundDeadlines(lossTime, deadline Time) {
	for prefix := range s.prefixes {
		for position := range s.prefixes[prefix].states {
			if st := &s.prefixes[prefix].states[position]; st.staleAt <= lossTime {
				st.latestDeadline = min(st.latestDeadline, deadline)
			}
		}
	}
	for family := range s.families {
		if r := &s.families[family]; r.lossTime <= lossTime {
			r.latestDeadline = min(r.latestDeadline, deadline)
		}
	}
}

// GetEarliestDeadline returns the time before which the router must keep the session of a restarting neighbor.
func (m *Model) GetEarliestDeadline(index int) Time {
	families := &m.sources[index].families
	return min(families[0].earliestDeadline, families[1].earliestDeadline)
}

// ListDeadlines returns the approximate times of the deadlines that may be running.
func (m *Model) ListDeadlines() (deadlines []Time) {
	for index := range m.sources {
		for _, r := range m.sources[index].families {
			if deadline := r.earliestDeadline + earlySweepTime; r.endTime == never && deadline > m.getTime() {
				deadlines = append(deadlines, deadline)
			}
		}
	}
	return deadlines
}
