package rib

import (
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/wire/route"
)

// poolWarningInterval separates the log lines about routes that wait for a dynamic ID.
const poolWarningInterval = time.Minute

// NextHopFIB is a FIB that can store dynamic next hops. Any other is given local IDs.
type NextHopFIB interface {
	FIB
	// DefineNextHops queues the definitions ahead of later changes. It is never called concurrently with Program.
	DefineNextHops(hops []route.DynamicNextHop)
}

// SetInstalledNextHops replaces the definitions of the stream IDs. It precedes the calls of MirrorInstalled
// and LoadInstalled whose entries name them, and Promote. Only a standby or a loading RIB may be given any.
func (r *RIB) SetInstalledNextHops(hops []route.DynamicNextHop) {
	r.nextHops.SetDefinitions(hops)
}

// collectNextHops frees IDs, and retries the routes for which there was none.
func (r *RIB) collectNextHops() {
	r.freeUnusedNextHops()
	r.retryAttachedNextHops()
}

// freeUnusedNextHops frees the IDs that neither a stored set nor an entry has named at this call and the previous one.
func (r *RIB) freeUnusedNextHops() {
	r.selector.lock.Lock()
	defer r.selector.lock.Unlock()
	if r.access.IsClosed() {
		return
	}
	r.nextHops.StartCollection()
	var used bitset.Set
	var waitingIDs [route.FamilyCount][]uint32
	for family, table := range r.tables {
		waitingIDs[family] = table.addUsedNextHops(&used)
	}
	waitingCount := len(waitingIDs[route.IPv4]) + len(waitingIDs[route.IPv6])
	// The entries of a mirror, and those yet to be loaded, name every next hop that the stream defines.
	r.publisher.defineNextHops(r.nextHops.FreeUnused(&used, r.isStandby.Load() || r.selector.isLoading.Load(), waitingCount))
	for family, table := range r.tables {
		table.retryMultipathSets(waitingIDs[family])
	}
}

// addUsedNextHops also returns the prefixes with flagLacksSet. It needs the selection lock.
func (t *table) addUsedNextHops(used *bitset.Set) (waitingIDs []uint32) {
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if in := neighbor.received[t.family]; in.rules.basePort != route.NoPort || in.rules.isLoopback {
			in.writerMutex.Lock() // An importer holds it from intern until the ID is listed.
			used.AddSet(&in.ports.all)
			in.writerMutex.Unlock()
		}
	}
	var last route.Entry
	for id := range t.index.GetIDLimit() {
		state := t.states.At(id)
		if state.flags.has(flagLacksSet) {
			waitingIDs = append(waitingIDs, id)
		}
		if entry := state.entry; nexthopid.HasDynamicNextHop(entry) && entry != last {
			used.Add(uint32(entry.Port))
			used.Add(uint32(entry.Backup))
			last = entry
		}
	}
	return waitingIDs
}

// retryMultipathSets selects ids again if a set is free, and otherwise logs them. It needs the selection lock.
func (t *table) retryMultipathSets(ids []uint32) {
	if len(ids) == 0 {
		return
	}
	if t.rib.nextHops.HasFreeSet() {
		for _, id := range ids {
			t.markDirty(id)
		}
		t.rib.selector.wake.Notify()
	} else if in := t.rib.topology.Load().getAdjRIBIn(t.states.At(ids[0]).entry.Source, t.family); in != nil {
		in.neighbor.warnOfFullPool("all multipath sets are in use, so prefixes have only a backup until one is free",
			"family", t.family, "prefix_count", len(ids), "first_prefix", t.index.GetPrefix(ids[0]))
	}
}

// warnOfFullPool logs at most one line for each poolWarningInterval.
func (n *Neighbor) warnOfFullPool(message string, attributes ...any) {
	if l := &n.rib.importer.limiter; n.logger != nil {
		l.poolWarningLimit.Do(func() { n.logger.Warn(message, attributes...) })
	}
}

// programChanges overwrites changes. It needs programMutex.
func (p *publisher) programChanges(changes []route.Change) (sequence uint64) {
	if fib, hasNextHops := p.fib.(NextHopFIB); hasNextHops && p.rib.nextHops.IsInUse() {
		var definitions []route.DynamicNextHop
		p.rib.nextHops.TranslateToStream(changes, &definitions)
		if len(definitions) > 0 {
			fib.DefineNextHops(definitions)
		}
	}
	return p.fib.Program(changes)
}

func (p *publisher) defineNextHops(hops []route.DynamicNextHop) {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	if fib, hasNextHops := p.fib.(NextHopFIB); hasNextHops && len(hops) > 0 {
		fib.DefineNextHops(hops)
	}
}
