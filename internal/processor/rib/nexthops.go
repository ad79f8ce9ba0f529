package rib

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/wire/route"
)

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

// collectNextHops frees the IDs that neither a stored set nor an entry has named at this call and the previous one.
func (r *RIB) collectNextHops() {
	r.selector.lock.Lock()
	defer r.selector.lock.Unlock()
	if r.access.IsClosed() {
		return
	}
	r.nextHops.StartCollection()
	var used bitset.Set
	for _, table := range r.tables {
		table.addUsedNextHops(&used)
	}
	// The entries of a mirror, and those yet to be loaded, name every next hop that the stream defines.
	r.publisher.defineNextHops(r.nextHops.FreeUnused(&used, r.isStandby.Load() || r.selector.isLoading.Load()))
}

// addUsedNextHops needs the selection lock.
func (t *table) addUsedNextHops(used *bitset.Set) {
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if in := neighbor.received[t.family]; in.rules.basePort != route.NoPort {
			in.writerMutex.Lock() // An importer holds it from intern until the ID is listed.
			used.AddSet(&in.ports.all)
			in.writerMutex.Unlock()
		}
	}
	var last route.Entry
	for id := range t.index.GetIDLimit() {
		if entry := t.states.At(id).entry; nexthopid.HasDynamicNextHop(entry) && entry != last {
			used.Add(uint32(entry.Port))
			used.Add(uint32(entry.Backup))
			last = entry
		}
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
