package export

import (
	"slices"
	"time"
)

// restartTransferWeight is the number of bulk bytes for each urgent one while the neighbor
// holds stale routes. Delayed urgent changes coalesce, whereas a late transfer loses routes.
const restartTransferWeight = 3

// BulkCreditTimeout ends the credit of bulk output that is too slow to use it, as on a
// contended CPU. That output first gets as many chunks as its weight.
const BulkCreditTimeout = 500 * time.Millisecond

// exportFairness keeps any kind of change from starving another in the output to one
// neighbor. The first kind of each pair has strict precedence for Limits.MaxPrecedenceTime.
type exportFairness struct {
	// urgentTime rises while urgent changes are pending and falls otherwise, between 0 and
	// MaxPrecedenceTime. hadUrgentWork tells which it has done since lastTime.
	urgentTime    time.Duration
	lastTime      time.Time
	hadUrgentWork bool
	// isOverloaded is set from when urgentTime reaches its limit until it is 0 again.
	isOverloaded bool
	// bulkCredit is the number of bytes that bulk output may send before the next urgent chunk.
	bulkCredit int
	// urgentWaitStart is when that credit first delayed the next urgent chunk, or zero.
	urgentWaitStart time.Time
	// reservedChunkCount is the number of bulk chunks that precede the timeout of the credit.
	reservedChunkCount int
	// backlogWaitStarts holds the time since which the group's batches have displaced each backlog, or zero.
	backlogWaitStarts [priorityCount]time.Time
	// prefersBacklog alternates between the member's sets and those of its group.
	prefersBacklog [priorityCount]bool
}

// The following methods need Table.mutex.

func (out *adjRIBOut) hasWork(priority priority) bool {
	return len(out.queues[priority]) > 0 || out.chooseDirtySet(priority) != nil
}

// choosePriority returns the priority of the next task. Once urgent changes alone
// exceed the reader's rate, the two priorities share the output.
func (out *adjRIBOut) choosePriority(now time.Time) priority {
	f, limit := &out.fairness, out.table.exporter.Limits.MaxPrecedenceTime
	if elapsed := min(now.Sub(f.lastTime), limit); f.hadUrgentWork {
		f.urgentTime = min(f.urgentTime+elapsed, limit)
	} else {
		f.urgentTime = max(f.urgentTime-elapsed, 0)
	}
	f.lastTime, f.hadUrgentWork = now, out.hasWork(priorityUrgent)
	f.isOverloaded = f.urgentTime == limit || f.isOverloaded && f.urgentTime > 0
	if !f.isOverloaded || !out.hasWork(priorityBulk) {
		f.bulkCredit = 0
	} else if !f.hadUrgentWork {
		f.bulkCredit = max(f.bulkCredit, 0)
	}
	f.expireBulkCredit(now)
	if f.hadUrgentWork && (f.bulkCredit <= 0 || !out.spillOlderUrgentBatches()) {
		return priorityUrgent
	}
	return priorityBulk
}

func (f *exportFairness) expireBulkCredit(now time.Time) {
	switch {
	case !f.hadUrgentWork || f.bulkCredit <= 0:
		f.urgentWaitStart = time.Time{}
	case f.urgentWaitStart.IsZero():
		f.urgentWaitStart = now
	case f.reservedChunkCount == 0 && now.Sub(f.urgentWaitStart) >= BulkCreditTimeout:
		f.bulkCredit, f.urgentWaitStart = 0, time.Time{}
	}
}

// spillOlderUrgentBatches reports whether the next bulk chunk may be sent. It must not preempt
// an urgent batch that was read before it, which would then restore older routes.
func (out *adjRIBOut) spillOlderUrgentBatches() bool {
	urgent, bulk := out.queues[priorityUrgent], out.queues[priorityBulk]
	isOlder := func(queued queuedBatch) bool {
		return len(bulk) == 0 || queued.batch.readIndex < bulk[0].batch.readIndex
	}
	if !slices.ContainsFunc(urgent, isOlder) {
		return true
	}
	if urgent[0].takenCount > 0 || urgent[0].batch.isExpress {
		return false
	}
	out.spillQueue(priorityUrgent, 0)
	return true
}

// limitBacklogWait merges the queue into the backlog if faster members have kept it
// filled for too long. A backlog is encoded only when the queue is empty.
func (out *adjRIBOut) limitBacklogWait(priority priority, now time.Time) {
	start, queue := &out.fairness.backlogWaitStarts[priority], out.queues[priority]
	switch {
	case out.backlogs[priority].Len() == 0 || len(queue) > 0 && queue[0].isFromBacklog:
		*start = time.Time{}
	case start.IsZero():
		*start = now
	case len(queue) > 0 && queue[0].batch.isExpress && !queue[len(queue)-1].batch.isExpress: // A spill would undo its precedence.
	case len(queue) > 0 && queue[0].takenCount == 0 && now.Sub(*start) > out.table.exporter.Limits.MaxPrecedenceTime:
		out.spillQueue(priority, 0)
		out.fairness.prefersBacklog[priority] = true
	}
}

func (f *exportFairness) chargeChunk(task *exportTask) {
	byteCount := task.batch.getOutputOffset(task.end) - task.batch.getOutputOffset(task.start)
	switch {
	case task.priority == priorityBulk:
		f.bulkCredit, f.reservedChunkCount = f.bulkCredit-byteCount, max(f.reservedChunkCount-1, 0)
	case task.hasStaleRoutes:
		f.bulkCredit, f.reservedChunkCount = f.bulkCredit+restartTransferWeight*byteCount, restartTransferWeight
	default:
		f.bulkCredit, f.reservedChunkCount = f.bulkCredit+byteCount, 1
	}
}
