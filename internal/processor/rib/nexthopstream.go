package rib

import (
	"cmp"

	"nsfr/internal/wire/route"
)

// This file translates dynamic next hops between local IDs and stream IDs. Every entry that enters or leaves the RIB has stream IDs.
//
// A definition precedes the first entry that names it, and is freed only after the last one has gone. Any later set of
// definitions therefore translates a prefix's latest entry correctly. An earlier entry may get another next hop
// or undefinedNextHop, but its replacement follows.

// NextHopFIB is a FIB that can store dynamic next hops. Any other is given local IDs.
type NextHopFIB interface {
	FIB
	// DefineNextHops queues the definitions ahead of later changes. It is never called concurrently with Program.
	DefineNextHops(hops []route.DynamicNextHop)
}

// SetInstalledNextHops replaces the definitions of the stream IDs. It precedes the calls of MirrorInstalled
// and LoadInstalled whose entries name them, and Promote. Only a standby or a loading RIB may be given any.
func (r *RIB) SetInstalledNextHops(hops []route.DynamicNextHop) {
	t := &r.nextHops
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slots := t.slots.Load(); slots != nil {
		clear(slots.streamIDs[:])
		clear(slots.localIDs[:])
	}
	for _, isMultipath := range []bool{false, true} { // A set names attached next hops.
		for _, hop := range hops {
			if members := hop.GetMembers(); hop.ID > undefinedNextHop && len(members) > 0 == isMultipath {
				t.adoptDefinition(hop)
			}
		}
	}
}

// adoptDefinition needs mutex, as do the methods up to getLocalEntry.
func (t *nextHopTable) adoptDefinition(hop route.DynamicNextHop) {
	if localID := t.internLocked(translateKey(hop.NextHopKey, t.getLocalID)); localID != route.NoPort {
		t.linkIDs(localID, hop.ID)
		t.lastStreamID = max(t.lastStreamID, getDynamicIndex(hop.ID))
	}
}

func (t *nextHopTable) linkIDs(localID, streamID route.PortID) {
	slots := t.slots.Load()
	slots.streamIDs[getDynamicIndex(localID)], slots.localIDs[getDynamicIndex(streamID)] = streamID, localID
}

// translateKey returns key with its members replaced by the results of translate.
func translateKey(key route.NextHopKey, translate func(route.PortID) route.PortID) route.NextHopKey {
	members := key.GetMembers()
	if len(members) == 0 {
		return key
	}
	for index, member := range members {
		members[index] = translate(member)
	}
	return route.NewMultipathKey(members)
}

func (t *nextHopTable) getLocalID(streamID route.PortID) route.PortID {
	if slots := t.slots.Load(); streamID.IsDynamic() && slots != nil {
		return cmp.Or(slots.localIDs[getDynamicIndex(streamID)], undefinedNextHop)
	}
	return min(streamID, undefinedNextHop)
}

// getStreamID appends to definitions, unless that is nil, those that localID lacks.
func (t *nextHopTable) getStreamID(localID route.PortID, definitions *[]route.DynamicNextHop) route.PortID {
	key, slots := t.findKey(localID), t.slots.Load()
	if key == nil {
		return min(localID, undefinedNextHop)
	}
	if streamID := slots.streamIDs[getDynamicIndex(localID)]; streamID != route.NoPort || definitions == nil {
		return cmp.Or(streamID, undefinedNextHop)
	}
	translated := translateKey(*key, func(member route.PortID) route.PortID { return t.getStreamID(member, definitions) })
	t.lastStreamID = findFreeIndex(t.lastStreamID, func(index int) bool { return slots.localIDs[index] == route.NoPort })
	hop := route.DynamicNextHop{ID: getDynamicID(t.lastStreamID), NextHopKey: translated}
	t.linkIDs(localID, hop.ID)
	*definitions = append(*definitions, hop)
	return hop.ID
}

// getLocalEntry translates an entry of the stream.
func (t *nextHopTable) getLocalEntry(entry route.Entry) route.Entry {
	if hasDynamicNextHop(entry) {
		t.mutex.Lock()
		entry.Port, entry.Backup = t.getLocalID(entry.Port), t.getLocalID(entry.Backup)
		t.mutex.Unlock()
	}
	return entry
}

// translateToStream gives changes their stream IDs. definitions is as for getStreamID.
func (t *nextHopTable) translateToStream(changes []route.Change, definitions *[]route.DynamicNextHop) {
	if t.slots.Load() == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range changes {
		if entry := &changes[index].Entry; hasDynamicNextHop(*entry) {
			entry.Port, entry.Backup = t.getStreamID(entry.Port, definitions), t.getStreamID(entry.Backup, definitions)
		}
	}
}

// programChanges overwrites changes. It needs programMutex.
func (p *publisher) programChanges(changes []route.Change) (sequence uint64) {
	if fib, hasNextHops := p.fib.(NextHopFIB); hasNextHops && p.rib.nextHops.slots.Load() != nil {
		var definitions []route.DynamicNextHop
		p.rib.nextHops.translateToStream(changes, &definitions)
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
