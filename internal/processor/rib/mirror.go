package rib

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/mirror"
	"nsfr/internal/wire/route"
)

// comparedMirror is a standby's mirror of one family, compared with its own selection. The selection lock guards it.
type comparedMirror struct {
	mirror.Mirror
	// differing holds the prefixes whose selection differs from their entry, except
	// that it may be wrong about those in uncompared.
	differing, uncompared bitset.Set
}

func newMirror(t *table) *comparedMirror { return &comparedMirror{Mirror: mirror.New(&t.rib.pool)} }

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
		change := &route.Change{Entry: t.rib.nextHops.GetLocalEntry(installed.Entry), Fingerprint: installed.Fingerprint}
		m.Apply(id, sequence, change)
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
	m.Entries.Grow(int(t.index.GetIDLimit()))
	for id := range m.uncompared.All() {
		state, mirrored := t.states.At(id), m.Entries.At(id)
		hasSameRoute := t.getFingerprint(state.attributeID) == mirrored.Fingerprint
		if hasSameRoute && mirrored.AttributeID != state.attributeID {
			mirrored.AttributeID = state.attributeID
		}
		if hasSameRoute && state.entry == mirrored.Entry {
			m.differing.Remove(id)
		} else {
			m.differing.Add(id)
		}
	}
	m.uncompared.Clear()
	if m.IsTrimDue() && !t.isPromoting {
		t.trimJournal()
	}
}

func (t *table) trimJournal() {
	if sequence := t.rib.selector.trimmedSequence.Load(); t.mirror.Trim(sequence) {
		t.export.ReleasePendingPrefixes(sequence)
	}
}
