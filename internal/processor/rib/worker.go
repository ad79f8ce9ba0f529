package rib

import (
	"slices"
	"sync"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/radixsort"
	"nsfr/internal/wire/route"
)

// worker selects batches of prefixes. It reads one Adj-RIB-In at a time for the
// whole batch, so that it takes each lock once and its cache misses overlap.
type worker struct {
	table    *table
	topology *topology
	// isDirty states that the attributes of a best path may have changed.
	isDirty bool
	// omitsBackupPorts is a failpoint.
	omitsBackupPorts bool
	loader           pathLoader
	reclassifier     reclassifier
	// views and sourceHeads are indexed by SourceID.
	views       []adjRIBInView
	sourceHeads []int32
	// awaitedByPort holds, in recovery mode, an awaited neighbor of each port that has one.
	awaitedByPort []*adjRIBIn
	// awaitedBackups is a result of findAwaitedBackup.
	awaitedBackups []route.PortID
	// sourceColumns holds, by SourceID, the index plus 1 of a column of matrix.
	sourceColumns []int
	// sourceIDs is the working memory of prefetchPaths.
	sourceIDs []uint32

	items []selectionItem
	// openItems and openIDs hold the index in items and the ID of each prefix
	// that needs the decision process. They are the rows of matrix.
	openItems []int32
	openIDs   []uint32
	matrix    pathMatrix

	candidates []candidate
	multipath  multipathFinder

	// changes and routes are the results of the selectedCount prefixes since the last flush.
	changes       []route.Change
	routes        []export.Route
	selectedCount int
	sorter        radixsort.ChangeSorter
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
	// isKept is set if recovery mode decides the prefix, so that it skips the decision process.
	isKept bool
	// isAwaited is set if the installed source may still resend the prefix.
	isAwaited bool
	// isDisplaced is set if the prefix lost the source that it had at the crash.
	isDisplaced bool
	// hasLostPath is set if the path of the previous entry can no longer be selected.
	hasLostPath bool
	isUnused    bool
}

// rowDecision is the result of the decision process for one row.
type rowDecision struct {
	decisionProcess
	// backup avoids ExcludedPort.
	best, backup *candidate
	// multipath is the set of best, or route.NoPort.
	multipath route.PortID
	// lacksSet is set if best has a set, for which no ID is free.
	lacksSet bool
}

var workerPool = sync.Pool{New: func() any { return new(worker) }}

func (w *worker) startPass(t *table, isDirty bool) {
	w.table, w.topology, w.isDirty = t, t.rib.topology.Load(), isDirty
	w.views = hotloop.Resize(w.views, len(w.topology.neighbors))
	w.sourceHeads = hotloop.Resize(w.sourceHeads, len(w.topology.neighbors))
	w.candidates = hotloop.Resize(w.candidates, len(w.topology.neighbors))
	w.sourceColumns = hotloop.Resize(w.sourceColumns, len(w.topology.neighbors))
	w.loader.startPass(t)
	w.multipath.lastMembers = w.multipath.lastMembers[:0]
	w.awaitedByPort, w.omitsBackupPorts = nil, failpoint.IsEnabled("omit-backup-port")
	for neighbor := range w.topology.iterateNeighbors {
		if in := neighbor.received[t.family]; t.isRecovering && in.getResendState().isAwaited {
			w.awaitedByPort = hotloop.SetElement(w.awaitedByPort, int(in.getPort()), in)
		}
	}
}

// finishPass flushes, and drops the references that would keep a closed RIB reachable.
func (w *worker) finishPass() {
	w.flushResults()
	w.table, w.topology, w.loader.table = nil, nil, nil
	w.awaitedByPort = nil
	clear(w.views)
}

func (w *worker) selectBatch(ids []uint32) {
	t := w.table
	t.states.Prefetch(ids)
	w.items = hotloop.Resize(w.items, len(ids))
	for position, id := range ids {
		w.items[position] = selectionItem{id: id, state: *t.states.At(id)}
	}
	w.readInstalledSources()
	for position := range w.items {
		w.items[position].isKept = w.keepInstalledSource(&w.items[position])
	}
	w.loader.completeRequests()
	w.unpinChangedPaths()
	w.openItems, w.openIDs = w.openItems[:0], w.openIDs[:0]
	for position := range w.items {
		if item := &w.items[position]; !item.isKept {
			w.openItems, w.openIDs = append(w.openItems, int32(position)), append(w.openIDs, item.id)
		}
	}
	if len(w.openIDs) > 0 {
		w.selectOpenItems()
		t.index.PrefetchPrefixes(w.openIDs)
		w.loader.completeRequests()
	}
	w.commitItems()
	w.reclassifier.installed.Clear()
	w.selectedCount += len(ids)
	if w.selectedCount >= flushSize {
		w.flushResults()
	}
}

// flushResults hands the differences to the publisher.
func (w *worker) flushResults() {
	w.table.rib.publisher.program(w.table, w.sorter.SortByAddress(w.changes), slices.Clone(w.routes))
	w.changes, w.routes, w.selectedCount = w.changes[:0], w.routes[:0], 0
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
		w.views[source] = in.view
		w.prefetchPaths(in, link)
		for ; link != 0; link = w.items[link-1].nextOfSource {
			w.readInstalledSource(in, &w.items[link-1])
		}
		in.mutex.RUnlock()
	}
}

// prefetchPaths starts to load the cells of the items from link on.
func (w *worker) prefetchPaths(in *adjRIBIn, link int32) {
	w.sourceIDs = w.sourceIDs[:0]
	for ; link != 0; link = w.items[link-1].nextOfSource {
		w.sourceIDs = append(w.sourceIDs, w.items[link-1].id)
	}
	in.paths.Prefetch(w.sourceIDs, w.sourceIDs)
}

func (w *worker) readInstalledSource(in *adjRIBIn, item *selectionItem) {
	view, cell := &w.views[in.neighbor.source], in.paths.Get(item.id)
	if cell == 0 {
		item.isAwaited = item.state.flags.has(flagUnresolved) && in.awaitsEntry(&item.state) &&
			!in.withdrawn.Has(item.id) && w.topology.isPortUp(item.state.entry.Port, w.table.family)
	} else if class := w.loader.evaluator.getExactClass(view, item.id, cell); w.topology.isPathReachable(view, class.Port) {
		item.resent = candidate{View: view, Cell: cell, Port: class.Port, IsStale: in.hasStaleMark(item.id)}
	}
}

// keepInstalledSource applies recovery mode, and reports whether that decides the item.
func (w *worker) keepInstalledSource(item *selectionItem) bool {
	switch {
	case w.topology.isPortUp(item.state.localPort, w.table.family):
		return false
	case !w.isPinned(item):
		return item.isAwaited && w.table.keepsUnresolved && item.state.flags.has(flagPinned)
	case item.resent.View == nil:
		return item.isAwaited
	case w.table.IsImportChanged(item.state.entry.Source):
		return item.keepUnresolved(w.topology)
	}
	installed := item.state.entry
	w.installPath(item, &item.resent)
	item.state.entry.Backup = w.topology.keepBackup(installed.Backup, item.resent.Port)
	item.state.entry.Flags = installed.Flags &^ route.HasGuessedSource
	item.state.flags &^= flagUnresolved | flagLoadedStale
	return true
}

// unpinChangedPaths passes to the decision process each kept item whose source has sent other attributes than the installed
// ones. Only the path that won before the takeover can be presumed to win again, and End-of-RIB may precede the full selection.
func (w *worker) unpinChangedPaths() {
	t := w.table
	if !t.isRecovering {
		return
	}
	records := t.GetRecords()
	for position := range w.items {
		item := &w.items[position]
		if item.isKept && t.hasChangedPath(item.id, item.state.attributeID, &records) {
			item.state, item.isKept = *t.states.At(item.id), false
		}
	}
}

func (w *worker) selectOpenItems() {
	w.table.filters.Prefetch(w.openIDs)
	w.table.minTieBreaks.Prefetch(w.openIDs)
	w.matrix.reset(w.openIDs, len(w.views))
	for _, id := range w.openIDs {
		w.table.filters.At(id).Store(0)
	}
	clear(w.sourceColumns)
	for neighbor := range w.topology.iterateNeighbors {
		w.readColumn(neighbor.received[w.table.family])
	}
	w.matrix.findContenders(w.topology, &w.loader.evaluator)
	var result rowDecision
	distinctIndex := 0
	for rowIndex, position := range w.openItems {
		item := &w.items[position]
		if !w.matrix.equalsPreviousRow(rowIndex) {
			distinctIndex = rowIndex
		}
		if distinctIndex == rowIndex || result.DependsOnPrefix {
			w.decideRow(&result, distinctIndex, item.id)
		}
		if len(w.table.lateInputs) > 0 && w.applyLateInputs(item, &result, rowIndex) {
			continue // Its filter passes every path.
		}
		previous := item.state.entry
		w.applyDecision(item, &result, w.matrix.rows[distinctIndex].hasPath, w.findAwaitedBackup(item, rowIndex))
		item.hasLostPath = item.state.entry.Source != previous.Source && w.hasLostPath(previous, rowIndex)
		w.table.setFilter(item.id, w.matrix.getFilterThreshold(distinctIndex))
	}
}

// readColumn adds the paths of one neighbor to the matrix.
func (w *worker) readColumn(in *adjRIBIn) {
	source := in.neighbor.source
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	if in.paths.Len() == 0 || in.isHidden {
		return
	}
	w.views[source] = in.view
	w.matrix.addColumn(in, &w.views[source])
	w.sourceColumns[source] = len(w.matrix.columns)
}

// hasLostPath reports whether entry, which a row had installed, has no selectable path.
func (w *worker) hasLostPath(entry route.Entry, rowIndex int) bool {
	return entry.Source != route.NoSource &&
		(countAccepted(w.getCell(entry.Source, rowIndex)) == 0 || !w.topology.isPathReachable(&w.views[entry.Source], entry.Port))
}

func (w *worker) getCell(source route.SourceID, rowIndex int) uint32 {
	if int(source) >= len(w.sourceColumns) || w.sourceColumns[source] == 0 {
		return 0
	}
	return w.matrix.getCells(w.sourceColumns[source] - 1)[rowIndex]
}

// decideRow runs the decision process for the prefix id. It reads the attributes
// of a path only if its class does not settle the comparison.
func (w *worker) decideRow(result *rowDecision, rowIndex int, id uint32) {
	result.decisionProcess = decisionProcess{AlwaysCompareMED: w.topology.settings.AlwaysCompareMED, Loader: &w.loader, ID: id}
	count := 0
	for link := w.matrix.rows[rowIndex].head; link != 0; count++ {
		path, loaded := &w.matrix.contenders[link-1], &w.candidates[count]
		column := &w.matrix.columns[path.column]
		loaded.View, loaded.Cell, loaded.Port = column.view, path.cell, path.class.Port
		loaded.IsStale, loaded.IsAboutToExpire = column.staleRows.Has(uint32(rowIndex)), column.expiringRows.Has(uint32(rowIndex))
		if path.class.Flags.Has(pathclass.IsInexact) {
			result.LoadKey(loaded)
		} else {
			column.view.setKey(loaded, path.class)
		}
		link = path.next
	}
	result.Candidates = w.candidates[:count]
	result.best, result.backup = result.SelectBest(), nil
	result.multipath, result.lacksSet = w.multipath.findSet(w.topology, result)
}

// applyDecision computes the state of one prefix. Each of w.awaitedBackups stays
// in use while awaitedBackup is not nil.
func (w *worker) applyDecision(item *selectionItem, result *rowDecision, hasPath bool, awaitedBackup *Neighbor) {
	state := &item.state
	installed, wasLoaded := state.entry, w.isPinned(item) || state.flags.has(flagUnresolved)
	wasAwaitedBackup := w.table.isRecovering && item.isAwaited && !w.isPinned(item)
	switch hasLocalRoute := w.topology.isPortUp(state.localPort, w.table.family); {
	case hasLocalRoute && state.localPort.IsRecursive() && result.best != nil:
		w.installIGPRoute(item, result.best)
	case hasLocalRoute:
		w.installLocalRoute(item, state.localPort, state.flags.has(flagOriginated))
	case result.best != nil:
		w.installPath(item, result.best)
	case item.isAwaited:
		return
	case awaitedBackup != nil:
		// Whether that path was stale is unknown, so any expiry of its neighbor removes it.
		// The entry is not pinned, so the first path of any neighbor replaces it.
		state.flags &= configuredFlags
		state.setUnresolved(route.Entry{
			Source: awaitedBackup.source, Port: w.awaitedBackups[0], Backup: w.topology.internMembers(w.awaitedBackups),
			Stale: true, Flags: guessedEntryFlags,
		})
		item.isDisplaced = true
		return
	case state.flags.has(flagNeedsRecord):
		w.installLocalRoute(item, route.NoPort, false)
	default:
		state.entry, state.attributeID = route.Entry{}, 0
		item.isUnused = !hasPath && state.localPort == route.NoPort
	}
	state.flags &= configuredFlags
	if result.lacksSet {
		state.flags |= flagLacksSet
	}
	state.entry.Flags = w.getEntryFlags(state.entry, installed, len(result.Candidates))
	item.isDisplaced = wasLoaded && state.entry.Source != installed.Source && !installed.IsIGPRoute() // No neighbor holds that.
	if result.ExcludedPort != state.entry.Port {
		result.backup = w.topology.selectBackup(&result.decisionProcess, state.entry.Port)
	}
	// The members that may still be resent keep their flows.
	var awaitedPorts []route.PortID
	if awaitedBackup != nil {
		awaitedPorts = w.awaitedBackups
	}
	if wasAwaitedBackup && installed.Backup.IsDynamic() {
		awaitedPorts = append(awaitedPorts, installed.Port)
	}
	switch hasBGPPath := state.entry.Source != route.LocalSource; {
	case state.entry.Source == route.NoSource || state.entry.Port == route.DiscardPort:
	case len(awaitedPorts) > 0 && hasBGPPath && slices.Contains(w.topology.getMembers(installed.Backup), state.entry.Port):
		state.entry.Backup = w.multipath.extendSet(w.topology, result.multipath, state.entry.Port, awaitedPorts)
	case result.multipath != route.NoPort && hasBGPPath:
		state.entry.Backup = result.multipath
	case awaitedBackup != nil && w.awaitedBackups[0] != state.entry.Port:
		state.entry.Backup = w.awaitedBackups[0]
	case wasAwaitedBackup && installed.Port != state.entry.Port:
		state.entry.Backup = installed.Port
	case result.backup != nil && !w.omitsBackupPorts:
		state.entry.Backup = result.backup.Port
	}
}

// findAwaitedBackup lists in w.awaitedBackups the item's backup ports that are up and whose
// neighbor may still resend the prefix. It returns the neighbor on the first, or nil.
func (w *worker) findAwaitedBackup(item *selectionItem, rowIndex int) *Neighbor {
	if len(w.awaitedByPort) == 0 {
		return nil
	}
	w.awaitedBackups = slices.DeleteFunc(w.topology.appendBackups(w.awaitedBackups[:0], item.state.entry), func(port route.PortID) bool {
		if int(port) >= len(w.awaitedByPort) || w.awaitedByPort[port] == nil || !w.topology.isPortUp(port, w.table.family) {
			return true
		}
		in := w.awaitedByPort[port]
		return w.getCell(in.neighbor.source, rowIndex) != 0 || !in.mayResend(item.id)
	})
	if len(w.awaitedBackups) == 0 {
		return nil
	}
	return w.awaitedByPort[w.awaitedBackups[0]].neighbor
}

// installPath makes path the item's best path, without a backup.
func (w *worker) installPath(item *selectionItem, path *candidate) {
	state, source := &item.state, path.View.neighbor.source
	if w.isDirty || state.entry.Source != source || state.attributeID == 0 {
		w.loader.requestRecord(item, path.View, path.Cell)
	}
	state.entry = route.Entry{Source: source, Port: path.Port, Stale: path.IsStale}
}

// commitItems stores the results and collects the differences.
func (w *worker) commitItems() {
	t := w.table
	t.mutex.Lock()
	for position := range w.items {
		item := &w.items[position]
		if item.isUnused {
			t.unused.Add(item.id)
			t.newUnusedCount++
		}
		routeCount, previous := len(w.routes), *t.states.At(item.id)
		if previous != item.state {
			w.commitItem(item, &previous)
		}
		if t.outdated.Has(item.id) {
			t.outdated.Remove(item.id)
			t.retagged.Remove(item.id)
			w.publishOutdatedItem(item, routeCount)
		}
	}
	t.mutex.Unlock()
}

// publishOutdatedItem appends the item's route, unless it has changed and is at routeIndex of w.routes already.
func (w *worker) publishOutdatedItem(item *selectionItem, routeIndex int) {
	if attributeID := item.state.attributeID; len(w.routes) == routeIndex {
		w.routes = append(w.routes, export.Route{
			ID: item.id, AttributeID: attributeID, PreviousID: attributeID,
			ConfigVersion: w.table.export.GetConfigVersion(), Flags: export.RouteIsUnchanged,
		})
	}
	if w.table.rib.reselector.isSelecting {
		w.routes[routeIndex].Flags |= export.RouteIsPaced
	}
}

func (w *worker) commitItem(item *selectionItem, previous *prefixState) {
	t, state := w.table, &item.state
	t.setState(item.id, *state)
	isInherited := previous.flags.has(flagInherited) && !state.flags.has(flagInherited)
	matchesMirror := previous.flags.has(flagInherited|flagUnresolved) && !item.isDisplaced && t.matchesMirror(item.id)
	isPublished := item.isDisplaced || isInherited || previous.attributeID != state.attributeID
	switch {
	case t.mirror != nil:
		t.mirror.uncompared.Add(item.id)
	case previous.entry != state.entry || isPublished && t.rib.selector.programsAttributes && (!isInherited || !matchesMirror):
		w.changes = append(w.changes, t.getChange(item.id))
	}
	if !isPublished {
		return
	}
	source, previousSource := t.getExportedSource(state), t.getExportedSource(previous)
	published := export.Route{
		ID: item.id, AttributeID: state.attributeID, ConfigVersion: t.export.GetConfigVersion(), PreviousSource: previousSource,
	}
	switch {
	case matchesMirror:
		published.Flags = export.RouteMatchesMirror
	case item.isDisplaced || isInherited:
		published.Flags = export.RouteIsUrgent | export.RouteIsDisplaced
	case item.hasLostPath || state.attributeID == 0:
		published.Flags = export.RouteIsUrgent
	case previousSource == source:
		published.PreviousID = previous.attributeID
	}
	if previous.flags.has(flagUnresolved) {
		published.Flags |= export.RouteIsResolved
	}
	if previous.flags.has(flagPinned) {
		published.Flags |= t.compareWithLoadedEntry(item.id, previous)
	}
	w.classifyChange(&published, source)
	w.routes = append(w.routes, published)
}

// classifyChange adds to the flags of a route from source that the worker has just selected. It is a route change
// unless the previous processor had it, or new import rules for the installed path explain it. The caller holds table.mutex.
func (w *worker) classifyChange(published *export.Route, source route.SourceID) {
	t, isReclassified := w.table, w.reclassifier.installed.Has(published.ID) || w.table.retagged.Has(published.ID)
	switch {
	case published.Flags.Has(export.RouteMatchesMirror):
	case isReclassified && source == published.PreviousSource:
		published.Flags = published.Flags&^export.RouteIsUrgent | export.RouteIsReclassified
	case !isReclassified || !t.rib.reselector.isSelecting && !t.urgent.IsInRound() || t.isDirty(published.ID):
		published.Flags |= export.RouteIsChange
	}
}
