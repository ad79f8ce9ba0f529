package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// LateInput belongs to a continued connection whose card has yet to deliver the input that the standby lacks. The previous
// processor may have applied that input, and its FIB batches name every prefix for which a card or a neighbor could tell.
//
// Invariant: no such prefix is selected by the late neighbor's older path, or by its absence. The prefix is frozen instead:
// it keeps its entry, and is neither advertised nor withdrawn. Only a deadline or the removal of its source ends that before Finish.
type LateInput struct {
	neighbor *Neighbor
	stream   *Stream
	// The selection lock guards the sets. suspect holds the prefixes whose path the input may have changed visibly. They are
	// frozen while that path is the best. selected holds those of them that have had the neighbor as their
	// source, and so are always frozen.
	suspect, selected [route.FamilyCount]bitset.Set
	// finished is nil for a family without suspect prefixes after the promotion, and is closed when they are released.
	finished [route.FamilyCount]chan struct{}
}

// NewLateInput returns an element for Promotion.LateInputs.
func (n *Neighbor) NewLateInput() *LateInput {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return &LateInput{neighbor: n, stream: n.stream}
}

// isSuperseded reports whether the connection has ended, and a later one has announced or withdrawn the prefix id.
func (l *LateInput) isSuperseded(family route.Family, id uint32) bool {
	in, output := l.neighbor.received[family], l.neighbor.output.FindStream(family)
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return output != nil && (l.stream == nil || output != l.stream.output) && in.refreshed.Has(id)
}

// Finish follows the import of the input. The selection is asynchronous.
func (l *LateInput) Finish() { l.FinishFamilies(route.Families[:]...) }

// FinishFamilies follows a sweep or flush of families. If the connection has ended without
// the input, that is when the paths are complete again. A repeated call has no effect.
func (l *LateInput) FinishFamilies(families ...route.Family) {
	l.releasePrefixes(families, func(*table, uint32) bool { return true })
}

// Abandon follows the end of the connection without the input. The neighbor's
// entries, whose paths may be lost with it, stay frozen until FinishFamilies.
func (l *LateInput) Abandon() {
	l.releasePrefixes(route.Families[:], func(t *table, id uint32) bool { return t.states.At(id).entry.Source != l.neighbor.source })
}

func (l *LateInput) releasePrefixes(families []route.Family, isReleased func(t *table, id uint32) bool) {
	r := l.neighbor.rib
	r.runBetweenBatches(func() {
		for _, family := range families {
			t, suspect := r.tables[family], &l.suspect[family]
			if suspect.Len() == 0 {
				continue
			}
			for _, id := range slices.Collect(suspect.All()) {
				if isValid := id < t.index.GetIDLimit(); !isValid {
					suspect.Remove(id)
				} else if isReleased(t, id) {
					suspect.Remove(id)
					t.markDirty(id)
				}
			}
			if suspect.Len() == 0 {
				*suspect, l.selected[family] = bitset.Set{}, bitset.Set{}
				t.lateInputs = slices.DeleteFunc(t.lateInputs, func(other *LateInput) bool { return other == l })
				close(l.finished[family])
			}
		}
	})
	r.selector.expedite.Notify()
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
		late.suspect[t.family].Add(id)
		if installedSource == late.neighbor.source {
			late.selected[t.family].Add(id)
		}
	}
	// The mirror has given each of these prefixes an ID, so this cannot fail.
	_ = visitPrefixes(t, promotion.UnconfirmedChanges, getChangePrefix, func(id uint32, change *route.Change) {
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
		if late.suspect[t.family].Len() > 0 {
			late.finished[t.family], t.lateInputs = make(chan struct{}), append(t.lateInputs, late)
		}
	}
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		neighbor.received[t.family].hasMissedDeadline.Store(false)
	}
	return all
}

// mayChange reports whether the input may change result, the decision for the prefix id.
func (l *LateInput) mayChange(w *worker, id uint32, result *rowDecision) bool {
	family := w.table.family
	if !l.suspect[family].Has(id) || w.topology.getAdjRIBIn(l.neighbor.source, family) == nil {
		return false
	}
	isBest := result.best != nil && l.isSourceOf(result.best)
	return (isBest || l.selected[family].Has(id)) && !l.isSuperseded(family, id)
}

// isFrozen reports whether the item must keep its source, instead of following result.
func (w *worker) isFrozen(item *selectionItem, result *rowDecision, rowIndex int) bool {
	t, state := w.table, &item.state
	if !slices.ContainsFunc(t.lateInputs, func(late *LateInput) bool { return late.mayChange(w, item.id, result) }) {
		return false
	}
	in := w.topology.getAdjRIBIn(state.entry.Source, t.family)
	switch {
	case state.flags.has(flagUnresolved) || state.localPort != route.NoPort:
		return false
	case state.entry.Source == route.NoSource:
		return true
	case in == nil || !w.topology.isPortUp(state.entry.Port, t.family):
		return false
	case in.hasMissedDeadline.Load() && w.hasLostPath(state.entry, rowIndex):
		return false
	default:
		// After a later commit, the new export rules must not see attributes from the previous import rules.
		return state.attributeID == 0 || !t.isOutdated(item.id)
	}
}

// updateFrozenEntry keeps the stale mark and the backup ports of a frozen entry current, because the cards act on those by themselves.
func (w *worker) updateFrozenEntry(entry *route.Entry, result *rowDecision) {
	if entry.Source == route.NoSource {
		return
	}
	for index := range result.Candidates {
		if path := &result.Candidates[index]; path.View.neighbor.source == entry.Source {
			entry.Stale = path.IsStale
		}
	}
	hasPath := func(port route.PortID) bool {
		return slices.ContainsFunc(result.Candidates, func(path candidate) bool { return path.Port == port })
	}
	result.ExcludedPort = entry.Port
	result.backup = result.SelectBest()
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
