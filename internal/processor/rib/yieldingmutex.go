package rib

import (
	"sync"
	"sync/atomic"
	"time"
)

// yieldingMutex is a mutex whose holder can see a waiter and let it go first.
type yieldingMutex struct {
	// turnstile is held by the goroutine that gets mutex next.
	turnstile, mutex sync.Mutex
	hasWaiter        atomic.Bool
	// useCount counts the calls of Lock and Unlock, so it is odd while the mutex is held.
	useCount atomic.Uint64
}

func (m *yieldingMutex) Lock() {
	m.turnstile.Lock()
	defer m.turnstile.Unlock()
	m.hasWaiter.Store(true)
	m.mutex.Lock()
	m.hasWaiter.Store(false)
	m.useCount.Add(1)
}

func (m *yieldingMutex) Unlock() {
	m.useCount.Add(1)
	m.mutex.Unlock()
}

// waitWhileBusy returns once the mutex has been free for a moment, or after timeout. Background
// work thus shares the mutex by time: a series of short uses would otherwise get one turn for each of its own.
func (m *yieldingMutex) waitWhileBusy(timeout time.Duration) {
	const idleTime = 200 * time.Microsecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		useCount := m.useCount.Load()
		if time.Sleep(idleTime); useCount%2 == 0 && m.useCount.Load() == useCount {
			return
		}
	}
}

// yield lets one waiter, if there is any, hold the mutex before the caller continues.
func (m *yieldingMutex) yield() {
	m.Unlock()
	m.Lock()
}
