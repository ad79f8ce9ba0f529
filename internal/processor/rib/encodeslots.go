package rib

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// encodeSlots limits the streams that encode at one time. They are served in the order of their tickets.
// A stream keeps its ticket when it stops waiting to send something, so it loses no turn.
type encodeSlots struct {
	lastTicket atomic.Uint64

	mutex     sync.Mutex
	freeCount int
	// waiters is in ascending order of ticket, and empty unless freeCount is 0.
	waiters []*slotWaiter
}

type slotWaiter struct {
	ticket uint64
	// granted is closed once the waiter has a slot.
	granted chan struct{}
}

func (s *encodeSlots) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFree := s.freeCount > 0
	s.freeCount -= countTrue(isFree)
	return isFree
}

// isNext reports whether no waiter precedes ticket.
func (s *encodeSlots) isNext(ticket uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters) == 0 || ticket < s.waiters[0].ticket
}

// acquire reports false, without a slot, if it receives from wake or done first.
func (s *encodeSlots) acquire(ticket uint64, wake, done <-chan struct{}) bool {
	waiter := &slotWaiter{ticket: ticket, granted: make(chan struct{})}
	s.update(func() {
		index, _ := slices.BinarySearchFunc(s.waiters, ticket, func(other *slotWaiter, ticket uint64) int { return cmp.Compare(other.ticket, ticket) })
		s.waiters = slices.Insert(s.waiters, index, waiter)
	})
	select {
	case <-waiter.granted:
		return true
	case <-wake:
	case <-done:
	}
	isGranted := true
	s.update(func() {
		if index := slices.Index(s.waiters, waiter); index >= 0 {
			s.waiters, isGranted = slices.Delete(s.waiters, index, index+1), false
		}
	})
	return isGranted
}

func (s *encodeSlots) release() { s.update(func() { s.freeCount++ }) }

// update calls change with the mutex held, and gives the free slots to the first waiters.
func (s *encodeSlots) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for change(); s.freeCount > 0 && len(s.waiters) > 0; s.freeCount-- {
		close(s.waiters[0].granted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}

// encodeRequest is a stream's need for an encode slot in one family.
type encodeRequest struct {
	// ticket is 0 unless the family's last task has found no free slot.
	ticket   uint64
	priority priority
}

// runEncodeTask encodes a batch if a slot is free. Otherwise it requests one, and does the urgent work
// that needs none. It reports whether it has done anything.
func (x *streamExporter) runEncodeTask(out *adjRIBOut, priority priority) (hasProgressed bool, err error) {
	slots, request := &x.stream.rib.exporter.encodeSlots, &x.encodeRequests[out.table.family]
	if request.priority = priority; slots.tryAcquire() {
		return true, x.encodeInSlot(out)
	}
	if request.ticket == 0 {
		request.ticket = slots.lastTicket.Add(1)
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
		if err != nil || !hasProgressed {
			return hasProgressed, err
		}
		// While bulk output has credit, the next task would spill a batch that has not begun.
		task = out.takeUrgentChunk(x.writeSize)
	}
	return true, x.runTask(out, &task)
}

// encodeInSlot releases the caller's slot. The request keeps its ticket if the stream got another batch meanwhile.
func (x *streamExporter) encodeInSlot(out *adjRIBOut) error {
	defer x.stream.rib.exporter.encodeSlots.release()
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
	slots := &x.stream.rib.exporter.encodeSlots
	if hasProgressed && !slots.isNext(getTicket(out)) {
		return nil
	}
	if err := x.flush(); err != nil {
		return err
	}
	if !slots.acquire(getTicket(out), x.stream.wake, ctx.Done()) {
		return nil
	}
	return x.encodeInSlot(out)
}

// takeUrgentChunk replaces a taskEncode. It returns taskNone unless an encoded urgent batch is queued.
func (out *adjRIBOut) takeUrgentChunk(size int) exportTask {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if queue := out.queues[priorityUrgent]; len(queue) == 0 || !queue[0].batch.isEncoded() || e.isSuspended {
		return exportTask{}
	}
	out.isUrgent = true
	return out.takeChunk(priorityUrgent, size)
}

// claimWithdrawals is claimBatch for the urgent prefixes that have no route, which cost no encoding.
func (out *adjRIBOut) claimWithdrawals(encoder *encoder) bool {
	e := &out.table.export
	if out.group == nil || len(out.queues[priorityUrgent]) > 0 || e.isSuspended {
		return false
	}
	for _, dirty := range []*dirtySet{&out.backlogs[priorityUrgent], &out.group.pending[priorityUrgent]} {
		if dirty.hasNoWithdrawals {
			continue
		}
		dirty.hasNoWithdrawals = true
		if encoder.ids = slices.DeleteFunc(dirty.AppendDifference(encoder.ids[:0], &e.present), e.outdated.Has); len(encoder.ids) > 0 {
			out.isLagging = false
			out.table.readBatch(encoder)
			out.group.distributeBatch(encoder, priorityUrgent, dirty)
			return true
		}
	}
	return false
}
