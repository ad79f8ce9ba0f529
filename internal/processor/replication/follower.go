package replication

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fastjson "github.com/segmentio/encoding/json"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

const (
	// parallelInputSize is the size from which a neighbor's input or a FIB batch gets a goroutine of its own.
	parallelInputSize = 32 << 10
	// copyTimeSlice is how long the standby starts copies before it applies the next
	// batch. A burst fills a small part of maxTotalBacklog in that time.
	copyTimeSlice = 2 * time.Second
	// copyPipelineDepth is the number of copies that may wait for another process while the
	// cores decode others. On a saturated machine those round trips outlast the decoding.
	copyPipelineDepth = 3
	// progressInterval separates the reports of progress within one batch.
	progressInterval = 500 * time.Millisecond
)

// follower applies one stream to a State.
type follower struct {
	*State
	standby    *Standby
	epoch      fabric.Epoch
	connection net.Conn
	reader     *bufio.Reader
	// routes holds the consecutive FIB batches that await applyRoutes.
	routes []cardlink.RouteBatch
	// These queues give the first copy of the FIB, and the batches behind it, to the replica and to the RIB while the paths are copied.
	replicaQueue, mirrorQueue taskQueue
	// loader is nil between two rounds.
	loader *rib.CopyLoader
	// reportsProgress is start.AcceptsProgress. progressTime is when the active processor was last sent anything.
	reportsProgress bool
	progressTime    time.Time

	// busy lists the neighbors that may have a task in the current batch.
	busy          []*HeldNeighbor
	failuresMutex sync.Mutex
	failures      map[LogID]string
}

// resumeLogs deletes the paths that started does not keep.
func (f *follower) resumeLogs(ctx context.Context, started start) {
	for id, held := range f.logs {
		if !slices.Contains(started.Logs, id) {
			f.flush(held.Neighbor)
		}
	}
	for _, description := range started.Resumed {
		if routes := f.demoted[description.ID]; routes != nil {
			delete(f.demoted, description.ID)
			held := f.hold(description, routes)
			held.openStream()
			f.startTask(held, func() { f.prepareContinuation(ctx, held) })
		}
	}
	for _, routes := range f.demoted {
		flushFamilies(routes)
	}
	f.demoted = nil
}

func (f *follower) run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, f.waitForFIB()) }()
	f.standby.OnCopy.report(true)
	defer f.standby.OnCopy.report(false)
	defer f.closeLoader()
	defer f.finishImports()
	var buffer []byte
	for isFirstBatch := true; ; {
		frameType, payload, err := fabric.ReadFrame(f.reader, buffer)
		for err == nil && failpoint.IsEnabled("stall-standby-log") {
			err = wait.Sleep(ctx, 10*time.Millisecond)
		}
		if err != nil {
			return err
		}
		buffer = payload
		if len(payload) >= parallelInputSize || frameType == frameRoutes || frameType == frameInstalled {
			buffer = nil // It is kept beyond the next frame.
		}
		var answer acknowledgement
		switch frameType {
		case frameInstalled:
			err = f.applyInstalled(payload)
		case frameRoundStart:
			f.standby.OnCopy.report(true)
			f.closeLoader()
			f.loader = f.Tables.GetRIB().NewCopyLoader()
			err = f.loader.ReadPrefixes(f.reader)
		case frameCopy:
			answer.Postponed, err = f.loadCopies(ctx, payload)
		case frameRoundEnd:
			f.closeLoader()
		default:
			if err = f.applyFrame(ctx, frameType, payload); err != nil {
				f.isUsable = false
			}
		}
		if err == nil && (frameType == frameRoundEnd || frameType == frameBatchEnd && !isFirstBatch && f.loader == nil) {
			err = f.waitForFIB()
		}
		if err == nil && (frameType == frameRoundEnd || frameType == frameBatchEnd && isFirstBatch) {
			isFirstBatch, err = false, f.Tables.GetRIB().WaitForQuickPromotion(ctx)
		}
		if err == nil && (frameType == frameCopy || frameType == frameRoundEnd || frameType == frameBatchEnd) {
			answer.Failures = f.finishImports()
			err = f.acknowledge(answer)
			f.standby.OnCopy.report(f.loader != nil)
		} else if err == nil && f.reportsProgress && time.Since(f.progressTime) >= progressInterval {
			err = f.acknowledge(acknowledgement{IsProgress: true})
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) acknowledge(answer acknowledgement) error {
	f.progressTime = time.Now()
	return fabric.WriteJSONFrame(f.connection, frameAcknowledgement, answer)
}

// applyInstalled takes a part of the first copy of the FIB. The state is not usable before the batch that follows it.
func (f *follower) applyInstalled(payload []byte) error {
	batch, err := cardlink.ParseRouteBatch(payload)
	if err != nil {
		return err
	}
	f.replicaQueue.add(func() error { return applyToReplica(f.Mirror.Replica, batch) })
	f.mirrorQueue.add(func() error { return f.mirrorBatches([]cardlink.RouteBatch{batch}) })
	return nil
}

func (f *follower) applyFrame(ctx context.Context, frameType fabric.FrameType, payload []byte) error {
	if frameType != frameRoutes {
		if err := f.applyRoutes(); err != nil {
			return err
		}
	}
	// These frames change what the earlier routes mean to the mirror, or read it.
	if frameType == frameLayout || frameType == framePorts || frameType == frameNextHops || frameType == framePending {
		if err := f.mirrorQueue.wait(); err != nil {
			return err
		}
	}
	table := f.Tables.GetRIB()
	switch frameType {
	case frameLayout:
		var layout Layout
		if err := fastjson.Unmarshal(payload, &layout); err != nil {
			return fmt.Errorf("decode layout: %w", err)
		}
		return f.Tables.ApplyLayout(layout)
	case framePorts:
		var ports []rib.Port
		if err := json.Unmarshal(payload, &ports); err != nil {
			return fmt.Errorf("decode ports: %w", err)
		}
		table.SetPorts(ports)
	case frameNextHops:
		var hops []route.DynamicNextHop
		if err := json.Unmarshal(payload, &hops); err != nil {
			return fmt.Errorf("decode next hops: %w", err)
		}
		table.SetInstalledNextHops(hops)
	case frameRoutes:
		batch, err := cardlink.ParseRouteBatch(payload)
		f.routes = append(f.routes, batch)
		return err
	case frameFlush, frameLogStart, frameRecord, frameInput:
		return f.applyLogFrame(ctx, frameType, payload)
	case framePending:
		return f.receivePending(payload)
	case frameBatchEnd:
		var reached position
		if err := json.Unmarshal(payload, &reached); err != nil {
			return fmt.Errorf("decode position: %w", err)
		}
		if reached.JournalStart > f.journalStart {
			table.TrimJournal(reached.JournalStart)
		}
		f.Tables.KeepRevisions(reached.ExportRevision)
		f.exportRevision = reached.ExportRevision
		f.Mirror.Position.Sequence, f.journalStart, f.isUsable = reached.Sequence, reached.JournalStart, true
	default:
		return fmt.Errorf("unexpected frame type %d", frameType)
	}
	return nil
}

// applyRoutes applies the batches together, because each use of the mirror waits for selection.
func (f *follower) applyRoutes() error {
	batches := f.routes
	f.routes = nil
	for _, batch := range batches {
		apply := func() error { return applyToReplica(f.Mirror.Replica, batch) }
		if len(batch) >= parallelInputSize {
			f.replicaQueue.add(apply)
		} else if err := f.replicaQueue.run(apply); err != nil {
			return err
		}
		f.Mirror.Position.Sequence = max(f.Mirror.Position.Sequence, batch.GetSequence())
	}
	if len(batches) == 0 {
		return nil
	}
	return f.mirrorQueue.run(func() error { return f.mirrorBatches(batches) })
}

func applyToReplica(replica *fib.Replica, batch cardlink.RouteBatch) error {
	if err := batch.ApplyTo(replica); err != nil || batch.GetSequence() == 0 {
		return err
	}
	if digest := replica.GetStatus().Digest; digest != batch.GetDigest() {
		return fmt.Errorf("the FIB has digest %x after batch %d, expected %x", digest, batch.GetSequence(), batch.GetDigest())
	}
	return nil
}

// waitForFIB makes the state unusable if the replica or the mirror differs from the cards' FIB.
func (f *follower) waitForFIB() error {
	err := errors.Join(f.mirrorQueue.wait(), f.replicaQueue.wait())
	f.isUsable = f.isUsable && err == nil
	return err
}

// mirrorBatches gives batches to the RIB.
func (s *State) mirrorBatches(batches []cardlink.RouteBatch) error {
	if len(batches) == 0 {
		return nil
	}
	return s.Tables.GetRIB().MirrorBatches(len(batches), func(index int) (sequence uint64, changes []route.Change, err error) {
		s.changes, err = batches[index].AppendChanges(s.changes[:0])
		return batches[index].GetSequence(), s.changes, err
	})
}

func (f *follower) closeLoader() {
	if f.loader != nil {
		f.loader.Close()
		f.loader = nil
	}
}

// loadCopies returns the logs whose copy it has not started within copyTimeSlice.
// It leaves each one whose paths are incomplete to finishImports.
func (f *follower) loadCopies(ctx context.Context, payload []byte) (postponed []LogID, err error) {
	var descriptions []Description
	if err := json.Unmarshal(payload, &descriptions); err != nil {
		return nil, fmt.Errorf("decode the neighbors to copy: %w", err)
	}
	if f.loader == nil {
		return nil, errors.New("neighbors to copy precede the start of a round")
	}
	// The active processor needs cores to encode the paths, and to keep routing.
	cores := make(chan struct{}, max(runtime.NumCPU()*5/8, 1))
	var loads errgroup.Group
	loads.SetLimit(cap(cores) + copyPipelineDepth)
	startTime := time.Now()
	for index, description := range descriptions {
		if index > 0 && time.Since(startTime) > copyTimeSlice {
			postponed = append(postponed, description.Log)
			continue
		}
		routes := f.Tables.FindRoutes(description.Neighbor)
		if routes == nil || ctx.Err() != nil {
			f.recordFailure(description.Log, errors.Join(ctx.Err(), errNotLoaded))
			continue
		}
		held := f.hold(description, routes)
		held.openStream()
		loads.Go(func() error {
			if err := f.loadPaths(ctx, held, cores); err != nil {
				f.recordFailure(held.Log, err)
			} else if !held.IsEstablished {
				held.closeStream()
			}
			return nil
		})
	}
	return postponed, loads.Wait()
}

// loadPaths holds an element of the semaphore cores while it decodes.
func (f *follower) loadPaths(ctx context.Context, held *HeldNeighbor, cores chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := f.standby.dial(ctx, request{Epoch: f.epoch, Paths: held.Log})
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(connection, streamBufferSize)
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	cores <- struct{}{}
	err = f.loader.ReadPaths(held.Stream, reader)
	if <-cores; err != nil {
		return err
	}
	if err := fabric.ReadJSONFrame(reader, frameAcknowledgement, &acknowledgement{}); err != nil {
		return err
	}
	f.prepareContinuation(ctx, held)
	return nil
}
