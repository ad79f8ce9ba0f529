package rib

import (
	"slices"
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
	// replaced holds the routes that those changes have replaced, oldest first.
	replaced []journaledRoute
	// rerouted holds the prefixes of the latest changes of a source, oldest first.
	rerouted []uint32
	// differing holds the prefixes whose selection differs from their entry, except
	// that it may be wrong about those in uncompared.
	differing, uncompared bitset.Set
}

func newMirror(t *table) *mirror {
	return &mirror{entries: paged.NewArray[mirroredEntry](&t.rib.pool, 0)}
}

// mirroredEntry occupies 32 bytes, because paged.Array needs a power of two.
type mirroredEntry struct {
	entry       route.Entry
	fingerprint uint64
	// sequence is the low half of the sequence number of the last exported change.
	// The journal never spans 2^31 FIB batches.
	sequence uint32
	// attributeID is 0 until the standby has selected a route with fingerprint.
	attributeID uint32
	// replacedSource is journaledRoute.source of the last route that the journal has for the prefix, or NoSource.
	replacedSource route.SourceID
	_              [6]byte
}

// hasAttributes reports whether the prefix is known to be advertised with
// fingerprint. An entry without one may have been unresolved, with any attributes.
func (e *mirroredEntry) hasAttributes(fingerprint uint64) bool {
	return e.fingerprint == fingerprint && (fingerprint != 0 || e.entry.Source == route.NoSource || e.entry.IsIGPRoute())
}

// changesOnlyForwarding reports whether change replaces a port or the stale mark,
// and nothing that a neighbor is sent.
func (e *mirroredEntry) changesOnlyForwarding(change *route.Change) bool {
	return e.entry != change.Entry && e.entry.Source == change.Entry.Source && e.hasAttributes(change.Fingerprint)
}

func (m *mirror) isChangedAfter(id uint32, sequence uint64) bool {
	return m.journaled.Has(id) && m.isLater(m.entries.At(id).sequence, sequence)
}

// isLater compares the low half of a sequence number from the journal with any other.
func (m *mirror) isLater(journaled uint32, sequence uint64) bool {
	return sequence < m.trimmedSequence || int32(journaled-uint32(sequence)) > 0
}

func (m *mirror) listChangesAfter(sequence uint64) (ids []uint32) {
	const windowSize = 64
	journaled := slices.AppendSeq(make([]uint32, 0, m.journaled.Len()), m.journaled.All())
	ids = journaled[:0]
	for window := range slices.Chunk(journaled, windowSize) {
		m.entries.Prefetch(window)
		for _, id := range window {
			if m.isChangedAfter(id, sequence) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// MirrorInstalled records, on a standby, changes that the active processor
// programmed at sequence. The result of CopyInstalled has the sequence 0.
func (r *RIB) MirrorInstalled(sequence uint64, changes []route.Change) error {
	return r.MirrorBatches(1, func(int) (uint64, []route.Change, error) { return sequence, changes, nil })
}

// MirrorBatches is MirrorInstalled for the batchCount results of getBatch. It waits for selection only once.
func (r *RIB) MirrorBatches(batchCount int, getBatch func(index int) (sequence uint64, changes []route.Change, err error)) (err error) {
	r.runBetweenBatches(func() {
		for index := 0; index < batchCount && err == nil; index++ {
			var sequence uint64
			var changes []route.Change
			sequence, changes, err = getBatch(index)
			for _, t := range r.tables {
				if err == nil {
					err = t.mirrorChanges(sequence, changes)
				}
			}
		}
	})
	return err
}

// mirrorChanges needs the selection lock.
func (t *table) mirrorChanges(sequence uint64, changes []route.Change) error {
	m := t.mirror
	if m == nil {
		return errNotStandby
	}
	return visitPrefixes(t, changes, getChangePrefix, func(id uint32, installed *route.Change) {
		change := &route.Change{Entry: t.rib.nextHops.getLocalEntry(installed.Entry), Fingerprint: installed.Fingerprint}
		m.entries.Grow(int(id) + 1)
		mirrored := m.entries.At(id)
		if sequence != 0 && !mirrored.changesOnlyForwarding(change) {
			m.recordChange(id, sequence)
			if mirrored.entry.Source != change.Entry.Source {
				m.recordSourceChange(id)
			}
		}
		if mirrored.fingerprint != change.Fingerprint {
			mirrored.attributeID = 0
		}
		mirrored.entry, mirrored.fingerprint = change.Entry, change.Fingerprint
		m.uncompared.Add(id)
		if change.Entry.Source == route.NoSource {
			t.markDirty(id) // Only a selection finds that an ID is unused.
		}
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
		hasSameRoute := getFingerprint(&t.attributes.View, state.attributeID) == mirrored.fingerprint
		if hasSameRoute && mirrored.attributeID != state.attributeID {
			mirrored.attributeID = state.attributeID
		}
		if hasSameRoute && state.entry == mirrored.entry {
			m.differing.Remove(id)
		} else {
			m.differing.Add(id)
		}
	}
	m.uncompared.Clear()
	if time.Since(m.trimTime) >= journalTrimInterval && !t.isPromoting {
		t.trimJournal()
	}
}

func (t *table) trimJournal() {
	m, sequence := t.mirror, t.rib.selector.trimmedSequence.Load()
	if sequence <= m.trimmedSequence {
		return
	}
	for id := range m.journaled.All() {
		if !m.isChangedAfter(id, sequence) {
			m.journaled.Remove(id)
		}
	}
	m.replaced = slices.DeleteFunc(m.replaced, func(replaced journaledRoute) bool { return !m.isLater(replaced.sequence, sequence) })
	m.trimmedSequence, m.trimTime = sequence, time.Now()
	t.export.releaseOwedPrefixes(sequence)
}
