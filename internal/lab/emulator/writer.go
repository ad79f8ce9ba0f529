package emulator

import (
	"math"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// writeSize is the size at which a writer stops filling its buffer.
	writeSize = 128 << 10
	// transferBufferSize also holds the unit by which a transfer exceeds writeSize.
	transferBufferSize = writeSize + 32<<10
	// pacingInterval is the time between the writes of a rate-limited transfer.
	pacingInterval = 10 * time.Millisecond
	// idleTimeout is how long a writer with no pending deadline sleeps.
	idleTimeout = time.Hour
)

var writeBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, bgp.MaxMessageLength)) }}

// writer sends the messages of an established session. Changes go ahead of the
// table transfer but take at most half of a write, so that a router that reads
// more slowly than the churn still gets the table. Every change is sent, in
// order, so a route's latest state is always the last on the wire.
type writer struct {
	speaker *Speaker
	session *connection
	wakeups wait.Signal

	// adjRIBOut.mutex guards these fields.
	transfers           [route.FamilyCount]*workload.Transfer
	queue               []workload.Change
	bufferedChangeCount int
	// preamble holds messages that go ahead of everything else.
	preamble []byte

	// Only the writer's goroutine uses the remaining fields.
	// echoed holds the received prefixes that remain to be sent back.
	echoed                         workload.Bitset
	pendingTables, pendingEndOfRIB route.FamilySet
	// bufferedEvents are logged once the buffer is written.
	bufferedEvents            []Event
	lastTransferAt            int64
	isTableSent               bool
	keepaliveAt, nextTransfer time.Time
}

// newWriter requires Speaker.mutex.
func (s *Speaker) newWriter(session *connection) *writer {
	created := &writer{speaker: s, session: session, pendingTables: session.families, wakeups: wait.NewSignal()}
	behavior := s.GetBehavior()
	created.preamble = buildFaultyUpdates(&s.config, behavior)
	if behavior.EchoRoutes {
		created.echoed = slices.Clone(s.received.held)
	}
	if session.localOpen.GracefulRestart.Present {
		created.pendingEndOfRIB = session.families
	}
	s.announced.attach(created)
	return created
}

// enqueue requires adjRIBOut.mutex.
func (w *writer) enqueue(family route.Family, change workload.Change) {
	if w.transfers[family] != nil {
		w.transfers[family].Invalidate(change.Index)
	}
	if w.session.families[family] {
		w.queue = append(w.queue, change)
	}
}

// dequeueChanges removes the first count elements of queue. It keeps the
// capacity of a small queue that becomes empty, so that the next append does not allocate.
func dequeueChanges(queue []workload.Change, count int) []workload.Change {
	if count == len(queue) && cap(queue) <= maxChurnBatch {
		return queue[:0]
	}
	return queue[count:]
}

// run returns when the session ends. A write error is left for the reader to
// report, since a NOTIFICATION may precede it.
func (w *writer) run() {
	timer := time.NewTimer(idleTimeout)
	defer timer.Stop()
	for {
		behavior := w.speaker.behavior.Load()
		timeout := idleTimeout
		if !behavior.LinkCut {
			size, err := w.writeOnce(behavior)
			if err != nil {
				return
			}
			if size > 0 {
				continue
			}
			timeout = w.getTimeout()
		}
		timer.Reset(timeout)
		select {
		case <-w.wakeups:
		case <-behavior.replaced:
		case <-timer.C:
		case <-w.session.context.Done():
			return
		}
	}
}

func (w *writer) getTimeout() time.Duration {
	timeout := idleTimeout
	for _, deadline := range []time.Time{w.keepaliveAt, w.nextTransfer} {
		if !deadline.IsZero() {
			timeout = min(timeout, time.Until(deadline))
		}
	}
	return timeout
}

func (w *writer) writeOnce(behavior *behaviorState) (size int, err error) {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	var isTableEncoded bool
	*buffer, isTableEncoded = w.fillBuffer((*buffer)[:0], &behavior.Behavior)
	if size = len(*buffer); size > 0 {
		if err := w.writeMessages(*buffer, behavior); err != nil {
			return size, err
		}
		w.speaker.sentBytes.Add(int64(size))
	}
	for _, event := range w.bufferedEvents {
		w.speaker.lockAndLogEvent(event)
	}
	w.bufferedEvents = nil
	if isTableEncoded && !w.isTableSent {
		w.isTableSent = true
		w.speaker.mutex.Lock()
		w.session.tableSentAt = time.Now()
		w.speaker.updateWatch()
		w.speaker.mutex.Unlock()
	}
	return size, nil
}

// writeMessages pauses in the middle of the last message if that is an UPDATE and the behavior splits them.
func (w *writer) writeMessages(messages []byte, behavior *behaviorState) error {
	last := messages
	for behavior.SplitUpdates > 0 && bgp.GetMessageLength(last) < len(last) {
		last = last[bgp.GetMessageLength(last):]
	}
	if behavior.SplitUpdates == 0 || bgp.GetMessageType(last) != bgp.TypeUpdate {
		return w.session.write(messages, len(messages))
	}
	if err := w.session.write(messages, len(messages)-len(last)/2); err != nil {
		return err
	}
	behavior.pause(w.session.context, behavior.SplitUpdates)
	return w.session.write(nil, 0)
}

func (w *writer) fillBuffer(buffer []byte, behavior *Behavior) (filled []byte, isTableEncoded bool) {
	if !w.isTableSent {
		encodingSlots.acquire()
		defer encodingSlots.release()
	}
	announced := w.speaker.announced
	announced.mutex.Lock()
	defer announced.mutex.Unlock()
	if announced.writer != w {
		return buffer, false
	}
	now := time.Now()
	if interval := w.session.getHoldTime() / 3; interval > 0 && !now.Before(w.keepaliveAt) {
		buffer, w.keepaliveAt = bgp.AppendKeepalive(buffer), now.Add(interval)
	}
	buffer, w.preamble = append(buffer, w.preamble...), nil
	if buffer = w.appendEchoedRoutes(buffer); w.echoed != nil {
		return buffer, false
	}
	for w.bufferedChangeCount = 0; w.bufferedChangeCount < len(w.queue) && len(buffer) < writeSize/2; w.bufferedChangeCount++ {
		change := w.queue[w.bufferedChangeCount]
		buffer = announced.table.AppendRoute(buffer, change.Index, change.Variant)
	}
	w.queue = dequeueChanges(w.queue, w.bufferedChangeCount)
	// Every change before completeUntil has been encoded.
	completeUntil := now.UnixNano()
	if len(w.queue) > 0 {
		completeUntil = w.queue[0].Time
	}
	for _, family := range route.Families {
		if w.transfers[family] != nil {
			w.lastTransferAt = now.UnixNano()
			return w.appendTransfer(buffer, family, behavior.RoutesPerSecond, now), false
		}
		if len(w.queue) > 0 && completeUntil <= w.lastTransferAt {
			return buffer, false
		}
		if w.pendingTables[family] {
			w.pendingTables[family] = false
			w.bufferedEvents = append(w.bufferedEvents, Event{Time: completeUntil, Kind: TableSent, Family: family})
		}
		if w.pendingEndOfRIB[family] && !behavior.OmitEndOfRIB {
			buffer, w.pendingEndOfRIB[family] = bgp.AppendEndOfRIB(buffer, family), false
			w.bufferedEvents = append(w.bufferedEvents, Event{Time: completeUntil, Kind: EndOfRIBSent, Family: family})
		}
	}
	w.nextTransfer = time.Time{}
	return buffer, true
}

// appendTransfer appends the next piece of a transfer if the rate allows it, and sets nextTransfer.
func (w *writer) appendTransfer(buffer []byte, family route.Family, routesPerSecond int, now time.Time) []byte {
	transfer, initialSize := w.transfers[family], len(buffer)
	switch {
	case routesPerSecond == 0:
		// Growing by appends would allocate five times the final size.
		buffer = slices.Grow(buffer, max(transferBufferSize-len(buffer), 0))
		buffer, _ = transfer.Append(buffer, writeSize, math.MaxInt)
		w.nextTransfer = now
	case !now.Before(w.nextTransfer):
		var routeCount int
		buffer, routeCount = transfer.Append(buffer, writeSize, 1+int(float64(routesPerSecond)*pacingInterval.Seconds()))
		// Time lost to a blocked socket is not made up for by a burst.
		if now.Sub(w.nextTransfer) > 10*pacingInterval {
			w.nextTransfer = now
		}
		w.nextTransfer = w.nextTransfer.Add(time.Duration(routeCount) * time.Second / time.Duration(routesPerSecond))
	}
	w.speaker.tableBytes.Add(int64(len(buffer) - initialSize))
	if !transfer.IsDone() {
		return buffer
	}
	w.transfers[family] = nil
	if announced := w.speaker.announced; w.pendingTables[family] {
		// With the time of lastTransferAt, these changes precede End-of-RIB.
		announced.applyAt(w.lastTransferAt, announced.finalChanges[family])
		announced.finalChanges[family] = nil
	}
	return buffer
}
