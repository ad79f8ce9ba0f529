package rib

import (
	"slices"
	"sync"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/processor/prefixtree"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A path's RPKI state is a part of its list mask, so every cache of a policy's result distinguishes the states. A change
// of the records is a commit for the prefixes that the changed records cover: their paths become unclassified and outdated.

// originCache remembers what the RPKI records say about each prefix, so that they are searched once for
// each prefix and not once for each path. Its users hold the access lock or the selection lock.
type originCache struct {
	index *prefixindex.Index
	// updateMutex serializes SetRecords, in the table of the first family.
	updateMutex sync.Mutex
	// records is nil for none. One with another digest replaces it only under both locks, held exclusively.
	records atomic.Pointer[rpki.Table]
	// summaries holds an rpki.Summary or 0. It stays empty while no policy needs it.
	summaries growingArray[atomic.Uint64, uint64, *atomic.Uint64]
}

var noRecords = new(rpki.Table)

func (c *originCache) getRecords() *rpki.Table {
	if records := c.records.Load(); records != nil {
		return records
	}
	return noRecords
}

func (c *originCache) getSummaries() []atomic.Uint64 {
	return c.summaries.get(int(c.index.GetIDLimit()))
}

// getSummary takes a result of getSummaries.
func (c *originCache) getSummary(summaries []atomic.Uint64, id uint32) rpki.Summary {
	summary := rpki.Summary(summaries[id].Load())
	if summary == 0 {
		summary = c.getRecords().Summarize(c.index.GetPrefix(id))
		summaries[id].Store(uint64(summary))
	}
	return summary
}

// getState takes the summary of id. originAS may be 0 unless that needs it.
func (c *originCache) getState(id uint32, summary rpki.Summary, originAS uint32) config.OriginState {
	if summary.IsComplete() {
		return summary.GetState(originAS)
	}
	return c.getRecords().Validate(c.index.GetPrefix(id), originAS)
}

func (c *originCache) invalidate(id uint32) {
	if summaries := c.summaries.get(0); int(id) < len(summaries) {
		summaries[id].Store(0)
	}
}

// getRecordsDigest returns zero if the policy does not depend on the records.
func (p *boundPolicy) getRecordsDigest() rpki.Digest {
	if p.origins == nil {
		return rpki.Digest{}
	}
	return p.origins.getRecords().GetDigest()
}

// getOriginTag returns a value that is equal for two prefixes only if each origin has the same state for both.
func (p *boundPolicy) getOriginTag(id uint32) uint64 {
	if p.origins == nil {
		return 0
	}
	summary := p.origins.getSummary(p.origins.getSummaries(), id)
	if !summary.IsComplete() {
		return uint64(id+1) << 32 // No summary has only its first half.
	}
	return uint64(summary)
}

// getOriginAS takes a plain set, which need not be valid.
func (r *importRules) getOriginAS(set []byte) uint32 {
	if r.family == route.IPv6 {
		set = set[min(getAddressSize(route.IPv6), len(set)):]
	}
	return bgp.GetOriginAS(bgp.FindASPath(set), r.local.as)
}

// getStateMask returns the bits that the path of id with the plain set adds to its list mask.
func (r *importRules) getStateMask(id uint32, set []byte) uint64 {
	origins := r.policy.origins
	if origins == nil {
		return 0
	}
	return r.policy.GetStateMask(origins.getState(id, origins.getSummary(origins.getSummaries(), id), r.getOriginAS(set)))
}

// classifyPaths is classifyRun for the paths of ids. It adds their RPKI states to listMasks.
func (in *adjRIBIn) classifyPaths(
	evaluator *pathEvaluator, setID uint32, set []byte, ids []uint32, listMasks []uint64, cells []uint32,
) error {
	if origins := in.rules.policy.origins; origins != nil {
		summaries, originAS := origins.getSummaries(), uint32(0)
		for position, id := range ids {
			summary := origins.getSummary(summaries, id)
			if originAS == 0 && summary.NeedsOrigin() {
				if set == nil {
					set = evaluator.expandSet(in.rules, in.sets.Get(setID))
				}
				originAS = in.rules.getOriginAS(set)
			}
			listMasks[position] |= in.rules.policy.GetStateMask(origins.getState(id, summary, originAS))
		}
	}
	return in.classifyRun(evaluator, setID, set, listMasks, cells)
}

// SetRecords replaces the RPKI records. Like Commit, it evaluates no policy.
func (r *RIB) SetRecords(records *rpki.Table) {
	first := &r.tables[route.IPv4].memberships.origins
	first.updateMutex.Lock()
	defer first.updateMutex.Unlock()
	previous := first.getRecords()
	if previous.GetDigest() == records.GetDigest() {
		for _, t := range r.tables {
			t.memberships.origins.records.Store(records)
		}
		return
	}
	findChanges := sync.OnceValue(func() *prefixtree.Tree[struct{}] { return new(records.FindChanges(previous)) })
	if r.tables[route.IPv4].index.Len()+r.tables[route.IPv6].index.Len() > 0 {
		findChanges() // It takes no lock here, and the empty tables of a new RIB do not need it.
	}
	r.runBetweenBatches(func() {
		r.publisher.publishMutex.Lock()
		defer r.publisher.publishMutex.Unlock()
		r.exporter.encoding.Lock()
		defer r.exporter.encoding.Unlock()
		r.access.Lock()
		defer r.access.Unlock()
		for _, t := range r.tables {
			t.memberships.origins.records.Store(records)
			t.revalidatePaths(t.findPrefixes(func(prefix route.Prefix) bool { return findChanges().HasCovering(prefix) }))
		}
	})
}

// findPrefixes returns the assigned IDs whose prefix is a match, in ascending order. The caller holds the access lock.
func (t *table) findPrefixes(isMatch func(route.Prefix) bool) []uint32 {
	const partSize = 1 << 15
	idLimit := t.index.GetIDLimit()
	parts := make([][]uint32, (idLimit+partSize-1)/partSize)
	t.rib.runInParallel(len(parts), func(index int) {
		var ids []uint32
		for id := uint32(index) * partSize; id < min(uint32(index+1)*partSize, idLimit); id++ {
			if t.index.IsAssigned(id) && isMatch(t.index.GetPrefix(id)) {
				ids = append(ids, id)
			}
		}
		parts[index] = ids
	})
	return slices.Concat(parts...)
}

// revalidatePaths follows a change of the records that cover ids. The caller holds the selection lock,
// publisher.publishMutex, and the access lock exclusively.
func (t *table) revalidatePaths(ids []uint32) {
	var changed bitset.Set
	changed.AddAll(ids)
	for _, id := range ids {
		t.memberships.origins.invalidate(id)
	}
	hasPaths := false
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		hasPaths = neighbor.received[t.family].adoptRecords(&changed) || hasPaths
	}
	if !hasPaths || len(ids) == 0 {
		return
	}
	t.mutex.Lock()
	for _, id := range ids {
		t.markOutdated(id)
		if len(ids) <= flushSize { // A small change does not wait for the pass of a commit.
			t.markDirty(id)
		}
	}
	t.mutex.Unlock()
	t.startConfigVersion()
}

// adoptRecords reports whether the class of a path of changed may depend on the records.
func (in *adjRIBIn) adoptRecords(changed *bitset.Set) (hasPaths bool) {
	in.writerMutex.Lock()
	defer in.writerMutex.Unlock()
	if in.rules.policy.origins == nil {
		return false
	}
	in.excludeReaders(func() {
		rules := *in.rules
		rules.recordsDigest = rules.policy.getRecordsDigest()
		in.rules, hasPaths = &rules, in.paths.Len() > 0
		if hasPaths {
			in.unclassified.AddSet(changed)
		}
	})
	return hasPaths
}
