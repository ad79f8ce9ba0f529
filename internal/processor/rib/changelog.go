package rib

import (
	"sync"

	"nsfr/internal/wire/route"
)

// maxLoggedChangeCount is the number of changes from which a route.PrefixFilter excludes hardly any prefix.
const maxLoggedChangeCount = 2048

// changeLog holds the prefixes whose paths from one neighbor have been replaced or deleted since ResetChangedPrefixes.
type changeLog struct {
	// mutex is a leaf lock.
	mutex    sync.Mutex
	count    int
	prefixes route.PrefixFilter
}

// ResetChangedPrefixes starts the period of GetChangedPrefixes.
func (n *Neighbor) ResetChangedPrefixes() {
	n.changes.mutex.Lock()
	defer n.changes.mutex.Unlock()
	n.changes.count, n.changes.prefixes = 0, route.PrefixFilter{}
}

// GetChangedPrefixes returns the prefixes whose paths were replaced or deleted. It returns the zero
// value if no path has changed, if there are too many, or if all paths were deleted at once.
func (n *Neighbor) GetChangedPrefixes() route.PrefixFilter {
	n.changes.mutex.Lock()
	defer n.changes.mutex.Unlock()
	if n.changes.count > maxLoggedChangeCount {
		return route.PrefixFilter{}
	}
	return n.changes.prefixes
}

// logChanges records those of ids whose cells differ from previous. An added path outdates none
// from the start of the period, unless a logged deletion has preceded it.
func (in *adjRIBIn) logChanges(ids, cells, previous []uint32) {
	log := &in.neighbor.changes
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for position := 0; position < len(ids) && log.count <= maxLoggedChangeCount; position++ {
		switch {
		case cells[position] == previous[position]:
		case previous[position] == 0:
			log.prefixes.MarkKnown()
		default:
			log.count++
			log.prefixes.Add(in.table.index.GetPrefix(ids[position]))
		}
	}
}

// markOverflow records changes whose prefixes are not listed.
func (l *changeLog) markOverflow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count = maxLoggedChangeCount + 1
}
