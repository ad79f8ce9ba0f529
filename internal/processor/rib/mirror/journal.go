package mirror

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// journalTrimInterval bounds the cost of a long journal.
const journalTrimInterval = 250 * time.Millisecond

// minJournaledRouteLimit plus two for each prefix bounds the journal of a reader that stays behind.
const minJournaledRouteLimit = 1 << 16

// MaxReroutedCount is the number of prefixes that a successor takes for the latest route changes. It covers seconds of a burst.
const MaxReroutedCount = 16384

// ReplacedRoute is a route that a change has replaced. Its attribute ID is 0 if the standby has never selected it.
type ReplacedRoute struct {
	ID, AttributeID uint32
	// sequence is that of the change, as in Entry.
	sequence uint32
	// Source is the neighbor from which this and all earlier routes of the prefix in the journal came, or else LocalSource.
	Source route.SourceID
}

// recordChange precedes an exported change of the entry of id.
func (m *Mirror) recordChange(id uint32, sequence uint64) {
	mirrored := m.Entries.At(id)
	if !m.journaled.Has(id) {
		m.journaled.Add(id)
		mirrored.replacedSource = route.NoSource
	}
	mirrored.sequence = uint32(sequence)
	source := mirrored.Entry.Source
	if source == route.NoSource || mirrored.Entry.IsIGPRoute() && mirrored.Fingerprint == 0 {
		return // No neighbor holds a route.
	}
	// The source of an entry without a fingerprint may be a guess.
	if mirrored.Fingerprint == 0 || source != cmp.Or(mirrored.replacedSource, source) {
		source = route.LocalSource
	}
	mirrored.replacedSource = source
	m.replaced = append(m.replaced, ReplacedRoute{id, mirrored.AttributeID, mirrored.sequence, source})
	if len(m.replaced) > minJournaledRouteLimit+2*m.Entries.Len() {
		m.mergeReplacedRoutes()
	}
}

// mergeReplacedRoutes leaves one route for each prefix. It is unknown if it stands for several.
func (m *Mirror) mergeReplacedRoutes() {
	var seen, repeated bitset.Set
	start := len(m.replaced)
	for _, replaced := range slices.Backward(m.replaced) {
		if seen.Has(replaced.ID) {
			repeated.Add(replaced.ID)
			continue
		}
		seen.Add(replaced.ID)
		start--
		m.replaced[start] = replaced
	}
	m.replaced = slices.Delete(m.replaced, 0, start)
	for index, replaced := range m.replaced {
		if repeated.Has(replaced.ID) {
			m.replaced[index].AttributeID = 0
		}
	}
}

// recordSourceChange follows a journaled change that has added the route of id, removed it or replaced its source.
func (m *Mirror) recordSourceChange(id uint32) {
	if len(m.rerouted) == 2*MaxReroutedCount {
		m.rerouted = slices.Delete(m.rerouted, 0, MaxReroutedCount)
	}
	m.rerouted = append(m.rerouted, id)
}

// IsTrimDue reports whether journalTrimInterval has passed since the last Trim that had an effect.
func (m *Mirror) IsTrimDue() bool { return time.Since(m.trimTime) >= journalTrimInterval }

// Trim drops the changes up to sequence. It reports false if an earlier call has done that.
func (m *Mirror) Trim(sequence uint64) bool {
	if sequence <= m.trimmedSequence {
		return false
	}
	for id := range m.journaled.All() {
		if !m.IsChangedAfter(id, sequence) {
			m.journaled.Remove(id)
		}
	}
	m.replaced = slices.DeleteFunc(m.replaced, func(replaced ReplacedRoute) bool { return !m.isLater(replaced.sequence, sequence) })
	m.trimmedSequence, m.trimTime = sequence, time.Now()
	return true
}

// GetJournaled returns a set that includes every prefix with a change in the journal. The caller must not modify it.
func (m *Mirror) GetJournaled() *bitset.Set { return &m.journaled }

// IsChangedAfter reports whether the journal has a change of the prefix id after sequence.
func (m *Mirror) IsChangedAfter(id uint32, sequence uint64) bool {
	return m.journaled.Has(id) && m.isLater(m.Entries.At(id).sequence, sequence)
}

// isLater compares the low half of a sequence number from the journal with any other.
func (m *Mirror) isLater(journaled uint32, sequence uint64) bool {
	return sequence < m.trimmedSequence || int32(journaled-uint32(sequence)) > 0
}

func (m *Mirror) listChangesAfter(sequence uint64) (ids []uint32) {
	const windowSize = 64
	journaled := slices.AppendSeq(make([]uint32, 0, m.journaled.Len()), m.journaled.All())
	ids = journaled[:0]
	for window := range slices.Chunk(journaled, windowSize) {
		m.Entries.Prefetch(window)
		for _, id := range window {
			if m.IsChangedAfter(id, sequence) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// FindLatestChanges returns the latest prefixes whose source has changed after sequence, or all changed ones if those are few.
func (m *Mirror) FindLatestChanges(sequence uint64) *bitset.Set {
	latest := new(bitset.Set)
	if m.journaled.Len() <= MaxReroutedCount {
		latest.AddAll(m.listChangesAfter(sequence))
		return latest
	}
	for _, id := range m.rerouted[max(len(m.rerouted)-MaxReroutedCount, 0):] {
		if m.IsChangedAfter(id, sequence) {
			latest.Add(id)
		}
	}
	return latest
}
