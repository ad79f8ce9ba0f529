// Package nexthopid gives each attached next hop and multipath set a dynamic ID.
//
// Import and selection discover them, on both processors and in any order, so the IDs in the tables are local to one
// RIB. The FIB has stream IDs, which the active RIB assigns and defines before their first use (stream.go).
// Only a collection frees an ID. The Table's timer requests it, and the RIB runs it with the selection lock held.
package nexthopid

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

const (
	dynamicIDCount = math.MaxUint16 - int(route.FirstDynamicNextHop) + 1
	// undefinedNextHop stands for an ID without a definition. It is never up.
	undefinedNextHop = route.FirstDynamicNextHop
	// maxMultipathSetCount bounds the distinct sets. A prefix that needs a further one gets only a backup until one is free.
	maxMultipathSetCount = 8192
	// MaxSharedAttachedCount limits the sum over all neighbors. It leaves IDs for the imports that are running.
	MaxSharedAttachedCount = 20_000
	maxAttachedCount       = dynamicIDCount - 1 - maxMultipathSetCount

	// CollectionInterval separates two collections. An ID is freed once two in a row have found it unused, so packets in
	// transit and slow cards outlive none.
	CollectionInterval = 30 * time.Second
	// pressureInterval replaces it while the attached next hops exceed what the neighbors may use together.
	pressureInterval = 100 * time.Millisecond
	// setPressureInterval replaces it while prefixes wait for a set. Each adds retryInterval, far above the cost of its selection.
	setPressureInterval, retryInterval = time.Second, 5 * time.Microsecond
)

// Table holds the dynamic IDs of one RIB. It is safe for concurrent use.
type Table struct {
	// Collect is called on a goroutine of its own when a collection is due. It calls StartCollection and then FreeUnused.
	Collect func()
	// slots is nil until the first ID.
	slots atomic.Pointer[nextHopSlots]

	// mutex is a leaf. It guards this group, and all of slots but the reads of keys.
	mutex                        sync.Mutex
	ids                          map[route.NextHopKey]route.PortID
	attachedCount, setCount      int
	lastLocalIndex, lastStreamID int
	// waitingCount is the number of prefixes without a set at the last collection, or 1 if it was 0 and a set has been refused since.
	waitingCount int
	// interned holds the IDs that intern has returned since the start of the last collection, and idle those that it found unused.
	interned, idle  bitset.Set
	collectionTimer *time.Timer
}

// nextHopSlots is indexed from route.FirstDynamicNextHop: localIDs by stream ID, and the others by local ID.
type nextHopSlots struct {
	keys                [dynamicIDCount]atomic.Pointer[route.NextHopKey]
	streamIDs, localIDs [dynamicIDCount]route.PortID
}

func getDynamicIndex(id route.PortID) int { return int(id - route.FirstDynamicNextHop) }

func getDynamicID(index int) route.PortID { return route.FirstDynamicNextHop + route.PortID(index) }

// FindKey returns nil unless id is a dynamic next hop in use. It takes no lock.
func (t *Table) FindKey(id route.PortID) *route.NextHopKey {
	if !id.IsDynamic() || t.slots.Load() == nil {
		return nil
	}
	return t.slots.Load().keys[getDynamicIndex(id)].Load()
}

// IsInUse reports whether the table has ever assigned an ID. It takes no lock.
func (t *Table) IsInUse() bool { return t.slots.Load() != nil }

// Intern returns route.NoPort if no ID is left. The caller stores the result where Collect finds it, before it releases its lock.
func (t *Table) Intern(key route.NextHopKey) route.PortID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := t.ids[key]
	count, limit := t.getCounter(&key)
	isSet := count == &t.setCount
	// The stream's definitions may have taken a standby past the limit. Its own sets then yield, so that a takeover moves none.
	mustYield := id != route.NoPort && isSet && *count > limit && t.slots.Load().streamIDs[getDynamicIndex(id)] == route.NoPort
	if id != route.NoPort && !mustYield || id == route.NoPort && *count < limit {
		return t.internLocked(key)
	}
	if isSet && t.waitingCount == 0 {
		t.waitingCount = 1
		t.scheduleCollection()
	}
	return route.NoPort
}

// internLocked ignores the limit of the key's kind.
func (t *Table) internLocked(key route.NextHopKey) route.PortID {
	id := t.ids[key]
	if id == route.NoPort {
		id = t.allocate(key)
	}
	t.interned.Add(uint32(id))
	return id
}

func (t *Table) allocate(key route.NextHopKey) route.PortID {
	if len(t.ids) == dynamicIDCount-1 {
		return route.NoPort
	}
	count, _ := t.getCounter(&key)
	if t.slots.Load() == nil {
		t.slots.Store(new(nextHopSlots))
		t.ids = map[route.NextHopKey]route.PortID{}
		t.collectionTimer = time.AfterFunc(CollectionInterval, t.Collect)
	}
	slots := t.slots.Load()
	t.lastLocalIndex = findFreeIndex(t.lastLocalIndex, func(index int) bool { return slots.keys[index].Load() == nil })
	slots.keys[t.lastLocalIndex].Store(new(key))
	t.ids[key] = getDynamicID(t.lastLocalIndex)
	*count++
	if len(t.ids) == 1 || *count == MaxSharedAttachedCount+1 {
		t.scheduleCollection()
	}
	return t.ids[key]
}

func (t *Table) getCounter(key *route.NextHopKey) (count *int, limit int) {
	if key.Address.IsValid() {
		return &t.attachedCount, maxAttachedCount
	}
	return &t.setCount, maxMultipathSetCount
}

// findFreeIndex searches round-robin, so that an ID is reused as late as possible. One must be free.
func findFreeIndex(last int, isFree func(index int) bool) int {
	for {
		last = last%(dynamicIDCount-1) + 1
		if isFree(last) {
			return last
		}
	}
}

// scheduleCollection needs mutex.
func (t *Table) scheduleCollection() {
	switch {
	case t.attachedCount > MaxSharedAttachedCount:
		t.collectionTimer.Reset(pressureInterval)
	case t.waitingCount > 0:
		t.collectionTimer.Reset(min(setPressureInterval+time.Duration(t.waitingCount)*retryInterval, CollectionInterval))
	case len(t.ids) > 0:
		t.collectionTimer.Reset(CollectionInterval)
	}
}

// HasFreeSet reports whether Intern would accept a new multipath set.
func (t *Table) HasFreeSet() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.setCount < maxMultipathSetCount
}

// CountAttached returns the number of attached next hops, unused ones included.
func (t *Table) CountAttached() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.attachedCount
}

// StartCollection precedes the search for the IDs in use. Those that Intern returns from now on count as used.
func (t *Table) StartCollection() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.interned.Clear()
}

// HasDynamicNextHop reports whether the port or the backup of entry is a dynamic ID.
func HasDynamicNextHop(entry route.Entry) bool { return (entry.Port | entry.Backup).IsDynamic() }

// FreeUnused ends a collection that has found the IDs of used, and returns the stream IDs that it has freed.
// With keepsDefined, each ID that has a stream ID counts as used. waitingCount is the number of prefixes that lack their set.
func (t *Table) FreeUnused(used *bitset.Set, keepsDefined bool, waitingCount int) (freed []route.DynamicNextHop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waitingCount = waitingCount
	defer t.scheduleCollection()
	slots := t.slots.Load()
	used.AddSet(&t.interned)
	for key, id := range t.ids {
		if used.Has(uint32(id)) || keepsDefined && slots.streamIDs[getDynamicIndex(id)] != route.NoPort {
			used.Add(uint32(id))
			for _, member := range key.GetMembers() {
				used.Add(uint32(member))
			}
		}
	}
	// A set is idle at least as long as its members, so none outlasts them.
	var idle bitset.Set
	for index := range slots.keys {
		key, id := slots.keys[index].Load(), getDynamicID(index)
		switch {
		case key == nil || used.Has(uint32(id)):
		case !t.idle.Has(uint32(id)):
			idle.Add(uint32(id))
		default:
			count, _ := t.getCounter(key)
			*count--
			delete(t.ids, *key)
			slots.keys[index].Store(nil)
			if streamID := slots.streamIDs[index]; streamID != route.NoPort {
				slots.streamIDs[index], slots.localIDs[getDynamicIndex(streamID)] = route.NoPort, route.NoPort
				freed = append(freed, route.DynamicNextHop{ID: streamID})
			}
		}
	}
	t.idle = idle
	return freed
}
