package policycache

import (
	"sync"
	"sync/atomic"
)

// Filler divides the searches of the prefix lists for one list of prefixes among concurrent
// callers. They would otherwise repeat each search and contend for its result.
type Filler struct {
	// filledCounts maps a *membershipCache to an *atomic.Int64: the number of prefixes that a call of Fill has taken.
	filledCounts sync.Map
}

// Fill searches the lists of bound for those of prefixIDs that no other call has taken. masks is working memory.
func (f *Filler) Fill(bound *Bound, prefixIDs []uint32, masks []uint64) {
	for _, cache := range bound.caches {
		filledCount, _ := f.filledCounts.LoadOrStore(cache, new(atomic.Int64))
		for {
			end := int(filledCount.(*atomic.Int64).Add(int64(len(masks))))
			if end-len(masks) >= len(prefixIDs) {
				break
			}
			cache.addMatches(prefixIDs[end-len(masks):min(end, len(prefixIDs))], masks, 0)
		}
	}
}
