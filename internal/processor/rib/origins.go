package rib

import (
	"slices"
	"sync"

	"nsfr/internal/processor/prefixtree"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A path's RPKI state is a part of its list mask, so every cache of a policy's result distinguishes the states. A change
// of the records is a commit for the prefixes that the changed records cover: their paths become unclassified and outdated.

// getOriginAS takes a plain set, which need not be valid.
func (r *importRules) getOriginAS(set []byte) uint32 {
	if r.family == route.IPv6 {
		set = set[min(bestpath.GetAddressSize(route.IPv6), len(set)):]
	}
	return bgp.GetOriginAS(bgp.FindASPath(set), r.local.as)
}

// getStateMask returns the bits that the path of id with the plain set adds to its list mask.
func (r *importRules) getStateMask(id uint32, set []byte) uint64 {
	origins := r.policy.Origins
	if origins == nil {
		return 0
	}
	return r.policy.GetStateMask(origins.GetState(id, origins.GetSummary(origins.GetSummaries(), id), r.getOriginAS(set)))
}

// classifyPaths is classifyRun for the paths of ids. It adds their RPKI states to listMasks.
func (in *adjRIBIn) classifyPaths(
	evaluator *pathEvaluator, setID uint32, set []byte, ids []uint32, listMasks []uint64, cells []uint32,
) error {
	if origins := in.rules.policy.Origins; origins != nil {
		summaries, originAS := origins.GetSummaries(), uint32(0)
		for position, id := range ids {
			summary := origins.GetSummary(summaries, id)
			if originAS == 0 && summary.NeedsOrigin() {
				if set == nil {
					set = evaluator.expandSet(in.rules, in.sets.Get(setID))
				}
				originAS = in.rules.getOriginAS(set)
			}
			listMasks[position] |= in.rules.policy.GetStateMask(origins.GetState(id, summary, originAS))
		}
	}
	return in.classifyRun(evaluator, setID, set, listMasks, cells)
}

// SetRecords replaces the RPKI records. Like Commit, it evaluates no policy. It must not overlap another change of the records.
func (r *RIB) SetRecords(records *rpki.Table) {
	findChanges := r.compareRecords(records)
	if findChanges == nil {
		return
	}
	if r.tables[route.IPv4].index.Len()+r.tables[route.IPv6].index.Len() > 0 {
		findChanges() // It takes no lock here, and the empty tables of a new RIB do not need it.
	}
	r.runBetweenBatches(func() { r.replaceRecords(records, findChanges) })
}

// SetRecords is RIB.SetRecords as a part of the commit. It precedes the other changes.
func (tx *Transaction) SetRecords(records *rpki.Table) {
	if findChanges := tx.rib.compareRecords(records); findChanges != nil {
		tx.rib.replaceRecords(records, findChanges)
	}
}

// compareRecords returns a function that finds the prefixes of the changed records. If there
// are none it returns nil, and adopts records so that the previous table can be freed.
func (r *RIB) compareRecords(records *rpki.Table) (findChanges func() *prefixtree.Tree[struct{}]) {
	previous := r.tables[route.IPv4].policies.Origins.GetRecords()
	if previous.GetDigest() == records.GetDigest() {
		for _, t := range r.tables {
			t.policies.Origins.SetRecords(records)
		}
		return nil
	}
	return sync.OnceValue(func() *prefixtree.Tree[struct{}] { return new(records.FindChanges(previous)) })
}

// replaceRecords needs the selection lock.
func (r *RIB) replaceRecords(records *rpki.Table, findChanges func() *prefixtree.Tree[struct{}]) {
	r.exporter.PausePublication()
	defer r.exporter.ResumePublication()
	r.recordLock.Lock()
	defer r.recordLock.Unlock()
	r.access.Lock()
	defer r.access.Unlock()
	for _, t := range r.tables {
		t.policies.Origins.SetRecords(records)
		t.revalidatePaths(t.findPrefixes(func(prefix route.Prefix) bool { return findChanges().HasCovering(prefix) }))
	}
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

// revalidatePaths follows a change of the records that cover ids. The caller holds the selection lock
// and the access lock exclusively, and has paused the publication.
func (t *table) revalidatePaths(ids []uint32) {
	var changed bitset.Set
	changed.AddAll(ids)
	for _, id := range ids {
		t.policies.Origins.Invalidate(id)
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
	if in.rules.policy.Origins == nil {
		return false
	}
	in.excludeReaders(func() {
		rules := *in.rules
		rules.recordsDigest = rules.policy.GetRecordsDigest()
		in.rules, hasPaths = &rules, in.paths.Len() > 0
		if hasPaths {
			in.unclassified.AddSet(changed)
		}
	})
	return hasPaths
}
