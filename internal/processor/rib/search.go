package rib

import (
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/prefixtree"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Search selects paths by their prefix, and by their attributes as a Route has them.
type Search struct {
	// Within covers the prefixes, and gives their family.
	Within route.Prefix
	// Match, unless nil, accepts the paths. It has no prefix list.
	Match *policy.Policy
	// Receiver, unless nil, selects the paths of WalkAdvertised. Otherwise Source or BestOnly select those of WalkSource.
	Receiver *Neighbor
	Source   route.SourceID
	BestOnly bool
}

const (
	// searchBatchSize is the number of paths that a search reads under one lock.
	searchBatchSize = 512
	// searchBatchesPerYield take under a millisecond, after which routing gets the core.
	searchBatchesPerYield = 8
)

// WalkMatches is like Walk, but omits the paths that search does not select. It first finds
// their prefixes on all cores, and tests each attribute set once.
func (r *RIB) WalkMatches(search Search) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		t, lookup := r.tables[search.Within.Family], r.newLookup()
		if search.Receiver != nil {
			lookup = search.Receiver.newAdvertisedLookup()
		} else if search.BestOnly || search.Source != route.NoSource {
			lookup = r.newSourceLookup(search.Source)
		}
		matcher := newPathMatcher(t, search.Match)
		for _, prefix := range t.findCandidates(&search) {
			found, isFound := lookup(prefix)
			if search.Match != nil {
				found.Paths = slices.DeleteFunc(found.Paths, func(path Path) bool { return !matcher.matchesBlock(prefix, path.Attributes) })
				found.Unresolved, isFound = false, len(found.Paths) > 0
			}
			if isFound && !yield(found) {
				return
			}
		}
	}
}

// findCandidates returns, in ascending order, prefixes that include those with a selected path.
func (t *table) findCandidates(search *Search) (prefixes []route.Prefix) {
	var ids []uint32
	isWithin := func(prefix route.Prefix) bool { return prefixtree.Covers(search.Within, prefix) }
	t.rib.runShared(func() { ids = t.findPrefixes(isWithin) })
	if search.Match != nil && search.Receiver == nil {
		ids = slices.Collect(t.findMatchingPrefixes(search, ids).All())
	}
	t.rib.runShared(func() {
		for _, id := range ids { // Each may have been freed or reused meanwhile.
			if id < t.index.GetIDLimit() && t.index.IsAssigned(id) && isWithin(t.index.GetPrefix(id)) {
				prefixes = append(prefixes, t.index.GetPrefix(id))
			}
		}
	})
	slices.SortFunc(prefixes, route.Prefix.Compare)
	return slices.Compact(prefixes)
}

func (t *table) findMatchingPrefixes(search *Search, ids []uint32) *bitset.Set {
	const bestPathsPerTask = 1 << 16
	var tasks []func(*pathMatcher)
	var searched, found bitset.Set
	searched.UseArray()
	searched.AddAll(ids)
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if !search.BestOnly && (search.Source == route.NoSource || search.Source == neighbor.source) {
			tasks = append(tasks, func(m *pathMatcher) { m.searchReceivedPaths(neighbor.received[t.family], ids, &searched) })
		}
	}
	for part := range slices.Chunk(ids, bestPathsPerTask) {
		tasks = append(tasks, func(m *pathMatcher) { m.searchSelectedPaths(part, search.BestOnly) })
	}
	var mutex sync.Mutex
	t.rib.runInParallel(len(tasks), func(index int) {
		matcher := newPathMatcher(t, search.Match)
		tasks[index](matcher)
		mutex.Lock()
		defer mutex.Unlock()
		found.AddAll(matcher.matchedIDs)
	})
	return &found
}

// pathMatcher is the working memory of one task of a search.
type pathMatcher struct {
	table      *table
	match      *policy.Policy
	localAS    uint32
	matchedIDs []uint32

	evaluator  policy.Evaluator
	parser     bgp.Parser
	attributes bgp.Attributes

	// The remaining fields belong to searchReceivedPaths. results is indexed by set ID, and valid for one generation of the view.
	importer   pathEvaluator
	results    []setResult
	generation uint16
	// excludedSets has the sets that match with no prefix. It is small enough for the CPU's cache.
	excludedSets []bool
	// canCreateMatch is set if import can make a set match that does not as received.
	canCreateMatch bool

	ids, setIDs, unknownSetIDs [searchBatchSize]uint32
}

// setResult tells whether a path with one attribute set matches if it has listMask and a searched RPKI state.
type setResult struct {
	listMask uint64
	originAS uint32
	// isLoaded applies to originAS, and isKnown to listMask and isMatch.
	isLoaded, isKnown, isMatch bool
}

func newPathMatcher(t *table, match *policy.Policy) *pathMatcher {
	return &pathMatcher{table: t, match: match, localAS: t.rib.topology.Load().settings.AS, parser: bgp.Parser{FourByteAS: true}}
}

func (m *pathMatcher) matches(attributes *bgp.Attributes, state config.OriginState) bool {
	return m.evaluator.ApplyForSelection(m.match, attributes, m.match.GetStateMask(state), 0)
}

// matchesBlock takes the form of Path.Attributes.
func (m *pathMatcher) matchesBlock(prefix route.Prefix, block []byte) bool {
	if m.parser.ParseAttributes(block, false, &m.attributes) != nil {
		return false
	}
	state := config.OriginNotFound
	if m.match.UsesRPKI() {
		state = m.table.policies.Origins.GetRecords().Validate(prefix, bgp.GetOriginAS(m.attributes.ASPath, m.localAS))
	}
	return m.matches(&m.attributes, state)
}

// searchSelectedPaths finds the prefixes that have a local route and, with includesBest, those whose best path matches.
func (m *pathMatcher) searchSelectedPaths(ids []uint32, includesBest bool) {
	t := m.table
	searchBatch := func(batch []uint32) {
		attributeIDs := m.setIDs[:len(batch)]
		t.mutex.Lock()
		records := t.attributes.View
		for position, id := range batch {
			state := t.states.At(id)
			attributeIDs[position] = state.attributeID
			if state.localPort != route.NoPort || state.entry.Source == route.LocalSource {
				m.matchedIDs = append(m.matchedIDs, id)
			}
		}
		t.mutex.Unlock()
		for position, attributeID := range attributeIDs {
			if id := batch[position]; includesBest && attributeID != 0 {
				if _, _, block := bestpath.Split(t.family, records.Get(attributeID)); m.matchesBlock(t.index.GetPrefix(id), block) {
					m.matchedIDs = append(m.matchedIDs, id)
				}
			}
		}
	}
	for batch := range slices.Chunk(ids, searchBatchSize) {
		t.rib.recordLock.RLock()
		t.rib.runShared(func() { searchBatch(batch) })
		t.rib.recordLock.RUnlock()
		runtime.Gosched()
	}
}

// searchReceivedPaths takes the prefixes to search as a list and as a set.
func (m *pathMatcher) searchReceivedPaths(in *adjRIBIn, ids []uint32, searched *bitset.Set) {
	readTable := func(read func()) {
		m.table.rib.runShared(func() {
			in.mutex.RLock()
			defer in.mutex.RUnlock()
			read()
		})
	}
	readTable(func() {
		if !in.paths.IsDense() && in.paths.Len() < len(ids) {
			ids = nil
			for id := range in.paths.All() {
				if searched.Has(id) {
					ids = append(ids, id)
				}
			}
		}
	})
	for batches := range slices.Chunk(ids, searchBatchesPerYield*searchBatchSize) {
		for batch := range slices.Chunk(batches, searchBatchSize) {
			readTable(func() { m.searchBatch(in, batch) })
		}
		runtime.Gosched()
	}
}

// searchBatch needs in.mutex.
func (m *pathMatcher) searchBatch(in *adjRIBIn, batch []uint32) {
	view, origins := &in.view, &m.table.policies.Origins
	if view.generation != m.generation || m.results == nil {
		m.results, m.excludedSets, m.generation = nil, nil, view.generation
		m.canCreateMatch = view.rules.isDrained || view.rules.policy.CanCreateMatch(m.match)
	}
	addedCount := max(view.sets.GetIDCapacity()-len(m.results), 0)
	m.results, m.excludedSets = append(m.results, make([]setResult, addedCount)...), append(m.excludedSets, make([]bool, addedCount)...)
	ids, setIDs := m.loadBatch(in, batch)
	searchesState := m.match.UsesRPKI()
	var summaries []atomic.Uint64
	if searchesState || view.rules.policy.Origins != nil {
		summaries = origins.GetSummaries()
		paged.PrefetchSlice(summaries, ids)
	}
	for position, id := range ids {
		setID := setIDs[position]
		if m.excludedSets[setID] {
			continue
		}
		result, state := &m.results[setID], config.OriginNotFound
		if !result.isLoaded && !m.loadSet(view, setID) {
			continue
		}
		if summaries != nil {
			state = origins.GetState(id, origins.GetSummary(summaries, id), result.originAS)
			if searchesState && m.match.GetStateMask(state) == 0 {
				continue
			}
		}
		listMask := view.rules.policy.GetListMask(id) | view.rules.policy.GetStateMask(state)
		if !result.isKnown || result.listMask != listMask {
			result.listMask, result.isKnown, result.isMatch = listMask, true, m.matchesImported(view, setID, listMask, state)
		}
		if result.isMatch {
			m.matchedIDs = append(m.matchedIDs, id)
		}
	}
}

// loadSet reports false for a set that it excludes, which spares most sets the import policy.
func (m *pathMatcher) loadSet(view *adjRIBInView, setID uint32) bool {
	set := m.importer.expandSet(view.rules, view.sets.Get(setID))
	if !m.canCreateMatch && !m.match.UsesRPKI() {
		m.excludedSets[setID] = m.importer.parse(view.rules, set) == nil && !m.matches(&m.importer.attributes, config.OriginNotFound)
	}
	if !m.excludedSets[setID] {
		m.results[setID] = setResult{isLoaded: true, originAS: view.rules.getOriginAS(set)}
	}
	return !m.excludedSets[setID]
}

func (m *pathMatcher) matchesImported(view *adjRIBInView, setID uint32, listMask uint64, state config.OriginState) bool {
	importer := &m.importer
	if class, _ := importer.evaluate(view.rules, importer.expandSet(view.rules, view.sets.Get(setID)), listMask); class.Preference != 0 {
		importer.editCommunities(view.rules)
	}
	return m.matches(&importer.attributes, state)
}

// loadBatch returns those of batch that have a path, with their sets. It starts to load the sets that have no result.
func (m *pathMatcher) loadBatch(in *adjRIBIn, batch []uint32) (ids, setIDs []uint32) {
	ids, setIDs, unknownSetIDs := m.ids[:0], m.setIDs[:0], m.unknownSetIDs[:0]
	for _, id := range batch {
		if cell := in.paths.Get(id); cell != 0 && !m.excludedSets[pathclass.GetSetID(cell)] {
			ids, setIDs = append(ids, id), append(setIDs, pathclass.GetSetID(cell))
		}
	}
	for position, setID := range setIDs {
		if (position == 0 || setID != setIDs[position-1]) && !m.results[setID].isLoaded {
			unknownSetIDs = append(unknownSetIDs, setID)
		}
	}
	in.view.sets.PrefetchDescriptors(unknownSetIDs)
	in.view.sets.PrefetchStrings(unknownSetIDs)
	return ids, setIDs
}
