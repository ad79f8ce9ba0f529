package locks

import (
	"sync"
	"sync/atomic"
	"time"
)

// YieldingMutex is a mutex whose holder can see a waiter and let it go first.
type YieldingMutex struct {
	// turnstile is held by the goroutine that gets mutex next.
	turnstile, mutex sync.Mutex
	hasWaiter        atomic.Bool
	// useCount counts the calls of Lock and Unlock, so it is odd while the mutex is held.
	useCount atomic.Uint64
}

// Lock shows the caller to the holder as a waiter.
func (m *YieldingMutex) Lock() {
	m.turnstile.Lock()
	defer m.turnstile.Unlock()
	m.hasWaiter.Store(true)
	m.mutex.Lock()
	m.hasWaiter.Store(false)
	m.useCount.Add(1)
}

// Unlock releases the mutex.
func (m *YieldingMutex) Unlock() {
	m.useCount.Add(1)
	m.mutex.Unlock()
}

// WaitWhileBusy returns once the mutex has been free for a moment, or after timeout. Background
// work thus shares the mutex by time: a series of short uses would otherwise get one turn for each of its own.
func (m *YieldingMutex) WaitWhileBusy(timeout time.Duration) {
	const idleTime = 200 * time.Microsecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		useCount := m.useCount.Load()
		time.Sleep(idleTime)
		if useCount%2 == 0 && m.useCount.Load() == useCount {
			return
		}
	}
}

// Yield lets one waiter, if there is any, hold the mutex before the caller continues.
func (m *YieldingMutex) Yield() {
	m.Unlock()
	m.Lock()
}

// HasWaiter reports whether a goroutine is blocked in Lock.
func (m *YieldingMutex) HasWaiter() bool { return m.hasWaiter.Load() }
