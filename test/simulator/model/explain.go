package model

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
)

// Cursor holds the oldest revision and paths that are consistent with what one observer has seen of one
// prefix. It never moves back, so neither a revision nor a path can return.
type Cursor struct {
	revision  int
	positions [MaxNeighborCount]int
}

// query asks whether an outcome of selection is possible.
type query struct {
	*Model
	prefix int
	cursor Cursor
	// What was superseded up to horizon, or had expired by expiryHorizon, is impossible.
	horizon, expiryHorizon Time
	// ignorable holds the sources whose paths selection may have ignored, and pinned those that need not be the best.
	ignorable, pinned Set
	// unfiltered holds the sources whose paths may be installed although no import policy has seen them.
	unfiltered Set
	matches    func(config *Config, source int, path Path) bool
}

// explain returns the least cursor of all explanations.
func (q *query) explain() (least Cursor, isExplained bool) {
	least.revision = math.MaxInt
	for index := range least.positions {
		least.positions[index] = math.MaxInt
	}
	add := func(found Cursor) {
		least.revision, isExplained = min(least.revision, found.revision), true
		for index := range least.positions {
			least.positions[index] = min(least.positions[index], found.positions[index])
		}
	}
	for index := q.cursor.revision; index < len(q.revisions); index++ {
		if q.revisions[index].supersededAt > q.horizon {
			q.explainUnder(index, add)
		}
	}
	return least, isExplained
}

func (q *query) explainUnder(revisionIndex int, add func(Cursor)) {
	config, start := &q.revisions[revisionIndex].Config, q.cursor
	start.revision = revisionIndex
	if q.matches(config, NoSource, Path{}) {
		if found, isPossible := q.findLosers(config, start, NoSource, math.MinInt); isPossible {
			add(found)
		}
	}
	for winner := range q.sources {
		states := q.sources[winner].prefixes[q.prefix].states
		for position := start.positions[winner]; position < len(states); position++ {
			st := &states[position]
			isUsable := q.isUsable(config, winner, st) || q.unfiltered.Has(winner) && q.isUsableWithoutPolicy(config, winner, st)
			if st.supersededAt <= q.horizon || !isUsable || !q.matches(config, winner, st.Path) {
				continue
			}
			found, isPossible := start, true
			if found.positions[winner] = position; !q.pinned.Has(winner) {
				found, isPossible = q.findLosers(config, found, winner, config.getRank(winner, st.Path))
			}
			if isPossible {
				add(found)
			}
		}
	}
}

func (q *query) isUsable(config *Config, source int, st *state) bool {
	session := &config.Sessions[source]
	// A commit counts the routes before it takes effect, so one that arrives meanwhile lasts until the session is reset.
	isWithinLimit := !session.IsLimited || st.sentAt > q.horizon
	return isWithinLimit && q.isUsableWithoutPolicy(config, source, st) && !config.rejectsImport(source, q.prefix)
}

func (q *query) isUsableWithoutPolicy(config *Config, source int, st *state) bool {
	session := &config.Sessions[source]
	isConfigured := !session.IsRemoved && !session.IsPortDisabled && st.settings == session.Settings
	return st.Exists() && isConfigured && st.latestDeadline > q.expiryHorizon
}

// findLosers moves cursor to the first path of each source but winner that is below rank or may be absent.
func (q *query) findLosers(config *Config, cursor Cursor, winner, rank int) (Cursor, bool) {
	now := q.getTime()
	for index := range q.sources {
		s := &q.sources[index]
		h := &s.prefixes[q.prefix]
		if index == winner || q.ignorable.Has(index) || max(s.doubtTime, h.absentUntil) > q.horizon {
			continue
		}
		position := cursor.positions[index]
		for ; position < len(h.states); position++ {
			st := &h.states[position]
			isLoser := !q.isUsable(config, index, st) || st.earliestDeadline <= now || config.getRank(index, st.Path) < rank
			if st.supersededAt > q.horizon && isLoser {
				break
			}
		}
		if position == len(h.states) {
			return cursor, false
		}
		cursor.positions[index] = position
	}
	return cursor, true
}

// listUnknown returns the sources whose path the router may have lost with its tables.
func (m *Model) listUnknown(prefix int, horizon Time) (unknown Set) {
	for index := range m.sources {
		if s := &m.sources[index]; max(s.forgetTime, s.prefixes[prefix].unknownUntil) > horizon {
			unknown |= 1 << index
		}
	}
	return unknown
}

// ExplainRoute reports whether receiver may be sent route, and then advances cursor. readTime is the time
// before which the receiver has no backlog.
func (m *Model) ExplainRoute(receiver, prefix int, route Route, cursor *Cursor, readTime Time) bool {
	q := query{
		Model: m, prefix: prefix, cursor: *cursor, horizon: min(m.advertisedTime, readTime), expiryHorizon: min(m.settledTime, readTime),
		matches: func(config *Config, source int, path Path) bool {
			return config.export(receiver, prefix, source, path) == route
		},
	}
	if m.isRecoveringAt(q.horizon) {
		q.ignorable, q.pinned = m.listUnknown(prefix, q.horizon), m.pins[prefix]
		if readTime < m.advertisedTime {
			q.pinned = math.MaxUint8 // The pins of that recovery may have been cleared.
		} else {
			m.restrictRecovery(&q, receiver, route)
		}
	}
	found, isExplained := q.explain()
	if isExplained {
		*cursor = found
	}
	if isExplained && route != (Route{}) && readTime >= m.advertisedTime {
		m.observeReplacement(prefix, route.Source)
	}
	return isExplained
}

// observeReplacement follows an UPDATE with a route of source. The cards held that route first, even if no sample has seen it.
func (m *Model) observeReplacement(prefix, source int) {
	pins := m.pins[prefix]
	if m.IsRecovering() && bits.OnesCount8(uint8(pins)) == 1 && pins != displacedPin && !pins.Has(source) && m.mayReplacePin(prefix) {
		m.pins[prefix] |= displacedPin
	}
}

// restrictRecovery permits an installed path that is not the best only if a revision that has selected it exports it.
// While the router still waits for the unknown paths, it also withdraws nothing for lack of one.
func (m *Model) restrictRecovery(q *query, receiver int, route Route) {
	isWaiting := m.getTime() < m.leniencyTime
	if route != (Route{}) {
		if !q.pinned.Has(route.Source) || q.pinned&displacedPin != 0 && !isWaiting || !m.isHiddenSelection(q, receiver, route.Source) {
			return
		}
		q.pinned, q.ignorable = 0, m.listUnknown(q.prefix, q.expiryHorizon)
	}
	if isWaiting {
		q.ignorable = 0
	}
}

// isHiddenSelection reports whether some revisions select source, and none of those exports it to receiver.
func (m *Model) isHiddenSelection(q *query, receiver, source int) bool {
	selection := query{Model: m, prefix: q.prefix, horizon: q.horizon, expiryHorizon: q.expiryHorizon}
	selection.matches = func(_ *Config, winner int, _ Path) bool { return winner == source }
	_, isSelected := selection.explain()
	selection.matches = func(config *Config, winner int, path Path) bool {
		return winner == source && config.export(receiver, q.prefix, winner, path) != Route{}
	}
	_, isExported := selection.explain()
	return isSelected && !isExported
}

// HasExpired reports whether each path that route can stand for has passed its deadline by readTime.
func (m *Model) HasExpired(prefix int, route Route, readTime Time) bool {
	for _, st := range m.sources[route.Source].prefixes[prefix].states {
		if st.Version == route.Version && st.supersededAt > m.advertisedTime && st.latestDeadline > min(m.settledTime, readTime) {
			return false
		}
	}
	return m.isExpiredSource(route.Source, prefix, min(m.settledTime, readTime))
}

// isExpiredSource reports whether a deadline, and not a withdrawal, has ended the last path of source.
func (m *Model) isExpiredSource(source, prefix int, expiryHorizon Time) bool {
	h := &m.sources[source].prefixes[prefix]
	for _, st := range h.states {
		if st.Exists() && st.supersededAt == never && st.latestDeadline <= expiryHorizon {
			return !h.mayHavePath(m.settledTime, expiryHorizon)
		}
	}
	return false
}

// ExplainEntry reports whether a card may forward prefix to best, and then advances cursor. The card must have
// enforced the deadlines up to expiryHorizon.
func (m *Model) ExplainEntry(prefix, best int, cursor *Cursor, expiryHorizon Time) bool {
	q := query{
		Model: m, prefix: prefix, cursor: *cursor, horizon: m.settledTime, expiryHorizon: expiryHorizon,
		matches: func(_ *Config, source int, _ Path) bool { return source == best },
	}
	if m.IsRecovering() {
		pins := m.pins[prefix]
		q.ignorable = m.listUnknown(prefix, q.horizon)
		q.unfiltered = q.ignorable
		// Without the path, the router cannot apply a revision to the entry.
		if best != NoSource && pins.Has(best) && m.sources[best].prefixes[prefix].mayHavePath(q.horizon, expiryHorizon) {
			return true
		}
		if bits.OnesCount8(uint8(pins)) == 1 && pins != displacedPin && (best == NoSource || !m.mayReplacePin(prefix)) {
			q.ignorable &^= pins
		}
	}
	if m.mayUseBackup(prefix) {
		q.ignorable = math.MaxUint8
	}
	found, isExplained := q.explain()
	if isExplained && best != NoSource && m.pins[prefix] != 0 && m.IsRecovering() {
		m.pins[prefix] |= displacedPin
	}
	if isExplained {
		*cursor = found
	}
	return isExplained
}

// mayReplacePin reports whether a recovery may have stopped waiting for the only installed source of prefix.
// It does so a quarter of the grace period before the deadline.
func (m *Model) mayReplacePin(prefix int) bool {
	for _, st := range m.sources[bits.TrailingZeros8(uint8(m.pins[prefix]))].prefixes[prefix].states {
		if st.supersededAt > m.settledTime && st.earliestDeadline-m.gracePeriod/4 <= m.getTime() {
			return true
		}
	}
	return false
}

// mayUseBackup reports whether a card may have dropped a path of prefix by itself. It knows only two.
func (m *Model) mayUseBackup(prefix int) bool {
	now := m.getTime()
	for index := range m.sources {
		isRemoved := func(config *Config) bool { return config.Sessions[index].IsRemoved }
		mayBeRemoved := m.MayFlush(index) && m.HasRevision(isRemoved)
		for _, st := range m.sources[index].prefixes[prefix].states {
			isHeld := st.Exists() && min(st.supersededAt, st.latestDeadline) > m.settledTime
			if isHeld && (st.earliestDeadline <= now || mayBeRemoved) {
				return true
			}
		}
	}
	return false
}

// ExplainBackup reports whether a card may have the port of backup as the backup of prefix.
func (m *Model) ExplainBackup(prefix, backup int, expiryHorizon Time) bool {
	if backup == NoSource {
		return true
	}
	return m.sources[backup].prefixes[prefix].mayHavePath(m.settledTime, expiryHorizon)
}

// Describe returns what the model knows about prefix, for the report of a violation.
func (m *Model) Describe(prefix int, cursor Cursor) string {
	var text strings.Builder
	fmt.Fprintf(&text, "prefix %d is in class %d; settled %s, advertised %s, recovering %t, lenient from %s, pins %08b, cursor %v\n",
		prefix, GetClass(prefix), formatTime(m.settledTime), formatTime(m.advertisedTime), m.IsRecovering(),
		formatTime(m.leniencyTime), m.pins[prefix], cursor)
	for index, r := range m.revisions {
		if r.supersededAt > m.advertisedTime {
			fmt.Fprintf(&text, "revision %d, superseded %s\n", index, formatTime(r.supersededAt))
		}
	}
	for index := range m.sources {
		s := &m.sources[index]
		h := &s.prefixes[prefix]
		fmt.Fprintf(&text, "neighbor %d, absent until %s, unknown until %s:", index,
			formatTime(max(s.doubtTime, h.absentUntil)), formatTime(max(s.forgetTime, h.unknownUntil)))
		for position, st := range h.states {
			if st.supersededAt <= m.advertisedTime {
				continue
			}
			fmt.Fprintf(&text, " [%d: %v until %s", position, st.Path, formatTime(st.supersededAt))
			if st.staleAt != never && st.Exists() {
				fmt.Fprintf(&text, ", deadline %s to %s", formatTime(st.earliestDeadline), formatTime(st.latestDeadline))
			}
			text.WriteString("]")
		}
		text.WriteString("\n")
	}
	return text.String()
}

func formatTime(t Time) string {
	if t == never {
		return "never"
	}
	return fmt.Sprintf("%.3f", t.Seconds())
}
