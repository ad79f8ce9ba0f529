package bfd

import (
	"sync/atomic"
	"time"
)

// exchangePollInterval exceeds the time for which a cycle holds the exchange lock.
const exchangePollInterval = 20 * time.Microsecond

// exchangeLock guards the state that a cycle shares with other goroutines. The
// cycle only tries it, so a holder that is descheduled delays no packet. Unlike a
// sync.Mutex, it never calls the scheduler to unlock.
type exchangeLock struct {
	isLocked atomic.Bool
}

func (l *exchangeLock) tryLock() bool { return l.isLocked.CompareAndSwap(false, true) }

func (l *exchangeLock) lock() {
	for !l.tryLock() {
		time.Sleep(exchangePollInterval)
	}
}

func (l *exchangeLock) unlock() { l.isLocked.Store(false) }
