package rib

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A member may fall behind by about two encoded tables. Its queue then becomes
// bits in its backlog, so a slow reader costs bounded memory and delays nobody.
const (
	minLagLimitBytes       = 256 << 10
	lagLimitBytesPerPrefix = 64
)

// adjRIBOut is what one stream was sent and is owed in one family. It stores no
// attributes: a changed prefix is sent with its current route.
type adjRIBOut struct {
	table               *table
	wake                wait.Signal
	isEndOfRIBRequested atomic.Bool
	advertisedCount     atomic.Int64

	// exportTable.mutex guards this group. group is nil after the stream closed.
	group   *updateGroup
	nextHop netip.Addr
	// queue holds the repairs, and then the other batches in ascending order of
	// sequence. current is the last batch that was taken from it.
	queue   []*exportBatch
	current *exportBatch
	// backlog holds the prefixes that this member is owed beyond its group.
	backlog dirtySet
	// hasDisplacedBacklog is set until one batch of the displaced prefixes of backlog is queued.
	hasDisplacedBacklog bool
	// isLagging diverts the group's batches to backlog.
	isLagging bool
	// prefersBacklog alternates between backlog and the group's pending set.
	prefersBacklog bool
	// endOfRIB is not nil while the marker waits for earlier routes.
	endOfRIB *pendingMarker
	// holdsStaleRoutes is set while the neighbor may hold routes from before the
	// crash. A displaced prefix is then withdrawn even if it was not advertised.
	// Only Export writes it.
	holdsStaleRoutes bool

	// Export owns these sets, and modifies them with the access lock held shared.
	advertised  bitset.Set
	withdrawals bitset.Set
}

// pendingMarker describes what must precede End-of-RIB: the queued batches up
// to lastSequence, and a later batch for each prefix of owed.
type pendingMarker struct {
	lastSequence uint64
	owed         bitset.Set
}

// exportTask is the next step of Export for one family. The zero value means idle.
type exportTask struct {
	batch         *exportBatch
	nextHop       netip.Addr
	needsEncoding bool
	isEndOfRIB    bool
}

// joinGroup resends the table if the key or the next hop differs from the current one.
func (out *adjRIBOut) joinGroup(nextHop netip.Addr, exportPolicy boundPolicy, key groupKey) {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if out.group != nil {
		if out.group.key == key && out.nextHop == nextHop {
			return
		}
		out.group.copyUnencoded(&out.backlog.Set)
		out.spillQueue()
		out.leaveGroup()
	}
	if e.groups[key] == nil {
		e.groups[key] = &updateGroup{key: key, policy: exportPolicy}
	}
	out.group, out.nextHop = e.groups[key], nextHop
	out.group.members = append(out.group.members, out)
	out.scheduleTable()
}

// leaveGroup, scheduleTable, spillQueue and enqueue need exportTable.mutex.
func (out *adjRIBOut) leaveGroup() {
	group := out.group
	group.members = slices.DeleteFunc(group.members, func(member *adjRIBOut) bool { return member == out })
	if len(group.members) == 0 {
		delete(out.table.export.groups, group.key)
	}
	out.group, out.queue = nil, nil
}

func (out *adjRIBOut) scheduleTable() {
	out.backlog.AddSet(&out.table.export.present)
	if out.holdsStaleRoutes {
		out.backlog.AddSet(&out.table.export.displaced)
		out.hasDisplacedBacklog = out.table.export.displaced.Len() > 0
	}
	out.wake.Notify()
}

// spillQueue moves the prefixes of the queued batches to the backlog.
func (out *adjRIBOut) spillQueue() {
	for _, batch := range out.queue {
		out.backlog.AddSparse(&batch.prefixes)
		if out.endOfRIB != nil && batch.sequence <= out.endOfRIB.lastSequence {
			out.endOfRIB.owed.AddSparse(&batch.prefixes)
		}
	}
	out.queue = nil
}

func (out *adjRIBOut) enqueue(batch *exportBatch) {
	position := len(out.queue)
	if batch.isRepair {
		position = 0
	}
	out.queue = slices.Insert(out.queue, position, batch)
	lagLimit := int64(minLagLimitBytes + lagLimitBytesPerPrefix*out.table.export.present.Len())
	if out.isLagging || batch.startByteCount-out.queue[0].startByteCount > lagLimit {
		out.isLagging = true
		out.spillQueue()
	}
	out.wake.Notify()
}

// scheduleEndOfRIB orders the marker behind everything published so far.
func (out *adjRIBOut) scheduleEndOfRIB() {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if out.group != nil {
		out.endOfRIB = &pendingMarker{lastSequence: e.lastSequence}
		out.group.copyUnencoded(&out.endOfRIB.owed)
		out.endOfRIB.owed.AddSet(&out.backlog.Set)
		out.wake.Notify()
	}
}

// takeTask returns the next task. The batch of the previous one must be recorded,
// and also sent unless isRepairOnly is set.
func (out *adjRIBOut) takeTask(isRepairOnly bool) exportTask {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	out.current, out.isLagging = nil, out.isLagging && isRepairOnly
	marker := out.endOfRIB
	switch {
	case out.group == nil:
		return exportTask{}
	case len(out.queue) > 0 && out.queue[0].isRepair:
	case out.group.repaired.Len() > 0:
		return exportTask{needsEncoding: true}
	case isRepairOnly:
		return exportTask{}
	case marker != nil && marker.owed.Len() == 0 && (len(out.queue) == 0 || out.queue[0].sequence > marker.lastSequence):
		out.endOfRIB, out.holdsStaleRoutes = nil, false
		return exportTask{isEndOfRIB: true}
	case out.hasDisplacedBacklog:
		return exportTask{needsEncoding: true}
	case len(out.queue) == 0:
		return exportTask{needsEncoding: out.group.pending.Len()+out.backlog.Len() > 0}
	}
	out.current, out.queue[0] = out.queue[0], nil
	out.queue = out.queue[1:]
	if marker != nil && out.current.sequence > marker.lastSequence {
		marker.owed.RemoveSparse(&out.current.prefixes)
	}
	return exportTask{batch: out.current, nextHop: out.nextHop}
}

// claimBatch takes a batch that the caller must encode, and queues it for every
// member that needs it. It returns nil if another member has done that meanwhile.
func (out *adjRIBOut) claimBatch(encoder *encoder) *exportBatch {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	group, dirty := out.group, out.chooseDirtySet()
	if dirty == nil || dirty.Len() == 0 {
		return nil
	}
	isBacklog := dirty != &group.pending && dirty != &group.repaired
	out.prefersBacklog = !isBacklog
	batch, attributeIDs := e.takeBatch(dirty, encoder.attributeIDs)
	batch.isRepair, batch.isMissedRepair = dirty == &group.repaired, isBacklog && dirty != &out.backlog
	if isBacklog {
		out.backlog.RemoveSparse(&batch.prefixes)
	}
	encoder.group, encoder.attributeIDs, encoder.isShared = group, attributeIDs, false
	for _, member := range group.members {
		if member == out || !isBacklog || member.removeFromBacklog(&batch.prefixes) {
			member.enqueue(batch)
			encoder.isShared = encoder.isShared || member != out
		}
	}
	return batch
}

func (out *adjRIBOut) chooseDirtySet() *dirtySet {
	switch group := out.group; {
	case group == nil:
		return nil
	case group.repaired.Len() > 0:
		return &group.repaired
	case out.hasDisplacedBacklog:
		return out.copyDisplacedBacklog()
	case len(out.queue) > 0:
		return nil
	case group.pending.Len() == 0 || out.prefersBacklog && out.backlog.Len() > 0:
		return &out.backlog
	default:
		return &group.pending
	}
}

// copyDisplacedBacklog returns the repairs that the member missed before it
// joined. One batch of them, which has every prefix without a route, precedes its
// table transfer.
func (out *adjRIBOut) copyDisplacedBacklog() *dirtySet {
	var missed dirtySet
	for id := range out.table.export.displaced.All() {
		if out.backlog.Has(id) {
			missed.Add(id)
		}
	}
	out.hasDisplacedBacklog = false
	return &missed
}

// hasMissedRepairs reports whether the batch of copyDisplacedBacklog is still owed.
func (out *adjRIBOut) hasMissedRepairs() bool {
	out.table.export.mutex.Lock()
	defer out.table.export.mutex.Unlock()
	return out.hasDisplacedBacklog || slices.ContainsFunc(out.queue, func(batch *exportBatch) bool { return batch.isMissedRepair })
}

// removeFromBacklog removes prefixes if the backlog has them all, and reports that.
func (out *adjRIBOut) removeFromBacklog(prefixes *bitset.Sparse) bool {
	if out.isLagging || !out.backlog.HasAll(prefixes) {
		return false
	}
	out.backlog.RemoveSparse(prefixes)
	return true
}

// recordBatch updates the advertised prefixes and the pending withdrawals for
// a batch that goes to the neighbor with the given source.
func (out *adjRIBOut) recordBatch(batch *exportBatch, source route.SourceID) {
	var withdrawnIDs []uint32
	for id, isDisplaced := range batch.iterateWithheld(source) {
		if out.advertised.Has(id) || out.withdrawals.Has(id) || isDisplaced && out.holdsStaleRoutes {
			withdrawnIDs = append(withdrawnIDs, id)
		}
	}
	// These two steps include the neighbor's own routes, and the loops undo that.
	out.advertised.AddSparse(&batch.announced)
	out.withdrawals.RemoveSparse(&batch.announced)
	for id := range batch.iterateWithheld(source) {
		out.advertised.Remove(id)
	}
	for _, id := range withdrawnIDs {
		out.withdrawals.Add(id)
	}
	out.advertisedCount.Store(int64(out.advertised.Len()))
}
