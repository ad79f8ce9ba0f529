package rib

import (
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/processor/rib/hotloop"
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

// GetOldestStep identifies the step of import, publication or export that has run the
// longest. Its result stays the same while that step is stuck, whatever the others
// do. It takes no lock.
func (r *RIB) GetOldestStep() (id uint64, isRunning bool) {
	oldest := r.publisher.work.GetStartTime()
	for neighbor := range r.topology.Load().iterateNeighbors {
		for _, step := range []*hotloop.Step{&neighbor.importWork, &neighbor.output.Work} {
			oldest = monotonic.GetEarlierDeadline(oldest, step.GetStartTime())
		}
	}
	return uint64(oldest), oldest != 0
}
