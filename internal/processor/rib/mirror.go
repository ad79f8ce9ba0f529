package rib

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// mirror is a standby's copy of what the active processor has installed in one
// family, with the journal of its recent changes. The selection lock guards it.
type mirror struct {
	entries paged.Array[mirroredEntry]
	// journaled includes every prefix that changed after trimmedSequence.
	// trimmedCount was its size after the last removal of the others.
	journaled       bitset.Set
	trimmedSequence uint64
	trimmedCount    int
	// differing holds the prefixes whose selection differs from their entry, except
	// that it may be wrong about those in uncompared.
	differing, uncompared bitset.Set
}

// mirroredEntry occupies 16 bytes.
type mirroredEntry struct {
	entry       route.Entry
	fingerprint uint32
	// sequence is the low half of the sequence number of the last change. The
	// journal never spans 2^31 FIB batches.
	sequence uint32
}

// hasAttributes reports whether the prefix is known to be advertised with
// fingerprint. An entry without one may have been unresolved, with any attributes.
func (e *mirroredEntry) hasAttributes(fingerprint uint32) bool {
	return e.fingerprint == fingerprint && (fingerprint != 0 || e.entry.Source == route.NoSource)
}

func (m *mirror) isChangedAfter(id uint32, sequence uint64) bool {
	return m.journaled.Has(id) && int32(m.entries.At(id).sequence-uint32(sequence)) > 0
}

// MirrorInstalled records, on a standby, changes that the active processor
// programmed at sequence. The result of CopyInstalled has the sequence 0.
func (r *RIB) MirrorInstalled(sequence uint64, changes []route.Change) error {
	return r.loadTables(changes, func(t *table, changes []route.Change) error {
		if t.mirror == nil {
			return errNotStandby
		}
		return visitPrefixes(t, changes, getChangePrefix, func(id uint32, change *route.Change) {
			m := t.mirror
			m.entries.Grow(int(id) + 1)
			*m.entries.At(id) = mirroredEntry{change.Entry, change.Fingerprint, uint32(sequence)}
			m.uncompared.Add(id)
			if sequence != 0 {
				m.journaled.Add(id)
			}
			if change.Entry.Source == route.NoSource {
				t.markDirty(id) // Only a selection finds that an ID is unused.
			}
		})
	})
}

// TrimJournal tells a standby that every watermark has reached sequence.
func (r *RIB) TrimJournal(sequence uint64) {
	r.selector.trimmedSequence.Store(sequence)
}

// updateMirror brings mirror.differing up to date, and trims the journal in
// amortized constant time for each change.
func (t *table) updateMirror() {
	m := t.mirror
	m.entries.Grow(int(t.index.GetIDLimit()))
	for id := range m.uncompared.All() {
		state, mirrored := t.states.At(id), m.entries.At(id)
		if state.entry == mirrored.entry && getFingerprint(&t.attributes.View, state.attributeID) == mirrored.fingerprint {
			m.differing.Remove(id)
		} else {
			m.differing.Add(id)
		}
	}
	m.uncompared.Clear()
	const minTrimCount = 1024
	if m.trimmedSequence = t.rib.selector.trimmedSequence.Load(); m.journaled.Len() > 2*m.trimmedCount+minTrimCount {
		m.trimJournal()
	}
}

func (m *mirror) trimJournal() {
	for id := range m.journaled.All() {
		if m.trimmedSequence != 0 && !m.isChangedAfter(id, m.trimmedSequence) {
			m.journaled.Remove(id)
		}
	}
	m.trimmedCount = m.journaled.Len()
}
