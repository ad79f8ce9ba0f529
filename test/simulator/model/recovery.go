package model

import "time"

// minHoldTime is less than the time for which a recovery waits for a transfer that does not advance.
const minHoldTime = 2500 * time.Millisecond

// displacedPin is an element of pins that names no neighbor. It marks a prefix that has left its installed source.
const displacedPin Set = 1 << (MaxNeighborCount - 1)

// recovery describes a router that may have lost paths with its tables. Such a path is unknown until it is resent:
// it stays installed, but the router may select a worse one, and may keep each prefix on its installed source.
type recovery struct {
	// processorLossTime is the first loss of an active processor that has not settled, or never.
	processorLossTime, lastProcessorLossTime Time
	// recoveryEnd is the time at which every recovery so far has passed its deadline.
	recoveryEnd Time
	// leniencyTime is the time from which the router may stop waiting for unknown paths.
	leniencyTime Time
	// pins holds the sources that each prefix had on the cards at a takeover.
	pins []Set
	// advertisedTime is settledTime, except that it stands still in a recovery, which holds UPDATEs back.
	advertisedTime Time
	// recoveredTime is the first settledTime after the last recovery, or never during one.
	recoveredTime Time
}

// LoseProcessor records a failure of the active processor, or a switchover.
func (m *Model) LoseProcessor() {
	m.processorLossTime, m.lastProcessorLossTime = min(m.processorLossTime, m.getTime()), m.getTime()
	m.leniencyTime = min(m.leniencyTime, m.getTime())
	for index := range m.sources {
		m.Revive(index)
		s := &m.sources[index]
		for family := range s.families {
			s.families[family].isHelped = s.families[family].isHelped && s.isConnected // An absent neighbor gets a recovery deadline.
		}
		s.expireResentPaths(m.settledTime)
	}
}

// expireResentPaths gives the deadline of an unfinished recovery to the paths that have been resent in it.
// Another loss of the processor moves no deadline, and the cards then spare no route.
func (s *source) expireResentPaths(settledTime Time) {
	for prefix := range s.prefixes {
		r, states := &s.families[GetFamily(prefix)], s.prefixes[prefix].states
		for position := range states {
			if r.endTime > settledTime && r.latestDeadline > settledTime && !r.isHelped {
				states[position].earliestDeadline = min(states[position].earliestDeadline, r.earliestDeadline)
			}
		}
	}
}

// Forget records that the next active processor may lack the paths of some neighbors. It follows LoseProcessor.
func (m *Model) Forget(neighbors Set) {
	now := m.getTime()
	if neighbors != 0 && !m.IsRecovering() && m.isQuiet() {
		m.leniencyTime = now + m.gracePeriod/2
	}
	for index := range m.sources {
		if !neighbors.Has(index) {
			continue
		}
		s := &m.sources[index]
		s.forgetTime, m.recoveryEnd = now, never
		for prefix := range s.prefixes {
			if h := &s.prefixes[prefix]; h.isStale {
				h.unknownUntil = never
			}
		}
		for family := range s.families {
			if r := &s.families[family]; r.endTime == never {
				r.awaitedUntil = never
			}
		}
	}
}

// Await follows Forget, for a neighbor whose session only the router may have seen established.
func (m *Model) Await(index int) {
	for family := range m.sources[index].families {
		m.sources[index].families[family].awaitedUntil = never
	}
}

// isQuiet reports whether no neighbor is restarting, or has a reason to.
func (m *Model) isQuiet() bool {
	for index := range m.sources {
		for _, r := range m.sources[index].families {
			if r.endTime > m.settledTime && r.latestDeadline > m.settledTime || m.MayFlush(index) {
				return false
			}
		}
	}
	return m.processorLossTime == m.getTime()
}

// StartEpoch records that a processor has won an election.
func (m *Model) StartEpoch() { m.leniencyTime = min(m.leniencyTime, m.getTime()+minHoldTime) }

// Pin records that a card has best installed for prefix when it fences an epoch.
func (m *Model) Pin(prefix, best int) {
	if best == NoSource {
		m.pins[prefix] |= displacedPin // The successor may read this card, and not one that lags.
	} else {
		m.pins[prefix] |= 1 << best
	}
}

// IsRecovering reports whether a recovery may be in progress.
func (m *Model) IsRecovering() bool { return m.isRecoveringAt(m.settledTime) }

func (m *Model) isRecoveringAt(horizon Time) bool {
	for index := range m.sources {
		s := &m.sources[index]
		if max(s.forgetTime, s.families[0].awaitedUntil, s.families[1].awaitedUntil) > horizon {
			return horizon < m.recoveryEnd
		}
	}
	return false
}

func (m *Model) advanceRecovery() {
	now := m.getTime()
	if m.lastProcessorLossTime <= m.settledTime {
		m.processorLossTime = never
		m.recoveryEnd = min(m.recoveryEnd, now+m.gracePeriod)
	} else if now >= m.processorLossTime+m.gracePeriod-earlySweepTime {
		for index := range m.sources {
			m.AllowFlush(index) // The cards end the sessions for which no processor has returned.
		}
	}
	if m.IsRecovering() {
		m.recoveredTime = never
		m.removeWithdrawnPins()
		return
	}
	m.advertisedTime, m.recoveredTime = m.settledTime, min(m.recoveredTime, m.settledTime)
	if m.processorLossTime == never {
		clear(m.pins)
	}
	for index := range m.sources {
		for family := range FamilyCount {
			r := &m.sources[index].families[family]
			r.awaitedUntil = min(r.awaitedUntil, m.settledTime)
		}
	}
}

// removeWithdrawnPins ends the pins whose source has certainly withdrawn the prefix.
func (m *Model) removeWithdrawnPins() {
	for prefix, pins := range m.pins {
		for index := range m.sources {
			if pins.Has(index) && !m.sources[index].prefixes[prefix].mayHavePath(m.settledTime, m.settledTime) {
				m.pins[prefix] = m.pins[prefix]&^(1<<index) | displacedPin
			}
		}
	}
}

func (h *history) mayHavePath(horizon, expiryHorizon Time) bool {
	for _, st := range h.states {
		if st.Exists() && st.supersededAt > horizon && st.latestDeadline > expiryHorizon {
			return true
		}
	}
	return false
}

// GetAdvertisedTime returns the time up to which the router has sent the results of all input.
func (m *Model) GetAdvertisedTime() Time { return m.advertisedTime }

// GetRecoveredTime returns the first settled time after the last recovery.
func (m *Model) GetRecoveredTime() Time { return m.recoveredTime }
