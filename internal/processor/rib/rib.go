package rib

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// ErrClosed reports the use of a closed RIB or Stream.
var ErrClosed = errors.New("the RIB or its stream is closed")

// RIB is the set of routing tables of one router. All methods of RIB and
// Neighbor are safe for concurrent use, and have no effect after Close.
type RIB struct {
	pool       paged.Pool
	tables     [route.FamilyCount]*table
	topology   atomic.Pointer[topology]
	nextHops   nextHopTable
	selector   selector
	reselector reselector
	publisher  publisher
	exporter   exporter
	pacer      pacer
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
	// access is held shared by every other user of prefix IDs or pool memory,
	// and exclusively to free them.
	access sync.RWMutex
	// isClosed is written with the selection, encoding and access locks held.
	isClosed bool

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
		pacer:     pacer{isMachineShared: options.IsMachineShared},
		coreCount: coreCount,
		buildID:   options.BuildID,
		exporter:  exporter{limits: defaultExportLimits, encodeSlots: encodeSlots{freeCount: coreCount}},
		cancel:    cancel,
		done:      ctx.Done(),
	}
	for priority := range priorityCount {
		r.exporter.chunkSlots[priority] = make(chan struct{}, coreCount)
	}
	r.topology.Store(&topology{settings: options.Settings, nextHops: &r.nextHops})
	r.selector.rib, r.publisher.rib, r.nextHops.rib, r.importer = r, r, r, newImporter(r)
	r.importer.limiter.memoryBytes = options.MemoryBytes
	r.reselector = reselector{rib: r, wake: wait.NewSignal()}
	r.selector.programsAttributes = options.NonstopRouting
	r.selector.isLoading.Store(options.Recovering)
	r.publisher.tracksSequences.Store(options.NonstopRouting)
	if r.isStandby.Store(options.Standby); options.Standby {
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
	r.exporter.encoding.Lock()
	defer r.exporter.encoding.Unlock()
	r.access.Lock()
	defer r.access.Unlock()
	r.isClosed = true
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

// runInParallel calls action for each index below count, on at most coreCount goroutines.
func (r *RIB) runInParallel(count int, action func(index int)) {
	var takenCount atomic.Int64
	runActions := func() {
		for index := int(takenCount.Add(1)) - 1; index < count; index = int(takenCount.Add(1)) - 1 {
			action(index)
		}
	}
	var helpers sync.WaitGroup
	for range min(r.coreCount, count) - 1 {
		helpers.Go(runActions)
	}
	runActions()
	helpers.Wait()
}

// runShared calls action with the access lock held shared, unless the RIB is closed.
func (r *RIB) runShared(action func()) {
	r.access.RLock()
	defer r.access.RUnlock()
	if !r.isClosed {
		action()
	}
}

// runBetweenBatches calls action with the selection lock held, unless the RIB is
// closed, and then requests a selection pass.
func (r *RIB) runBetweenBatches(action func()) {
	r.selector.lock.Lock()
	defer r.selector.lock.Unlock()
	if !r.isClosed {
		action()
		r.selector.wake.Notify()
	}
}

// resize returns a slice of length elements with unspecified values, and reuses
// the storage of buffer if it can.
func resize[T any](buffer []T, length int) []T {
	if length > cap(buffer) {
		return make([]T, length, length+length/4)
	}
	return buffer[:length]
}
