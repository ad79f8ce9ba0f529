package tcp

import "sync"

const (
	smallBufferSize = 2 << 10
	// largeBufferSize amortizes a system call over thousands of UPDATEs, and
	// fits the L2 cache.
	largeBufferSize = 256 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}

// ReadBuffer holds the unprocessed input of a connection. It borrows a large
// buffer only while input arrives in bulk, so an idle connection costs 2 KiB.
type ReadBuffer struct {
	// data starts at the beginning of small or large.
	data  []byte
	small []byte
	large *[largeBufferSize]byte
}

// NewReadBuffer returns an empty buffer. Release returns its memory.
func NewReadBuffer() *ReadBuffer {
	small := make([]byte, 0, smallBufferSize)
	return &ReadBuffer{data: small, small: small}
}

// GetFreeSpace returns the memory for the next read.
func (b *ReadBuffer) GetFreeSpace() []byte { return b.data[len(b.data):cap(b.data)] }

// Extend adds byteCount bytes of the free space to the input and returns the input.
func (b *ReadBuffer) Extend(byteCount int) []byte {
	b.data = b.data[:len(b.data)+byteCount]
	return b.data
}

// Discard drops byteCount bytes of input. A read that filled the buffer
// suggests more input, and a small one that ended with a whole message suggests none.
func (b *ReadBuffer) Discard(byteCount int) {
	rest, wasFull := b.data[byteCount:], len(b.data) == cap(b.data)
	switch {
	case wasFull && b.large == nil:
		b.Enlarge()
	case len(b.data) < smallBufferSize && len(rest) == 0:
		b.Release()
	}
	b.data = append(b.data[:0], rest...)
}

// Enlarge drops all input and borrows a large buffer, which it must not have yet.
func (b *ReadBuffer) Enlarge() {
	b.large, _ = largeBuffers.Get().(*[largeBufferSize]byte)
	b.data = b.large[:0]
}

// Release drops all input and returns the large buffer to its pool.
func (b *ReadBuffer) Release() {
	if b.large != nil {
		largeBuffers.Put(b.large)
	}
	b.data, b.large = b.small, nil
}
