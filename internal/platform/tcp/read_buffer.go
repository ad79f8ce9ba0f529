package tcp

import (
	"net"
	"sync"
	"time"
)

const (
	smallBufferSize = 2 << 10
	// largeBufferSize amortizes a system call over thousands of UPDATEs, and
	// fits the L2 cache.
	largeBufferSize = 256 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}

// ReadBuffer holds the unprocessed input of a connection. It borrows a large
// buffer only while input arrives in bulk, so an idle connection costs 2 KiB.
// The reads and the kernel's queues shrink while its user is slow.
type ReadBuffer struct {
	// data starts at the beginning of small or large.
	data  []byte
	small []byte
	large *[largeBufferSize]byte

	source, destination net.Conn
	window              window
	// readTime is that of the last read into large.
	readTime time.Time
}

// NewReadBuffer returns an empty buffer for the input of source. destination, unless
// nil, is where that input is written. Release returns its memory.
func NewReadBuffer(source, destination net.Conn) *ReadBuffer {
	small := make([]byte, 0, smallBufferSize)
	b := &ReadBuffer{data: small, small: small, source: source, destination: destination, window: window{size: minWindowSize}}
	b.window.limitQueues(source, destination)
	return b
}

// SetDestination replaces the destination.
func (b *ReadBuffer) SetDestination(destination net.Conn) {
	if destination != b.destination {
		b.destination = destination
		b.window.limitQueues(b.source, destination)
	}
}

// GetFreeSpace returns the memory for the next read.
func (b *ReadBuffer) GetFreeSpace() []byte {
	return b.data[len(b.data):min(len(b.data)+b.window.size, cap(b.data))]
}

// Extend adds byteCount bytes of the free space to the input and returns the input.
func (b *ReadBuffer) Extend(byteCount int) []byte {
	b.data = b.data[:len(b.data)+byteCount]
	if b.large != nil {
		b.readTime = time.Now()
	}
	return b.data
}

// Discard drops byteCount bytes of input. A read that filled the buffer
// suggests more input, and a small one that ended with a whole message suggests none.
func (b *ReadBuffer) Discard(byteCount int) {
	if previousSize := b.window.size; b.large != nil && b.window.addSample(byteCount, time.Since(b.readTime)) {
		// The kernel's own tuning can replace a bound, so an unchanged one is set again.
		if min(previousSize, b.window.size) < largeBufferSize {
			b.window.limitQueues(b.source, b.destination)
		}
	}
	rest, wasFull := b.data[byteCount:], len(b.data) == cap(b.data)
	switch {
	case wasFull && b.large == nil:
		b.large, _ = largeBuffers.Get().(*[largeBufferSize]byte)
		b.data = b.large[:0]
	case len(b.data) < smallBufferSize && len(rest) == 0:
		b.Release()
	}
	b.data = append(b.data[:0], rest...)
}

// Release drops all input and returns the large buffer to its pool.
func (b *ReadBuffer) Release() {
	if b.large != nil {
		largeBuffers.Put(b.large)
	}
	b.data, b.large = b.small, nil
}
