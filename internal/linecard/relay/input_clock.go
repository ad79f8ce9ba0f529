package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// inputClock ends the waits of all coalescers at each multiple of its period. The card thus wakes once for its
// connections, and the processor once for all cards. Its goroutine runs only while a connection waits.
type inputClock struct {
	// period holds a time.Duration.
	period atomic.Int64

	mutex     sync.Mutex
	waiters   []tcp.Conn
	isRunning bool
}

// setPeriod with 0 ends the current waits at once.
func (c *inputClock) setPeriod(period time.Duration) {
	c.period.Store(int64(period))
	if period == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.endWaits()
	}
}

// addWaiter lets the read deadline of source pass at the next tick.
func (c *inputClock) addWaiter(source tcp.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, source)
	if !c.isRunning {
		_, isVirtual := source.(tcp.VirtualConn)
		c.isRunning = true
		go c.run(isVirtual)
	}
}

// removeWaiter undoes addWaiter, and leaves source without a read deadline.
func (c *inputClock) removeWaiter(source tcp.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(waiter tcp.Conn) bool { return waiter == source })
	_ = source.SetReadDeadline(time.Time{}) // It fails only on a closed socket, which the next read reports.
}

func (c *inputClock) run(isTimeVirtual bool) {
	sleep := time.Sleep
	if !isTimeVirtual {
		if timer, err := wait.NewPreciseTimer(); err == nil {
			defer timer.Close()
			sleep = timer.Sleep
		}
	}
	for hadWaiter := true; hadWaiter; hadWaiter = c.wakeWaiters() {
		period := max(time.Duration(c.period.Load()), time.Millisecond)
		sleep(period - time.Duration(time.Now().UnixNano())%period)
	}
}

// wakeWaiters reports false, and so ends run, if no connection waits.
func (c *inputClock) wakeWaiters() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRunning = len(c.waiters) > 0
	c.endWaits()
	return c.isRunning
}

// endWaits requires mutex.
func (c *inputClock) endWaits() {
	for _, waiter := range c.waiters {
		_ = waiter.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed socket, which ends the wait too.
	}
	c.waiters = slices.Delete(c.waiters, 0, len(c.waiters))
}
