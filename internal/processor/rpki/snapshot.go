package rpki

import (
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/wire/rtr"
)

// Version describes the records that the router holds of one cache.
type Version struct {
	Cache           netip.AddrPort
	ProtocolVersion uint8
	SessionID       uint16
	Serial          uint32
	// UpdateTime is that of the last End of Data.
	UpdateTime, ExpiryTime time.Time
}

// snapshot is everything that outlives a processor. It is immutable.
type snapshot struct {
	table *Table
	// slots has the zero value for each free bit of Authorization.cacheMask.
	slots [config.MaximumCacheCount]Version
	// generation grows with each response of a cache, and is at least its Unix time in nanoseconds. It is 0 if unknown.
	generation int64
	// isFromCache is set if this process has received the last response itself.
	isFromCache bool
}

// change is one prefix PDU.
type change struct {
	record Record
	// position orders the changes of one record.
	position       uint32
	isAnnouncement bool
}

// response is a cache's complete answer to a query.
type response struct {
	Version
	// isIncremental is set for the answer to a Serial Query.
	isIncremental bool
	changes       []change
}

func (r *response) sortChanges() {
	slices.SortFunc(r.changes, func(a, b change) int {
		if order := compareRecords(&a.record, &b.record); order != 0 {
			return order
		}
		return int(a.position) - int(b.position)
	})
}

func (s *snapshot) findSlot(cache netip.AddrPort) int {
	return slices.IndexFunc(s.slots[:], func(version Version) bool { return version.Cache == cache })
}

// removeSlots returns s itself if isRemoved holds for no slot in use.
func (s *snapshot) removeSlots(isRemoved func(*Version) bool) *snapshot {
	next := *s
	var removedMask uint8
	for slot := range s.slots {
		if s.slots[slot].Cache.IsValid() && isRemoved(&s.slots[slot]) {
			next.slots[slot], removedMask = Version{}, removedMask|1<<slot
		}
	}
	if removedMask == 0 {
		return s
	}
	var kept []Record
	for _, record := range s.table.tree.GetEntries() {
		record.Value.cacheMask &^= removedMask
		if record.Value.cacheMask != 0 {
			kept = append(kept, record)
		}
	}
	next.table = newSortedTable(kept)
	return &next
}

// selectRecords returns the records that belong to a config with caches. Those of a cache that it has replaced
// stay until one of caches has records, so that a commit does not turn every route into not-found meanwhile.
func (s *snapshot) selectRecords(caches []netip.AddrPort) *snapshot {
	if len(caches) > 0 && !slices.ContainsFunc(caches, func(cache netip.AddrPort) bool { return s.findSlot(cache) >= 0 }) {
		return s
	}
	return s.keepCaches(caches)
}

func (s *snapshot) removeExpired(now time.Time) *snapshot {
	return s.removeSlots(func(version *Version) bool { return !now.Before(version.ExpiryTime) })
}

func (s *snapshot) keepCaches(caches []netip.AddrPort) *snapshot {
	return s.removeSlots(func(version *Version) bool { return !slices.Contains(caches, version.Cache) })
}

// applyResponse needs the sorted changes of one of caches. Its error is an *rtr.Error.
func (s *snapshot) applyResponse(received *response, caches []netip.AddrPort) (*snapshot, error) {
	next := *s.keepCaches(caches)
	slot := next.findSlot(received.Cache)
	if slot < 0 && received.isIncremental {
		return nil, rtr.Errorf(rtr.InternalError, "the records before serial %d have expired", received.Serial)
	} else if slot < 0 {
		slot = next.findSlot(netip.AddrPort{})
	}
	next.slots[slot] = received.Version
	next.generation, next.isFromCache = max(s.generation+1, received.UpdateTime.UnixNano()), true
	if received.isIncremental && len(received.changes) == 0 {
		return &next, nil
	}
	records, err := mergeChanges(next.table.tree.GetEntries(), received, 1<<slot)
	if err != nil {
		return nil, err
	}
	if count := len(records); count > maxRecordCount {
		return nil, rtr.Errorf(rtr.InternalError, "the caches would have %d records, but the limit is %d", count, maxRecordCount)
	}
	if !slices.Equal(records, next.table.tree.GetEntries()) {
		next.table = newSortedTable(records)
	}
	return &next, nil
}

// mergeChanges returns records with the changes of the cache that has cacheBit.
func mergeChanges(records []Record, received *response, cacheBit uint8) ([]Record, error) {
	changes, keptMask, capacity := received.changes, ^cacheBit, max(len(records), len(received.changes))
	if received.isIncremental {
		keptMask, capacity = keptMask|cacheBit, len(records)+len(changes)
	}
	merged := make([]Record, 0, capacity)
	for len(records)+len(changes) > 0 {
		var current Record
		if len(changes) == 0 || len(records) > 0 && compareRecords(&records[0], &changes[0].record) <= 0 {
			current, records = records[0], records[1:]
			current.Value.cacheMask &= keptMask
		} else {
			current = changes[0].record
		}
		for ; len(changes) > 0 && compareRecords(&current, &changes[0].record) == 0; changes = changes[1:] {
			if isHeld := current.Value.cacheMask&cacheBit != 0; isHeld == changes[0].isAnnouncement {
				return nil, newChangeError(&changes[0])
			}
			current.Value.cacheMask ^= cacheBit
		}
		if current.Value.cacheMask != 0 {
			merged = append(merged, current)
		}
	}
	return merged, nil
}

func newChangeError(invalid *change) error {
	code, record := rtr.UnknownWithdrawal, &invalid.record
	if invalid.isAnnouncement {
		code = rtr.DuplicateAnnouncement
	}
	return rtr.Errorf(code, "%s with maximum length %d and AS %d", record.Prefix, record.Value.MaxLength, record.Value.AS)
}
