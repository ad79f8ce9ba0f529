package fib

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"nsfr/internal/wire/route"
)

const nextHopKeyPrefix = "next-hop/"

// NextHop is the definition and the resolution of a recursive next hop. Entries name only its ID, so that a
// change of the IGP rewrites these few records and no entry.
type NextHop struct {
	ID route.PortID
	// Prefix is the IGP's destination.
	Prefix netip.Prefix
	Cost   uint32
	// Paths are of equal cost, and share the flows. The next hop is unresolved without any.
	Paths []route.Path
	// IsWithdrawn is set if the IGP has no route for Prefix itself. Paths are then those of a covering route.
	// The processor frees the ID at FreeAt.
	IsWithdrawn bool
	FreeAt      time.Time
}

// nextHopHeaderSize covers the cost (4), IsWithdrawn (1) and the count of paths (1). The paths (4 each) and the prefix follow.
const nextHopHeaderSize = 6

// Encode returns the record that installs h or, if h has no Prefix, deletes it.
func (h NextHop) Encode() Record {
	record := Record{Key: nextHopKeyPrefix + strconv.Itoa(int(h.ID)), Deadline: h.FreeAt}
	if !h.Prefix.IsValid() {
		return record
	}
	value := append(binary.BigEndian.AppendUint32(make([]byte, 0, 32), h.Cost), 0, byte(len(h.Paths)))
	if h.IsWithdrawn {
		value[4] = 1
	}
	for _, path := range h.Paths {
		value = binary.BigEndian.AppendUint32(value, uint32(path.Port)<<16|uint32(path.Backup))
	}
	record.Value, _ = h.Prefix.AppendBinary(value) // It never fails.
	return record
}

func decodeNextHop(name string, record Record) (hop NextHop, err error) {
	id, err := strconv.ParseUint(name, 10, 16)
	if err != nil || !route.PortID(id).IsRecursive() {
		return hop, fmt.Errorf("record %q does not name a recursive next hop", record.Key)
	}
	hop.ID = route.PortID(id)
	value := record.Value
	if len(value) == 0 {
		return hop, nil
	}
	if len(value) < nextHopHeaderSize || len(value) <= nextHopHeaderSize+4*int(value[5]) {
		return hop, fmt.Errorf("record %q of %d bytes is truncated", record.Key, len(value))
	}
	hop.Cost, hop.IsWithdrawn, hop.FreeAt = binary.BigEndian.Uint32(value), value[4] != 0, record.Deadline
	pathsEnd := nextHopHeaderSize + 4*int(value[5])
	for ports := range slices.Chunk(value[nextHopHeaderSize:pathsEnd], 4) {
		both := binary.BigEndian.Uint32(ports)
		hop.Paths = append(hop.Paths, route.Path{Port: route.PortID(both >> 16), Backup: route.PortID(both)})
	}
	return hop, hop.Prefix.UnmarshalBinary(value[pathsEnd:])
}

// nextHopTable never changes once published. A nil table has no next hops.
type nextHopTable struct {
	// hops is indexed from route.FirstRecursiveNextHop, and has gaps.
	hops    []NextHop
	dynamic *DynamicNextHops
}

// applyRecords returns the table after records, which is t itself if none of them is a next hop.
func (t *nextHopTable) applyRecords(records []Record) (*nextHopTable, error) {
	next := t
	for _, record := range records {
		name, isNextHop := strings.CutPrefix(record.Key, nextHopKeyPrefix)
		if !isNextHop {
			continue
		}
		hop, err := decodeNextHop(name, record)
		if err != nil {
			return nil, err
		}
		if next == t {
			next = &nextHopTable{hops: append(make([]NextHop, 0, max(len(t.getSlots()), len(records))), t.getSlots()...)}
		}
		index := int(hop.ID - route.FirstRecursiveNextHop)
		next.hops = append(next.hops, make([]NextHop, max(index+1-len(next.hops), 0))...)
		next.hops[index] = hop
	}
	dynamic, err := t.getDynamic().applyRecords(records)
	if err != nil || next == t && dynamic == t.getDynamic() {
		return t, err
	}
	return &nextHopTable{hops: next.getSlots(), dynamic: dynamic}, nil
}

func (t *nextHopTable) getSlots() []NextHop {
	if t == nil {
		return nil
	}
	return t.hops
}

var undefinedNextHop NextHop

func (t *nextHopTable) find(id route.PortID) *NextHop {
	if hops, index := t.getSlots(), int(id)-int(route.FirstRecursiveNextHop); index >= 0 && index < len(hops) {
		return &hops[index]
	}
	return &undefinedNextHop
}

// publishNextHops requires mutex.
func (r *Replica) publishNextHops(nextHops *nextHopTable) {
	r.setNextHops(nextHops)
	if previous := r.table.nextHops.Swap(nextHops); previous != nextHops {
		r.published.Synchronize() // The garbage collector does not see a lookup's reference.
		runtime.KeepAlive(previous)
		r.nextHopsChanged.Notify()
	}
}

// setNextHops requires mutex.
func (r *Replica) setNextHops(nextHops *nextHopTable) {
	isEqual := func(a, b NextHop) bool {
		return a.Prefix == b.Prefix && a.Cost == b.Cost && slices.Equal(a.Paths, b.Paths)
	}
	if r.nextHops != nextHops && !slices.EqualFunc(r.nextHops.getSlots(), nextHops.getSlots(), isEqual) {
		r.nextHopChangeCount++
	}
	r.nextHops = nextHops
	if r.dynamic.Swap(nextHops.getDynamic()) != nextHops.getDynamic() {
		r.dynamicChanged.Notify()
	}
}

// NextHopsChanged is signaled when the result of ListNextHops may have changed.
func (r *Replica) NextHopsChanged() <-chan struct{} { return r.nextHopsChanged }

// ListNextHops returns the recursive next hops in the order of their IDs. Their Paths are immutable.
func (r *Replica) ListNextHops() []NextHop {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nextHops.list()
}

func (t *nextHopTable) list() []NextHop {
	return slices.DeleteFunc(slices.Clone(t.getSlots()), func(hop NextHop) bool { return !hop.Prefix.IsValid() })
}

// FindNextHop returns a recursive next hop, or the zero value.
func (r *Replica) FindNextHop(id route.PortID) NextHop {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return *r.nextHops.find(id)
}

// DecodeNextHops prepares a result of ReadSnapshot for ListNextHops and FindNextHop.
func (s *Snapshot) DecodeNextHops() error {
	records, err := s.Records.decode()
	if err == nil {
		s.nextHops, err = (*nextHopTable)(nil).applyRecords(records)
	}
	return err
}

// ListNextHops is Replica.ListNextHops for a snapshot.
func (s *Snapshot) ListNextHops() []NextHop { return s.nextHops.list() }

// FindNextHop is Replica.FindNextHop for a snapshot.
func (s *Snapshot) FindNextHop(id route.PortID) NextHop { return *s.nextHops.find(id) }

// GetPaths returns the paths of a recursive next hop. It follows the rules of package fastpath.
func (t *Table) GetPaths(id route.PortID) []route.Path { return t.nextHops.Load().find(id).Paths }

// ResolveEntry returns entry with the ports that a packet with flowHash takes. It follows the rules of package fastpath.
//
// A recursive backup serves only while Port is unresolved. After a failure that only this router knows of, the next
// router would return the packet.
func (t *Table) ResolveEntry(entry route.Entry, flowHash uint32) route.Entry {
	if entry.Port.IsRecursive() && len(t.GetPaths(entry.Port)) == 0 {
		entry.Port, entry.Backup = entry.Backup, route.NoPort
	}
	if entry.Backup.IsRecursive() {
		entry.Backup = route.NoPort
	}
	if !entry.Port.IsRecursive() {
		return entry
	}
	paths := t.GetPaths(entry.Port)
	if len(paths) == 0 {
		return route.Entry{}
	}
	path := paths[uint64(flowHash)*uint64(len(paths))>>32] // The hash-threshold method of RFC 2992.
	entry.Port = path.Port
	if path.Backup != route.NoPort {
		entry.Backup = path.Backup
	}
	return entry
}
