package model

import (
	"math"
	"time"
)

// Time is the virtual time since the start of a schedule.
type Time = time.Duration

const never = Time(math.MaxInt64)

// state is one path of one neighbor for one prefix.
type state struct {
	Path
	// settings are those of the connection that carried the path.
	settings             Settings
	sentAt, supersededAt Time
	// staleAt is the end of that connection, or never. The router may delete the path from earliestDeadline on,
	// and must have done so at latestDeadline, which is never until the router is known to have noticed the end.
	staleAt, earliestDeadline, latestDeadline Time
}

// history is what one neighbor has sent for one prefix. It starts with a withdrawal.
type history struct {
	states []state
	// isStale is set from the end of a connection until the prefix is resent or swept.
	isStale bool
	// The router may have deleted the path until absentUntil. It may have lost it with its tables until unknownUntil.
	absentUntil, unknownUntil Time
}

type source struct {
	prefixes    []history
	families    [FamilyCount]restart
	isConnected bool
	settings    Settings
	// doubtTime is the last time at which something permitted the router to delete all paths, and
	// forgetTime the last at which it may have lost them with its tables.
	doubtTime, forgetTime Time
}

type revision struct {
	Config
	supersededAt Time
}

// Model is the history of a router's inputs. It is not safe for concurrent use.
type Model struct {
	gracePeriod time.Duration
	getTime     func() Time
	sources     []source
	revisions   []revision
	// settledTime is the time up to which a correct router has acted on every input.
	settledTime Time
	recovery
}

// New returns the model of a router without routes.
func New(config Config, prefixCount int, gracePeriod time.Duration, getTime func() Time) *Model {
	m := &Model{gracePeriod: gracePeriod, getTime: getTime, sources: make([]source, len(config.Sessions))}
	m.revisions = []revision{{config, never}}
	m.pins, m.processorLossTime = make([]Set, prefixCount), never
	for index := range m.sources {
		s := &m.sources[index]
		s.prefixes = make([]history, prefixCount)
		for prefix := range s.prefixes {
			s.prefixes[prefix].states = []state{newState(Path{}, Settings{}, 0)}
		}
	}
	return m
}

func newState(path Path, settings Settings, now Time) state {
	return state{
		Path: path, settings: settings, sentAt: now, supersededAt: never, staleAt: never, earliestDeadline: never, latestDeadline: never,
	}
}

// GetSettledTime returns the latest argument of Advance.
func (m *Model) GetSettledTime() Time { return m.settledTime }

// Advance records that the router has acted on all input up to settledTime, and has noticed each
// end of a connection up to detectedTime.
func (m *Model) Advance(settledTime, detectedTime Time) {
	m.settledTime = settledTime
	for index := range m.sources {
		if s := &m.sources[index]; s.hasUndetectedLoss() {
			s.boundDeadlines(detectedTime, m.getTime()+m.gracePeriod)
		}
	}
	m.advanceRecovery()
}

// Propose adds a revision that may take effect from now on.
func (m *Model) Propose(config Config) {
	m.revisions = append(m.revisions, revision{config, never})
}

// Resolve records which of the revisions that may be in effect is the committed one: the last, or the one before.
func (m *Model) Resolve(isCommitted bool) {
	superseded := len(m.revisions) - 1
	if isCommitted {
		for index := range superseded {
			m.revisions[index].supersededAt = min(m.revisions[index].supersededAt, m.getTime())
		}
	} else {
		m.revisions[superseded].supersededAt = 0 // It has never been in effect.
	}
}

// HasRevision reports whether the router may still follow a revision that matches.
func (m *Model) HasRevision(matches func(*Config) bool) bool {
	for index := range m.revisions {
		if r := &m.revisions[index]; r.supersededAt > m.settledTime && matches(&r.Config) {
			return true
		}
	}
	return false
}

// IsEverExported reports whether any revision so far lets receiver have prefix.
func (m *Model) IsEverExported(receiver, prefix int) bool {
	for _, r := range m.revisions {
		if !r.Sessions[receiver].RejectedExports.Has(GetClass(prefix)) {
			return true
		}
	}
	return false
}

// Connect records an established session.
func (m *Model) Connect(index int, settings Settings) {
	s := &m.sources[index]
	s.isConnected, s.settings = true, settings
}

// Send records that the neighbor has written the last byte of an UPDATE.
func (m *Model) Send(index, prefix int, path Path) {
	s, now := &m.sources[index], m.getTime()
	h := &s.prefixes[prefix]
	for position := range h.states {
		h.states[position].supersededAt = min(h.states[position].supersededAt, now)
	}
	h.states = append(h.states, newState(path, s.settings, now))
	h.isStale, h.absentUntil, h.unknownUntil = false, min(h.absentUntil, now), min(h.unknownUntil, now)
}

// SendEndOfRIB ends the neighbor's restart in family.
func (m *Model) SendEndOfRIB(index, family int) {
	m.Sweep(index, family)
	m.sources[index].families[family].finish(m.getTime())
}

// Sweep records that the router must delete the neighbor's stale paths of family.
func (m *Model) Sweep(index, family int) {
	s := &m.sources[index]
	for prefix := range s.prefixes {
		if GetFamily(prefix) == family && s.prefixes[prefix].isStale {
			m.Send(index, prefix, Path{})
		}
	}
}

// Flush records that the router must delete all paths of a neighbor without a connection.
func (m *Model) Flush(index int) {
	for family := range FamilyCount {
		m.SendEndOfRIB(index, family)
	}
}

// AllowFlush records that the router may delete the neighbor's paths because of something that happens now.
func (m *Model) AllowFlush(index int) {
	s := &m.sources[index]
	s.doubtTime = m.getTime()
	for prefix := range s.prefixes {
		if h := &s.prefixes[prefix]; h.isStale {
			h.absentUntil = never
		}
	}
	m.leniencyTime = min(m.leniencyTime, s.doubtTime)
}

// AllowOmission records that the input of the neighbor's last connection may be lost with a late card. Selection may then omit
// its path for prefix until that is resent, but no earlier path may return, and no connection may end. That needs an unsettled
// change of the prefix or the config, and if the path isInstalled, a change by another neighbor.
func (m *Model) AllowOmission(index, prefix int, isInstalled bool) {
	isUnsettled := !isInstalled && len(m.revisions) > 1 && m.revisions[len(m.revisions)-2].supersededAt > m.settledTime
	for other := range m.sources {
		paths := map[Path]bool{}
		for _, st := range m.sources[other].prefixes[prefix].states {
			if st.supersededAt > m.settledTime {
				paths[st.Path] = true
			}
		}
		if m.MayFlush(other) {
			paths[Path{}] = true
		}
		isUnsettled = isUnsettled || (other != index || !isInstalled) && len(paths) > 1
	}
	if h := &m.sources[index].prefixes[prefix]; isUnsettled {
		if h.absentUntil = max(h.absentUntil, m.getTime()); h.isStale {
			h.absentUntil = never
		}
	}
}

// MayFlush reports whether the effect of an AllowFlush can still appear.
func (m *Model) MayFlush(index int) bool { return m.sources[index].doubtTime > m.settledTime }

// GetFlushTime returns the time of the last AllowFlush.
func (m *Model) GetFlushTime(index int) Time { return m.sources[index].doubtTime }
