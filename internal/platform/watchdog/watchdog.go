// Package watchdog tells work that is stuck from work that is slow. Work is stuck
// when it makes no progress although its process is not waiting for a CPU.
package watchdog

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

// PollInterval is the time between two checks of the same work.
const PollInterval = time.Second

// StallError names work that is stuck.
type StallError struct {
	Name    string
	Timeout time.Duration
}

func (e *StallError) Error() string {
	return fmt.Sprintf("%s has made no progress for %s", e.Name, e.Timeout)
}

// Watchdog checks the work of this process. The zero value is ready, and it is safe
// for concurrent use.
type Watchdog struct {
	mutex   sync.Mutex
	watches map[*watch]struct{}
}

// watch is guarded by Watchdog.mutex.
type watch struct {
	StallError
	getProgress func() (counter uint64, isPending bool)
	isPolling   bool
	// isHealthy is set if a poll since the last check has found progress or no work.
	isHealthy bool
	counter   uint64
	stall     Stall
}

// Watch adds work until stop is called. It is stuck after timeout if it is pending
// and counter stays the same, or if getProgress blocks.
func (w *Watchdog) Watch(name string, timeout time.Duration, getProgress func() (counter uint64, isPending bool)) (stop func()) {
	added := &watch{StallError: StallError{Name: name, Timeout: timeout}, getProgress: getProgress, isHealthy: true, stall: Stall{PID: os.Getpid()}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches == nil {
		w.watches = map[*watch]struct{}{}
	}
	w.watches[added] = struct{}{}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.watches, added)
	}
}

// Run returns a *StallError once any work is stuck, or the error of ctx.
func (w *Watchdog) Run(ctx context.Context) error {
	ticker := time.NewTicker(PollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if err := w.check(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *Watchdog) check() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isIdle := isRuntimeIdle() // The polls below would count as work.
	for watched := range w.watches {
		if watched.isHealthy {
			watched.stall.Reset()
		} else if watched.stall.addSample(time.Now(), sampleThreads(watched.stall.PID), isIdle) >= watched.Timeout {
			return &watched.StallError
		}
		if watched.isHealthy = false; !watched.isPolling {
			watched.isPolling = true
			go w.poll(watched)
		}
	}
	return nil
}

func (w *Watchdog) poll(watched *watch) {
	counter, isPending := watched.getProgress()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watched.isHealthy = !isPending || counter != watched.counter
	watched.isPolling, watched.counter = false, counter
}
