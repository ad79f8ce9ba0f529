package rib

import (
	"sync/atomic"

	"nsfr/internal/platform/monotonic"
)

// GetProgress returns the number of finished selection passes and batches, and whether a pass
// is running or requested. A pass takes every lock that import and export share with
// selection, and waits for the FIB. GetProgress takes no lock.
func (r *RIB) GetProgress() (stepCount uint64, isPending bool) {
	select {
	case <-r.done:
	default:
		isPending = r.selector.isRunning.Load() || len(r.selector.wake) > 0
	}
	return r.selector.passCount.Load() + r.selector.batchCount.Load(), isPending
}

// workStep holds the start time of a bounded step that waits for no other process,
// or 0 between two steps.
type workStep struct{ startTime atomic.Int64 }

func (s *workStep) begin() { s.startTime.Store(int64(monotonic.Now())) }

func (s *workStep) end() { s.startTime.Store(0) }

// GetOldestStep identifies the step of import, publication or export that has run the
// longest. Its result stays the same while that step is stuck, whatever the others
// do. It takes no lock.
func (r *RIB) GetOldestStep() (id uint64, isRunning bool) {
	oldest := monotonic.Time(r.publisher.work.startTime.Load())
	for neighbor := range r.topology.Load().iterateNeighbors {
		for _, step := range []*workStep{&neighbor.importWork, &neighbor.exportWork} {
			oldest = monotonic.GetEarlierDeadline(oldest, monotonic.Time(step.startTime.Load()))
		}
	}
	return uint64(oldest), oldest != 0
}
