package session

import "sync"

const (
	smallBufferSize = 2 << 10
	// largeBufferSize amortizes a system call over thousands of UPDATEs, and
	// fits the L2 cache.
	largeBufferSize = 256 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}

// readBuffer holds the unprocessed input of a connection. It borrows a large
// buffer only while input arrives in bulk, so an idle session costs 2 KiB.
type readBuffer struct {
	// data starts at the beginning of small or large.
	data  []byte
	small []byte
	large *[largeBufferSize]byte
}

func newReadBuffer() *readBuffer {
	small := make([]byte, 0, smallBufferSize)
	return &readBuffer{data: small, small: small}
}

func (b *readBuffer) getFreeSpace() []byte { return b.data[len(b.data):cap(b.data)] }

// extend adds byteCount bytes of the free space to the input and returns the input.
func (b *readBuffer) extend(byteCount int) []byte {
	b.data = b.data[:len(b.data)+byteCount]
	return b.data
}

// discard drops byteCount bytes of input. A read that filled the buffer
// suggests more input, and a small one that ended with a whole message suggests none.
func (b *readBuffer) discard(byteCount int) {
	rest, wasFull := b.data[byteCount:], len(b.data) == cap(b.data)
	switch {
	case wasFull && b.large == nil:
		b.large, _ = largeBuffers.Get().(*[largeBufferSize]byte)
		b.data = b.large[:0]
	case len(b.data) < smallBufferSize && len(rest) == 0:
		b.shrink()
	}
	b.data = append(b.data[:0], rest...)
}

// shrink drops all input and returns the large buffer to its pool.
func (b *readBuffer) shrink() {
	if b.large != nil {
		largeBuffers.Put(b.large)
	}
	b.data, b.large = b.small, nil
}
