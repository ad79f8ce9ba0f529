package rib

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/locks"
	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/processor/rib/pacing"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// ErrClosed reports the use of a closed RIB or Stream.
var ErrClosed = export.ErrClosed

// RIB is the set of routing tables of one router. All methods of RIB and
// Neighbor are safe for concurrent use, and have no effect after Close.
type RIB struct {
	pool       paged.Pool
	tables     [route.FamilyCount]*table
	topology   atomic.Pointer[topology]
	nextHops   nexthopid.Table
	selector   selector
	reselector reselector
	publisher  publisher
	exporter   *export.Exporter
	pacer      pacing.Pacer
	importer   *importer
	// isStandby is set by Options.Standby or Demote, until Promote.
	isStandby atomic.Bool
	// followedEpochEnd is nil, or the argument of SetFollowedEpochEnd.
	followedEpochEnd atomic.Pointer[<-chan struct{}]
	buildID          string

	// coreCount bounds the importers, the encoders and the selection workers
	// that run at once, so that each keeps its caches for a whole batch.
	coreCount int

	// configuration serializes changes of settings, ports, neighbors and streams.
	configuration sync.Mutex
	// recordLock is held shared to read the records of a Loc-RIB without the selection lock, and exclusively to free them.
	recordLock sync.RWMutex
	// access is held shared by every other user of prefix IDs or pool memory,
	// and exclusively to free them. It is closed with the selection and record locks held too.
	access locks.Access

	cancel     context.CancelFunc
	done       <-chan struct{}
	goroutines sync.WaitGroup
}

// New returns an empty RIB. The caller must Close it to free its memory.
func New(options Options) *RIB {
	ctx, cancel := context.WithCancel(context.Background())
	coreCount := min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	r := &RIB{
		selector:  selector{wake: wait.NewSignal(), expedite: wait.NewSignal(), setInputDelay: options.SetInputDelay},
		publisher: publisher{fib: options.FIB, wake: wait.NewSignal(), expedite: wait.NewSignal()},
		pacer:     pacing.Pacer{IsMachineShared: options.IsMachineShared},
		coreCount: coreCount,
		buildID:   options.BuildID,
		cancel:    cancel,
		done:      ctx.Done(),
	}
	r.exporter = export.New(export.Options{
		Host: exportHost{r}, Access: &r.access, RecordLock: &r.recordLock, Done: r.done,
	})
	r.topology.Store(&topology{settings: options.Settings, nextHops: &r.nextHops})
	r.selector.rib, r.publisher.rib, r.nextHops.Collect, r.importer = r, r, r.collectNextHops, newImporter(r)
	r.importer.limiter.memoryBytes = options.MemoryBytes
	r.reselector = reselector{rib: r, wake: wait.NewSignal()}
	r.selector.programsAttributes = options.NonstopRouting
	r.selector.isLoading.Store(options.Recovering)
	r.publisher.tracksSequences.Store(options.NonstopRouting)
	r.isStandby.Store(options.Standby)
	if options.Standby {
		r.publisher.fib = standbyFIB{}
	}
	for _, family := range route.Families {
		r.tables[family] = newTable(r, family, options.Recovering)
	}
	r.goroutines.Go(r.selector.run)
	r.goroutines.Go(r.reselector.run)
	r.goroutines.Go(r.importer.run)
	r.goroutines.Go(func() { r.publisher.run(ctx) })
	return r
}

// Close stops the RIB, ends every Stream.Export and unmaps the tables.
func (r *RIB) Close() {
	r.cancel()
	r.goroutines.Wait()
	r.selector.lock.Lock()
	defer r.selector.lock.Unlock()
	r.recordLock.Lock()
	defer r.recordLock.Unlock()
	r.access.Lock()
	defer r.access.Unlock()
	r.access.MarkClosed()
	r.pool.Close()
}

// Sync returns once everything that was imported or requested before the call
// is selected and on the cards. In a recovering RIB that takes FinishLoading.
// It does not wait for the prefixes that a Commit has only marked as outdated.
func (r *RIB) Sync(ctx context.Context) error {
	selected := make(chan uint64, 1)
	r.selector.addBarrier(func() { selected <- r.publisher.getLastSequence() })
	select {
	case sequence := <-selected:
		return r.publisher.waitInstalled(ctx, sequence)
	case <-ctx.Done():
		return ctx.Err()
	case <-r.done:
		return ErrClosed
	}
}

// callWhenPublished calls action, which must not block, once everything that was
// imported or requested before the call is selected and published.
func (r *RIB) callWhenPublished(action func()) {
	r.selector.addBarrier(func() { r.publisher.addBarrier(action) })
}

// suspendPacing also ends the running intervals.
func (r *RIB) suspendPacing() {
	r.pacer.Suspend(time.Now())
	r.selector.expedite.Notify()
	r.publisher.expedite.Notify()
}

// SetFollowedEpochEnd gives a standby the channel that is closed when the epoch of the active processor ends.
// It then abandons the reclamation of memory, for which a takeover would wait.
func (r *RIB) SetFollowedEpochEnd(ended <-chan struct{}) { r.followedEpochEnd.Store(&ended) }

// expectsPromotion reports whether the RIB is a standby without an active processor.
func (r *RIB) expectsPromotion() bool {
	ended := r.followedEpochEnd.Load()
	if ended == nil || !r.isStandby.Load() {
		return false
	}
	select {
	case <-*ended:
		return true
	default:
		return false
	}
}

func (r *RIB) runInParallel(count int, action func(index int)) {
	hotloop.RunInParallel(r.coreCount, count, action)
}

// runShared calls action with the access lock held shared, unless the RIB is closed.
func (r *RIB) runShared(action func()) { r.access.RunShared(action) }

// tryShared is runShared for an action that can fail. It returns ErrClosed if the RIB is closed.
func (r *RIB) tryShared(action func() error) error {
	err := ErrClosed
	r.runShared(func() { err = action() })
	return err
}

// runBetweenBatches calls action with the selection lock held, unless the RIB is
// closed, and then requests a selection pass.
func (r *RIB) runBetweenBatches(action func()) {
	r.selector.lock.Lock()
	defer r.selector.lock.Unlock()
	if !r.access.IsClosed() {
		action()
		r.selector.wake.Notify()
	}
}
