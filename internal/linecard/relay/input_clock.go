package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	// A card is busy while its connections have minBusyReadCount reads in each busyWindow.
	// Ticks then take fewer wakeups than the reads would.
	busyWindow       = 100 * time.Millisecond
	minBusyReadCount = 8
	// maxIdleTickCount is the number of ticks of a busy card for which a connection without input stays asleep.
	// Checking its socket that often costs much less than one undelayed read.
	maxIdleTickCount = 16
)

// inputClock ends the waits of all coalescers at each multiple of its period. The card thus wakes once for its
// connections, and the processor once for all cards. Its goroutine runs only while a connection waits.
type inputClock struct {
	// period holds a time.Duration.
	period atomic.Int64

	mutex     sync.Mutex
	waiters   []inputWaiter
	isRunning bool
	// readCount counts the reads since windowStart. wasBusy describes the window before.
	windowStart time.Time
	readCount   int
	wasBusy     bool
}

// inputWaiter is a connection that waits for a tick.
type inputWaiter struct {
	source tcp.Conn
	// A busy card skips up to skippableTickCount ticks at which hasInput returns false.
	hasInput           func() bool
	skippableTickCount int
}

// recordRead counts a read that has returned input at now, and reports whether the card is busy.
func (c *inputClock) recordRead(now time.Time) (isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isBusy = c.advanceWindow(now)
	c.readCount++
	return isBusy
}

// advanceWindow reports whether the card is busy at now. It requires mutex.
func (c *inputClock) advanceWindow(now time.Time) (isBusy bool) {
	if elapsed := now.Sub(c.windowStart); elapsed >= busyWindow {
		c.wasBusy = time.Duration(c.readCount)*busyWindow/minBusyReadCount >= elapsed
		c.windowStart, c.readCount = now, 0
	}
	return c.wasBusy
}

// setPeriod with 0 ends the current waits at once.
func (c *inputClock) setPeriod(period time.Duration) {
	c.period.Store(int64(period))
	if period == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.endWaits(false)
	}
}

// addWaiter lets the read deadline of the waiter's source pass at the next tick that is not skipped.
func (c *inputClock) addWaiter(waiter inputWaiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, waiter)
	if !c.isRunning {
		_, isVirtual := waiter.source.(tcp.VirtualConn)
		c.isRunning = true
		go c.run(isVirtual)
	}
}

// removeWaiter undoes addWaiter, and leaves source without a read deadline.
func (c *inputClock) removeWaiter(source tcp.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(waiter inputWaiter) bool { return waiter.source == source })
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
	c.endWaits(c.advanceWindow(time.Now()))
	return c.isRunning
}

// endWaits requires mutex.
func (c *inputClock) endWaits(maySkip bool) {
	remaining := c.waiters[:0]
	for _, waiter := range c.waiters {
		if maySkip && waiter.skippableTickCount > 0 && !waiter.hasInput() {
			waiter.skippableTickCount--
			remaining = append(remaining, waiter)
		} else {
			_ = waiter.source.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed socket, which ends the wait too.
		}
	}
	clear(c.waiters[len(remaining):])
	c.waiters = remaining
}
