package fib

import (
	"net/netip"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// minLoggedRemovalCount is the number of the last removals of a family that a replica keeps at least.
const minLoggedRemovalCount = 4096

// removalLog holds the prefixes that have left the table last, by family and oldest first.
// It omits those of the expiryLog, which a successor withdraws by itself.
type removalLog [route.FamilyCount][]removal

type removal struct {
	prefix route.Prefix
	source route.SourceID
	// position is that of the batch that has removed the prefix.
	position Position
}

func (l *removalLog) addRemoval(added removal) {
	removals := &l[added.prefix.Family]
	if len(*removals) == 2*minLoggedRemovalCount {
		*removals = slices.Delete(*removals, 0, minLoggedRemovalCount)
	}
	*removals = append(*removals, added)
}

// ListRemovals returns the logged prefixes of family that an epoch other than exceptEpoch has removed
// in a batch after afterSequence. It omits those whose last route came from the neighbor receiver.
func (r *Replica) ListRemovals(family route.Family, afterSequence uint64, exceptEpoch fabric.Epoch, receiver netip.Addr) []route.Prefix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var prefixes []route.Prefix
	for _, logged := range r.removalLog[family] {
		isInRange := logged.position.Sequence > afterSequence && logged.position.Epoch != exceptEpoch
		if isInRange && r.directory.Neighbors[logged.source].Address != receiver {
			prefixes = append(prefixes, logged.prefix)
		}
	}
	return prefixes
}
