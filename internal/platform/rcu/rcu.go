// Package rcu implements read-copy-update for one reader that must never wait,
// and whose references the garbage collector may not see (package fastpath).
package rcu

import (
	"runtime"
	"sync/atomic"
	"time"
)

// pollInterval is about the length of a read section that forwards one batch.
const pollInterval = 100 * time.Microsecond

// Pointer publishes a value to one reader at a time. The zero value holds nil.
type Pointer[T any] struct {
	value atomic.Pointer[T]
	// sequence is odd from Acquire to Release, which is a read section.
	sequence atomic.Uint64
}

// Acquire begins a read section and returns the value, which is valid until Release.
func (p *Pointer[T]) Acquire() *T {
	p.sequence.Add(1)
	return p.value.Load()
}

// Release ends the read section.
func (p *Pointer[T]) Release() { p.sequence.Add(1) }

// Replace publishes value, and returns once the reader has released the previous one.
func (p *Pointer[T]) Replace(value *T) {
	previous := p.value.Swap(value)
	p.Synchronize()
	runtime.KeepAlive(previous)
}

// Synchronize waits for the end of the read section in progress. Afterwards the
// reader holds no reference to anything that the caller has unlinked before.
func (p *Pointer[T]) Synchronize() {
	for sequence := p.sequence.Load(); sequence%2 == 1 && sequence == p.sequence.Load(); {
		time.Sleep(pollInterval)
	}
}

// IsQuiescent reports whether no read section is in progress, which gives the
// guarantee of Synchronize.
func (p *Pointer[T]) IsQuiescent() bool { return p.sequence.Load()%2 == 0 }
