package rib

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The shared limits follow the neighbors' own, so that raising those is enough
// (journal/import-limits.md).
const (
	// A table holds a quarter more prefixes than the largest MaximumPrefixes.
	minSharedPrefixCount = 5_000_000
	maxSharedPrefixCount = prefixindex.Capacity * 7 / 8
	// The attribute sets may grow until the tables fill 1/memoryPerTableByte of Options.MemoryBytes. Each processor
	// needs that, and the cards and the heaps share the rest. Whatever else the tables hold, the sets may occupy
	// 1/memoryPerAttributeByte of it, or the largest MaximumAttributeBytes and twice a full feed for each
	// neighbor, up to maxSharedAttributeBytes.
	memoryPerTableByte              = 3
	memoryPerAttributeByte          = 8
	sharedAttributeBytesPerNeighbor = 16 << 20
	maxSharedAttributeBytes         = 1536 << 20
)

// ErrLimitExceeded is wrapped by the error of a neighbor that exceeds a limit of
// its own, or uses the most of a shared one.
var ErrLimitExceeded = errors.New("limit exceeded")

// limiter holds the shared limits, and the usage that import compares with them.
// Usage includes garbage, so reaching a limit only starts enforceLimits.
type limiter struct {
	// requests is unbuffered and never closed. The importer's goroutine closes the
	// channel that it receives after enforceLimits.
	requests chan chan struct{}
	// mutex serializes updateLimits.
	mutex sync.Mutex
	// minPrefixCount is minSharedPrefixCount except in tests.
	minPrefixCount                   int
	maxPrefixCount, maxAttributeSize atomic.Int64
	// attributeSize is the size of all neighbors' attribute sets.
	attributeSize atomic.Int64
	// attachedCount is the sum of all neighbors' attached next hops.
	attachedCount atomic.Int64
	// checkedIDCounts holds each table's number of IDs at the last check, if it is overfull.
	checkedIDCounts [route.FamilyCount]atomic.Int64
	// maxRecordBytes is defaultMaxRecordBytes except in tests.
	memoryBytes, maxRecordBytes int64
	tables                      [route.FamilyCount]tableLimiter
	copierPins                  prefixPinSet
	poolWarningLimit            rate.Sometimes
}

func (l *limiter) initialize() {
	l.requests, l.minPrefixCount = make(chan chan struct{}), minSharedPrefixCount
	l.maxPrefixCount.Store(minSharedPrefixCount)
	l.maxRecordBytes, l.poolWarningLimit.Interval = defaultMaxRecordBytes, poolWarningInterval
}

// updateLimits derives the shared limits from those of the neighbors.
func (l *limiter) updateLimits(r *RIB) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var prefixCount, attributeSize, neighborCount int64
	for neighbor := range r.topology.Load().iterateNeighbors {
		prefixCount = max(prefixCount, int64(cmp.Or(neighbor.maximumPrefixes.Load().GetHighest(route.Families[:]...),
			l.minPrefixCount*4/5)))
		attributeSize = max(attributeSize, cmp.Or(neighbor.maximumAttributeBytes.Load(), maxSharedAttributeBytes))
		neighborCount++
	}
	l.maxPrefixCount.Store(min(max(min(prefixCount, maxSharedPrefixCount)*5/4, int64(l.minPrefixCount)), maxSharedPrefixCount))
	attributeSize = min(min(attributeSize, maxSharedAttributeBytes)+neighborCount*sharedAttributeBytesPerNeighbor, maxSharedAttributeBytes)
	l.maxAttributeSize.Store(max(attributeSize, l.memoryBytes/memoryPerAttributeByte))
}

// addGarbageAllowance returns the usage above which a limit is checked. A check
// thus frees a sixteenth of the limit or resets a neighbor, which bounds its cost.
func addGarbageAllowance(limit int64) int64 {
	return limit + limit/16
}

// isOverfull leaves the IDs that wait for a slow reader to limitReferencedPrefixes.
func (l *limiter) isOverfull(t *table) bool {
	return int64(t.index.Len())-min(l.tables[t.family].referencedCount.Load(),
		l.getReferenceLimit()) > addGarbageAllowance(l.maxPrefixCount.Load())
}

func (l *limiter) needsPrefixCheck(t *table) bool {
	return l.isOverfull(t) && int64(t.index.Len()) > addGarbageAllowance(l.checkedIDCounts[t.family].Load())
}

// getAttributeLimit returns the size that all attribute sets may have beside the other contents of r's tables.
// The best paths' records count only up to the size of the sets. Those of a neighbor that was just reset outlive its
// sets until a compaction, and must not cause the reset of another.
func (l *limiter) getAttributeLimit(r *RIB) int64 {
	setSize, recordSize := l.attributeSize.Load(), int64(0)
	for family := range l.tables {
		recordSize += l.tables[family].recordBytes.Load()
	}
	otherSize := max(int64(r.GetTableBytes())-setSize-max(recordSize-setSize, 0), 0)
	return max(l.maxAttributeSize.Load(), l.memoryBytes/memoryPerTableByte-otherSize)
}

// needsAttributeCheck measures the tables only once the sets exceed what they may always occupy.
func (l *limiter) needsAttributeCheck(r *RIB) bool {
	size := l.attributeSize.Load()
	return size > addGarbageAllowance(l.maxAttributeSize.Load()) && size > addGarbageAllowance(l.getAttributeLimit(r))
}

// getAttributeSize returns the size of the neighbor's stored attribute sets, and
// whether some of them may be unreferenced.
func (n *Neighbor) getAttributeSize() (size int64, hasGarbage bool) {
	for _, in := range n.received {
		size, hasGarbage = size+in.publishedCounts.attributeSize.Load(), hasGarbage || in.publishedCounts.hasGarbage.Load()
	}
	return size, hasGarbage
}

func (n *Neighbor) needsAttributeCheck() bool {
	limit := n.maximumAttributeBytes.Load()
	size, hasGarbage := n.getAttributeSize()
	return limit > 0 && size > limit && (!hasGarbage || size-limit > limit/16)
}

// waitForLimitCheck returns once every limit that the neighbor's input may have
// exceeded is enforced, or cancelled is closed. A standby enforces none: it
// follows the decisions of the active processor.
func (i *importer) waitForLimitCheck(n *Neighbor, cancelled <-chan struct{}) {
	l, r := &i.limiter, i.rib
	if r.isStandby.Load() || !n.needsAttachedCheck() && !l.needsAttachedCheck() &&
		!n.needsAttributeCheck() && !l.needsAttributeCheck(r) && !slices.ContainsFunc(r.tables[:], l.needsPrefixCheck) {
		return
	}
	for requests, checked := l.requests, make(chan struct{}); ; requests = nil {
		select {
		case requests <- checked:
			continue
		case <-checked:
		case <-cancelled:
		case <-r.done:
		}
		return
	}
}

// enforceLimits resets the neighbors that exceed their own limit of attribute
// bytes, and then the largest users of each shared limit that is exceeded.
func (i *importer) enforceLimits() {
	neighbors := slices.Collect(i.rib.topology.Load().iterateNeighbors)
	for _, n := range neighbors {
		if limit := n.maximumAttributeBytes.Load(); n.needsAttributeCheck() && n.measureAttributeSets() > limit {
			n.evict(newLimitError(bgp.NewNotification(bgp.OutOfResources), "attribute sets exceed maximum_attribute_bytes %d", limit))
		}
	}
	i.limiter.enforceAttachedLimits(neighbors)
	if i.limiter.needsAttributeCheck(i.rib) {
		sizes := make([]float64, len(neighbors))
		for index, n := range neighbors {
			sizes[index] = float64(n.measureAttributeSets())
		}
		evictLargestUsers(neighbors, sizes, i.limiter.getAttributeLimit(i.rib), "attribute bytes")
	}
	for family, t := range i.rib.tables {
		if i.limiter.needsPrefixCheck(t) {
			i.updateTableBacklog()
			for hasEvicted := true; hasEvicted; {
				shares := t.measurePrefixShares(neighbors)
				hasEvicted = evictFirstUser(neighbors, shares, t.rankByGrowth(neighbors, shares), i.limiter.maxPrefixCount.Load(),
					t.family.String()+" prefixes")
			}
			i.limiter.checkedIDCounts[family].Store(int64(t.index.Len()))
		}
	}
}

// updateTableBacklog tells the scheduler whether a table is overfull.
func (i *importer) updateTableBacklog() {
	i.scheduler.UpdateTableOverfull(func() (isOverfull bool) {
		for family, t := range i.rib.tables {
			if i.limiter.isOverfull(t) && !i.rib.isStandby.Load() {
				isOverfull = true
			} else {
				i.limiter.checkedIDCounts[family].Store(0)
			}
		}
		return isOverfull
	})
}

// measureAttributeSets frees the neighbor's unreferenced and duplicate attribute sets, and
// returns the size of the others.
func (n *Neighbor) measureAttributeSets() int64 {
	for _, in := range n.received {
		for in.compact(true) && !n.rib.isStandby.Load() {
			in.revokePins()
		}
	}
	size, _ := n.getAttributeSize()
	return size
}

// measurePrefixShares divides each prefix equally among the neighbors that have
// a path for it. One of many full feeds thus has a smaller share than a leak.
func (t *table) measurePrefixShares(neighbors []*Neighbor) []float64 {
	holderCounts, shares := make([]uint16, t.index.GetIDLimit()), make([]float64, len(neighbors))
	visitPaths := func(visit func(neighborIndex int, holderCount *uint16)) {
		for index, n := range neighbors {
			in := n.received[t.family]
			t.rib.runShared(func() {
				in.mutex.RLock()
				defer in.mutex.RUnlock()
				for id := range in.paths.All() {
					if int(id) < len(holderCounts) {
						visit(index, &holderCounts[id])
					}
				}
			})
		}
	}
	visitPaths(func(_ int, holderCount *uint16) { *holderCount++ })
	visitPaths(func(index int, holderCount *uint16) { shares[index] += 1 / float64(max(*holderCount, 1)) })
	return shares
}

// recordPathCounts sets the baseline of rankByGrowth while a table is at most half full.
// A standby that loads a copy has only a part of the table, and keeps the copied baselines.
func (t *table) recordPathCounts() {
	if int64(t.index.Len()) > t.rib.importer.limiter.maxPrefixCount.Load()/2 || t.rib.isStandby.Load() && t.index.IsPinned() {
		return
	}
	for n := range t.rib.topology.Load().iterateNeighbors {
		n.baselinePathCounts[t.family].Store(n.received[t.family].publishedCounts.received.Load())
	}
}

// rankByGrowth weights each share by what the neighbor has added since the baseline. The
// only transit has the largest share, but not the leaks that have filled the table.
func (t *table) rankByGrowth(neighbors []*Neighbor, shares []float64) []float64 {
	const growthWeight = 32
	ranks := make([]float64, len(neighbors))
	for index, n := range neighbors {
		growth := n.received[t.family].publishedCounts.received.Load() - n.baselinePathCounts[t.family].Load()
		ranks[index] = shares[index] + growthWeight*min(shares[index], float64(max(growth, 0)))
	}
	return ranks
}

// evictLargestUsers evicts neighbors until the sum of usages, which has one element for each, is within limit.
func evictLargestUsers(neighbors []*Neighbor, usages []float64, limit int64, unit string) {
	for evictFirstUser(neighbors, usages, usages, limit, unit) {
	}
}

// evictFirstUser reports whether the sum of usages exceeds limit. If so it evicts
// the neighbor with the highest of ranks, and zeroes its usage.
func evictFirstUser(neighbors []*Neighbor, usages, ranks []float64, limit int64, unit string) bool {
	total := 0.0
	for _, usage := range usages {
		total += usage
	}
	if total <= float64(limit) {
		return false
	}
	first := slices.Index(ranks, slices.Max(ranks))
	neighbors[first].evict(newLimitError(bgp.NewNotification(bgp.OutOfResources),
		"all neighbors together have %.0f %s, the limit is %d, and this one has a share of %.0f", total, unit, limit, usages[first]))
	usages[first] = 0
	return true
}

// evict deletes the neighbor's routes, makes its stream fail with cause, and
// reports that to NeighborConfig.OnLimitExceeded.
func (n *Neighbor) evict(cause error) {
	n.mutex.Lock()
	n.needsReset.Store(true)
	if n.stream != nil {
		n.stream.input.failure.Store(&cause)
	}
	for _, family := range route.Families {
		n.Flush(family)
	}
	if n.config.OnLimitExceeded != nil {
		go n.config.OnLimitExceeded(cause)
	}
	n.mutex.Unlock()
	n.measureAttributeSets()
}

// CheckMaximumPrefixes returns the error of Import if the routes that are not
// stale exceed limits, a value for MaximumPrefixes, or CheckRetainedPrefixes or CheckUnresolvedPrefixes fails.
func (n *Neighbor) CheckMaximumPrefixes(limits config.PrefixLimits) error {
	for family, counters := range n.GetCounters().Families {
		if limit := limits.Get(route.Family(family)); limit > 0 && counters.Received-counters.Stale > limit {
			return newMaximumPrefixesError(route.Family(family), limit)
		}
		if err := n.CheckRetainedPrefixes(route.Family(family), limits); err != nil {
			return err
		}
	}
	return n.CheckUnresolvedPrefixes(*n.maximumPrefixes.Load(), limits)
}

// CheckUnresolvedPrefixes returns that error if a limit is lower than the applied one, and the unresolved
// entries that are known to be the neighbor's own exceed twice limit.
func (n *Neighbor) CheckUnresolvedPrefixes(appliedLimits, limits config.PrefixLimits) error {
	for _, t := range n.rib.tables {
		appliedLimit, limit := appliedLimits.Get(t.family), limits.Get(t.family)
		if limit == 0 || appliedLimit != 0 && appliedLimit <= limit {
			continue
		}
		if t.publishedCounts.Load().getUnresolvedCounts(n.source).pinned-limit > limit && t.countOwnUnresolved(n.source)-limit > limit {
			return newMaximumPrefixesError(t.family, limit)
		}
	}
	return nil
}

// countOwnUnresolved omits the entries whose source is a guess.
func (t *table) countOwnUnresolved(source route.SourceID) (entryCount int) {
	t.rib.runShared(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for id := range t.index.GetIDLimit() {
			state := t.states.At(id)
			isGuess := state.entry.Flags&route.HasGuessedSource != 0
			entryCount += hotloop.CountTrue(state.flags.has(flagUnresolved) && state.entry.Source == source && !isGuess)
		}
	})
	return entryCount
}

// CheckRetainedPrefixes returns that error if all routes of family exceed twice limit.
func (n *Neighbor) CheckRetainedPrefixes(family route.Family, limits config.PrefixLimits) error {
	limit := limits.Get(family)
	if counters := n.GetCounters().Families[family]; limit > 0 && counters.Received-limit > limit {
		return newMaximumPrefixesError(family, limit)
	}
	return nil
}

// storeWithinLimit stores cells up to the first route that would exceed the
// neighbor's maximum number of prefixes. With the stale routes, which repeated
// restarts accumulate, the limit is twice that.
func (in *adjRIBIn) storeWithinLimit(ids, cells, scratch []uint32) error {
	limit := in.neighbor.maximumPrefixes.Load().Get(in.table.family)
	defer in.warnNearLimit()
	for len(ids) > 0 {
		count := len(ids)
		if limit > 0 {
			refreshable := limit - (in.paths.Len() - in.staleCount)
			available := refreshable - max(0, in.staleCount-limit)
			if cells[0] != 0 && (available <= 0 && in.paths.Get(ids[0]) == 0 || refreshable <= 0 && in.isStale(ids[0])) {
				return newMaximumPrefixesError(in.table.family, limit)
			}
			count = min(count, max(available, 1))
		}
		in.storePaths(ids[:count], cells, scratch)
		in.queries.recordWithdrawals(ids, cells[:count])
		ids, cells = ids[count:], cells[count:]
	}
	return nil
}

// prefixWarningInterval separates the log lines about one neighbor and family that stays near its limit.
const prefixWarningInterval = time.Hour

func (in *adjRIBIn) warnNearLimit() {
	n, family, prefixCount := in.neighbor, in.table.family, in.paths.Len()-in.staleCount
	if limits := n.maximumPrefixes.Load(); n.logger != nil && limits.IsNear(family, prefixCount) {
		n.prefixWarningLimits[family].Do(func() {
			n.logger.Warn("the neighbor nears maximum_prefixes", "family", family, "prefix_count", prefixCount, "limit", limits.Get(family))
		})
	}
}

// newMaximumPrefixesError returns the Cease of RFC 4486 section 4, whose data is
// the AFI, the SAFI and the limit.
func newMaximumPrefixesError(family route.Family, limit int) error {
	data := binary.BigEndian.AppendUint32([]byte{0, byte(family) + 1, 1}, uint32(limit))
	return newLimitError(bgp.NewNotification(bgp.MaximumPrefixesReached, data...), "%s routes exceed maximum_prefixes %d", family, limit)
}

// limitError is an ErrLimitExceeded that wraps the NOTIFICATION to send.
type limitError struct{ error }

func (e limitError) Unwrap() []error { return []error{e.error, ErrLimitExceeded} }

func newLimitError(notification error, format string, arguments ...any) error {
	return limitError{fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), notification)}
}

// newResourceError reports that the capacity of a data structure is exhausted.
func newResourceError(cause error) error {
	return newLimitError(bgp.NewNotification(bgp.OutOfResources), "%v", cause)
}
