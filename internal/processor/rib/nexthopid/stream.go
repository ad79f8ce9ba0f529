package nexthopid

import (
	"cmp"

	"nsfr/internal/wire/route"
)

// This file translates dynamic next hops between local IDs and stream IDs. Every entry that enters or leaves the RIB has stream IDs.
//
// A definition precedes the first entry that names it, and is freed only after the last one has gone. Any later set of
// definitions therefore translates a prefix's latest entry correctly. An earlier entry may get another next hop
// or undefinedNextHop, but its replacement follows.

// SetDefinitions replaces the definitions of the stream IDs.
func (t *Table) SetDefinitions(hops []route.DynamicNextHop) {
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

// adoptDefinition needs mutex, as do the methods up to GetLocalEntry.
func (t *Table) adoptDefinition(hop route.DynamicNextHop) {
	if localID := t.internLocked(translateKey(hop.NextHopKey, t.getLocalID)); localID != route.NoPort {
		t.linkIDs(localID, hop.ID)
		t.lastStreamID = max(t.lastStreamID, getDynamicIndex(hop.ID))
	}
}

func (t *Table) linkIDs(localID, streamID route.PortID) {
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

func (t *Table) getLocalID(streamID route.PortID) route.PortID {
	if slots := t.slots.Load(); streamID.IsDynamic() && slots != nil {
		return cmp.Or(slots.localIDs[getDynamicIndex(streamID)], undefinedNextHop)
	}
	return min(streamID, undefinedNextHop)
}

// getStreamID appends to definitions, unless that is nil, those that localID lacks.
func (t *Table) getStreamID(localID route.PortID, definitions *[]route.DynamicNextHop) route.PortID {
	key, slots := t.FindKey(localID), t.slots.Load()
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

// GetLocalEntry translates an entry of the stream.
func (t *Table) GetLocalEntry(entry route.Entry) route.Entry {
	if HasDynamicNextHop(entry) {
		t.mutex.Lock()
		entry.Port, entry.Backup = t.getLocalID(entry.Port), t.getLocalID(entry.Backup)
		t.mutex.Unlock()
	}
	return entry
}

// TranslateToStream gives changes their stream IDs. definitions is as for getStreamID.
func (t *Table) TranslateToStream(changes []route.Change, definitions *[]route.DynamicNextHop) {
	if t.slots.Load() == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range changes {
		if entry := &changes[index].Entry; HasDynamicNextHop(*entry) {
			entry.Port, entry.Backup = t.getStreamID(entry.Port, definitions), t.getStreamID(entry.Backup, definitions)
		}
	}
}
