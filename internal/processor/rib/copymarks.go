package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// copiedMarks is the part of a copy that tells which paths of one family are stale.
type copiedMarks struct {
	// expiringIDs end at the deadline of the neighbor's restart. Only a takeover has made sparedIDs stale.
	expiringIDs, sparedIDs bitset.Set
	// arePublished is adjRIBIn.publishesMarks.
	arePublished bool
}

// The flags of a recordStaleMarks.
const (
	marksArePublished = 1 << iota
	marksAreSpared
)

// readMarks must precede the reading of the paths. Each copied path that the sender
// sweeps meanwhile then has a mark, and the replayed input clears the outdated marks.
func (in *adjRIBIn) readMarks() (marks copiedMarks) {
	in.table.rib.runShared(func() {
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		marks.arePublished = in.publishesMarks
		if in.staleCount == 0 {
			return
		}
		for id := range in.paths.All() {
			if in.isExpiring(id) {
				marks.expiringIDs.Add(id)
			} else if in.isStale(id) {
				marks.sparedIDs.Add(id)
			}
		}
	})
	return marks
}

func (w *recordWriter) writeMarks(t *table, marks copiedMarks) error {
	flags := uint32(countTrue(marks.arePublished) * marksArePublished)
	if err := w.writeMarkedIDs(t, &marks.expiringIDs, flags); err != nil {
		return err
	}
	return w.writeMarkedIDs(t, &marks.sparedIDs, flags|marksAreSpared)
}

func (w *recordWriter) writeMarkedIDs(t *table, marked *bitset.Set, flags uint32) error {
	for ids := range slices.Chunk(slices.Collect(marked.All()), maxRecordPathCount) {
		err := t.rib.writeStep(w, func() {
			w.begin(recordStaleMarks, t.family)
			w.appendNumber(flags)
			for _, id := range ids {
				w.data = t.index.AppendNLRI(w.data, id)
			}
			w.end()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *feedReader) loadMarks(in *adjRIBIn, record copyRecord) error {
	flags, err := record.cutNumber()
	if err != nil {
		return err
	}
	if r.listedIDs, err = in.table.resolveNLRI(record.payload, &r.keys, r.listedIDs); err != nil {
		return err
	}
	marks := &r.marks[record.family]
	marks.arePublished = flags&marksArePublished != 0
	marked := &marks.expiringIDs
	if flags&marksAreSpared != 0 {
		marked = &marks.sparedIDs
	}
	for _, id := range r.listedIDs {
		marked.Add(id)
		if in.paths.Get(id) == 0 {
			in.table.markDirty(id) // Only a selection finds that an ID is unused.
		}
	}
	return nil
}

// markPathsStale reports whether the neighbor has a path. A closed stream changes nothing.
func (s *Stream) markPathsStale() (hasPaths bool) {
	for _, in := range s.neighbor.received {
		if !s.isClosed() && in.publishedCounts.received.Load() > 0 {
			in.modify(in.markAllStale)
			hasPaths = true
		}
	}
	return hasPaths
}

// finishCopy deletes the paths that a copy has not replaced, and applies its marks.
func (in *adjRIBIn) finishCopy(marks *copiedMarks) {
	in.modify(func() {
		in.deleteStalePaths()
		if marks.expiringIDs.Len()+marks.sparedIDs.Len() == 0 {
			return
		}
		for id := range in.paths.All() {
			if !marks.expiringIDs.Has(id) && !marks.sparedIDs.Has(id) {
				in.refreshed.Add(id)
			}
		}
		in.staleCount, in.spared = in.paths.Len()-in.refreshed.Len(), marks.sparedIDs
	})
	if marks.arePublished {
		in.neighbor.PublishStaleMarks(in.table.family)
	}
}
