package rib

import (
	"context"
	"math"
	"slices"
	"time"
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
	for _, t := range r.tables {
		t.encodeLargeBatches(len(streams))
	}
	r.runInParallel(len(streams), func(index int) {
		x := streamExporter{stream: streams[index], writeSize: math.MaxInt32}
		_ = x.sendPending(ctx) // It fails only for a stream or a RIB that has closed.
	})
}

// encodeLargeBatches uses every core for the groups that have a large share of the streamCount streams. Their members
// would all wait for one batch at a time. The batches of many small groups would not fit in memory together.
func (t *table) encodeLargeBatches(streamCount int) {
	const maxGroupCount = 4
	e, exporter := &t.export, &t.rib.exporter
	findGroup := func() *updateGroup {
		for _, group := range e.groups {
			if len(group.members)*maxGroupCount >= streamCount && group.pending[priorityBulk].Len() > exporter.limits.smallBatchSize {
				return group
			}
		}
		return nil
	}
	e.mutex.Lock()
	hasWork := streamCount > 0 && findGroup() != nil
	e.mutex.Unlock()
	if !hasWork {
		return
	}
	t.rib.runInParallel(t.rib.coreCount, func(int) {
		for isClaimed := true; isClaimed && !exporter.isRecordingOverdue(); {
			isClaimed = false
			_ = t.encodeNextBatch(func(encoder *encoder) bool { // The RIB does not close while the publisher runs.
				group := findGroup()
				isClaimed = group != nil
				if isClaimed {
					t.newBatch(&group.pending[priorityBulk], encoder)
					group.distributeBatch(encoder, priorityBulk, &group.pending[priorityBulk])
				}
				return isClaimed
			})
		}
	})
}

func (e *exporter) isRecordingOverdue() bool {
	deadline := e.recordingDeadline.Load()
	return deadline != nil && !time.Now().Before(*deadline)
}
