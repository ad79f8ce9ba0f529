package rib

import (
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// journalTrimInterval bounds the cost of a long journal.
const journalTrimInterval = 250 * time.Millisecond

// mirror is a standby's copy of what the active processor has installed in one
// family, with the journal of its recent changes. The selection lock guards it.
type mirror struct {
	entries paged.Array[mirroredEntry]
	// journaled includes every prefix that changed after trimmedSequence.
	// The others were last removed at trimTime.
	journaled       bitset.Set
	trimmedSequence uint64
	trimTime        time.Time
	// differing holds the prefixes whose selection differs from their entry, except
	// that it may be wrong about those in uncompared.
	differing, uncompared bitset.Set
	// recent and previous hold the prefixes that either processor has changed since the
	// last marker, and between the last two. Any other has the same attributes on both.
	recent, previous bitset.Set
}

func newMirror(t *table) *mirror {
	return &mirror{entries: paged.NewArray[mirroredEntry](&t.rib.pool, 0)}
}

// mirroredEntry is padded to 16 bytes for paged.Array.
type mirroredEntry struct {
	entry route.Entry
	// sequence is the low half of the sequence number of the last exported change.
	// The journal never spans 2^31 FIB batches.
	sequence uint32
	_        uint32
}

// ApplyMarker tells a standby that its mirror and its selection both reflect all
// input from before the previous marker.
func (r *RIB) ApplyMarker() {
	r.runBetweenBatches(func() {
		for _, t := range r.tables {
			if m := t.mirror; m != nil {
				m.previous.Clear()
				m.recent, m.previous = m.previous, m.recent
			}
		}
	})
}

func (m *mirror) isChangedAfter(id uint32, sequence uint64) bool {
	return m.journaled.Has(id) && int32(m.entries.At(id).sequence-uint32(sequence)) > 0
}

func (m *mirror) listChangesAfter(sequence uint64) (ids []uint32) {
	for id := range m.journaled.All() {
		if m.isChangedAfter(id, sequence) {
			ids = append(ids, id)
		}
	}
	return ids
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
			mirrored := m.entries.At(id)
			if sequence != 0 {
				mirrored.sequence = uint32(sequence)
				m.journaled.Add(id)
			}
			mirrored.entry = change.Entry
			m.recent.Add(id)
			m.uncompared.Add(id)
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

// updateMirror brings mirror.differing up to date, and trims the journal.
func (t *table) updateMirror() {
	m := t.mirror
	m.entries.Grow(int(t.index.GetIDLimit()))
	for id := range m.uncompared.All() {
		state, mirrored := t.states.At(id), m.entries.At(id)
		if state.entry == mirrored.entry {
			m.differing.Remove(id)
		} else {
			m.differing.Add(id)
		}
	}
	m.uncompared.Clear()
	if time.Since(m.trimTime) >= journalTrimInterval {
		m.trimJournal(t.rib.selector.trimmedSequence.Load())
	}
}

func (m *mirror) trimJournal(sequence uint64) {
	if sequence <= m.trimmedSequence {
		return
	}
	for id := range m.journaled.All() {
		if !m.isChangedAfter(id, sequence) {
			m.journaled.Remove(id)
		}
	}
	m.trimmedSequence, m.trimTime = sequence, time.Now()
}
