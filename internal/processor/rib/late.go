package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// LateInput belongs to a continued connection whose card has yet to deliver the input that the standby lacks. The previous
// processor may have applied that input, and its FIB batches name every prefix for which a card or a neighbor could tell.
//
// Invariant: the late neighbor's older path is never selected for such a prefix. If the result depends on that neighbor's real path,
// the prefix is frozen instead: it keeps its entry, and is neither advertised nor withdrawn. A prefix whose entry must go, as at
// a deadline, is selected from the other paths.
type LateInput struct {
	neighbor *Neighbor
	// The selection lock guards stream and the sets. stream is nil once it has delivered its input, but that of an earlier one is lost.
	stream *Stream
	// suspect holds the prefixes whose path the input may have changed visibly. They are
	// frozen while that path is the best. selected holds those of them that have had the neighbor as their
	// source, and so are always frozen. omitted holds further prefixes, which are selected without the neighbor's path and
	// wait for nothing: their mirrored entry shows that the neighbor had none, or the input is lost.
	suspect, selected, omitted [route.FamilyCount]bitset.Set
	// mayLackCommit is that of the Promotion, and so is the same for all of its inputs.
	mayLackCommit bool
	// finished is nil for a family without suspect prefixes after the promotion, and is closed when they are released.
	finished [route.FamilyCount]chan struct{}
}

// NewLateInput returns an element for Promotion.LateInputs.
func (n *Neighbor) NewLateInput() *LateInput {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return &LateInput{neighbor: n, stream: n.stream}
}

// isSuperseded reports whether the connection has ended, and the row has what a later one has announced or withdrawn.
func (l *LateInput) isSuperseded(w *worker, rowIndex int) bool {
	family, id, cell := w.table.family, w.openIDs[rowIndex], w.getCell(l.neighbor.source, rowIndex)
	in, output := l.neighbor.received[family], l.neighbor.output.FindStream(family)
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	isResent := (in.refreshed.Has(id) || in.staleCount == 0 && cell != 0) && in.paths.Get(id) == cell
	return output != nil && (l.stream == nil || output != l.stream.output) && isResent
}

// Finish follows the import of the input. The selection is asynchronous.
func (l *LateInput) Finish() { l.FinishFamilies(route.Families[:]...) }

// FinishExcept is Finish for a connection that has followed one whose input is lost for the families
// incomplete. Those are abandoned, and each prefix is released when this connection resends it.
func (l *LateInput) FinishExcept(incomplete route.FamilySet) {
	for _, family := range route.Families {
		if !incomplete[family] {
			l.FinishFamilies(family)
		}
	}
	l.editSets(route.Families[:], func(t *table) {
		l.stream = nil
		l.abandonPrefixes(t)
	})
}

// FinishFamilies follows a sweep or flush of families. If the connection has ended without
// the input, that is when the paths are complete again. A repeated call has no effect.
func (l *LateInput) FinishFamilies(families ...route.Family) {
	l.editSets(families, func(t *table) {
		l.markPrefixesDirty(t)
		l.suspect[t.family], l.omitted[t.family] = bitset.Set{}, bitset.Set{}
	})
}

// Abandon follows the end of the connection without the input. Until FinishFamilies, the neighbor's entries, whose
// paths may be lost with it, stay frozen, and the other suspect prefixes are selected without its older paths.
func (l *LateInput) Abandon() { l.editSets(route.Families[:], l.abandonPrefixes) }

func (l *LateInput) abandonPrefixes(t *table) {
	for _, id := range slices.Collect(l.suspect[t.family].All()) {
		if id >= t.index.GetIDLimit() || t.states.At(id).entry.Source != l.neighbor.source {
			l.suspect[t.family].Remove(id)
			l.omitted[t.family].Add(id)
		}
	}
	l.markPrefixesDirty(t)
}

func (l *LateInput) markPrefixesDirty(t *table) {
	for _, set := range []*bitset.Set{&l.suspect[t.family], &l.omitted[t.family]} {
		for id := range set.All() {
			if id < t.index.GetIDLimit() {
				t.markDirty(id)
			}
		}
	}
}

// editSets calls edit, which adds no suspect prefix, with the selection lock held.
func (l *LateInput) editSets(families []route.Family, edit func(*table)) {
	r := l.neighbor.rib
	r.runBetweenBatches(func() {
		for _, family := range families {
			t, hadSuspects := r.tables[family], l.suspect[family].Len() > 0
			edit(t)
			if hadSuspects && l.suspect[family].Len() == 0 {
				l.selected[family] = bitset.Set{}
				close(l.finished[family])
			}
			t.lateInputs = slices.DeleteFunc(t.lateInputs, func(late *LateInput) bool { return !late.hasPrefixes(family) })
		}
	})
	r.selector.expedite.Notify()
}

func (l *LateInput) hasPrefixes(family route.Family) bool {
	return l.suspect[family].Len()+l.omitted[family].Len() > 0
}

// GetFinished follows the promotion. It returns nil if no prefix of family waits for l, and otherwise
// a channel that is closed when none does. Until then a new stream is not sent those prefixes.
func (l *LateInput) GetFinished(family route.Family) <-chan struct{} { return l.finished[family] }

// findSuspectPrefixes sets t.lateInputs, and returns the union of their prefixes. It needs the selection lock and an updated mirror.
func (t *table) findSuspectPrefixes(promotion *Promotion) (all *bitset.Set) {
	all = new(bitset.Set)
	if len(promotion.LateInputs) == 0 {
		return all
	}
	addPrefix := func(late *LateInput, id uint32, installedSource route.SourceID) {
		all.Add(id)
		last := t.mirror.Entries.At(id).Entry
		if last.Source != late.neighbor.source && last.Flags&route.HasOtherPath == 0 && !promotion.MayLackCommit {
			late.omitted[t.family].Add(id)
			return
		}
		late.suspect[t.family].Add(id)
		if installedSource == late.neighbor.source {
			late.selected[t.family].Add(id)
		}
	}
	// The mirror has given each of these prefixes an ID, so this cannot fail.
	_ = visitPrefixes(t, promotion.UnconfirmedChanges, getChangePrefix, func(id uint32, change *route.Change) {
		last := t.mirror.Entries.At(id)
		if !t.mirror.differing.Has(id) && change.Entry.Source == last.Entry.Source && change.Fingerprint == last.Fingerprint {
			return // The standby's own paths give this result.
		}
		for _, late := range promotion.LateInputs {
			addPrefix(late, id, change.Entry.Source)
		}
	})
	// The mirror can be ahead of the input too, as after a takeover that has not received that input either.
	for id := range t.mirror.differing.All() {
		installed, selectedSource := t.mirror.Entries.At(id).Entry, t.states.At(id).entry.Source
		for _, late := range promotion.LateInputs {
			if source := late.neighbor.source; installed.Source == source || selectedSource == source && t.hasInstalledPath(id, installed) {
				addPrefix(late, id, installed.Source)
			}
		}
	}
	for _, late := range promotion.LateInputs {
		late.mayLackCommit = promotion.MayLackCommit
		if late.suspect[t.family].Len() > 0 {
			late.finished[t.family] = make(chan struct{})
		}
		if late.hasPrefixes(t.family) {
			t.lateInputs = append(t.lateInputs, late)
		}
	}
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		neighbor.received[t.family].hasMissedDeadline.Store(false)
	}
	return all
}

// isSuspect reports whether the neighbor's path in a row, or its absence, may be outdated.
func (l *LateInput) isSuspect(w *worker, rowIndex int) bool {
	family := w.table.family
	isConfigured := w.topology.getAdjRIBIn(l.neighbor.source, family) != nil
	return isConfigured && l.suspect[family].Has(w.openIDs[rowIndex]) && !l.isSuperseded(w, rowIndex)
}

// mayChange reports whether the input may change result, the decision for item.
func (l *LateInput) mayChange(w *worker, item *selectionItem, result *rowDecision, rowIndex int) bool {
	isBest := result.best != nil && l.isSourceOf(result.best)
	isSelected := item.state.entry.Source == l.neighbor.source || l.selected[w.table.family].Has(item.id)
	return (isBest || isSelected) && l.isSuspect(w, rowIndex)
}

// applyLateInputs reports whether the item must keep its route. Otherwise it follows result, from which the outdated paths are removed.
func (w *worker) applyLateInputs(item *selectionItem, result *rowDecision, rowIndex int) (isFrozen bool) {
	t := w.table
	w.omitLatePaths(result, func(late *LateInput) bool {
		return late.omitted[t.family].Has(item.id) && !late.isSuperseded(w, rowIndex)
	})
	if !slices.ContainsFunc(t.lateInputs, func(late *LateInput) bool { return late.mayChange(w, item, result, rowIndex) }) {
		return false
	}
	candidates := result.Candidates
	w.omitLatePaths(result, func(late *LateInput) bool { return late.isSuspect(w, rowIndex) })
	if item.state.entry.Source == route.NoSource {
		return t.lateInputs[0].mayLackCommit
	}
	if !w.mayKeepRoute(item, rowIndex) || !w.awaitLatePath(item, result.best, candidates[len(result.Candidates):], rowIndex) {
		return false
	}
	result.Candidates = candidates
	w.updateFrozenEntry(&item.state.entry, result)
	return true
}

// omitLatePaths decides result again without the paths of the matching neighbors, which it moves behind the end of its candidates.
func (w *worker) omitLatePaths(result *rowDecision, matches func(*LateInput) bool) {
	paths := result.Candidates
	for _, late := range w.table.lateInputs {
		index := slices.IndexFunc(paths, func(path candidate) bool { return late.isSourceOf(&path) })
		if last := len(paths) - 1; index >= 0 && matches(late) {
			paths[index], paths[last] = paths[last], paths[index]
			paths = paths[:last]
		}
	}
	if len(paths) < len(result.Candidates) {
		result.Candidates, result.ExcludedPort, result.DependsOnPrefix = paths, route.NoPort, true
		result.best, result.backup = result.SelectBest(), nil
		result.multipath, result.lacksSet = w.multipath.findSet(w.topology, result)
	}
}

// mayKeepRoute reports whether the item has a BGP route that no deadline and no commit has ended.
func (w *worker) mayKeepRoute(item *selectionItem, rowIndex int) bool {
	state := &item.state
	switch in := w.topology.getAdjRIBIn(state.entry.Source, w.table.family); {
	case in == nil || state.flags.has(flagUnresolved) || state.localPort != route.NoPort:
		return false
	case in.hasMissedDeadline.Load() && w.hasLostPath(state.entry, rowIndex):
		return false
	default:
		// After a later commit, the new export rules must not see attributes from the previous import rules.
		return state.attributeID == 0 || !w.table.isOutdated(item.id)
	}
}

// awaitLatePath reports whether the item waits for a late neighbor's path. best is the best of the other paths, or nil. An entry
// that has lost its path moves to its backup port if that is a late neighbor's. It keeps its source, whose route the neighbors hold.
func (w *worker) awaitLatePath(item *selectionItem, best *candidate, latePaths []candidate, rowIndex int) bool {
	entry, family := &item.state.entry, w.table.family
	isLatePort := func(port route.PortID) bool {
		return slices.ContainsFunc(latePaths, func(path candidate) bool { return path.Port == port }) ||
			slices.ContainsFunc(w.table.lateInputs, func(late *LateInput) bool {
				return late.isSuspect(w, rowIndex) && late.neighbor.received[family].getPort() == port
			})
	}
	isSourceLate := slices.ContainsFunc(w.table.lateInputs, func(late *LateInput) bool {
		return late.neighbor.source == entry.Source && late.isSuspect(w, rowIndex)
	})
	switch isUp := w.topology.isPortUp(entry.Port, family); {
	case isSourceLate || isLatePort(entry.Port):
		return isUp
	case !w.topology.isPortUp(entry.Backup, family) || !isLatePort(entry.Backup):
		// The path on the backup port has been better than the late one.
		isBackupBest := best != nil && w.topology.hasBackup(*entry, best.Port) && !w.table.lateInputs[0].mayLackCommit
		return isUp && !isBackupBest
	}
	if w.hasLostPath(*entry, rowIndex) {
		entry.Port, entry.Backup = entry.Backup, route.NoPort
	}
	return true
}

// updateFrozenEntry keeps the stale mark and the backup ports of a frozen entry current, because the cards act on those by themselves.
func (w *worker) updateFrozenEntry(entry *route.Entry, result *rowDecision) {
	for index := range result.Candidates {
		if path := &result.Candidates[index]; path.View.neighbor.source == entry.Source {
			entry.Stale = path.IsStale
		}
	}
	hasPath := func(port route.PortID) bool {
		return slices.ContainsFunc(result.Candidates, func(path candidate) bool { return path.Port == port })
	}
	result.backup = w.topology.selectBackup(&result.decisionProcess, entry.Port)
	isSourceOfBackup := func(late *LateInput) bool { return late.isSourceOf(result.backup) }
	switch {
	case len(w.topology.getMembers(entry.Backup)) > 0:
		w.topology.removeBackups(entry, func(port route.PortID) bool { return !hasPath(port) && port != entry.Port })
	case result.backup != nil && !slices.ContainsFunc(w.table.lateInputs, isSourceOfBackup):
		entry.Backup, entry.Flags = result.backup.Port, route.HasOtherPath
	case !hasPath(entry.Backup):
		entry.Backup = route.NoPort
	}
}

func (l *LateInput) isSourceOf(path *candidate) bool { return path.View.neighbor == l.neighbor }

func (t *table) isOutdated(id uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.outdated.Has(id)
}

// hasInstalledPath reports whether the source of installed still has a path for id. An absent entry needs none.
func (t *table) hasInstalledPath(id uint32, installed route.Entry) bool {
	in := t.rib.topology.Load().getAdjRIBIn(installed.Source, t.family)
	if in == nil {
		return installed.Source == route.NoSource
	}
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.paths.Get(id) != 0
}
