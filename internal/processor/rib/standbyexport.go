package rib

import (
	"context"
	"math"
	"slices"
)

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

// recordWholeBatch has the effect of appendChunk without a writer, in one step for
// each 64 prefixes. It reports false for a chunk that needs the steps for each prefix.
func (out *adjRIBOut) recordWholeBatch(task *exportTask, omitted omissions) bool {
	batch := task.batch
	isWhole := task.start == 0 && task.end == len(batch.messages)-1 && omitted == omissions{} && batch.previousRules == nil
	if !isWhole || batch.holdsWithdrawals || out.held.Len() > 0 {
		return false
	}
	out.advertised.AddSparse(&batch.prefixes)
	for index := 1; index <= task.end; index++ {
		if message := &batch.messages[index]; out.isWithheld(message) {
			for _, id := range batch.ids[batch.messages[index-1].idEnd:message.idEnd] {
				out.advertised.Remove(id)
			}
		}
	}
	out.advertisedCount.Store(int64(out.advertised.Len()))
	return true
}
