package rib

import (
	"context"
	"io"
	"sync"

	"nsfr/internal/wire/bgp"
)

// exportWriteSize is the number of buffered bytes at which Export writes.
const exportWriteSize = 128 << 10

// exportBuffer is the memory that an exporter holds only while it has work.
type exportBuffer struct {
	data, nlri []byte
}

var exportBufferPool = sync.Pool{New: func() any { return new(exportBuffer) }}

// exporter is the state of one call of Export.
type exporter struct {
	*exportBuffer
	stream *Stream
	writer io.Writer
	// updateCount is the number of messages in data.
	updateCount uint64
}

// Export writes UPDATEs to writer until ctx ends, the stream or the RIB closes,
// or a Write fails, and returns the cause. Each Write holds whole messages. A
// route is never sent to the neighbor that it came from.
func (s *Stream) Export(ctx context.Context, writer io.Writer) error {
	x := exporter{stream: s, writer: writer}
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
		case <-s.rib.done:
			return ErrClosed
		}
	}
}

// sendPending alternates between the families until both are idle.
func (x *exporter) sendPending(ctx context.Context) error {
	x.exportBuffer = exportBufferPool.Get().(*exportBuffer)
	x.data = x.data[:0]
	defer func() {
		exportBufferPool.Put(x.exportBuffer)
		x.exportBuffer = nil
	}()
	for isIdle := false; !isIdle; {
		isIdle = true
		for _, out := range x.stream.sent {
			task := out.takeTask(x.stream.neighbor.isExportHeld[out.table.family].Load() && !out.hasMissedRepairs())
			isIdle = isIdle && task == exportTask{}
			if err := x.runTask(out, task); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return x.flush(1)
}

func (x *exporter) runTask(out *adjRIBOut, task exportTask) error {
	if err := x.sendWithdrawals(out); err != nil {
		return err
	}
	switch {
	case task.needsEncoding:
		return out.encodeNextBatch()
	case task.isEndOfRIB:
		x.data = bgp.AppendEndOfRIB(x.data, out.table.family)
		x.updateCount++
		return x.flush(1)
	case task.batch != nil:
		<-task.batch.encoded // Encoding does no I/O, so the wait is short.
		if err := x.runShared(func() { out.recordBatch(task.batch, x.stream.neighbor.source) }); err != nil {
			return err
		}
		return x.sendAnnouncements(task.batch, task.nextHop.AsSlice(), bgp.GetNextHopOffset(out.table.family))
	}
	return nil
}

// runShared calls action unless the stream or the RIB is closed. Reclamation
// does not protect the prefix IDs of a closed stream.
func (x *exporter) runShared(action func()) error {
	err := ErrClosed
	x.stream.rib.runShared(func() {
		if !x.stream.isClosed() {
			action()
			err = nil
		}
	})
	return err
}

// sendAnnouncements copies the messages of batch and patches their next hop.
func (x *exporter) sendAnnouncements(batch *exportBatch, nextHop []byte, nextHopOffset int) error {
	source, data, messages := x.stream.neighbor.source, batch.data, batch.messages
	for len(messages) > 0 {
		if messages[0].source == source {
			data, messages = data[messages[0].length:], messages[1:]
			continue
		}
		if !batch.isRepair {
			if err := x.sendExpiryRepairs(); err != nil {
				return err
			}
		}
		start, count, size := len(x.data), 0, 0
		for ; count < len(messages) && messages[count].source != source && start+size < exportWriteSize; count++ {
			size += int(messages[count].length)
		}
		x.data = append(x.data, data[:size]...)
		patchNextHops(x.data[start:], messages[:count], nextHop, nextHopOffset)
		x.updateCount += uint64(count)
		data, messages = data[size:], messages[count:]
		if err := x.flush(exportWriteSize); err != nil {
			return err
		}
	}
	return nil
}

// sendExpiryRepairs interrupts a batch, which can hold megabytes, for the repairs
// and withdrawals of each family with a missed deadline.
func (x *exporter) sendExpiryRepairs() error {
	for _, out := range x.stream.sent {
		for hasWork := out.table.export.hasExpiredRoutes.Load(); hasWork; {
			task := out.takeTask(true)
			if err := x.runTask(out, task); err != nil {
				return err
			}
			hasWork = task != exportTask{}
		}
	}
	return nil
}

func patchNextHops(data []byte, messages []batchMessage, nextHop []byte, offset int) {
	for _, message := range messages {
		switch {
		case !message.needsNextHop:
		case len(nextHop) == 4: // A fixed size compiles to one store.
			*(*[4]byte)(data[offset:]) = [4]byte(nextHop)
		default:
			copy(data[offset:], nextHop)
		}
		offset += int(message.length)
	}
}

func (x *exporter) sendWithdrawals(out *adjRIBOut) error {
	e := &out.table.export
	for out.withdrawals.Len() > 0 && (!e.isHoldingWithdrawals.Load() || e.hasExpiredRoutes.Load()) {
		if err := x.runShared(func() { x.appendWithdrawals(out) }); err != nil {
			return err
		}
		if err := x.flush(exportWriteSize); err != nil {
			return err
		}
	}
	return nil
}

// appendWithdrawals encodes pending withdrawals until the buffer is full.
func (x *exporter) appendWithdrawals(out *adjRIBOut) {
	family := out.table.family
	capacity := x.stream.parameters.MaxMessageSize - bgp.GetWithdrawalOverhead(family) - bgp.GetPrefixSize(family.MaxLength())
	x.nlri = x.nlri[:0]
	for id := range out.withdrawals.All() {
		out.withdrawals.Remove(id)
		x.nlri = bgp.AppendPrefix(x.nlri, out.table.index.GetPrefix(id))
		if len(x.nlri) > capacity || out.withdrawals.Len() == 0 {
			x.data, x.nlri = bgp.AppendWithdrawal(x.data, family, x.nlri), x.nlri[:0]
			x.updateCount++
			if len(x.data) >= exportWriteSize || out.withdrawals.Len() == 0 {
				return
			}
		}
	}
}

// flush writes the buffer if it holds at least minSize bytes.
func (x *exporter) flush(minSize int) error {
	if len(x.data) < minSize {
		return nil
	}
	x.stream.neighbor.sentUpdateCount.Add(x.updateCount)
	_, err := x.writer.Write(x.data)
	x.data, x.updateCount = x.data[:0], 0
	return err
}
