package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
)

// configure replaces the rules, and leaves their evaluation to the selection of each
// prefix. The caller holds the selection lock.
func (in *adjRIBIn) configure(config *NeighborConfig) {
	in.view.generation++
	if in.isClient != config.ReflectorClient {
		in.isClient = config.ReflectorClient
		in.markPathsOutdated()
	}
	t, previous := in.table, in.rules
	in.rules = newImportRules(t, config, previous.codec)
	if in.rules.classifiesLike(previous, in.hasThirdPartyNextHop) {
		if in.rules.policy.GetFingerprint() == previous.policy.GetFingerprint() {
			return
		}
		if len(in.monitors) == 0 { // A monitor needs the communities of every path.
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.retaggedSources.Add(uint32(in.neighbor.source))
			return
		}
	}
	in.classes, in.ports, in.hasThirdPartyNextHop = pathclass.NewTable(), usedPorts{}, false
	in.sets.ClearAnnotations()
	if in.paths.Len() > 0 {
		in.markPathsOutdated()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		in.unclassified.AddSet(&t.outdated)
	}
}

// markRetaggedOutdated marks the prefixes whose best path is from one of retaggedSources. No other path needs an
// evaluation, and every filter stays valid. The caller holds the selection lock.
func (t *table) markRetaggedOutdated() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.retaggedSources.Len() == 0 {
		return
	}
	for id := range t.index.GetIDLimit() {
		if t.retaggedSources.Has(uint32(t.getExportedSource(t.states.At(id)))) {
			t.outdated.Add(id)
			t.retagged.Add(id)
		}
	}
	t.retaggedSources = bitset.Set{}
}

// swapCells stores cells, which have classes of the current rules, and fills previous.
func (in *adjRIBIn) swapCells(ids, cells, previous []uint32) {
	in.paths.Swap(ids, cells, previous, in.table.index.GetIDLimit())
}

// reclassifier is the working memory with which a selection worker applies new import rules.
type reclassifier struct {
	evaluator                   pathEvaluator
	ids, cells, setIDs, scratch []uint32
	listMasks                   []uint64
	// installed holds the prefixes of the current batch whose installed path has been reclassified.
	installed bitset.Set
}

// reclassifyPrefixes gives every unclassified path of ids its class under the current
// rules. The caller holds the selection lock.
func (c *reclassifier) reclassifyPrefixes(t *table, ids []uint32) {
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		c.reclassifyPaths(neighbor.received[t.family], ids)
	}
}

func (c *reclassifier) reclassifyPaths(in *adjRIBIn, ids []uint32) {
	if !in.hasUnclassifiedPaths() {
		return
	}
	in.writerMutex.Lock()
	defer in.writerMutex.Unlock()
	c.scratch = hotloop.Resize(c.scratch, len(ids))
	in.paths.Prefetch(ids, c.scratch)
	c.ids, c.cells = c.ids[:0], c.cells[:0]
	for _, id := range ids {
		if cell := in.paths.Get(id); cell != 0 && in.unclassified.Has(id) {
			c.ids, c.cells = append(c.ids, id), append(c.cells, cell)
			if in.table.states.At(id).entry.Source == in.neighbor.source {
				c.installed.Add(id)
			}
		}
	}
	c.listMasks, c.scratch = hotloop.Resize(c.listMasks, len(c.ids)), hotloop.Resize(c.scratch, len(c.ids))
	c.setIDs = c.setIDs[:0]
	for index, cell := range c.cells {
		if index == 0 || cell != c.cells[index-1] {
			c.setIDs = append(c.setIDs, pathclass.GetSetID(cell))
		}
	}
	// The cache misses of the batch overlap: first those for the cached classes, then those for the sets without one.
	in.sets.PrefetchDescriptors(c.setIDs)
	in.rules.policy.GetListMasks(c.ids, c.listMasks, c.scratch)
	if in.rules.policy.Origins == nil { // Otherwise each is read for its origin.
		c.setIDs = slices.DeleteFunc(c.setIDs, func(setID uint32) bool { return *in.sets.GetAnnotation(setID) != 0 })
	}
	in.sets.PrefetchStrings(c.setIDs)
	for start, end := 0, 0; start < len(c.cells); start = end {
		setID := pathclass.GetSetID(c.cells[start])
		for end < len(c.cells) && pathclass.GetSetID(c.cells[end]) == setID {
			end++
		}
		// The set was validated when it was stored.
		_ = in.classifyPaths(&c.evaluator, setID, nil, c.ids[start:end], c.listMasks[start:end], c.cells[start:end])
	}
	in.rejectMartians(c.ids, c.cells)
	in.excludeReaders(func() {
		in.paths.Swap(c.ids, c.cells, c.scratch, in.table.index.GetIDLimit())
		in.reportReclassification(c.ids)
		in.acceptedCount += sumAccepted(c.cells) - sumAccepted(c.scratch)
		for _, id := range ids {
			in.unclassified.Remove(id)
		}
		if in.unclassified.Len() == 0 {
			in.unclassified = bitset.Set{}
		}
	})
}

func (in *adjRIBIn) hasUnclassifiedPaths() bool {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.unclassified.Len() > 0
}
