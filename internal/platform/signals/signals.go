// Package signals receives signals without a thread. Package os/signal starts three, which are two fifths of a
// line card's, and 400 routers with them exceed the default kernel.pid_max (journal/fleet-density.md).
package signals

import (
	"context"
	"os/signal"
	"syscall"
)

// NotifyContext is signal.NotifyContext for signals that nothing else in the process handles. They may stay handled,
// and so have no effect, after stop. Call it at most once for each signal.
func NotifyContext(parent context.Context, signals ...syscall.Signal) (ctx context.Context, stop context.CancelFunc) {
	ctx, stop = context.WithCancel(parent)
	for _, number := range signals {
		if waitForSignal, isInstalled := installHandler(number); isInstalled {
			go func() {
				waitForSignal()
				stop()
			}()
		} else {
			notified, _ := signal.NotifyContext(context.Background(), number)
			context.AfterFunc(notified, stop)
		}
	}
	return ctx, stop
}
