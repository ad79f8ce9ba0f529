package rib

import (
	"context"
	"math"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
)

// maxFinalRecordingTime bounds the evaluation of export policies for which a promotion waits.
const maxFinalRecordingTime = 100 * time.Millisecond

// recordExports makes the streams of a standby record what they would send.
func (r *RIB) recordExports(ctx context.Context) {
	var streams []*Stream
	for neighbor := range r.topology.Load().iterateNeighbors {
		for family := range neighbor.sent {
			if out := neighbor.sent[family].Load(); out != nil && !slices.Contains(streams, out.stream) {
				streams = append(streams, out.stream)
			}
		}
	}
	r.runInParallel(len(streams), func(index int) {
		x := streamExporter{stream: streams[index], writeSize: math.MaxInt32}
		_ = x.sendPending(ctx) // It fails only for a stream or a RIB that has closed.
	})
	if r.exporter.isRecordingOverdue() {
		for _, t := range r.tables {
			r.runShared(t.export.assumeRecorded)
		}
	}
}

func (e *exporter) isRecordingOverdue() bool {
	deadline := e.recordingDeadline.Load()
	return deadline != nil && !time.Now().Before(*deadline)
}

// assumeRecorded counts each route that a standby's stream has yet to record as advertised. One that
// the export policy rejects may then get a needless withdrawal. No stream may be recording.
func (e *exportTable) assumeRecorded() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for member := range e.iterateMembers {
		member.assumeRecorded()
	}
	for _, group := range e.groups {
		group.pending = [priorityCount]dirtySet{}
	}
}

func (out *adjRIBOut) assumeRecorded() {
	out.recordDeferredBatch()
	var unrecorded bitset.Set
	for priority := range priorityCount {
		unrecorded.AddSet(&out.group.pending[priority].Set)
		for _, queued := range out.queues[priority] {
			unrecorded.AddSparse(&queued.batch.prefixes)
		}
		unrecorded.AddSet(&out.backlogs[priority].Set)
		out.queues[priority], out.backlogs[priority] = nil, dirtySet{}
	}
	out.current = queuedBatch{}
	out.advertised.RemoveSet(&unrecorded)
	unrecorded.RetainSet(&out.table.export.present)
	out.advertised.AddSet(&unrecorded)
	out.advertisedCount.Store(int64(out.advertised.Len()))
}
