package export

import (
	"context"
	"io"
	"sync"
	"time"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/stack"
	"nsfr/internal/platform/workload"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const maxWriteTime = 50 * time.Millisecond

// exportBuffer is the memory that a streamExporter holds only from a chunk until its write. The streams that
// wait for a lock thus hold none, and a few buffers serve all of them.
type exportBuffer struct {
	data, nlri   []byte
	withdrawnIDs []uint32
	// isPrefaulted is set once a standby has touched the pages of data.
	isPrefaulted bool
}

var exportBufferPool = sync.Pool{New: func() any {
	// The last message of a chunk may exceed its size, and a chunk may follow half a write.
	return &exportBuffer{data: make([]byte, 0, 2*DefaultLimits.MaxWriteSize)}
}}

// streamExporter is the state of one call of Export.
type streamExporter struct {
	// exportBuffer is a copy of pooledBuffer, unless that is nil.
	exportBuffer
	pooledBuffer *exportBuffer
	stream       *Stream
	// writer is nil on a standby, which only records what would be sent.
	writer    io.Writer
	writeSize int
	// writeSizeLimiter may be nil.
	writeSizeLimiter WriteSizeLimiter
	// flushTime is when data was last empty after a flush or an idle period.
	flushTime time.Time
	// updateCount is the number of messages in data.
	updateCount    uint64
	encodeRequests [route.FamilyCount]encodeRequest
	// outputSize counts the flushed bytes. Each of rotationOffsets is where adjRIBOut.written has last rotated.
	outputSize      uint64
	rotationOffsets [route.FamilyCount]uint64

	// watermarkWriter may be nil. watermarks is valid once hasWatermarks is set.
	watermarkWriter WatermarkWriter
	watermarks      [route.FamilyCount]Watermark
	hasWatermarks   bool
}

// WriteSizeLimiter is an optional interface of the writer of Stream.Export. A paced writer needs it,
// because the duration of one Write does not show its rate.
type WriteSizeLimiter interface {
	// GetMaxWriteSize returns the approximate byte count for the next Write, or 0 for no limit.
	GetMaxWriteSize() int
}

// Export writes UPDATEs to writer until ctx ends, the stream or the RIB closes,
// or a Write fails, and returns the cause. Each Write holds whole messages. A
// route is never sent to the neighbor that it came from. writer may implement
// WatermarkWriter and WriteSizeLimiter.
func (s *Stream) Export(ctx context.Context, writer io.Writer) error {
	stack.Reserve()
	x := streamExporter{stream: s, writer: writer, writeSize: s.firstWriteSize}
	x.watermarkWriter, _ = writer.(WatermarkWriter)
	x.writeSizeLimiter, _ = writer.(WriteSizeLimiter)
	for {
		if err := x.sendPending(ctx); err != nil {
			return err
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.closed:
			return ErrClosed
		case <-s.exporter.done:
			return ErrClosed
		}
	}
}

// sendPending alternates between the families until both are idle.
func (x *streamExporter) sendPending(ctx context.Context) error {
	x.flushTime = time.Now()
	defer x.stream.neighbor.Work.End()
	defer x.releaseBuffer()
	for isIdle := false; !isIdle; {
		isIdle = true
		x.stream.neighbor.Work.Begin()
		x.limitWriteSize()
		var blocked []*adjRIBOut
		for _, out := range x.stream.sent {
			task := out.takeTask(x.writeSize)
			hasProgressed, err := task.kind != taskNone, x.runTask(out, &task)
			if task.kind == taskEncode {
				hasProgressed, err = x.runEncodeTask(out, task.priority)
				if x.encodeRequests[out.table.family].ticket != 0 {
					blocked = append(blocked, out)
				}
			}
			isIdle = isIdle && !hasProgressed
			if err != nil {
				return err
			}
		}
		if len(blocked) > 0 {
			if err := x.waitForEncodeSlot(ctx, blocked, !isIdle); err != nil {
				return err
			}
			isIdle = false
		}
		// Batches that yield few UPDATEs could otherwise keep those in the buffer for as long as they last.
		if !isIdle && len(x.data) > 0 && time.Since(x.flushTime) > maxWriteTime {
			if err := x.flush(); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if x.writer == nil && x.stream.exporter.isRecordingOverdue() {
			break
		}
	}
	return x.flush()
}

// acquireBuffer precedes the encoding of routes.
func (x *streamExporter) acquireBuffer() {
	if x.pooledBuffer == nil {
		x.pooledBuffer = exportBufferPool.Get().(*exportBuffer)
		x.exportBuffer = *x.pooledBuffer
	}
	if x.writer == nil && !x.isPrefaulted { // A standby writes nothing, so its takeover would have the page faults.
		clear(x.data[len(x.data):cap(x.data)])
		x.isPrefaulted = true
	}
}

func (x *streamExporter) releaseBuffer() {
	x.data = x.data[:0]
	if x.pooledBuffer != nil {
		*x.pooledBuffer = x.exportBuffer
		exportBufferPool.Put(x.pooledBuffer)
		x.exportBuffer, x.pooledBuffer = exportBuffer{}, nil
	}
}

func (x *streamExporter) limitWriteSize() {
	if x.writeSizeLimiter == nil {
		return
	}
	if limit := x.writeSizeLimiter.GetMaxWriteSize(); limit > 0 {
		x.writeSize = min(x.writeSize, limit)
	}
}

func (x *streamExporter) runTask(out *adjRIBOut, task *exportTask) error {
	switch task.kind {
	case taskNone, taskEncode: // See runEncodeTask.
	case taskAwaitEncoder:
		<-task.batch.encoded // Encoding does no I/O, so the wait is short.
	case taskSendChunk:
		return x.sendChunk(out, task)
	case taskRepeatWithdrawals:
		return x.repeatWithdrawals(out)
	case taskSendEndOfRIB:
		x.data = bgp.AppendEndOfRIB(x.data, out.table.family)
		x.updateCount++
		out.markEndOfRIBSent()
		return x.flush()
	}
	return nil
}

func (x *streamExporter) sendChunk(out *adjRIBOut, task *exportTask) error {
	// The watermark must show a transfer before its first message.
	if out.reportedTransferVersion != task.transferVersion {
		out.reportedTransferVersion = task.transferVersion
		if err := x.flush(); err != nil {
			return err
		}
	}
	failpoint.BlockWhileEnabled("stall-export")
	workload.Spend(workload.Export, task.end-task.start)
	err := x.bufferChunk(out, task)
	if task.priority == priorityUrgent {
		x.stream.hasUrgentOutput.Store(true)
	}
	if err == nil && len(x.data) >= x.writeSize/2 {
		err = x.flush()
	}
	return err
}

func (x *streamExporter) bufferChunk(out *adjRIBOut, task *exportTask) error {
	if exporter := x.stream.exporter; len(task.batch.ids) > exporter.Limits.SmallBatchSize {
		exporter.chunkSlots[task.priority] <- struct{}{}
		defer func() { <-exporter.chunkSlots[task.priority] }()
	}
	return x.editAdjRIBOut(out, func() { x.appendChunk(out, task) })
}

// editAdjRIBOut calls edit with the right to modify the sets of out, unless the stream has ended.
func (x *streamExporter) editAdjRIBOut(out *adjRIBOut, edit func()) error {
	err := ErrClosed
	x.stream.exporter.access.RunShared(func() {
		// Reclamation does not protect the prefix IDs of a detached stream.
		if !x.stream.isClosed() {
			out.chunkMutex.Lock()
			defer out.chunkMutex.Unlock()
			if !x.stream.isDetached.Load() {
				x.acquireBuffer()
				edit()
			}
			err = nil
		}
	})
	return err
}

// omissions are the prefixes of a chunk that need no message. Either set may be nil.
type omissions struct {
	// superseded holds those that a newer batch has sent, and inherited those that
	// the previous processor has sent.
	superseded, inherited *bitset.Set
	// inheritedMessages holds the indexes of the messages that have a prefix of inherited.
	inheritedMessages *bitset.Set
}

func (o omissions) isSuperseded(id uint32) bool { return o.superseded != nil && o.superseded.Has(id) }
func (o omissions) isInherited(id uint32) bool  { return o.inherited != nil && o.inherited.Has(id) }

// appendChunk encodes the neighbor's share of a chunk, and records it in out.
func (x *streamExporter) appendChunk(out *adjRIBOut, task *exportTask) {
	isBuffered := out.prepareRecord(task)
	out.prepareEarlierRoutes(task)
	batch, omitted := task.batch, out.prepareChunk(task)
	isWhole := func(index int) bool {
		return !out.isWithdrawal(&batch.messages[index]) && (omitted.superseded == nil || !out.supersededMessages.Has(uint32(index))) &&
			(omitted.inherited == nil || !omitted.inheritedMessages.Has(uint32(index)))
	}
	x.withdrawnIDs = x.withdrawnIDs[:0]
	for index := task.start + 1; index <= task.end; index++ {
		if isWhole(index) {
			start := index - 1
			for index < task.end && isWhole(index+1) {
				index++
			}
			out.recordAnnouncements(batch.ids[batch.messages[start].idEnd:batch.messages[index].idEnd], isBuffered)
			x.appendMessages(out, task, batch.messages[start:index+1])
			continue
		}
		if isBuffered {
			out.buffered.excluded.Add(uint32(index))
		}
		if out.isWithdrawal(&batch.messages[index]) {
			x.withdrawPrefixes(out, task, batch.getMessageIDs(index), omitted)
		} else {
			x.appendPartialMessage(out, task, index, omitted)
		}
	}
	if isBuffered {
		out.finishRecord(task)
	}
	if x.writer == nil {
		out.unconfirmed.AddAll(x.withdrawnIDs)
	} else {
		out.table.index.PrefetchPrefixes(x.withdrawnIDs)
		x.appendWithdrawals(out, len(x.withdrawnIDs), func(nlri []byte, index int) []byte {
			return out.table.index.AppendNLRI(nlri, x.withdrawnIDs[index])
		})
	}
	out.advertisedCount.Store(int64(out.advertised.Len()))
}

func (out *adjRIBOut) prepareChunk(task *exportTask) (omitted omissions) {
	batch := task.batch
	if task.priority == priorityBulk {
		if task.start == 0 && out.superseded.Len() > 0 {
			out.superseded.Clear()
			out.supersededMessages.Clear()
		}
		for _, overlap := range task.superseded {
			out.superseded.AddSparse(&overlap.prefixes)
			out.supersededMessages.AddAll(overlap.getMessageIndexes())
		}
		if out.superseded.Len() > 0 {
			omitted.superseded = &out.superseded
		}
		if task.hasInheritedRoutes && batch.inherited != nil {
			omitted.inherited, omitted.inheritedMessages = batch.inherited, batch.getInheritedMessages()
		}
	}
	if task.start == 0 && len(batch.ids) <= out.table.exporter.Limits.SmallBatchSize {
		out.advertised.Prefetch(&batch.prefixes)
	}
	return omitted
}

func (out *adjRIBOut) isWithdrawal(message *batchMessage) bool {
	return message.source == route.NoSource || message.source == out.stream.neighbor.source
}

// withdrawPrefixes withdraws or holds those of ids that the neighbor may have.
func (x *streamExporter) withdrawPrefixes(out *adjRIBOut, task *exportTask, ids []uint32, omitted omissions) {
	for _, id := range ids {
		switch {
		case !out.advertised.Has(id) && !out.earlier.Has(id) || omitted.isSuperseded(id):
		case omitted.isInherited(id): // The previous processor has withdrawn it, or never sent it.
			out.advertised.Remove(id)
		case task.batch.holdsWithdrawals && !task.batch.expired.Has(id):
			out.heldWithdrawals.extend(task.since).Add(id)
		default:
			out.advertised.Remove(id)
			out.heldWithdrawals.Remove(id)
			out.earlier.Remove(id)
			x.withdrawnIDs = append(x.withdrawnIDs, id)
		}
	}
}

func (out *adjRIBOut) recordAnnouncements(ids []uint32, isBuffered bool) {
	if !isBuffered {
		out.advertised.AddAll(ids)
	}
	for index := 0; index < len(ids) && out.heldWithdrawals.Len() > 0; index++ {
		out.heldWithdrawals.Remove(ids[index])
	}
}

// appendMessages copies messages, after the first, and patches their next hop.
func (x *streamExporter) appendMessages(out *adjRIBOut, task *exportTask, messages []batchMessage) {
	if x.writer == nil {
		return
	}
	first, last := &messages[0], &messages[len(messages)-1]
	offset := len(x.data) - int(first.dataEnd) + bgp.GetNextHopOffset(out.table.family)
	x.data = append(x.data, task.batch.data[first.dataEnd:last.dataEnd]...)
	x.updateCount += uint64(len(messages) - 1)
	for index := range messages[1:] {
		switch field := x.data[offset+int(messages[index].dataEnd):]; {
		case !messages[index+1].needsNextHop:
		case len(task.nextHop) == 4: // A fixed size compiles to one store.
			*(*[4]byte)(field) = [4]byte(task.nextHop)
		default:
			copy(field, task.nextHop)
		}
	}
}

// appendPartialMessage encodes the message at index again without the omitted prefixes.
func (x *streamExporter) appendPartialMessage(out *adjRIBOut, task *exportTask, index int, omitted omissions) {
	batch, family := task.batch, out.table.family
	previous, message := &batch.messages[index-1], &batch.messages[index]
	nextHop, block, nlri := splitAnnouncement(family, batch.data[previous.dataEnd:message.dataEnd], int(message.nlriSize))
	if message.needsNextHop {
		nextHop = task.nextHop
	}
	x.nlri = x.nlri[:0]
	for position := previous.idEnd; position < message.idEnd; position++ {
		size := bgp.GetPrefixSize(nlri[0])
		if id := batch.ids[position]; !omitted.isSuperseded(id) {
			out.recordAnnouncements(batch.ids[position:position+1], false)
			if !omitted.isInherited(id) {
				x.nlri = append(x.nlri, nlri[:size]...)
			}
		}
		nlri = nlri[size:]
	}
	if len(x.nlri) > 0 && x.writer != nil {
		x.data = bgp.AppendAnnouncement(x.data, family, nextHop, block, x.nlri)
		x.updateCount++
	}
}

// splitAnnouncement returns the arguments from which bgp.AppendAnnouncement made message.
func splitAnnouncement(family route.Family, message []byte, nlriSize int) (nextHop, block, nlri []byte) {
	offset := bgp.GetNextHopOffset(family)
	nextHop = message[offset:][:message[offset-1]]
	rest := message[bgp.GetAnnouncementOverheadFor(family, nextHop):]
	if family == route.IPv4 {
		return nextHop, rest[:len(rest)-nlriSize], rest[len(rest)-nlriSize:]
	}
	return nextHop, rest[nlriSize:], rest[:nlriSize]
}

// appendWithdrawals encodes count prefixes, of which appendPrefix appends the one at index.
func (x *streamExporter) appendWithdrawals(out *adjRIBOut, count int, appendPrefix func(nlri []byte, index int) []byte) {
	family := out.table.family
	capacity := x.stream.parameters.MaxMessageSize - bgp.GetWithdrawalOverhead(family) - bgp.GetPrefixSize(family.MaxLength())
	x.nlri = x.nlri[:0]
	for index := range count {
		x.nlri = appendPrefix(x.nlri, index)
		if len(x.nlri) > capacity || index+1 == count {
			x.logWithdrawals(out, x.nlri)
			x.data, x.nlri = bgp.AppendWithdrawal(x.data, family, x.nlri), x.nlri[:0]
			x.updateCount++
		}
	}
}

// flush writes the buffer, and the watermarks if they have changed.
func (x *streamExporter) flush() (err error) {
	data, hasWatermarks, start := x.data, x.advanceWatermarks(), time.Now()
	x.stream.neighbor.sentUpdateCount.Add(x.updateCount)
	x.updateCount, x.outputSize = 0, x.outputSize+uint64(len(data))
	x.stream.neighbor.Work.End() // The neighbor decides how long a Write takes.
	if hasWatermarks {
		err = x.watermarkWriter.WriteWithWatermarks(data, x.watermarks)
	} else if len(data) > 0 {
		_, err = x.writer.Write(data)
	}
	x.releaseBuffer()
	x.stream.neighbor.Work.Begin()
	x.stream.hasUrgentOutput.Store(false)
	x.flushTime = time.Now()
	if limits := &x.stream.exporter.Limits; x.flushTime.Sub(start) >= maxWriteTime {
		x.writeSize = max(x.writeSize/2, limits.MinWriteSize)
	} else if len(data) > 0 && len(data) >= x.writeSize/2 {
		x.writeSize = min(x.writeSize*2, limits.MaxWriteSize)
	}
	x.limitWriteSize()
	return err
}

// advanceWatermarks reports whether x.watermarks must be written.
func (x *streamExporter) advanceWatermarks() bool {
	if x.watermarkWriter == nil || !x.stream.exporter.host.TracksSequences() {
		return false
	}
	var watermarks [route.FamilyCount]Watermark
	for _, out := range x.stream.sent {
		var isValid bool
		watermarks[out.table.family], isValid = out.advanceWatermark()
		if !isValid {
			return false
		}
	}
	hasChanged := !x.hasWatermarks || watermarks != x.watermarks
	x.watermarks, x.hasWatermarks = watermarks, true
	return hasChanged
}
