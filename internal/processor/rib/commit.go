package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// Transaction collects the changes of one Commit. It is valid only inside that call.
type Transaction struct {
	rib *RIB
	// configs holds the arguments of Reconfigure until every change is known.
	configs map[*Neighbor]NeighborConfig
	// changesRules is false if only the state of ports changes.
	changesRules bool
}

// Commit makes the changes that edit requests one step: the FIB entry of a prefix and
// each UPDATE for it follow from all of them or from none. edit must call no other
// method of the RIB.
//
// Commit evaluates no policy. It marks the affected prefixes as outdated, and each one
// moves to the latest config at its next selection, for which the reselector provides.
// Until then the cards and the neighbors keep its route, and it is not announced.
func (r *RIB) Commit(edit func(*Transaction)) {
	tx := &Transaction{rib: r, configs: map[*Neighbor]NeighborConfig{}}
	r.configuration.Lock()
	r.runBetweenBatches(func() {
		edit(tx)
		if tx.changesRules {
			tx.applyRules()
		}
	})
	r.configuration.Unlock()
	r.importer.limiter.updateLimits(r)
	for neighbor := range tx.configs {
		r.importer.waitForLimitCheck(neighbor, nil)
	}
}

// applyRules changes the export rules last, when no outdated route can be announced under them.
func (tx *Transaction) applyRules() {
	r := tx.rib
	r.exporter.PausePublication()
	defer r.exporter.ResumePublication()
	neighbors := slices.Collect(r.topology.Load().iterateNeighbors)
	configs, changesExport := make([]NeighborConfig, len(neighbors)), false
	for index, n := range neighbors {
		config, isReconfigured := tx.configs[n]
		if !isReconfigured {
			config = n.config
		}
		configs[index], changesExport = config, changesExport || !config.hasSameExport(&n.config)
	}
	r.runInParallel(len(neighbors), func(index int) {
		for _, in := range neighbors[index].received {
			in.modify(func() { in.configure(&configs[index]) })
		}
	})
	for _, t := range r.tables {
		if changesExport {
			t.markExportsOutdated()
		}
		t.markRetaggedOutdated()
		t.originateDefaultRoute(configs)
		t.startConfigVersion()
	}
	for index, n := range neighbors {
		n.setConfig(configs[index])
	}
}

func (c *NeighborConfig) hasSameExport(other *NeighborConfig) bool {
	return c.DrainsExport == other.DrainsExport &&
		c.Export.GetFingerprint() == other.Export.GetFingerprint() && c.LocalNextHops == other.LocalNextHops &&
		c.ReflectorClient == other.ReflectorClient && c.NextHopSelf == other.NextHopSelf && c.IsLoopback == other.IsLoopback
}

func (tx *Transaction) markAllOutdated() {
	tx.changesRules = true
	for _, t := range tx.rib.tables {
		t.markAllOutdated()
	}
}

// markAllOutdated needs the selection lock.
func (t *table) markAllOutdated() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for idLimit := t.index.GetIDLimit(); t.markedIDCount < idLimit; t.markedIDCount++ {
		t.markOutdated(t.markedIDCount)
	}
}

// markExportsOutdated keeps the filters. Without them, each table transfer or flush during the re-export would
// start a pass over its whole table. It needs the selection lock.
func (t *table) markExportsOutdated() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outdated.AddAllBelow(t.index.GetIDLimit())
}

// markOutdated needs the selection lock and t.mutex.
func (t *table) markOutdated(id uint32) {
	t.outdated.Add(id)
	if filter := t.filters.At(id); filter.Load() != 0 { // It is a preference under the previous rules.
		filter.Store(outdatedFilter)
	}
}

// markPathsOutdated covers at least the prefixes that have a path. The caller holds the selection lock.
func (in *adjRIBIn) markPathsOutdated() {
	t := in.table
	if in.paths.IsDense() {
		t.markAllOutdated()
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range in.paths.All() {
		t.markOutdated(id)
	}
}

// startConfigVersion keeps the outdated prefixes from the new export rules. The caller holds the selection lock.
func (t *table) startConfigVersion() {
	t.markedIDCount = 0
	t.export.StartCommit(&t.outdated)
}

// hasOutdatedPrefixes reports whether a commit has yet to reach a prefix. It takes no lock.
func (r *RIB) hasOutdatedPrefixes() bool {
	return r.tables[route.IPv4].export.HasOutdatedPrefixes() || r.tables[route.IPv6].export.HasOutdatedPrefixes()
}
