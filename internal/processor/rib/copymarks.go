package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// copiedMarks is the part of a copy that tells which paths of one family end at
// the deadline of the neighbor's restart.
type copiedMarks struct {
	staleIDs bitset.Set
	// arePublished is adjRIBIn.publishesMarks.
	arePublished bool
}

// readMarks must precede the reading of the paths. Each copied path that the sender
// sweeps meanwhile then has a mark, and the replayed input clears the outdated marks.
func (in *adjRIBIn) readMarks() (marks copiedMarks) {
	in.table.rib.runShared(func() {
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		if marks.arePublished = in.publishesMarks; in.staleCount > 0 {
			marks.staleIDs.AddAll(in.listExpiringPaths())
		}
	})
	return marks
}

func (w *recordWriter) writeMarks(t *table, marks copiedMarks) error {
	for ids := range slices.Chunk(slices.Collect(marks.staleIDs.All()), maxRecordPathCount) {
		err := t.rib.writeStep(w, func() {
			w.begin(recordStaleMarks, t.family)
			w.appendNumber(uint32(countTrue(marks.arePublished)))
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
	arePublished, err := record.cutNumber()
	if err != nil {
		return err
	}
	if r.listedIDs, err = in.table.resolveNLRI(record.payload, &r.keys, r.listedIDs); err != nil {
		return err
	}
	marks := &r.marks[record.family]
	marks.arePublished = arePublished != 0
	for _, id := range r.listedIDs {
		if marks.staleIDs.Add(id); in.paths.Get(id) == 0 {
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
		if in.deleteStalePaths(); marks.staleIDs.Len() == 0 {
			return
		}
		for id := range in.paths.All() {
			if !marks.staleIDs.Has(id) {
				in.refreshed.Add(id)
			}
		}
		in.staleCount = in.paths.Len() - in.refreshed.Len()
	})
	if marks.arePublished {
		in.neighbor.PublishStaleMarks(in.table.family)
	}
}
