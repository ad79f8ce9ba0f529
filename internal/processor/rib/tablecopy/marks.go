package tablecopy

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
)

// Marks is the part of a copy that tells which paths of one family are stale.
type Marks struct {
	// ExpiringIDs end at the deadline of the neighbor's restart. Only a takeover has made SparedIDs stale.
	ExpiringIDs, SparedIDs bitset.Set
	// ArePublished is set if the FIB entries of the stale paths are marked too.
	ArePublished bool
}

// The flags of a recordStaleMarks.
const (
	marksArePublished = 1 << iota
	marksAreSpared
)

func (w *feedWriter) writeMarks(marks *Marks) error {
	flags := uint32(hotloop.CountTrue(marks.ArePublished) * marksArePublished)
	if err := w.writeMarkedIDs(&marks.ExpiringIDs, flags); err != nil {
		return err
	}
	return w.writeMarkedIDs(&marks.SparedIDs, flags|marksAreSpared)
}

func (w *feedWriter) writeMarkedIDs(marked *bitset.Set, flags uint32) error {
	for ids := range slices.Chunk(slices.Collect(marked.All()), maxRecordPathCount) {
		err := w.writeStep(w.tables, func() {
			w.begin(recordStaleMarks, w.family)
			w.appendNumber(flags)
			for _, id := range ids {
				w.data = w.index.AppendNLRI(w.data, id)
			}
			w.end()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *feedReader) loadMarks(destination Destination, record sectionRecord) error {
	flags, err := record.cutNumber()
	if err != nil {
		return err
	}
	if r.listedIDs, err = r.tables.resolveNLRI(record.family, record.payload, &r.keys, r.listedIDs); err != nil {
		return err
	}
	marks := &r.marks[record.family]
	marks.ArePublished = flags&marksArePublished != 0
	marked := &marks.ExpiringIDs
	if flags&marksAreSpared != 0 {
		marked = &marks.SparedIDs
	}
	for _, id := range r.listedIDs {
		marked.Add(id)
		if !destination.HasPath(id) {
			destination.ReportUnused(id)
		}
	}
	return nil
}
