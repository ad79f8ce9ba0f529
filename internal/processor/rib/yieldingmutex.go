package rib

import (
	"sync"
	"sync/atomic"
)

// yieldingMutex is a mutex whose holder can see a waiter and let it go first.
type yieldingMutex struct {
	// turnstile is held by the goroutine that gets mutex next.
	turnstile, mutex sync.Mutex
	hasWaiter        atomic.Bool
}

func (m *yieldingMutex) Lock() {
	m.turnstile.Lock()
	defer m.turnstile.Unlock()
	m.hasWaiter.Store(true)
	m.mutex.Lock()
	m.hasWaiter.Store(false)
}

func (m *yieldingMutex) Unlock() {
	m.mutex.Unlock()
}

// yield lets one waiter, if there is any, hold the mutex before the caller continues.
func (m *yieldingMutex) yield() {
	m.Unlock()
	m.Lock()
}
