package probe

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/scheduling"
)

// backupDelays holds, for each thread, how long a cycle must be overdue before it runs that cycle.
var backupDelays = [...]time.Duration{0, 10 * time.Millisecond, 30 * time.Millisecond}

// busyRetryDelay is when a thread looks again at an engine that another is running.
const busyRetryDelay = 5 * time.Millisecond

// bfdDriver runs the BFD engines of all emulated neighbors. Real neighbors do not fall
// silent together, so threads on different CPUs, outside the Go scheduler, stand in
// for one another (journal/fleet-of-400.md).
type bfdDriver struct {
	engines []*drivenEngine
	threads []*bfdThread
	// changed is set when an engine has changes to report.
	changed *fastpath.Signal
}

type drivenEngine struct {
	*bfd.Engine
	isRunning, isRequested atomic.Bool
	// nextCycle is a monotonic.Time.
	nextCycle atomic.Int64
}

// bfdThread is the fastpath.Handler of one thread.
type bfdThread struct {
	driver *bfdDriver
	loop   *fastpath.Loop
	index  int
}

func newBFDDriver() (_ *bfdDriver, err error) {
	d := &bfdDriver{}
	if d.changed, err = fastpath.NewSignal(); err != nil {
		return nil, err
	}
	for index := range backupDelays {
		loop, err := fastpath.NewLoop()
		if err != nil {
			return nil, errors.Join(err, d.close())
		}
		d.threads = append(d.threads, &bfdThread{d, loop, index})
	}
	return d, nil
}

// addEngine must precede run.
func (d *bfdDriver) addEngine() *bfd.Engine {
	added := &drivenEngine{}
	added.Engine = bfd.NewEngine(func() {
		added.isRequested.Store(true)
		for _, thread := range d.threads {
			thread.loop.Wake()
		}
	})
	d.engines = append(d.engines, added)
	return added.Engine
}

// run closes the driver when ctx ends.
func (d *bfdDriver) run(ctx context.Context) {
	var threads sync.WaitGroup
	for index, thread := range d.threads {
		threads.Go(func() { _ = thread.loop.RunDetached(ctx, thread, scheduling.SelectCPU(index), func(int) {}) })
	}
	d.changed.Serve(ctx, func() {
		for _, engine := range d.engines {
			engine.ReportChanges()
		}
	})
	threads.Wait()
	_ = d.close() // The process is about to exit.
}

func (d *bfdDriver) close() error {
	for _, engine := range d.engines {
		engine.Close()
	}
	err := d.changed.Close()
	for _, thread := range d.threads {
		err = errors.Join(err, thread.loop.Close())
	}
	return err
}

// ReadInput implements fastpath.Handler. The engines poll their sockets.
func (t *bfdThread) ReadInput([]int) (packetCount int, hasBacklog bool) { return 0, false }

// RunTimers implements fastpath.Handler.
func (t *bfdThread) RunTimers() (next monotonic.Time) {
	for index, engine := range t.driver.engines {
		// Each thread is the first one for some of the engines.
		delay := backupDelays[(index+t.index)%len(backupDelays)]
		next = monotonic.GetEarlierDeadline(next, t.advanceEngine(engine, delay))
	}
	return next
}

// advanceEngine runs a cycle that is requested or overdue by delay, and returns when to call it again.
func (t *bfdThread) advanceEngine(engine *drivenEngine, delay time.Duration) monotonic.Time {
	now, due := monotonic.Now(), monotonic.Time(engine.nextCycle.Load())
	if engine.isRequested.Load() || now >= due.Add(delay) {
		if engine.isRunning.Swap(true) {
			return now.Add(busyRetryDelay)
		}
		engine.isRequested.Store(false)
		var hasChanges bool
		if due, hasChanges = engine.RunCycle(); hasChanges {
			t.driver.changed.Notify()
		}
		engine.nextCycle.Store(int64(due))
		engine.isRunning.Store(false)
		scheduling.YieldCPU() // The cards on this CPU have the same priority.
	}
	return max(due.Add(delay), now.Add(time.Millisecond))
}
