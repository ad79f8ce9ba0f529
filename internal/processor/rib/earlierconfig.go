package rib

import (
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

const (
	// defaultEvaluationTimeout is how long a selection pass evaluates new import policies. It selects
	// its remaining outdated prefixes under their earlier configs, and leaves them to the reselector.
	defaultEvaluationTimeout = 100 * time.Millisecond
	// maxEarlierConfigCount bounds the policies that a series of commits keeps in memory.
	// The prefixes of further configs wait for their evaluation.
	maxEarlierConfigCount = 16
)

// earlierConfig is what selection needs to apply a route change to an outdated prefix without
// evaluating the policies of later commits. Its writers hold the selection lock.
type earlierConfig struct {
	version uint32
	// prefixes holds the outdated prefixes that follow this config. table.mutex guards it.
	prefixes bitset.Set
	settings Settings
	// changedPorts holds the ports whose config or state a later commit has changed.
	changedPorts bitset.Set
	// incomplete holds the prefixes from which a later commit has taken a path.
	incomplete bitset.Set
	// sources is indexed by SourceID. It omits the neighbors whose paths a later commit has deleted,
	// or whose session it has changed.
	sources []earlierSource
	// omitted holds the current neighbors that sources omits, and those on changedPorts.
	omitted []*adjRIBIn
	// isUnknown is set if a previous processor may have moved the prefixes to any later config.
	isUnknown bool
}

type earlierSource struct {
	in       *adjRIBIn
	isClient bool
	replaced *replacedRules
}

// replacedRules interprets the cells that an adjRIBIn had when a commit replaced its rules.
// It is zero until then, and immutable afterwards.
type replacedRules struct {
	rules      *importRules
	classes    []pathClass
	classFlags classFlags
	// prefixes includes each prefix that had a path.
	prefixes bitset.Set
}

// recordEarlierConfig appends the config that tx replaces, still without prefixes.
func (t *table) recordEarlierConfig(tx *Transaction) {
	t.earlierConfigs = slices.DeleteFunc(t.earlierConfigs, func(c *earlierConfig) bool { return c.prefixes.Len() == 0 })
	added := &earlierConfig{version: t.export.configVersion, settings: tx.previous.settings}
	for neighbor := range tx.previous.iterateNeighbors {
		if in := neighbor.received[t.family]; len(t.earlierConfigs) < maxEarlierConfigCount {
			added.sources = setElement(added.sources, int(neighbor.source), earlierSource{in, neighbor.config.ReflectorClient, in.replaced})
		}
	}
	t.earlierConfigs = append(t.earlierConfigs, added)
	current := t.rib.topology.Load()
	changedPorts, dropped := t.findLostPaths(tx)
	for _, earlier := range t.earlierConfigs {
		earlier.changedPorts.AddSet(&changedPorts)
		earlier.incomplete.AddSet(&tx.lostPaths[t.family])
		for _, neighbor := range dropped {
			if int(neighbor.source) < len(earlier.sources) {
				earlier.sources[neighbor.source] = earlierSource{}
			}
		}
		earlier.omitted = nil
		for neighbor := range current.iterateNeighbors {
			if in := neighbor.received[t.family]; earlier.getSource(neighbor.source).in != in || earlier.changedPorts.Has(uint32(neighbor.config.Port)) {
				earlier.omitted = append(earlier.omitted, in)
			}
		}
	}
}

// findLostPaths completes tx.lostPaths. It returns the ports that tx changes, and the neighbors
// whose paths no earlier config may select from now on.
func (t *table) findLostPaths(tx *Transaction) (changedPorts bitset.Set, dropped []*Neighbor) {
	current, hasLostPort := t.rib.topology.Load(), false
	for index := range max(len(tx.previous.ports), len(current.ports)) {
		port := route.PortID(index)
		before, after := tx.previous.getPort(port), current.getPort(port)
		if !before.hasSameConfig(*after) || tx.previous.isPortUp(port, t.family) != current.isPortUp(port, t.family) {
			changedPorts.Add(uint32(port))
			hasLostPort = hasLostPort || before.Peers[t.family].IsValid() && !before.IsDisabled
		}
	}
	dropped = slices.Clone(tx.flushed)
	for neighbor := range current.iterateNeighbors {
		in, isDropped := neighbor.received[t.family], neighbor.sessionVersion.Load() > t.export.configVersion
		if isDropped {
			dropped = append(dropped, neighbor)
		}
		in.modify(func() {
			mayUseOtherPorts := in.hasThirdPartyNextHop || in.unclassified.Len() > 0
			if isDropped || changedPorts.Has(uint32(neighbor.config.Port)) || hasLostPort && mayUseOtherPorts {
				tx.addLostPaths(in)
			}
		})
	}
	return changedPorts, dropped
}

// addLostPaths keeps each prefix that has a path of in from its earlier config. The caller holds in.mutex.
func (tx *Transaction) addLostPaths(in *adjRIBIn) {
	for id := range in.paths.All() {
		tx.lostPaths[in.table.family].Add(id)
	}
}

// assignEarlierConfig gives the last of t.earlierConfigs the prefixes that its commit has made outdated.
func (t *table) assignEarlierConfig() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := len(t.earlierConfigs) - 1
	t.earlierConfigs[last].prefixes.AddSet(&t.outdated)
	for _, earlier := range t.earlierConfigs[:last] {
		t.earlierConfigs[last].prefixes.RemoveSet(&earlier.prefixes)
	}
	if t.outdated.Len() == 0 {
		t.earlierConfigs = nil
	}
}

// discardEarlierConfigs makes each outdated prefix wait for its evaluation. The caller holds the selection lock.
func (t *table) discardEarlierConfigs() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.earlierConfigs = nil; t.outdated.Len() > 0 {
		unknown := &earlierConfig{isUnknown: true}
		unknown.prefixes.AddSet(&t.outdated)
		t.earlierConfigs = []*earlierConfig{unknown}
	}
}

// markCurrent states that id has been selected under the current config. The caller holds t.mutex.
func (t *table) markCurrent(id uint32) {
	t.outdated.Remove(id)
	for _, earlier := range t.earlierConfigs {
		earlier.prefixes.Remove(id)
	}
	if t.outdated.Len() == 0 {
		t.earlierConfigs = nil
	}
}

// getSource returns the zero value if the config has no paths of source.
func (c *earlierConfig) getSource(source route.SourceID) earlierSource {
	if int(source) >= len(c.sources) {
		return earlierSource{}
	}
	return c.sources[source]
}

// canSelect excludes each prefix from which a commit has taken a path, that has a path which the config omits, or
// whose entry a previous processor may have selected under another config. It also excludes one without an
// entry, because its ID may have been free at the commit, or have belonged to another prefix.
func (c *earlierConfig) canSelect(t *table, id uint32) bool {
	state := t.states.At(id)
	if c.isUnknown || c.incomplete.Has(id) || state.localPort != route.NoPort || state.flags.has(flagPinned|flagUnpinned|flagUnresolved|flagInherited) || c.changedPorts.Has(uint32(state.entry.Port)) {
		return false
	}
	return c.getSource(state.entry.Source).in != nil && !slices.ContainsFunc(c.omitted, func(in *adjRIBIn) bool {
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		return in.paths.Get(id) != 0
	})
}

// findEarlierConfig returns the config under which id can be selected without an evaluation, which
// is nil for the current one. It reports false if there is none. The caller holds the selection lock.
func (t *table) findEarlierConfig(id uint32) (earlier *earlierConfig, isFound bool) {
	t.mutex.Lock()
	if index := slices.IndexFunc(t.earlierConfigs, func(c *earlierConfig) bool { return c.prefixes.Has(id) }); index >= 0 {
		earlier = t.earlierConfigs[index]
	}
	t.mutex.Unlock()
	return earlier, earlier == nil || earlier.canSelect(t, id)
}

// selectUnderEarlierConfigs selects those of ids that can follow an earlier config, and returns the others.
func (w *worker) selectUnderEarlierConfigs(ids []uint32) (remaining []uint32) {
	idsByConfig := map[*earlierConfig][]uint32{}
	for _, id := range ids {
		if earlier, isFound := w.table.findEarlierConfig(id); isFound && earlier != nil {
			idsByConfig[earlier] = append(idsByConfig[earlier], id)
		} else {
			remaining = append(remaining, id)
		}
	}
	current := w.topology
	for earlier, ids := range idsByConfig {
		w.earlier, w.topology, w.loader.earlierVersion = earlier, earlier.restoreTopology(current), earlier.version+1
		w.selectBatch(ids)
	}
	w.earlier, w.topology, w.loader.earlierVersion = nil, current, 0
	return remaining
}

// restoreTopology returns current with the config's settings, and without its changed ports.
func (c *earlierConfig) restoreTopology(current *topology) *topology {
	restored := *current
	if restored.settings = c.settings; c.changedPorts.Len() > 0 {
		restored.ports = slices.Clone(current.ports)
		for index := range restored.ports {
			restored.ports[index].Up = restored.ports[index].Up && !c.changedPorts.Has(uint32(index))
		}
	}
	return &restored
}

// restoreView makes view, a copy of in.view, that of the config. It returns nil if in still has those rules.
func (s earlierSource) restoreView(view *adjRIBInView) *replacedRules {
	if view.isClient = s.isClient; s.replaced.rules == nil {
		return nil
	}
	view.rules, view.classes, view.classFlags, view.hasReplacedRules = s.replaced.rules, s.replaced.classes, s.replaced.classFlags, true
	return s.replaced
}

// restoreCells gives overflowClassIndex to each cell of the last column that was classified under
// later rules, so that selection evaluates it under replaced. The caller holds in.mutex.
func (m *pathMatrix) restoreCells(in *adjRIBIn, replaced *replacedRules) {
	cells, view := m.getCells(len(m.columns)-1), m.columns[len(m.columns)-1].view
	for rowIndex, id := range m.ids {
		if cells[rowIndex] == 0 || replaced.prefixes.Has(id) && !in.rewritten.Has(id) {
			continue
		}
		classIndex := uint8(overflowClassIndex)
		if in.table.index.GetPrefix(id).IsMartian() {
			classIndex = rejectedClassIndex
		}
		cells[rowIndex] = makeCell(classIndex, getSetID(cells[rowIndex]))
		m.differences[rowIndex], m.differences[min(rowIndex+1, len(m.ids)-1)] = 1, 1
		view.classFlags |= classHasMED | classHasForeignAS | classIsInexact
	}
	m.classFlags |= view.classFlags
}

// splitByEvaluation moves the prefixes whose selection must evaluate new policies from ids to unevaluated.
// The caller holds the selection lock.
func (t *table) splitByEvaluation(ids []uint32) (others, unevaluated []uint32) {
	if t.outdated.Len() == 0 {
		return ids, nil
	}
	others = ids[:0]
	for _, id := range ids {
		if _, isFound := t.findEarlierConfig(id); isFound {
			others = append(others, id)
		} else {
			unevaluated = append(unevaluated, id)
		}
	}
	return others, unevaluated
}

// selectOvertakingChanges selects the dirty prefixes that need no evaluation, which would otherwise
// wait for the end of a pass that does. The caller holds the selection lock.
func (t *table) selectOvertakingChanges() {
	others, unevaluated := t.splitByEvaluation(t.takeDirty(nil))
	for _, id := range unevaluated {
		t.markDirty(id)
	}
	t.rib.selector.wake.Notify()
	t.selectAtOnce(others)
}
