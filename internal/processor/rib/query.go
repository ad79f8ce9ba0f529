package rib

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// Route is a copy of everything known about one prefix.
type Route struct {
	Prefix route.Prefix
	// Entry is the FIB entry, which is zero if no path can be selected.
	Entry      route.Entry
	Unresolved bool
	// EntryNames describes Entry.
	EntryNames Names
	// Paths starts with the best path, if there is one.
	Paths []Path
}

// NeighborName is zero for a local route.
type NeighborName struct {
	Address netip.Addr
	AS      uint32
}

// Names is what a SourceID and a PortID meant when a route was read. A later commit can reuse both.
type Names struct {
	Neighbor NeighborName
	// PortName is empty for route.NoPort and route.DiscardPort.
	PortName string
}

func (t *topology) getNames(source route.SourceID, port route.PortID) (names Names) {
	if int(source) < len(t.neighborNames) {
		names.Neighbor = t.neighborNames[source]
	}
	if supplier := t.getSupplyingPort(port); int(supplier) < len(t.portNames) {
		names.PortName = t.portNames[supplier]
	}
	if key := t.nextHops.FindKey(port); key.GetBasePort() != route.NoPort {
		names.PortName = key.FormatAttached(names.PortName)
	}
	return names
}

// Path is a received or local route.
type Path struct {
	Names
	Source route.SourceID
	// NextHop is invalid for a local route.
	NextHop             netip.Addr
	Port                route.PortID
	Best, Backup, Stale bool
	// Multipath is set for each path that shares the traffic, including the best one.
	Multipath bool
	// Reason is empty for the best path.
	Reason Reason
	// Attributes is a block of bgp.Attributes.Append with four-byte AS numbers,
	// after import policy.
	Attributes []byte
	// Terms lists those of the policy that the path matches. Only LookupExact and ExplainExport set it.
	Terms []policy.MatchedTerm
}

// IsRejected reports whether the path takes no part in selection.
func (p *Path) IsRejected() bool {
	rejections := []Reason{
		ReasonMartian, ReasonLoop, ReasonLeak, ReasonFirstAS, ReasonAttributeSize, ReasonImportPolicy, ReasonOffLink, ReasonNextHop,
	}
	return slices.Contains(rejections, p.Reason)
}

// LookupExact returns the route of prefix, if it has a path or a FIB entry.
func (r *RIB) LookupExact(prefix route.Prefix) (Route, bool) {
	return r.lookup(prefix, (&routeDescriber{listsTerms: true}).describeRoute)
}

// describeFunc builds the Route of a prefix ID inside runShared.
type describeFunc func(t *table, id uint32) Route

func (r *RIB) lookup(prefix route.Prefix, describe describeFunc) (result Route, isFound bool) {
	r.runShared(func() {
		t := r.tables[prefix.Family]
		id, hasID := t.index.Find(prefix)
		if !hasID {
			return
		}
		var current *topology
		for current != r.topology.Load() {
			current = r.topology.Load()
			result = describe(t, id)
		}
		result.EntryNames = current.getNames(result.Entry.Source, result.Entry.Port)
		for index := range result.Paths {
			path := &result.Paths[index]
			path.Names = current.getNames(path.Source, path.Port)
		}
	})
	return result, len(result.Paths) > 0 || result.Unresolved
}

// Walk yields the routes of family in prefix order. It holds no lock while it
// yields, and omits prefixes that appear after it has started. Each route
// overwrites the paths of the previous one.
func (r *RIB) Walk(family route.Family) iter.Seq[Route] {
	return r.walk(family, r.newLookup())
}

// lookupFunc returns the Route of a prefix, which overwrites the paths of the previous one.
type lookupFunc func(route.Prefix) (Route, bool)

func (r *RIB) newLookup() lookupFunc {
	describe := new(routeDescriber).describeRoute
	return func(prefix route.Prefix) (Route, bool) { return r.lookup(prefix, describe) }
}

// WalkSource is like Walk, but decodes only the path from source, or with
// route.NoSource only what it takes to find the best path. Reason may be empty unless a path is rejected.
func (r *RIB) WalkSource(family route.Family, source route.SourceID) iter.Seq[Route] {
	return r.walk(family, r.newSourceLookup(source))
}

func (r *RIB) newSourceLookup(source route.SourceID) lookupFunc {
	var describer routeDescriber
	describe := func(t *table, id uint32) Route {
		found := describer.describeSourcePath(t, id, source)
		if source == route.NoSource && !found.Unresolved && (len(found.Paths) == 0 || !found.Paths[0].Best) {
			return describer.describeRoute(t, id) // The prefix may await its selection.
		}
		return found
	}
	return func(prefix route.Prefix) (Route, bool) { return r.lookup(prefix, describe) }
}

func (r *RIB) walk(family route.Family, lookup lookupFunc) iter.Seq[Route] {
	const idsPerLock = 1 << 14
	return func(yield func(Route) bool) {
		index := r.tables[family].index
		prefixes := make([]route.Prefix, 0, index.Len())
		for start := uint32(0); start < index.GetIDLimit(); start += idsPerLock {
			r.runShared(func() { prefixes = index.AppendPrefixes(prefixes, start, start+idsPerLock) })
		}
		slices.SortFunc(prefixes, route.Prefix.Compare)
		for _, prefix := range slices.Compact(prefixes) {
			if result, isFound := lookup(prefix); isFound && !yield(result) {
				return
			}
		}
	}
}

// routeDescriber builds the Route of one prefix at a time, and reuses its memory.
type routeDescriber struct {
	topology  *topology
	family    route.Family
	evaluator pathEvaluator
	paths     []Path
	// candidates lists the selectable BGP paths, and pathIndexes their indexes in paths.
	candidates  []candidate
	pathIndexes []int
	views       []adjRIBInView
	// blocks backs Path.Attributes.
	blocks     []byte
	listsTerms bool
}

func (t *table) copyState(id uint32) prefixState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return *t.states.At(id)
}

func (d *routeDescriber) reset(t *table) {
	d.topology, d.family = t.rib.topology.Load(), t.family
	d.paths, d.candidates, d.pathIndexes = d.paths[:0], d.candidates[:0], d.pathIndexes[:0]
	d.views, d.blocks = d.views[:0], d.blocks[:0]
}

func (d *routeDescriber) describeSourcePath(t *table, id uint32, source route.SourceID) Route {
	state := t.copyState(id)
	source = cmp.Or(source, state.entry.Source)
	loadSourcePath := func() (isCandidate bool) {
		d.reset(t)
		if source == route.LocalSource && state.localPort != route.NoPort {
			d.addLocalPath(state.localPort)
		} else if in := d.topology.getAdjRIBIn(source, t.family); in != nil {
			d.addReceivedPath(in, id)
		}
		return len(d.candidates) > 0
	}
	isInstalled, isCandidate, isBackup := source == state.entry.Source, loadSourcePath(), false
	isMember := isInstalled && len(d.topology.getMembers(state.entry.Backup)) > 0
	if isCandidate && d.topology.hasBackup(state.entry, d.paths[0].Port) {
		// Another neighbor's path may use the same port, and be the backup.
		for _, path := range d.describeRoute(t, id).Paths {
			if path.Source == source {
				isBackup, isMember = path.Backup, path.Multipath
			}
		}
		isCandidate = loadSourcePath()
	}
	if isCandidate {
		d.paths[0].Best, d.paths[0].Backup, d.paths[0].Multipath = isInstalled, isBackup, isMember
	}
	return Route{
		Prefix: t.index.GetPrefix(id), Entry: state.entry, Unresolved: isInstalled && state.flags.has(flagUnresolved), Paths: d.paths,
	}
}

func (d *routeDescriber) describeRoute(t *table, id uint32) Route {
	state := t.copyState(id)
	d.reset(t)
	if state.localPort != route.NoPort {
		d.addLocalPath(state.localPort)
	}
	if state.flags.has(flagNeedsRecord) && state.entry.Source == route.LocalSource && state.entry.Port == route.NoPort {
		d.addLocalPath(route.NoPort)
	}
	d.prefetchPaths(id)
	for neighbor := range d.topology.iterateNeighbors {
		d.addReceivedPath(neighbor.received[t.family], id)
	}
	d.explainDecision(&state)
	d.markMembers(state.entry)
	if index := slices.IndexFunc(d.paths, func(path Path) bool { return path.Best }); index > 0 {
		best := d.paths[index]
		d.paths = slices.Insert(slices.Delete(d.paths, index, index+1), 0, best)
	}
	return Route{Prefix: t.index.GetPrefix(id), Entry: state.entry, Unresolved: state.flags.has(flagUnresolved), Paths: d.paths}
}

// prefetchPaths overlaps the cache misses of all neighbors. Each path has three,
// and each of those depends on the previous one.
func (d *routeDescriber) prefetchPaths(id uint32) {
	visitTables := func(visit func(*adjRIBIn)) {
		for neighbor := range d.topology.iterateNeighbors {
			in := neighbor.received[d.family]
			in.mutex.RLock()
			if in.paths.Len() > 0 {
				visit(in)
			}
			in.mutex.RUnlock()
		}
	}
	visitTables(func(in *adjRIBIn) { in.paths.Prefetch([]uint32{id}, []uint32{0}) })
	for _, prefetch := range [...]func(*intern.View, uint32){(*intern.View).PrefetchDescriptor, (*intern.View).PrefetchString} {
		visitTables(func(in *adjRIBIn) {
			if cell := in.paths.Get(id); cell != 0 {
				prefetch(&in.view.sets, pathclass.GetSetID(cell))
			}
		})
	}
}

func (d *routeDescriber) addLocalPath(port route.PortID) {
	path := Path{Source: route.LocalSource, Port: port, Best: d.topology.isPortUp(port, d.family)}
	path.Attributes = bestpath.NewLocalAttributes(d.family).Append(nil, true)
	if !path.Best {
		path.Reason = ReasonNextHop
	}
	d.paths = append(d.paths, path)
}

func (d *routeDescriber) addReceivedPath(in *adjRIBIn, id uint32) {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	cell := in.paths.Get(id)
	if cell == 0 {
		return
	}
	d.views = append(d.views, in.view)
	view, attributes := &d.views[len(d.views)-1], &d.evaluator.attributes
	d.evaluator.policy.ForgetTerms()
	class := d.evaluator.evaluateCell(view, id, cell)
	start := len(d.blocks)
	d.blocks = attributes.Append(d.blocks, true)
	path := Path{
		Source:     in.neighbor.source,
		Port:       class.Port,
		Stale:      in.isStale(id),
		Attributes: slices.Clip(d.blocks[start:]),
	}
	path.NextHop, _ = netip.AddrFromSlice(attributes.NextHop)
	if d.listsTerms {
		path.Terms = d.evaluator.policy.ListMatchedTerms()
	}
	switch {
	case class.Preference == 0:
		path.Reason = d.evaluator.rejection
	case !d.topology.isPathReachable(view, class.Port):
		path.Reason = ReasonNextHop
	default:
		d.candidates = append(d.candidates, candidate{
			Key: decision.NewKey(view.regularKey, attributes), View: view, Port: class.Port, IsAboutToExpire: in.isAboutToExpire(id),
		})
		d.pathIndexes = append(d.pathIndexes, len(d.paths))
	}
	d.paths = append(d.paths, path)
}

// explainDecision sets Best, Backup and Reason of the selectable BGP paths.
func (d *routeDescriber) explainDecision(state *prefixState) {
	process := decisionProcess{Candidates: d.candidates, AlwaysCompareMED: d.topology.settings.AlwaysCompareMED}
	backup := d.topology.selectBackup(&process, state.entry.Port)
	process.ExcludedPort = route.NoPort
	best := process.SelectBest()
	// A pin whose path is gone ends at the next selection.
	isInstalled := func(index int) bool { return d.paths[index].Source == state.entry.Source }
	isPinned := state.flags.has(flagPinned) && (state.flags.has(flagUnresolved) || slices.ContainsFunc(d.pathIndexes, isInstalled))
	for index, pathIndex := range d.pathIndexes {
		path, current := &d.paths[pathIndex], &d.candidates[index]
		path.Backup = current == backup && current.Port == state.entry.Backup
		switch {
		case d.topology.isPortUp(state.localPort, d.family):
			path.Reason = ReasonLocalRoute
		case isPinned && path.Source != state.entry.Source:
			path.Reason = ReasonRecovery
		case isPinned || current == best:
			path.Best = true
		default:
			path.Reason = process.ExplainLoss(current, best)
		}
	}
}
