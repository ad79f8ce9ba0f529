package export

import (
	"cmp"
	"context"
	"slices"
)

// encodeRequest is a stream's need for an encode slot in one family.
type encodeRequest struct {
	// ticket is 0 unless the family's last task has found no free slot.
	ticket   uint64
	priority priority
}

// runEncodeTask encodes a batch if a slot is free. Otherwise it requests one, and does the urgent work
// that needs none. It reports whether it has done anything.
func (x *streamExporter) runEncodeTask(out *adjRIBOut, priority priority) (hasProgressed bool, err error) {
	slots, request := &x.stream.exporter.EncodeSlots, &x.encodeRequests[out.table.family]
	request.priority = priority
	if slots.TryAcquire() {
		return true, x.encodeInSlot(out)
	}
	if request.ticket == 0 {
		request.ticket = slots.TakeTicket()
	}
	if x.writer == nil {
		return false, nil
	}
	task := out.takeUrgentChunk(x.writeSize)
	if task.kind == taskNone {
		err = out.table.encodeNextBatch(func(e *encoder) bool {
			hasProgressed = out.claimWithdrawals(e)
			return hasProgressed
		})
		if err != nil {
			return hasProgressed, err
		}
		// Another member may have claimed them meanwhile. While bulk output has credit, the next task would spill that batch.
		task = out.takeUrgentChunk(x.writeSize)
	}
	return hasProgressed || task.kind != taskNone, x.runTask(out, &task)
}

// encodeInSlot releases the caller's slot. The request keeps its ticket if the stream got another batch meanwhile.
func (x *streamExporter) encodeInSlot(out *adjRIBOut) error {
	defer x.stream.exporter.EncodeSlots.Release()
	request := &x.encodeRequests[out.table.family]
	return out.table.encodeNextBatch(func(e *encoder) bool {
		isClaimed := out.claimBatch(e, request.priority)
		if isClaimed {
			request.ticket = 0
		}
		return isClaimed
	})
}

// waitForEncodeSlot serves the oldest request of blocked. A stream that hasProgressed waits only if it is
// next, and any other until it is woken, so the encoding of other streams delays nothing that is ready to send.
func (x *streamExporter) waitForEncodeSlot(ctx context.Context, blocked []*adjRIBOut, hasProgressed bool) error {
	getTicket := func(out *adjRIBOut) uint64 { return x.encodeRequests[out.table.family].ticket }
	out := slices.MinFunc(blocked, func(a, b *adjRIBOut) int { return cmp.Compare(getTicket(a), getTicket(b)) })
	slots := &x.stream.exporter.EncodeSlots
	if hasProgressed && !slots.IsNext(getTicket(out)) {
		return nil
	}
	if err := x.flush(); err != nil {
		return err
	}
	if !slots.Acquire(getTicket(out), x.stream.wake, ctx.Done()) {
		return nil
	}
	return x.encodeInSlot(out)
}

// takeUrgentChunk replaces a taskEncode. It returns taskNone unless an urgent batch is queued.
// The member must wait for one that is still being encoded, because the end of that wakes nobody.
func (out *adjRIBOut) takeUrgentChunk(size int) exportTask {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(out.queues[priorityUrgent]) == 0 || t.isSuspended {
		return exportTask{}
	}
	out.isUrgent = true
	return out.takeChunk(priorityUrgent, size)
}

// claimWithdrawals is claimBatch for the urgent prefixes that have no route, which cost no encoding.
func (out *adjRIBOut) claimWithdrawals(encoder *encoder) bool {
	t := out.table
	if out.group == nil || len(out.queues[priorityUrgent]) > 0 || t.isSuspended {
		return false
	}
	for _, dirty := range []*dirtySet{&out.backlogs[priorityUrgent], &out.group.pending[priorityUrgent]} {
		if dirty.hasNoWithdrawals {
			continue
		}
		dirty.hasNoWithdrawals = true
		encoder.ids = slices.DeleteFunc(dirty.AppendDifference(encoder.ids[:0], &t.present), t.outdated.Has)
		if len(encoder.ids) > 0 {
			out.isLagging = false
			t.readBatch(encoder)
			out.group.distributeBatch(encoder, priorityUrgent, dirty)
			return true
		}
	}
	return false
}
