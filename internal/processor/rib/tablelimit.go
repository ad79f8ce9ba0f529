package rib

import (
	"sync/atomic"
	"time"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/prefixindex"
)

const (
	// defaultMaxRecordBytes leaves a quarter of a Loc-RIB's store for garbage, and for what arrives before a reset.
	// Only the records up to bestpath.MaxOrdinarySize may use the last half of that reserve.
	defaultMaxRecordBytes = 1536 << 20
	// referenceTimeout is how long readers may refer to more prefix IDs than getReferenceLimit allows.
	referenceTimeout = 5 * time.Second
)

// tableLimiter is the state of the limits on what selection and export hold in one table.
// The selection lock guards it, except for the atomic fields.
type tableLimiter struct {
	// referencedCount counts the prefixes without a path that a stream has yet to withdraw.
	referencedCount atomic.Int64
	// It was measured at measurementTime, and has been above its limit since excessTime unless that is zero.
	measurementTime, excessTime time.Time
	// monitoredCount is the number of prefix IDs that the last reclamation has left to Monitors.
	monitoredCount int
	// checkedRecordBytes is the size of the store of records at its last check.
	checkedRecordBytes int64
	// recordBytes is the size of that store, garbage included, for readers without the table's mutex.
	recordBytes atomic.Int64
	// needsRecordCheck interrupts a selection pass for limitRecords.
	needsRecordCheck atomic.Bool
}

// getReferenceLimit returns the number of prefix IDs that streams may refer to beyond the shared limit.
// Import thus stops 1/32 short of the index's capacity, and leaves the rest to the local, IGP and default routes.
func (l *limiter) getReferenceLimit() int64 {
	maxPrefixCount := l.maxPrefixCount.Load()
	return min(addGarbageAllowance(maxPrefixCount), prefixindex.Capacity*31/32-addGarbageAllowance(maxPrefixCount))
}

// getMonitoredLimit returns the number of prefix IDs that Monitors may refer to in a table that exceeds its limit.
// It is half of the garbage allowance, so they never make the table overfull.
func (l *limiter) getMonitoredLimit() int { return int(l.maxPrefixCount.Load() / 32) }

func (t *table) exceedsPrefixLimit() bool {
	return int64(t.index.Len()) > t.rib.importer.limiter.maxPrefixCount.Load()
}

// needsMonitoredPrefixes reports whether a reclamation is due that revokes a Monitor. It needs the selection lock.
func (t *table) needsMonitoredPrefixes() bool {
	l := &t.rib.importer.limiter
	return l.tables[t.family].monitoredCount > l.getMonitoredLimit() && t.unused.Len() > 0 && t.exceedsPrefixLimit()
}

// limitReferencedPrefixes keeps a neighbor that does not read from delaying the import of the
// others, and resets it if that would take too many prefix IDs. It also ends the copies for which
// import would wait. It needs the selection lock.
func (t *table) limitReferencedPrefixes() {
	r, l := t.rib, &t.rib.importer.limiter
	state := &l.tables[t.family]
	state.referencedCount.Store(min(state.referencedCount.Load(), int64(t.unused.Len())))
	if r.isStandby.Load() || int64(t.index.Len()) <= addGarbageAllowance(l.maxPrefixCount.Load()) {
		state.excessTime = time.Time{}
		return
	}
	if t.unused.Len() > 0 && l.isOverfull(t) {
		l.copierPins.revokePins()
		t.export.ForgetStalePrefixes(&t.unused)
	}
	now := time.Now()
	if now.Sub(state.measurementTime) < reclamationRetryInterval/2 {
		return
	}
	outputs, shares, count := t.export.MeasureReferencedPrefixes(&t.unused)
	state.referencedCount.Store(count)
	state.measurementTime = now
	switch {
	case count <= l.getReferenceLimit():
		state.excessTime = time.Time{}
	case state.excessTime.IsZero():
		state.excessTime = now
	case now.Sub(state.excessTime) >= referenceTimeout:
		state.excessTime = time.Time{}
		neighbors := make([]*Neighbor, len(outputs))
		for index, output := range outputs {
			neighbors[index] = output.Owner.(*Neighbor)
		}
		go evictLargestUsers(neighbors, shares, l.getReferenceLimit(), "unsent "+t.family.String()+" withdrawals")
	}
}

// limitRecords resets the sources of the most bytes of best paths before the store of
// their records is full. It needs the selection lock.
func (t *table) limitRecords() {
	l := &t.rib.importer.limiter
	state, size := &l.tables[t.family], int64(t.attributes.GetSize())
	state.needsRecordCheck.Store(false)
	state.checkedRecordBytes = min(state.checkedRecordBytes, size)
	if t.rib.isStandby.Load() || size <= l.maxRecordBytes || size <= addGarbageAllowance(state.checkedRecordBytes) && !t.isStoreFull {
		return
	}
	state.checkedRecordBytes = size
	neighbors, counted := t.rib.topology.Load().neighbors, bitset.Set{}
	sizes := make([]float64, len(neighbors))
	for id := range t.index.GetIDLimit() {
		selected := t.states.At(id)
		if source := int(t.getExportedSource(selected)); selected.attributeID != 0 && !counted.Has(selected.attributeID) &&
			source < len(neighbors) && neighbors[source] != nil {
			counted.Add(selected.attributeID)
			sizes[source] += float64(len(t.attributes.Get(selected.attributeID)))
		}
	}
	go evictLargestUsers(neighbors, sizes, l.maxRecordBytes, "attribute bytes of "+t.family.String()+" best paths")
}

// omitLargeRecords replaces them with nil while the store is nearly full, so that the routes
// of the other neighbors still fit. It reports whether there was one, and requests limitRecords
// if that is due. The caller holds t.mutex.
func (t *table) omitLargeRecords(records [][]byte) (hasOmitted bool) {
	l := &t.rib.importer.limiter
	state, size := &l.tables[t.family], int64(t.attributes.GetSize())
	if size > max(l.maxRecordBytes, addGarbageAllowance(state.checkedRecordBytes)) && !t.rib.isStandby.Load() {
		state.needsRecordCheck.Store(true)
	}
	if size <= l.maxRecordBytes*7/6 {
		return false
	}
	for index, record := range records {
		if len(record) > bestpath.MaxOrdinarySize {
			records[index], hasOmitted = nil, true
		}
	}
	return hasOmitted
}

// publishRecordBytes follows each change of the store of records. The caller holds t.mutex.
func (t *table) publishRecordBytes() {
	t.rib.importer.limiter.tables[t.family].recordBytes.Store(int64(t.attributes.GetSize()))
}
