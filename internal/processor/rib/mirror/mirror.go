// Package mirror holds what a standby knows about the FIB of the active processor: its entries, and a journal of their changes.
//
// Replication applies each FIB batch with its sequence number, and trims the journal to the lowest watermark of all
// connections. At a promotion, selection compares its results with the entries, and export reads from the journal what each
// neighbor may lack. The RIB's selection lock guards a Mirror.
package mirror

import (
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// Mirror is a standby's copy of what the active processor has installed in one
// family, with the journal of its recent changes.
type Mirror struct {
	// Entries is indexed by prefix ID.
	Entries paged.Array[Entry]
	// journaled includes every prefix that changed after trimmedSequence.
	// The others were last removed at trimTime.
	journaled       bitset.Set
	trimmedSequence uint64
	trimTime        time.Time
	// replaced holds the routes that those changes have replaced, oldest first.
	replaced []ReplacedRoute
	// rerouted holds the prefixes of the latest changes of a source, oldest first.
	rerouted []uint32
}

// New returns an empty mirror.
func New(pool *paged.Pool) Mirror { return Mirror{Entries: paged.NewArray[Entry](pool, 0)} }

// Entry is what the cards hold for one prefix. It occupies 32 bytes, because paged.Array needs a power of two.
type Entry struct {
	Entry       route.Entry
	Fingerprint uint64
	// sequence is the low half of the sequence number of the last exported change.
	// The journal never spans 2^31 FIB batches.
	sequence uint32
	// AttributeID is 0 until the standby has selected a route with fingerprint.
	AttributeID uint32
	// replacedSource is ReplacedRoute.source of the last route that the journal has for the prefix, or NoSource.
	replacedSource route.SourceID
	_              [6]byte
}

// HasAttributes reports whether the prefix is known to be advertised with
// fingerprint. An entry without one may have been unresolved, with any attributes.
func (e *Entry) HasAttributes(fingerprint uint64) bool {
	return e.Fingerprint == fingerprint && (fingerprint != 0 || e.Entry.Source == route.NoSource || e.Entry.IsIGPRoute())
}

// changesOnlyForwarding reports whether change replaces a port or the stale mark,
// and nothing that a neighbor is sent.
func (e *Entry) changesOnlyForwarding(change *route.Change) bool {
	return e.Entry != change.Entry && e.Entry.Source == change.Entry.Source && e.HasAttributes(change.Fingerprint)
}

// Apply records a change of the prefix id that was programmed at sequence. With a sequence of 0 it bypasses the journal.
func (m *Mirror) Apply(id uint32, sequence uint64, change *route.Change) {
	m.Entries.Grow(int(id) + 1)
	mirrored := m.Entries.At(id)
	if sequence != 0 && !mirrored.changesOnlyForwarding(change) {
		m.recordChange(id, sequence)
		if mirrored.Entry.Source != change.Entry.Source {
			m.recordSourceChange(id)
		}
	}
	if mirrored.Fingerprint != change.Fingerprint {
		mirrored.AttributeID = 0
	}
	mirrored.Entry, mirrored.Fingerprint = change.Entry, change.Fingerprint
}

// DiscardEntries drops what remains in the entries of free IDs.
func (m *Mirror) DiscardEntries(start, end uint32) {
	for id := start; id < min(end, uint32(m.Entries.Len())); id++ {
		if entry := m.Entries.At(id); *entry != (Entry{}) {
			*entry = Entry{}
		}
	}
	m.Entries.Discard(start, end)
}

// MarkLiveAttributes sets the elements of isLive for the records that the mirror refers to.
func (m *Mirror) MarkLiveAttributes(isLive []bool) {
	for id := range uint32(m.Entries.Len()) {
		isLive[m.Entries.At(id).AttributeID] = true
	}
	for _, replaced := range m.replaced {
		isLive[replaced.AttributeID] = true
	}
}
