package rib

import "nsfr/internal/processor/rib/tablecopy"

// readMarks must precede the reading of the paths. Each copied path that the sender
// sweeps meanwhile then has a mark, and the replayed input clears the outdated marks.
func (in *adjRIBIn) readMarks() (marks tablecopy.Marks) {
	in.table.rib.runShared(func() {
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		marks.ArePublished = in.publishesMarks
		if in.staleCount == 0 {
			return
		}
		for id := range in.paths.All() {
			if in.isExpiring(id) {
				marks.ExpiringIDs.Add(id)
			} else if in.isStale(id) {
				marks.SparedIDs.Add(id)
			}
		}
	})
	return marks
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
func (in *adjRIBIn) finishCopy(marks *tablecopy.Marks) {
	in.modify(func() {
		in.deleteStalePaths()
		if marks.ExpiringIDs.Len()+marks.SparedIDs.Len() == 0 {
			return
		}
		for id := range in.paths.All() {
			if !marks.ExpiringIDs.Has(id) && !marks.SparedIDs.Has(id) {
				in.refreshed.Add(id)
			}
		}
		in.staleCount, in.spared = in.paths.Len()-in.refreshed.Len(), marks.SparedIDs
	})
	if marks.ArePublished {
		in.neighbor.PublishStaleMarks(in.table.family)
	}
}
