// Package logqueue keeps a slow or broken log destination from blocking a process.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// maximumQueuedBytes bounds the memory of the lines that are not written yet.
const maximumQueuedBytes = 1 << 20

var droppedLineCount atomic.Uint64

// GetDroppedLineCount returns the number of lines that this process has lost.
func GetDroppedLineCount() uint64 { return droppedLineCount.Load() }

// Writer passes each line to its destination in one write, from another goroutine.
// It drops a line if the queue is full or that write fails. It is safe for concurrent use.
type Writer struct {
	destination io.Writer
	onRecovery  func(droppedCount uint64)
	// remainder is the end of a partly written line. It belongs to the goroutine that writes.
	remainder []byte

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil while no goroutine writes. That goroutine closes it.
	drained         chan struct{}
	unreportedCount uint64
}

// NewWriter returns a writer that calls onRecovery, which may log, once the
// destination has caught up after a loss.
func NewWriter(destination io.Writer, onRecovery func(droppedCount uint64)) *Writer {
	return &Writer{destination: destination, onRecovery: onRecovery}
}

// Write queues one line. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(line) > maximumQueuedBytes {
		w.countDroppedLine()
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) countDroppedLine() {
	w.unreportedCount++
	droppedLineCount.Add(1)
}

func (w *Writer) drain() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.lines, w.queuedBytes = w.lines[1:], w.queuedBytes-len(line)
		w.mutex.Unlock()
		err := w.writeLine(line)
		w.mutex.Lock()
		if count := w.unreportedCount; err != nil {
			w.countDroppedLine()
		} else if count > 0 && len(w.lines) == 0 {
			w.unreportedCount = 0
			w.mutex.Unlock()
			w.onRecovery(count)
			w.mutex.Lock()
		}
	}
	close(w.drained)
	w.lines, w.drained = nil, nil
}

// writeLine first completes the previous line, which would otherwise corrupt this one.
func (w *Writer) writeLine(line []byte) error {
	if len(w.remainder) > 0 {
		count, err := w.destination.Write(w.remainder)
		if w.remainder = w.remainder[count:]; err != nil {
			return err
		}
	}
	count, err := w.destination.Write(line)
	if count == 0 {
		return err
	}
	w.remainder = line[count:]
	return nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
