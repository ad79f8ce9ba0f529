package fib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// maxLoggedRemovalCount is the number of the last withdrawals of a family that are repeated to a neighbor
// which retains its routes, because BGP acknowledges none. 4,096 IPv4 prefixes take 16 KiB.
const maxLoggedRemovalCount = 4096

// removalLog holds the prefixes that have left the table last, by family and oldest first.
type removalLog [route.FamilyCount][]route.Prefix

func (l *removalLog) addPrefix(prefix route.Prefix) {
	prefixes := &l[prefix.Family]
	if len(*prefixes) == 2*maxLoggedRemovalCount {
		*prefixes = slices.Delete(*prefixes, 0, maxLoggedRemovalCount)
	}
	*prefixes = append(*prefixes, prefix)
}

// adoptSnapshot replaces the log with snapshot.Removed, which must be well formed.
func (l *removalLog) adoptSnapshot(snapshot Snapshot) {
	*l = removalLog{}
	_ = snapshot.Removed.walkValues(func(prefix route.Prefix, _ uint64) { l.addPrefix(prefix) })
}

// ListRemoved returns the last removals, except those of prefixes that have returned.
func (r *Replica) ListRemoved() (removals Changes) {
	r.lockTable()
	defer r.mutex.Unlock()
	for _, prefixes := range r.removalLog {
		for _, prefix := range prefixes[max(len(prefixes)-maxLoggedRemovalCount, 0):] {
			if r.table.Get(prefix) == (route.Entry{}) {
				removals = removals.appendValue(prefix, 0)
			}
		}
	}
	return removals
}
