package fib

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"nsfr/internal/wire/route"
)

const dynamicKeyPrefix = "dynamic-next-hop/"

// EncodeDynamicNextHop returns the record that defines or frees hop. Its value is the number of members (1), the
// members and the port (2 each), and the address.
func EncodeDynamicNextHop(hop route.DynamicNextHop) Record {
	record := Record{Key: dynamicKeyPrefix + strconv.Itoa(int(hop.ID))}
	if hop.NextHopKey == (route.NextHopKey{}) {
		return record
	}
	value := []byte{byte(len(hop.GetMembers()))}
	for _, member := range hop.GetMembers() {
		value = binary.BigEndian.AppendUint16(value, uint16(member))
	}
	record.Value, _ = hop.Address.AppendBinary(binary.BigEndian.AppendUint16(value, uint16(hop.Port))) // It never fails.
	return record
}

// decodeNextHopKey returns nil for an empty value.
func decodeNextHopKey(record Record) (*route.NextHopKey, error) {
	if len(record.Value) == 0 {
		return nil, nil
	}
	key, memberCount, value := new(route.NextHopKey), int(record.Value[0]), record.Value[1:]
	if memberCount > route.MaxMultipathCount || len(value) < 2*memberCount+2 {
		return nil, fmt.Errorf("record %q of %d bytes cannot have %d members", record.Key, len(record.Value), memberCount)
	}
	for index := range memberCount {
		key.Members[index], value = route.PortID(binary.BigEndian.Uint16(value)), value[2:]
	}
	key.Port = route.PortID(binary.BigEndian.Uint16(value))
	return key, key.Address.UnmarshalBinary(value[2:])
}

// DynamicNextHops holds the attached next hops and multipath sets that the stream has defined. It never
// changes once published, and nil has none.
type DynamicNextHops struct {
	// keys is indexed from route.FirstDynamicNextHop, and has gaps.
	keys []*route.NextHopKey
}

// applyRecords returns the table after records, which is d itself if none of them is a dynamic next hop.
func (d *DynamicNextHops) applyRecords(records []Record) (*DynamicNextHops, error) {
	next := d
	for _, record := range records {
		name, isDynamic := strings.CutPrefix(record.Key, dynamicKeyPrefix)
		if !isDynamic {
			continue
		}
		id, err := strconv.ParseUint(name, 10, 16)
		if err != nil || route.PortID(id) <= route.FirstDynamicNextHop {
			return nil, fmt.Errorf("record %q does not name a dynamic next hop", record.Key)
		}
		key, err := decodeNextHopKey(record)
		if err != nil {
			return nil, err
		}
		if next == d {
			next = &DynamicNextHops{keys: slices.Clone(d.getKeys())}
		}
		index := int(id) - int(route.FirstDynamicNextHop)
		next.keys = append(next.keys, make([]*route.NextHopKey, max(index+1-len(next.keys), 0))...)
		next.keys[index] = key
	}
	return next, nil
}

func (d *DynamicNextHops) getKeys() []*route.NextHopKey {
	if d == nil {
		return nil
	}
	return d.keys
}

// Find returns nil unless id is a dynamic next hop that is defined. It follows the rules of package fastpath.
func (d *DynamicNextHops) Find(id route.PortID) *route.NextHopKey {
	if keys, index := d.getKeys(), int(id)-int(route.FirstDynamicNextHop); index >= 0 && index < len(keys) {
		return keys[index]
	}
	return nil
}

// List returns the next hops in the order of their IDs.
func (d *DynamicNextHops) List() (hops []route.DynamicNextHop) {
	for index, key := range d.getKeys() {
		if key != nil {
			hops = append(hops, route.DynamicNextHop{ID: route.FirstDynamicNextHop + route.PortID(index), NextHopKey: *key})
		}
	}
	return hops
}

func (t *nextHopTable) getDynamic() *DynamicNextHops {
	if t == nil {
		return nil
	}
	return t.dynamic
}

// GetDynamicNextHops returns the same pointer until they change. It never waits.
func (r *Replica) GetDynamicNextHops() *DynamicNextHops { return r.dynamic.Load() }

// DynamicNextHopsChanged is signaled when the result of GetDynamicNextHops changes.
func (r *Replica) DynamicNextHopsChanged() <-chan struct{} { return r.dynamicChanged }

// GetDynamicNextHops is Replica.GetDynamicNextHops for a snapshot.
func (s *Snapshot) GetDynamicNextHops() *DynamicNextHops { return s.nextHops.getDynamic() }

// GetMembers returns none unless id is a multipath set. It follows the rules of package fastpath.
func (t *Table) GetMembers(id route.PortID) []route.PortID {
	return t.nextHops.Load().getDynamic().Find(id).GetMembers()
}
