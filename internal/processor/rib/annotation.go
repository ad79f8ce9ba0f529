package rib

import (
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/route"
)

// The cards keep the route.EntryFlags and the fingerprint of each entry. A processor
// without tables learns from them what it would otherwise have to guess.

// guessedEntryFlags are those of an entry that has moved to its backup port.
const guessedEntryFlags = route.HasGuessedSource | route.HasOtherPath

// getEntryFlags returns the flags of selected, which replaces installed. candidateCount omits a
// usable path only if it is at least 2. In recovery mode, the other paths of installed may be yet to come.
func (w *worker) getEntryFlags(selected, installed route.Entry, candidateCount int) route.EntryFlags {
	switch {
	case selected.Source == route.NoSource:
		return 0
	case candidateCount > 1 || candidateCount == 1 && selected.Source == route.LocalSource:
		return route.HasOtherPath
	case w.table.isRecovering:
		return installed.Flags & route.HasOtherPath
	default:
		return 0
	}
}

// loadFingerprint needs the selection lock.
func (t *table) loadFingerprint(id uint32, fingerprint uint64) {
	if missingCount := int(t.index.GetIDLimit()) - len(t.loadedFingerprints); int(id) >= len(t.loadedFingerprints) {
		t.loadedFingerprints = append(t.loadedFingerprints, make([]uint64, missingCount)...)
	}
	t.loadedFingerprints[id] = fingerprint
}

// compareWithLoadedEntry returns further flags for the route of a prefix that was pinned
// to an entry from the cards in its previous state. The caller holds t.mutex.
func (t *table) compareWithLoadedEntry(id uint32, previous *prefixState) export.RouteFlags {
	state := t.states.At(id)
	if state.entry.Source == route.NoSource && previous.entry.Flags&route.HasOtherPath == 0 && !t.hasChangedImports {
		return export.RouteHasNoReplacement
	}
	if previous.flags.has(flagUnresolved) && t.differsFromLoadedEntry(id, t.getFingerprint(state.attributeID)) {
		return export.RouteIsDisplaced // A neighbor whose export rejects this route may hold the earlier one.
	}
	return 0
}

// hasChangedPath reports whether attributeID is known to differ from the attributes of the pinned prefix id. It needs the selection lock.
func (t *table) hasChangedPath(id, attributeID uint32, records *intern.View) bool {
	if attributeID == 0 {
		return false
	}
	if state := t.states.At(id); !state.flags.has(flagUnresolved) {
		return state.attributeID != 0 && state.attributeID != attributeID
	}
	fingerprint := bestpath.GetFingerprint(records, attributeID)
	if int(id) < t.inheritedEntries.Len() && t.inheritedEntries.At(id).Fingerprint != 0 {
		return t.inheritedEntries.At(id).Fingerprint != fingerprint
	}
	return t.differsFromLoadedEntry(id, fingerprint)
}

// differsFromLoadedEntry reports false for an entry that was loaded without a fingerprint.
func (t *table) differsFromLoadedEntry(id uint32, fingerprint uint64) bool {
	return int(id) < len(t.loadedFingerprints) && route.HasOtherAttributes(t.loadedFingerprints[id], fingerprint)
}
