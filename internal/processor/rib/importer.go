package rib

import (
	"runtime"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/admission"
)

// importer is the state of import that all neighbors share. Its goroutine
// compacts attribute sets, enforces the limits and returns free memory.
type importer struct {
	rib       *RIB
	scheduler admission.Scheduler
	grouping  groupingPhase
	compactor compactor
	limiter   limiter
	// bulkBatchCount counts the imported batches that had more input behind them.
	// It advances while a session has a backlog.
	bulkBatchCount atomic.Uint64
	// memoryChanged tells the goroutine that the pool may have memory to return.
	memoryChanged wait.Signal
}

func newImporter(r *RIB) *importer {
	i := &importer{rib: r, compactor: compactor{wake: wait.NewSignal()}, memoryChanged: wait.NewSignal()}
	i.scheduler.SetCoreCount(r.coreCount)
	i.limiter.initialize()
	return i
}

func (i *importer) run() {
	// trim is nil while the pool has nothing to return.
	var trim <-chan time.Time
	for {
		select {
		case <-i.rib.done:
			return
		case checked := <-i.limiter.requests:
			i.enforceLimits()
			close(checked)
		case <-i.compactor.wake:
			if in := i.compactor.takeRequest(); in != nil {
				in.compact(false)
			}
		case <-i.memoryChanged:
		case <-trim:
			i.rib.pool.Trim(trimSize)
			if !i.rib.pool.CanTrim() {
				// The routes left garbage on the heap too, and a quiet process rarely
				// collects. A sync.Pool keeps its objects for one collection.
				runtime.GC()
				runtime.GC()
			}
			trim = nil
		}
		if trim == nil && i.rib.pool.CanTrim() {
			trim = time.After(trimInterval)
		}
	}
}

// The pool returns 60 MiB a second. A few hundred MiB at once stall the network
// of a virtual machine (journal/takeover-prefault.md).
const (
	trimSize     = 6 << 20
	trimInterval = 100 * time.Millisecond
)

// finishPass tells import that a pass has ended, and may have freed prefix IDs.
func (i *importer) finishPass() {
	i.updateTableBacklog()
	if i.rib.pool.CanTrim() {
		i.memoryChanged.Notify()
	}
}

// IsImportSaturated reports whether the cores limit the table transfers. It takes no lock.
func (r *RIB) IsImportSaturated() bool { return r.importer.scheduler.IsSaturated() }
