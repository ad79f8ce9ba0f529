package export

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"
)

// RecordExports makes the streams of neighbors on a standby record what they would send.
func (x *Exporter) RecordExports(ctx context.Context, neighbors iter.Seq[*Neighbor]) {
	var streams []*Stream
	for neighbor := range neighbors {
		start := len(streams) // A stream has one neighbor.
		for family := range neighbor.sent {
			if out := neighbor.sent[family].Load(); out != nil && !slices.Contains(streams[start:], out.stream) {
				streams = append(streams, out.stream)
			}
		}
	}
	for _, t := range x.tables {
		t.encodeLargeBatches(len(streams))
	}
	x.runInParallel(len(streams), func(index int) {
		sender := streamExporter{stream: streams[index], writeSize: math.MaxInt32}
		_ = sender.sendPending(ctx) // It fails only for a stream or a RIB that has closed.
	})
}

// encodeLargeBatches uses every core for the groups that have a large share of the streamCount streams. Their members
// would all wait for one batch at a time. The batches of many small groups would not fit in memory together.
func (t *Table) encodeLargeBatches(streamCount int) {
	const maxGroupCount = 4
	exporter := t.exporter
	findGroup := func() *updateGroup {
		for _, group := range t.groups {
			if len(group.members)*maxGroupCount >= streamCount && group.pending[priorityBulk].Len() > exporter.Limits.SmallBatchSize {
				return group
			}
		}
		return nil
	}
	t.mutex.Lock()
	hasWork := streamCount > 0 && findGroup() != nil
	t.mutex.Unlock()
	if !hasWork {
		return
	}
	t.exporter.runInParallel(t.exporter.host.GetCoreCount(), func(int) {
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

func (x *Exporter) isRecordingOverdue() bool {
	deadline := x.recordingDeadline.Load()
	return deadline != nil && !time.Now().Before(*deadline)
}

// SetRecordingDeadline makes RecordExports leave its remaining work to the promotion from deadline on. nil means never.
func (x *Exporter) SetRecordingDeadline(deadline *time.Time) { x.recordingDeadline.Store(deadline) }
