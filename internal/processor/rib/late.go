package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// LateInput belongs to a continued connection whose card has yet to deliver the input that the standby lacks.
// The previous processor may have applied that input. Selection from the older paths would undo it, so each
// prefix that it may have changed keeps the source that it has on the cards until Finish, or until that source is lost.
// Like an unresolved entry, it keeps that source through a commit that still accepts the path.
type LateInput struct {
	neighbor *Neighbor
	stream   *Stream
	// The selection lock guards ids.
	ids [route.FamilyCount][]uint32
	// finished is nil for a family without ids after the promotion, and is closed when they are released.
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
	in, out := l.neighbor.received[family], l.neighbor.sent[family].Load()
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return out != nil && out.stream != l.stream && in.refreshed.Has(id)
}

// Finish follows the import of the input. The selection is asynchronous.
func (l *LateInput) Finish() { l.FinishFamilies(route.Families[:]...) }

// FinishFamilies follows a sweep or flush of families. If the connection has ended without
// the input, that is when the paths are complete again. A repeated call has no effect.
func (l *LateInput) FinishFamilies(families ...route.Family) {
	r := l.neighbor.rib
	r.runBetweenBatches(func() {
		for _, family := range families {
			t := r.tables[family]
			for _, id := range l.ids[family] {
				if t.lateInputs[id] == l { // A later promotion may have deferred id again.
					delete(t.lateInputs, id)
				}
				if id < t.index.GetIDLimit() {
					t.markDirty(id)
				}
			}
			if l.ids[family] != nil {
				l.ids[family] = nil
				close(l.finished[family])
			}
		}
	})
	r.selector.expedite.Notify()
}

// GetFinished follows the promotion. It returns nil if no prefix of family waits for l, and otherwise
// a channel that is closed when none does. Until then a new stream is not sent those prefixes.
func (l *LateInput) GetFinished(family route.Family) <-chan struct{} { return l.finished[family] }

// deferToLateInput reports whether late input may explain why the selection of id differs from its mirrored
// entry, and that entry still delivers packets. It then leaves id to keepLateEntry. It needs the selection lock.
func (t *table) deferToLateInput(id uint32, lateInputs []*LateInput) bool {
	if len(lateInputs) == 0 {
		return false
	}
	installed, topology := t.mirror.entries.At(id).entry, t.rib.topology.Load()
	if installed.Source != route.NoSource && !topology.isPortUp(installed.Port, t.family) {
		return false
	}
	for _, late := range lateInputs {
		source := late.neighbor.source
		if installed.Source == source || t.states.At(id).entry.Source == source && t.hasInstalledPath(id, installed) {
			if late.ids[t.family] == nil {
				late.finished[t.family] = make(chan struct{})
			}
			late.ids[t.family] = append(late.ids[t.family], id)
			if t.lateInputs == nil {
				t.lateInputs = map[uint32]*LateInput{}
			}
			t.lateInputs[id] = late
			t.markDirty(id) // Its backup port may have changed.
			return true
		}
	}
	return false
}

// keepLateEntry reports whether the item keeps its source because late input may explain the difference from result.
// It has then updated the backup port, or has installed another neighbor's path for a prefix without an entry.
func (w *worker) keepLateEntry(item *selectionItem, result *rowDecision, rowIndex int) bool {
	t, entry := w.table, &item.state.entry
	late := t.lateInputs[item.id]
	if late == nil || item.state.flags.has(flagUnresolved) || item.state.localPort != route.NoPort || late.isSuperseded(t.family, item.id) {
		return false
	}
	source := late.neighbor.source
	prefersLatePath := result.best != nil && result.best.view.neighbor.source == source
	switch {
	case entry.Source == route.NoSource && prefersLatePath:
		// The late input has probably withdrawn that path, so only another one is installed.
		others := *result
		others.excludedPort, others.multipath = result.best.port, route.NoPort
		others.best = others.selectBest()
		if others.best != nil {
			w.applyDecision(item, &others, true, nil)
		}
		return true
	case entry.Source != source && (!prefersLatePath || w.hasLostPath(*entry, rowIndex)):
		return false
	case !w.topology.isPortUp(entry.Port, t.family) || w.topology.getAdjRIBIn(source, t.family) == nil:
		return false
	case item.state.attributeID != 0 && t.isOutdated(item.id):
		// The new export rules must not see attributes from the previous import rules.
		if w.hasLostPath(*entry, rowIndex) {
			return false
		}
		w.loader.requestRecord(item, &w.views[entry.Source], w.getCell(entry.Source, rowIndex))
	}
	result.excludedPort = entry.Port
	result.backup = result.selectBest()
	switch {
	case len(w.topology.getMembers(entry.Backup)) > 0:
		w.topology.removeBackups(entry, func(port route.PortID) bool {
			isCandidate := slices.ContainsFunc(result.candidates, func(path candidate) bool { return path.port == port })
			return !isCandidate && port != w.topology.getAdjRIBIn(source, t.family).rules.port
		})
	case result.backup != nil && result.backup.view.neighbor.source != source:
		entry.Backup, entry.Flags = result.backup.port, route.HasOtherPath
	case !slices.ContainsFunc(result.candidates, func(path candidate) bool { return path.port == entry.Backup }):
		entry.Backup = route.NoPort
	}
	return true
}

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
