package export

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/bitset"
)

// adjRIBOut is what one stream was sent and has yet to be sent in one family. It
// stores no attributes: a changed prefix is sent with its current route.
type adjRIBOut struct {
	table               *Table
	stream              *Stream
	wake                wait.Signal
	isEndOfRIBRequested atomic.Bool
	advertisedCount     atomic.Int64

	// Table.mutex guards this group. group is nil after the stream closed.
	group   *updateGroup
	nextHop []byte
	// Each of queues is in the order in which the routes were read, except for express batches. current is the
	// batch of the last task.
	queues  [priorityCount][]queuedBatch
	current queuedBatch
	// backlogs hold the prefixes that this member needs beyond those of its group.
	backlogs [priorityCount]dirtySet
	commitState
	interruptedTransfer
	// isWaiting is set if the last task was taskNone, and isUrgent if it was an urgent chunk.
	isWaiting, isUrgent bool
	// isLagging diverts the group's batches to backlogs.
	isLagging bool
	fairness  exportFairness
	// endOfRIBVersion, unless 0, is the version up to which the routes precede the marker.
	endOfRIBVersion uint64
	// endOfRIBUrgentVersion, unless 0, is the later version up to which urgent changes precede it.
	endOfRIBUrgentVersion uint64
	// hasInheritedRoutes is set from a promotion until the next transfer.
	hasInheritedRoutes bool
	// isResumed is set if a promotion has resumed the stream.
	isResumed bool
	progress  transferProgress

	// Export owns these sets, and modifies them with Table.mutex held or the
	// access lock held shared. advertised holds the prefixes for which the neighbor
	// may have a route, except for buffered, and heldWithdrawals those of them whose withdrawal is held.
	advertised      bitset.Set
	buffered        bufferedRecord
	heldWithdrawals dirtySet
	// superseded holds the prefixes to omit from the first bulk batch, and
	// supersededMessages the indexes of its messages that contain them.
	superseded, supersededMessages bitset.Set
	// reportedTransferVersion is exportTask.transferVersion of the last chunk.
	reportedTransferVersion uint64

	// chunkMutex is held while a chunk changes these sets, so that other goroutines can
	// use them. It follows the access lock and precedes Table.mutex.
	chunkMutex sync.Mutex
	earlierRoutes
	presumption
	repeatState
	pendingCopy
}

// exportTask is the next step of Export for one family.
type exportTask struct {
	kind     taskKind
	priority priority
	// The remaining fields describe a chunk: the messages of batch after start, up to end.
	queuedBatch
	start, end int
	nextHop    []byte
	// preempted is the bulk batch that an urgent chunk interrupts, if there is one.
	preempted queuedBatch
	// These are copies from the adjRIBOut.
	hasStaleRoutes, hasInheritedRoutes bool
	transferVersion                    uint64
	hasAdditions                       bool
	presumedRules                      []*exportRules
}

type taskKind uint8

const (
	taskNone taskKind = iota
	taskEncode
	taskAwaitEncoder
	taskSendChunk
	taskRepeatWithdrawals
	taskSendEndOfRIB
)

// joinGroup schedules what the neighbor needs under rules and nextHop.
func (out *adjRIBOut) joinGroup(nextHop []byte, rules *exportRules) {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, hasSameNextHop := out.group, bytes.Equal(out.nextHop, nextHop)
	switch {
	case previous == nil:
		out.beginConnection(rules)
		// The transfer covers the earlier changes, for which the group's other members may wait through many commits.
		out.progress.watermark.Sequence, out.progress.watermark.Revision = t.position.sequence, t.revision
	case previous.rules.key == rules.key && hasSameNextHop:
		return
	default:
		out.progress.hasEarlierRules = true
		out.enterGroup(rules)
	}
	out.nextHop, out.progress.exportHash = nextHop, hashExport(rules.key, nextHop)
	if previous != nil && hasSameNextHop {
		out.scheduleComparison(previous.rules)
	} else {
		out.scheduleTable()
	}
}

// The following methods need Table.mutex, unless they lock it.

// enterGroup makes the neighbor a member of the group for rules, and keeps what it has yet to be sent.
func (out *adjRIBOut) enterGroup(rules *exportRules) {
	previous, group := out.group, out.findGroup(rules)
	if previous == group {
		return
	}
	if previous != nil {
		out.abandonGroup()
		out.interruptTransfer()
	}
	out.group, group.members = group, append(group.members, out)
	if previous != nil && len(previous.filters) > 0 {
		out.releaseFilteredPrefixes()
	}
	for priority := range priorityCount { // The new group may have some of the same prefixes pending.
		if out.backlogs[priority].Len() > 0 {
			ids := out.backlogs[priority].ToSparse()
			out.leaveToGroup(priority, &ids)
		}
	}
	out.wake.Notify()
}

// abandonGroup leaves the group, and moves everything pending to the backlogs.
func (out *adjRIBOut) abandonGroup() {
	for priority := range priorityCount {
		pending := &out.group.pending[priority]
		out.backlogs[priority].addDirtySet(pending)
		out.spillQueue(priority, 0)
	}
	out.leaveGroup()
}

func (out *adjRIBOut) leaveGroup() {
	group := out.group
	group.members = slices.DeleteFunc(group.members, func(member *adjRIBOut) bool { return member == out })
	if len(group.members) == 0 {
		delete(out.table.groups, group.id)
	}
	out.group, out.queues = nil, [priorityCount][]queuedBatch{}
}

// beginTransfer returns the position from which the prefixes of a new transfer are dirty.
func (out *adjRIBOut) beginTransfer() exportPosition {
	position := &out.table.position
	since := *position
	position.version++
	out.progress.transferVersion, out.hasInheritedRoutes = position.version, false
	out.wake.Notify()
	return since
}

func (out *adjRIBOut) scheduleTable() {
	t, since := out.table, out.beginTransfer()
	var current bitset.Set
	current.AddSet(&t.present)
	if t.outdated.Len() > 0 {
		current.RemoveSet(&t.outdated)
		out.postponePrefixes(priorityBulk, since).AddSet(&t.outdated)
		// The first pass of a promotion delays every stream.
		if t.outdated.Len() <= maxExpeditedCount && (!t.isSuspended || !out.isResumed) {
			t.locRIB.ExpediteSelection(t.outdated.All())
		}
	}
	// The group's pending prefixes are dirty from before the transfer, and are part of it. Those
	// that an earlier transfer has left in the backlog stay there, because End-of-RIB follows them.
	for priority := range priorityCount {
		current.RemoveSet(&out.group.pending[priority].Set)
	}
	out.backlogs[priorityBulk].extend(since).AddSet(&current)
	out.scheduleOriginatedDefault(since)
}

// spillQueue moves the pending prefixes of a queue, from the index start on, to its backlog.
func (out *adjRIBOut) spillQueue(priority priority, start int) {
	queue := out.queues[priority]
	for _, queued := range queue[start:] {
		backlog, batch := out.backlogs[priority].extend(queued.since), queued.batch
		if queued.takenCount == 0 {
			backlog.AddSparse(&batch.prefixes)
		} else {
			backlog.AddAll(batch.ids[batch.messages[queued.takenCount].idEnd:])
		}
	}
	out.queues[priority] = slices.Delete(queue, start, len(queue))
}

func (out *adjRIBOut) enqueue(priority priority, queued queuedBatch) {
	queue, limits := append(out.queues[priority], queued), &out.table.exporter.Limits
	out.queues[priority] = queue
	if out.isFinishingTransfer(priority) && !queued.isFromBacklog {
		out.spillQueue(priority, len(queue)-1)
		return
	}
	lagLimit := int64(limits.MinLagSize + limits.LagSizePerPrefix*out.table.present.Len())
	if out.isLagging || queued.batch.startByteCount-queue[0].batch.startByteCount > lagLimit {
		// A batch that has begun is finished, so that each of its prefixes gets a turn.
		out.isLagging = true
		keptCount := 0
		if !out.isAbsent {
			keptCount = countLeadingExpress(queue[:len(queue)-1])
		}
		out.spillQueue(priority, keptCount+min(queue[keptCount].takenCount, 1))
	}
}

// supersede cancels the bulk changes of prefixes, which an urgent batch contains.
// overlaps caches the intersections for the other members.
func (out *adjRIBOut) supersede(prefixes *bitset.Sparse, overlaps map[*exportBatch]*batchOverlap) {
	out.backlogs[priorityBulk].RemoveSparse(prefixes)
	out.supersedeQueued(prefixes, overlaps)
}

// supersedeQueued is supersede for the queued batches alone, whose routes may be older.
func (out *adjRIBOut) supersedeQueued(prefixes *bitset.Sparse, overlaps map[*exportBatch]*batchOverlap) {
	for index := range out.queues[priorityBulk] {
		queued := &out.queues[priorityBulk][index]
		overlap, isCached := overlaps[queued.batch]
		if !isCached {
			overlap = queued.batch.findOverlap(prefixes)
			overlaps[queued.batch] = overlap
		}
		if overlap != nil {
			queued.superseded = append(queued.superseded, overlap)
		}
	}
}

// scheduleEndOfRIB orders the marker behind everything published so far.
func (out *adjRIBOut) scheduleEndOfRIB() {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !out.progress.watermark.IsEndOfRIBSent {
		out.endOfRIBVersion = t.position.version
		out.wake.Notify()
	}
}

// getSentPosition returns a position up to which every change has been in a
// finished task. It ignores the held withdrawals and the routes under replaced rules.
func (out *adjRIBOut) getSentPosition() exportPosition {
	position := out.table.outdatedRoutes.limitPosition(out.table.position)
	for priority := range priorityCount {
		position = out.limitPositionByPriority(position, priority)
	}
	if out.current.batch != nil {
		position = position.getEarlier(out.current.since)
	}
	return position
}

// limitPositionByPriority returns position, or an earlier one that precedes every pending change of priority.
func (out *adjRIBOut) limitPositionByPriority(position exportPosition, priority priority) exportPosition {
	position = out.backlogs[priority].limitPosition(out.group.pending[priority].limitPosition(position))
	position = out.postponed[priority].limitPosition(position)
	for index := range out.queues[priority] {
		position = position.getEarlier(out.queues[priority][index].since)
	}
	return position
}

// isEndOfRIBDue waits for the routes up to endOfRIBVersion, and then for the urgent
// changes so far, because those may have superseded some of them.
func (out *adjRIBOut) isEndOfRIBDue() bool {
	if out.endOfRIBVersion == 0 || out.getSentPosition().version < out.endOfRIBVersion {
		out.endOfRIBUrgentVersion = 0 // A postponed prefix can rejoin those routes.
		return false
	}
	position := out.table.position
	out.endOfRIBUrgentVersion = cmp.Or(out.endOfRIBUrgentVersion, position.version)
	return !out.hasWork(priorityUrgent) || out.limitPositionByPriority(position, priorityUrgent).version > out.endOfRIBUrgentVersion
}

// takeTask finishes the previous task and returns the next. A chunk has about size bytes.
func (out *adjRIBOut) takeTask(size int) (task exportTask) {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer func() {
		out.isWaiting, out.isUrgent = task.kind == taskNone, task.kind == taskSendChunk && task.priority == priorityUrgent
	}()
	out.current, out.isLagging = queuedBatch{}, false
	if out.group == nil || t.isSuspended {
		return exportTask{}
	}
	out.continueTransfer()
	out.endFinishedPresumption()
	if out.heldWithdrawals.Len() > 0 && !t.hold.isActive {
		out.releaseWithdrawals()
	}
	if out.isEndOfRIBDue() {
		out.endOfRIBVersion, out.endOfRIBUrgentVersion = 0, 0
		out.endStaleRoutes()
		return exportTask{kind: taskSendEndOfRIB}
	}
	if out.takeRepeatTurn() {
		return exportTask{kind: taskRepeatWithdrawals}
	}
	now := time.Now()
	priority := out.choosePriority(now)
	out.limitBacklogWait(priority, now)
	switch {
	case len(out.queues[priority]) > 0:
		return out.takeChunk(priority, size)
	case out.chooseDirtySet(priority) != nil:
		return exportTask{kind: taskEncode, priority: priority}
	}
	if !out.awaitsReselection {
		out.backlogs = [priorityCount]dirtySet{}
	}
	return exportTask{}
}

func (out *adjRIBOut) hasUrgentTask() bool {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return out.group != nil && (out.isUrgent || out.hasWork(priorityUrgent))
}

// releaseWithdrawals makes the held prefixes dirty, because they may have a route
// by now. It leaves out those that a bulk change will send anyway.
func (out *adjRIBOut) releaseWithdrawals() {
	out.heldWithdrawals.RemoveSet(&out.group.pending[priorityBulk].Set)
	for _, queued := range out.queues[priorityBulk] {
		isReadAfterRelease := !queued.batch.holdsWithdrawals && queued.batch.holdRequestCount == out.table.hold.requestCount
		if isReadAfterRelease {
			out.heldWithdrawals.RemoveSparse(&queued.batch.prefixes)
		}
	}
	out.backlogs[priorityUrgent].addDirtySet(&out.heldWithdrawals)
	out.heldWithdrawals = dirtySet{}
}

func (out *adjRIBOut) takeChunk(priority priority, size int) exportTask {
	queued := &out.queues[priority][0]
	if !queued.batch.isEncoded() {
		return exportTask{kind: taskAwaitEncoder, queuedBatch: *queued}
	}
	task := exportTask{
		kind: taskSendChunk, queuedBatch: *queued, priority: priority, nextHop: out.nextHop,
		start: queued.takenCount, end: queued.batch.findChunkEnd(queued.takenCount, size),
		hasStaleRoutes: out.hasStaleRoutes, hasInheritedRoutes: out.hasInheritedRoutes, transferVersion: out.progress.transferVersion,
		presumedRules: out.presumedRules, hasAdditions: len(out.sharedAdditions)+out.additions.Len() > 0,
	}
	if bulk := out.queues[priorityBulk]; priority == priorityUrgent && len(bulk) > 0 && bulk[0].takenCount > 0 {
		task.preempted = bulk[0]
	}
	out.fairness.chargeChunk(&task)
	out.recordTransferred(&task)
	out.current, queued.takenCount, queued.superseded = *queued, task.end, nil
	if task.end == len(queued.batch.messages)-1 {
		out.queues[priority] = slices.Delete(out.queues[priority], 0, 1)
	}
	return task
}

// chooseDirtySet returns nil if nothing of priority awaits a batch.
func (out *adjRIBOut) chooseDirtySet(priority priority) *dirtySet {
	own, shared := &out.backlogs[priority], &out.group.pending[priority]
	switch {
	case priority == priorityBulk && out.awaitsReselection:
	case own.Len() > 0 && (shared.Len() == 0 || out.fairness.prefersBacklog[priority] || out.isFinishingTransfer(priority)):
		return own
	case shared.Len() > 0:
		return shared
	}
	return nil
}

// claimBatch gives encoder the member's next batch, and queues it for every member
// that needs it. It reports false if another member has done that meanwhile.
func (out *adjRIBOut) claimBatch(encoder *encoder, priority priority) bool {
	if out.group == nil || len(out.queues[priority]) > 0 || !out.hasWork(priority) {
		return false
	}
	dirty := out.chooseDirtySet(priority)
	out.isLagging, out.fairness.prefersBacklog[priority] = false, dirty == &out.group.pending[priority]
	// The member's own claims alternate, so the time that it takes to encode one is no wait for faster members.
	out.fairness.backlogWaitStarts[priority] = time.Time{}
	out.table.newBatch(dirty, encoder)
	out.group.distributeBatch(encoder, priority, dirty)
	return true
}

// isIdle reports whether the member waits for its group's next batch of priority.
func (out *adjRIBOut) isIdle(priority priority) bool {
	return out.isWaiting && !slices.ContainsFunc(out.queues[priority], func(queued queuedBatch) bool { return !queued.batch.isExpress })
}

// findUnneededPrefixes reports whether the member shares batch, which is from another member's
// backlog. The backlogs of one transfer differ by the urgent changes of each, so it may omit a few of a bulk batch.
func (out *adjRIBOut) findUnneededPrefixes(batch *exportBatch, priority priority) (unneeded bitset.Sparse, isShared bool) {
	const minPrefixCountPerUnneeded = 8
	backlog, maxCount := &out.backlogs[priority], 0
	if priority == priorityBulk {
		maxCount = batch.prefixCount / minPrefixCountPerUnneeded
	}
	if out.isLagging || backlog.Len() < batch.prefixCount-maxCount || !backlog.HasAll(&batch.outdated) {
		return unneeded, false
	}
	if out.isFinishingTransfer(priority) {
		_, isShared = out.untransferred.FindMissing(&batch.prefixes, maxCount)
		if !isShared {
			return unneeded, false
		}
	}
	return backlog.FindMissing(&batch.prefixes, maxCount)
}
