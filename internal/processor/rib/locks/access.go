// Package locks holds the lock types of the RIB. Package rib documents their order.
package locks

import "sync"

// Access is held shared by the users of memory outside the Go heap, and exclusively to free that memory.
type Access struct {
	sync.RWMutex
	isClosed bool
}

// RunShared calls action with the lock held shared, unless MarkClosed has been called.
func (a *Access) RunShared(action func()) {
	a.RLock()
	defer a.RUnlock()
	if !a.isClosed {
		action()
	}
}

// MarkClosed states that the memory is gone. The caller holds the lock exclusively.
func (a *Access) MarkClosed() { a.isClosed = true }

// IsClosed needs the lock, or another one that the caller of MarkClosed holds.
func (a *Access) IsClosed() bool { return a.isClosed }
