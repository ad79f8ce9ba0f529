package rib

import (
	"sync"

	"nsfr/internal/route"
)

// worker selects batches of prefixes. It reads one Adj-RIB-In at a time for the
// whole batch, so that it takes each lock once and its cache misses overlap.
type worker struct {
	table    *table
	topology *topology
	// isDirty states that the attributes of a best path may have changed.
	isDirty bool
	loader  pathLoader
	// views and sourceHeads are indexed by SourceID.
	views       []adjRIBInView
	sourceHeads []int32

	items []selectionItem
	// The following slices have one element for each item that needs the
	// decision process: its index in items, its ID and its paths.
	openItems []int32
	openIDs   []uint32
	rows      []pathRow

	cells      []uint32
	contenders []contender
	candidates []candidate
	changes    []route.Change
}

// selectionItem is one prefix of a batch.
type selectionItem struct {
	id uint32
	// state starts as the current state and becomes the result.
	state prefixState
	// nextOfSource links the items with the same installed source, by index plus 1.
	nextOfSource int32
	// resent is the installed source's path, if it has a selectable one.
	resent candidate
	// isAwaited is set if the installed source may still resend the prefix.
	isAwaited bool
	// isDisplaced is set if the prefix lost the source that it had at the crash.
	isDisplaced bool
	isUnused    bool
}

// pathRow collects the paths of one prefix that can be its best or backup path.
type pathRow struct {
	// threshold is the highest preference among the ports other than topPort.
	// It becomes the prefix's filter.
	threshold     uint32
	topPreference uint32
	// head links the contenders, by index plus 1.
	head    int32
	topPort route.PortID
	hasPath bool
}

type contender struct {
	class   pathClass
	cell    uint32
	next    int32
	source  route.SourceID
	isStale bool
}

var workerPool = sync.Pool{New: func() any { return new(worker) }}

func (w *worker) startPass(t *table, isDirty bool) {
	w.table, w.topology, w.isDirty = t, t.rib.topology.Load(), isDirty
	w.views = resize(w.views, len(w.topology.neighbors))
	w.sourceHeads = resize(w.sourceHeads, len(w.topology.neighbors))
	w.loader.startPass(t)
}

// finishPass drops the references that would keep a closed RIB reachable.
func (w *worker) finishPass() {
	w.table, w.topology, w.loader.table = nil, nil, nil
	clear(w.views)
}

func (w *worker) selectBatch(ids []uint32) {
	t := w.table
	w.items = resize(w.items, len(ids))
	for position, id := range ids {
		w.items[position] = selectionItem{id: id, state: *t.states.At(id)}
	}
	w.readInstalledSources()
	w.openItems, w.openIDs = w.openItems[:0], w.openIDs[:0]
	for position := range w.items {
		if item := &w.items[position]; !w.keepInstalledSource(item) {
			w.openItems, w.openIDs = append(w.openItems, int32(position)), append(w.openIDs, item.id)
			t.filters.At(item.id).Store(0)
		}
	}
	w.gatherContenders()
	for rowIndex, position := range w.openItems {
		w.decide(&w.items[position], &w.rows[rowIndex])
	}
	for rowIndex, id := range w.openIDs {
		t.filters.At(id).Store(w.rows[rowIndex].threshold)
	}
	w.commitItems()
}

func (w *worker) isPinned(item *selectionItem) bool {
	return w.table.isRecovering && item.state.flags.has(flagPinned)
}

// readInstalledSources finds out, for each entry that came from the cards, what
// its source has said about the prefix.
func (w *worker) readInstalledSources() {
	clear(w.sourceHeads)
	for position := range w.items {
		item := &w.items[position]
		source := item.state.entry.Source
		if (w.isPinned(item) || item.state.flags.has(flagUnresolved)) && int(source) < len(w.sourceHeads) {
			item.nextOfSource, w.sourceHeads[source] = w.sourceHeads[source], int32(position+1)
		}
	}
	for source, link := range w.sourceHeads {
		in := w.topology.getAdjRIBIn(route.SourceID(source), w.table.family)
		if link == 0 || in == nil {
			continue
		}
		in.mutex.RLock()
		w.views[source] = in.getView()
		for ; link != 0; link = w.items[link-1].nextOfSource {
			w.readInstalledSource(in, &w.items[link-1])
		}
		in.mutex.RUnlock()
	}
}

func (w *worker) readInstalledSource(in *adjRIBIn, item *selectionItem) {
	cell := in.paths.Get(item.id)
	if cell == 0 {
		item.isAwaited = item.state.flags.has(flagUnresolved) && in.isAwaited &&
			!in.withdrawn.Has(item.id) && w.topology.isPortUp(item.state.entry.Port)
	} else if class := w.getExactClass(in, item.id, cell); w.topology.isPortUp(class.port) {
		item.resent = candidate{view: &w.views[in.neighbor.source], cell: cell, port: class.port, isStale: in.isStale(item.id)}
	}
}

func (w *worker) getExactClass(in *adjRIBIn, id, cell uint32) pathClass {
	if getClassIndex(cell) == overflowClassIndex {
		return w.loader.evaluator.evaluateCell(&w.views[in.neighbor.source], id, cell)
	}
	return in.classes.getClass(cell)
}

// keepInstalledSource applies recovery mode, and reports whether that decides the item.
func (w *worker) keepInstalledSource(item *selectionItem) bool {
	switch {
	case !w.isPinned(item) || w.topology.isPortUp(item.state.localPort):
		return false
	case item.resent.view == nil:
		return item.isAwaited
	}
	backup := item.state.entry.Backup
	w.installPath(item, &item.resent)
	if backup != item.resent.port {
		item.state.entry.Backup = backup
	}
	item.state.flags &^= flagUnresolved | flagLoadedStale
	return true
}

func (w *worker) gatherContenders() {
	w.rows, w.cells, w.contenders = resize(w.rows, len(w.openIDs)), resize(w.cells, len(w.openIDs)), w.contenders[:0]
	if len(w.openIDs) == 0 {
		return
	}
	clear(w.rows)
	for neighbor := range w.topology.iterateNeighbors {
		in := neighbor.received[w.table.family]
		in.mutex.RLock()
		if in.paths.Len() > 0 {
			w.gatherColumn(in)
		}
		in.mutex.RUnlock()
	}
}

func (w *worker) gatherColumn(in *adjRIBIn) {
	source, classes := in.neighbor.source, in.classes.classes
	w.views[source] = in.getView()
	in.paths.Gather(w.openIDs, w.cells)
	rows := w.rows[:len(w.cells)]
	for rowIndex, cell := range w.cells {
		row := &rows[rowIndex]
		if classes[getClassIndex(cell)].preference < row.threshold || cell == 0 {
			continue
		}
		row.hasPath = true
		id := w.openIDs[rowIndex]
		if class := w.getExactClass(in, id, cell); w.topology.isPortUp(class.port) {
			w.contenders = append(w.contenders, contender{class, cell, row.head, source, in.isStale(id)})
			row.head = int32(len(w.contenders))
			row.raiseThreshold(class)
		}
	}
}

func (r *pathRow) raiseThreshold(class pathClass) {
	if class.port != r.topPort {
		r.threshold = max(r.threshold, min(r.topPreference, class.preference))
	}
	if class.preference > r.topPreference {
		r.topPreference, r.topPort = class.preference, class.port
	}
}

// loadCandidates converts the contenders of row. It reads the attributes of a
// path only if its class does not settle the comparison.
func (w *worker) loadCandidates(id uint32, row *pathRow) []candidate {
	comparesEveryMED := w.topology.settings.AlwaysCompareMED
	for link := row.head; link != 0; link = w.contenders[link-1].next {
		class := &w.contenders[link-1].class
		comparesEveryMED = comparesEveryMED || class.isIrregular && class.preference >= row.threshold
	}
	candidates := w.candidates[:0]
	for link := row.head; link != 0; link = w.contenders[link-1].next {
		path := &w.contenders[link-1]
		if path.class.preference < row.threshold {
			continue
		}
		view := &w.views[path.source]
		key := decisionKey{
			rank:       unpackPreference(path.class.preference),
			neighborAS: view.rules.neighborAS,
			routerID:   view.routerID,
			isInternal: view.rules.isInternal(),
		}
		if path.class.isIrregular || (comparesEveryMED || w.topology.sharesAS[path.source]) && path.class.hasMED {
			key = w.loader.loadKey(view, id, path.cell)
		}
		candidates = append(candidates, candidate{key, view, path.cell, path.class.port, path.isStale})
	}
	w.candidates = candidates
	return candidates
}

// decide runs the decision process for one prefix.
func (w *worker) decide(item *selectionItem, row *pathRow) {
	state := &item.state
	installedSource, wasLoaded := state.entry.Source, w.isPinned(item) || state.flags.has(flagUnresolved)
	process := decision{candidates: w.loadCandidates(item.id, row), alwaysCompareMED: w.topology.settings.AlwaysCompareMED}
	best := process.selectBest()
	switch {
	case w.topology.isPortUp(state.localPort):
		state.entry, state.attributeID = route.Entry{Source: route.LocalSource, Port: state.localPort}, 0
		if state.flags.has(flagOriginated) {
			state.attributeID = w.loader.internLocalPath()
		}
	case best != nil:
		w.installPath(item, best)
	case item.isAwaited:
		return
	default:
		state.entry, state.attributeID = route.Entry{}, 0
		item.isUnused = !row.hasPath && state.localPort == route.NoPort
	}
	state.flags &= flagOriginated
	item.isDisplaced = wasLoaded && state.entry.Source != installedSource
	process.excludedPort = state.entry.Port
	if backup := process.selectBest(); backup != nil && state.entry.Port != route.DiscardPort {
		state.entry.Backup = backup.port
	}
}

// installPath makes path the item's best path, without a backup.
func (w *worker) installPath(item *selectionItem, path *candidate) {
	state, source := &item.state, path.view.neighbor.source
	if w.isDirty || state.entry.Source != source || state.attributeID == 0 {
		state.attributeID = w.loader.internBestPath(path.view, item.id, path.cell)
	}
	state.entry = route.Entry{Source: source, Port: path.port, Stale: path.isStale}
}

// commitItems stores the results and hands the differences to the publisher.
func (w *worker) commitItems() {
	t := w.table
	w.changes = w.changes[:0]
	var routes []publishedRoute
	t.mutex.Lock()
	for position := range w.items {
		item := &w.items[position]
		if item.isUnused {
			t.unused.Add(item.id)
			t.newUnusedCount++
		}
		previous := t.states.At(item.id)
		if previous.entry != item.state.entry {
			w.changes = append(w.changes, route.Change{Prefix: t.index.GetPrefix(item.id), Entry: item.state.entry})
		}
		if previous.attributeID != item.state.attributeID || item.isDisplaced {
			if routes == nil {
				routes = make([]publishedRoute, 0, len(w.items)-position)
			}
			routes = append(routes, publishedRoute{item.id, item.state.attributeID, item.isDisplaced})
		}
		t.setState(item.id, item.state)
	}
	t.mutex.Unlock()
	t.rib.publisher.program(t, w.changes, routes)
}
