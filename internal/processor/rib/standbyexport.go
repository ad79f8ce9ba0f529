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
	r.runInParallel(len(streams), func(index int) {
		x := streamExporter{stream: streams[index], writeSize: math.MaxInt32}
		_ = x.sendPending(ctx) // It fails only for a stream or a RIB that has closed.
	})
}

func (e *exporter) isRecordingOverdue() bool {
	deadline := e.recordingDeadline.Load()
	return deadline != nil && !time.Now().Before(*deadline)
}
