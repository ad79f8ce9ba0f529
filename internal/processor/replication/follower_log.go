package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// spareDialTimeout bounds the time for which a hung card delays a batch.
const spareDialTimeout = time.Second

var errNotLoaded = errors.New("the neighbor is not loaded")

// applyLogFrame fails only for a malformed frame. A log that cannot be followed is reported in the next acknowledgement.
func (f *follower) applyLogFrame(ctx context.Context, frameType fabric.FrameType, payload []byte) error {
	var err error
	switch frameType {
	case frameFlush:
		var id LogID
		if err = json.Unmarshal(payload, &id); err == nil && f.logs[id] != nil {
			f.flush(f.logs[id].Neighbor)
		}
	case frameLogStart:
		var description Description
		if err = json.Unmarshal(payload, &description); err == nil {
			f.startLog(description)
		}
	case frameRecord:
		var received numberedRecord
		if err = json.Unmarshal(payload, &received); err == nil {
			err = f.receiveRecord(ctx, received)
		}
	default:
		err = f.receiveInput(payload)
	}
	if err != nil {
		return fmt.Errorf("decode frame of type %d: %w", frameType, err)
	}
	return nil
}

func (f *follower) startLog(description Description) {
	f.flush(description.Neighbor)
	if routes := f.Tables.FindRoutes(description.Neighbor); routes != nil {
		f.hold(description, routes)
	} else {
		f.recordFailure(description.Log, errNotLoaded)
	}
}

// findFollowed returns the neighbor to which an entry after recordCount records applies. It returns nil if
// the entry is from an earlier stream that has been applied further, or if the log is no longer followed.
func (f *follower) findFollowed(id LogID, recordCount uint64) *HeldNeighbor {
	held := f.logs[id]
	if held == nil {
		f.recordFailure(id, errNotLoaded)
		return nil
	}
	held.tasks.Wait()
	switch {
	case held.isDamaged || held.Routes != f.Tables.FindRoutes(held.Neighbor):
		f.recordFailure(id, errNotLoaded)
	case recordCount > held.RecordCount:
		f.recordFailure(id, fmt.Errorf("an entry follows %d records, expected at most %d", recordCount, held.RecordCount))
	case recordCount == held.RecordCount:
		return held
	}
	return nil
}

// findRemoved returns the log's neighbor if a commit has removed it, and an entry after recordCount records is next for it.
// Such entries change no path. Its connection stays protected, so that a successor can send the Cease.
func (f *follower) findRemoved(id LogID, recordCount uint64) *HeldNeighbor {
	held := f.logs[id]
	if held == nil {
		return nil
	}
	held.tasks.Wait()
	if held.isDamaged || held.RecordCount != recordCount || f.Tables.FindRoutes(held.Neighbor) != nil {
		return nil
	}
	return held
}

func (f *follower) receiveRecord(ctx context.Context, received numberedRecord) error {
	if err := received.validate(); err != nil {
		return err
	}
	if removed := f.findRemoved(received.Log, received.RecordCount-1); removed != nil {
		removed.applyConnectionRecord(received.Record)
	} else if held := f.findFollowed(received.Log, received.RecordCount-1); held != nil {
		f.startTask(held, func() {
			held.applyRecord(received.Record)
			f.prepareContinuation(ctx, held)
		})
	}
	return nil
}

func (f *follower) receiveInput(payload []byte) error {
	header, input, err := splitInputHeader(payload)
	if err != nil {
		return err
	}
	if removed := f.findRemoved(header.log, header.recordCount); removed != nil {
		if err := removed.applyInput(header.offset, input, discardingImporter{}); err != nil {
			f.recordFailure(header.log, err)
		}
		return nil
	}
	held := f.findFollowed(header.log, header.recordCount)
	if held == nil {
		return nil
	}
	if held.Stream == nil {
		return fmt.Errorf("log %d has input without an established connection", header.log)
	}
	replay := func() {
		var importer session.Importer = held.Stream
		if failpoint.IsEnabled("lose-input-message") {
			importer = replacedImport{importer, func([]byte) error { return nil }}
		}
		if err := held.applyInput(header.offset, input, importer); err != nil && !header.isFinal {
			f.recordFailure(header.log, err)
		}
	}
	if len(payload) >= parallelInputSize {
		f.startTask(held, replay)
	} else {
		replay()
	}
	return nil
}

// prepareContinuation does, for an established connection, the work that a successor need not leave to the takeover.
func (f *follower) prepareContinuation(ctx context.Context, held *HeldNeighbor) {
	if !held.IsEstablished || held.spare != nil {
		return
	}
	if held.resendBuffer == nil {
		held.resendBuffer = cardlink.NewResendBuffer()
	}
	ctx, cancel := context.WithTimeout(ctx, spareDialTimeout)
	defer cancel()
	if spare, err := f.standby.Endpoint.Dial(ctx, held.Card, fabric.ServiceRelay); err == nil { // A successor dials if it must.
		held.spare = spare
	}
}

// startTask runs task beside the rest of the batch. held must have no other task.
func (f *follower) startTask(held *HeldNeighbor, task func()) {
	f.busy = append(f.busy, held)
	held.tasks.Go(task)
}

func (f *follower) recordFailure(id LogID, err error) {
	f.failuresMutex.Lock()
	defer f.failuresMutex.Unlock()
	if f.failures == nil {
		f.failures = map[LogID]string{}
	}
	f.failures[id] = err.Error()
}

// finishImports waits for the tasks, and returns the logs that have failed since its last call.
func (f *follower) finishImports() (failures map[LogID]string) {
	for _, held := range f.busy {
		held.tasks.Wait()
	}
	failures, f.failures, f.busy = f.failures, nil, nil
	for id := range failures {
		if held := f.logs[id]; held != nil {
			held.isDamaged = true
			held.closeStream()
		}
	}
	return failures
}

// discardingImporter takes the input of a neighbor that a commit has removed.
type discardingImporter struct{}

func (discardingImporter) Import([]byte) error             { return nil }
func (discardingImporter) RefreshFor(route.Family, uint64) {}
