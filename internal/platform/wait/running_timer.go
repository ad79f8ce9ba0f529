package wait

import (
	"context"
	"net"
	"sync"
	"time"
)

// runningTickInterval is the step in which a RunningTimer counts.
const runningTickInterval = 100 * time.Millisecond

// RunningTimer is a timer that counts little of the time in which this process is paused
// or waits for a CPU. A timeout for another process's answer thus does not expire while
// that answer is merely unread. It is safe for concurrent use.
type RunningTimer struct {
	expire func()
	clock  StarvationClock

	mutex sync.Mutex
	timer *time.Timer
	// remaining counts from tickTime, which is zero once the timer has expired or been stopped.
	remaining time.Duration
	tickTime  time.Time
	// starvedTime is the reading of clock at tickTime.
	starvedTime time.Duration
}

// StarvationClock returns the total time for which another process has lacked a CPU. Its
// methods are the functions of the same names, and leave that time out too. It may be nil.
type StarvationClock func() time.Duration

func (c StarvationClock) readTotal() time.Duration {
	if c == nil {
		return 0
	}
	return c()
}

// AfterRunning calls expire in its own goroutine after timeout of running time.
func AfterRunning(timeout time.Duration, expire func()) *RunningTimer {
	return StarvationClock(nil).AfterRunning(timeout, expire)
}

// AfterRunning counts the running time of both processes.
func (c StarvationClock) AfterRunning(timeout time.Duration, expire func()) *RunningTimer {
	t := &RunningTimer{expire: expire, clock: c, remaining: timeout, tickTime: time.Now(), starvedTime: c.readTotal()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(t.getInterval(), t.countTick)
	return t
}

// WithRunningTimeout is context.WithTimeout for running time. After timeout, the
// cause of the result is context.DeadlineExceeded.
func WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return StarvationClock(nil).WithRunningTimeout(parent, timeout)
}

// WithRunningTimeout counts the running time of both processes.
func (c StarvationClock) WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := c.AfterRunning(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// SleepRunning is Sleep for running time.
func SleepRunning(ctx context.Context, duration time.Duration) error {
	sleep, cancel := WithRunningTimeout(ctx, duration)
	defer cancel()
	<-sleep.Done()
	return ctx.Err()
}

// WatchConnection fails the I/O on connection after timeout of running time, unless the
// timer is stopped or reset.
func WatchConnection(connection net.Conn, timeout time.Duration) *RunningTimer {
	return AfterRunning(timeout, func() { _ = connection.SetDeadline(time.Now()) }) // It fails only on a closed socket.
}

// Reset starts the timer again with timeout.
func (t *RunningTimer) Reset(timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remaining, t.tickTime, t.starvedTime = timeout, time.Now(), t.clock.readTotal()
	t.timer.Reset(t.getInterval())
}

// Stop reports false if the timer had already expired or been stopped.
func (t *RunningTimer) Stop() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasRunning := !t.tickTime.IsZero()
	t.tickTime = time.Time{}
	t.timer.Stop()
	return wasRunning
}

func (t *RunningTimer) getInterval() time.Duration { return min(t.remaining, runningTickInterval) }

func (t *RunningTimer) countTick() {
	if t.advance(time.Now()) {
		t.expire()
	}
}

// advance reports whether the timer has expired with the tick at now.
func (t *RunningTimer) advance(now time.Time) (hasExpired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tickTime.IsZero() {
		return false
	}
	elapsed := max(now.Sub(t.tickTime), 0)
	if elapsed > 2*runningTickInterval {
		elapsed = runningTickInterval / 10 // A process that is always late still times out.
	}
	// The clock reports a gap only once it is long, so this can return time that earlier ticks have counted.
	starvedTime := t.clock.readTotal()
	elapsed, t.starvedTime = min(elapsed, max(now.Sub(t.tickTime), 0)-(starvedTime-t.starvedTime)), starvedTime
	if t.remaining, t.tickTime = t.remaining-elapsed, now; t.remaining > 0 {
		t.timer.Reset(t.getInterval())
		return false
	}
	t.tickTime = time.Time{}
	return true
}
