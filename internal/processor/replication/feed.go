package replication

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// progressTimeout ends a feed whose standby answers nothing. A copy that it
// interrupts is repeated, so it outlasts a shortage of CPU time.
const progressTimeout = time.Minute

// feed is the stream to one standby.
type feed struct {
	*Sender
	connection net.Conn
	writer     *bufio.Writer
	// acknowledgements is closed once readError is set.
	acknowledgements chan acknowledgement
	readError        error

	sentLayout   *Layout
	sentPorts    *[]rib.Port
	sentNextHops *fib.DynamicNextHops
	sent         position
	// inputHeader is reused for each frameInput.
	inputHeader []byte
}

func newFeed(sender *Sender, connection net.Conn) *feed {
	writer := bufio.NewWriterSize(connection, streamBufferSize)
	return &feed{Sender: sender, connection: connection, writer: writer, acknowledgements: make(chan acknowledgement)}
}

// batch is what the logs and the config have for the standby.
type batch struct {
	flushed  []LogID
	layout   *Layout
	ports    *[]rib.Port
	parts    []batchPart
	lacksLog bool
	// awaitsCards is set if a log has a record that the cards have yet to install.
	awaitsCards bool
	// routes are the FIB batches up to the sequence through.
	routes  []cardlink.RouteBatch
	through uint64
	// candidates can be copied after this batch, which has the flushes and the layout that they need.
	candidates []*Log
	// pending lists the logs whose rib.PendingPrefixes the standby needs.
	pending []pendingPart
}

type batchPart struct {
	log     *Log
	entries []entry
}

func (f *feed) run(ctx context.Context, received request) error {
	started := f.connectStandby(received)
	f.rib.SetReselectionWait(func() { f.waitForMirror(f.programmer.GetCardJournalUse) })
	defer f.rib.SetReselectionWait(func() {})
	f.OnCopy.report(true)
	defer f.OnCopy.report(false)
	go f.readAcknowledgements(ctx)
	f.retain() // The journal must not be trimmed past the mirror.
	started.TableBytes, started.AcceptsProgress = f.rib.GetTableBytes(), true
	for _, family := range route.Families {
		started.PrefixCounts[family] = f.rib.GetCounters(family).Prefixes
	}
	if err := cmp.Or(f.extendDeadline(), fabric.WriteJSONFrame(f.writer, frameStart, started), f.writer.Flush()); err != nil {
		return err
	}
	if started.KeepsTables && received.Mirror != nil {
		f.sent = *received.Mirror
	} else if err := f.sendInstalled(ctx); err != nil {
		return err
	}
	defer f.closeRound()
	for {
		startTime := time.Now()
		next, err := f.takeBatch()
		if err != nil {
			return err
		}
		size, err := f.sendBatch(next)
		interval := min(max(roundTripsPerInterval*time.Since(startTime), minBatchInterval), maxBatchInterval)
		if err == nil {
			err = f.advanceRound(next.candidates)
		}
		if err != nil {
			return err
		}
		f.OnCopy.report(f.round != nil)
		if size < largeBatchSize && f.round == nil {
			if err := f.waitForWork(ctx, startTime, interval, next); err != nil {
				return err
			}
		}
	}
}

// readAcknowledgements also reads between two batches, so that an idle feed ends with its standby.
func (f *feed) readAcknowledgements(ctx context.Context) {
	defer close(f.acknowledgements)
	for f.readError == nil {
		var answer acknowledgement
		if f.readError = fabric.ReadJSONFrame(f.connection, frameAcknowledgement, &answer); f.readError != nil {
			return
		}
		f.mutex.Lock()
		f.progressTime = time.Now()
		f.mutex.Unlock()
		if answer.IsProgress {
			continue
		}
		select {
		case f.acknowledgements <- answer:
		case <-ctx.Done():
			f.readError = ctx.Err()
		}
	}
}

// writeLayout writes those of layout and ports that have changed.
func (f *feed) writeLayout(layout *Layout, ports *[]rib.Port) (err error) {
	if layout != f.sentLayout {
		withPorts := *layout
		withPorts.Ports = *ports
		err = fabric.WriteJSONFrame(f.writer, frameLayout, withPorts)
	} else if ports != f.sentPorts {
		err = fabric.WriteJSONFrame(f.writer, framePorts, ports)
	}
	f.sentLayout, f.sentPorts = layout, ports
	return err
}

// writeNextHops follows the reading of routes, and precedes their frames.
func (f *feed) writeNextHops() error {
	current := f.programmer.GetDynamicNextHops()
	if current == f.sentNextHops {
		return nil
	}
	f.sentNextHops = current
	return fabric.WriteJSONFrame(f.writer, frameNextHops, current.List())
}

// sendInstalled starts the standby's mirror of the FIB. The layout precedes it, because
// tables that already have prefixes would treat their first config as a commit.
func (f *feed) sendInstalled(ctx context.Context) (err error) {
	f.mutex.Lock()
	layout, ports := f.layout, f.ports
	f.mutex.Unlock()
	if err := cmp.Or(f.writeLayout(layout, ports), f.writer.Flush()); err != nil {
		return err
	}
	sequence, batches := f.rib.CopyInstalled()
	err = f.writeNextHops()
	for changes := range batches {
		if err = cmp.Or(err, fabric.BufferFrame(f.writer, frameInstalled, cardlink.NewRouteBatch(changes))); err != nil {
			break
		}
	}
	f.sent = position{Sequence: sequence, JournalStart: sequence}
	if err != nil {
		return err
	}
	return f.programmer.WaitInstalled(ctx, sequence)
}

func (f *feed) extendDeadline() error {
	return f.connection.SetDeadline(time.Now().Add(progressTimeout))
}

func (f *feed) takeBatch() (next batch, err error) {
	var isComplete bool
	if next.routes, next.through, isComplete = f.programmer.ReadJournal(f.sent.Sequence); !isComplete {
		return next, fmt.Errorf("the standby is too far behind: the FIB batches after %d are gone", f.sent.Sequence)
	}
	return next, f.takeLogs(&next)
}

// takeLogs fills next, which has its routes.
func (f *feed) takeLogs(next *batch) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The sessions close with the epoch, possibly before the feed's own context has
	// ended. The standby must keep them.
	if err := f.ctx.Err(); err != nil {
		return err
	}
	next.flushed, next.layout, next.ports = f.flushed, f.layout, f.ports
	f.flushed = nil
	for _, l := range f.logs {
		l.updateInstalledCount(next.through)
		l.startIfEmpty()
		if entries := l.takeEntries(); len(entries) > 0 {
			next.parts = append(next.parts, batchPart{l, entries})
		}
		if l.needsPendingPrefixes() {
			next.pending = append(next.pending, pendingPart{
				log: l, pendingFrame: pendingFrame{Log: l.head.Log, RecordCount: l.head.RecordCount},
			})
		}
		next.lacksLog = next.lacksLog || l.state == stateAbsent || l.needsPendingPrefixes()
		next.awaitsCards = next.awaitsCards || l.installedCount < l.head.RecordCount
		if l.isCopyDue() {
			next.candidates = append(next.candidates, l)
		}
	}
	f.wakeImports()
	return nil
}

// sendBatch returns, once the standby has applied next, the size of its input and routes.
func (f *feed) sendBatch(next batch) (size int, err error) {
	err = f.extendDeadline()
	for _, id := range next.flushed {
		err = cmp.Or(err, fabric.WriteJSONFrame(f.writer, frameFlush, id))
	}
	err = cmp.Or(err, f.writeLayout(next.layout, next.ports), f.writeNextHops())
	for _, part := range next.parts {
		for _, sent := range part.entries {
			err, size = cmp.Or(err, f.writeEntry(sent)), size+len(sent.input)
		}
	}
	for _, routeBatch := range next.routes {
		err, size = cmp.Or(err, fabric.BufferFrame(f.writer, frameRoutes, routeBatch)), size+len(routeBatch)
	}
	f.mutex.Lock()
	f.lastRouteSequence = max(f.lastRouteSequence, f.sent.JournalStart)
	if len(next.routes) > 0 {
		f.lastRouteSequence = next.routes[len(next.routes)-1].GetSequence()
	}
	f.sent = position{Sequence: next.through, JournalStart: max(f.sent.JournalStart, min(f.minWatermark, f.lastRouteSequence))}
	f.mirrored.JournalStart, f.sent.ExportRevision = f.sent.JournalStart, f.exportRevision
	f.mutex.Unlock()
	pending, pendingError := f.writePending(next.pending)
	err = cmp.Or(err, pendingError, fabric.WriteJSONFrame(f.writer, frameBatchEnd, f.sent))
	if err != nil {
		return 0, err
	}
	var trimmed []*Log
	err = f.waitForAcknowledgement(func(acknowledgement) {
		if !f.hasMirror || size >= largeBatchSize {
			f.retentionChanged.Notify()
		}
		f.hasMirror, f.mirrored = true, f.sent
		for _, part := range next.parts {
			if part.log.acknowledge() {
				trimmed = append(trimmed, part.log)
			}
		}
		for _, part := range pending {
			part.log.acknowledgePending(part.pendingFrame)
		}
	})
	for _, l := range trimmed {
		l.publish()
	}
	return size, err
}

func (f *feed) writeEntry(sent entry) error {
	switch {
	case sent.isStart:
		return fabric.WriteJSONFrame(f.writer, frameLogStart, sent.end)
	case sent.record != nil:
		return fabric.WriteJSONFrame(f.writer, frameRecord, numberedRecord{sent.end.Log, sent.end.RecordCount, *sent.record})
	default:
		header := inputHeader{sent.end.Log, sent.end.RecordCount, sent.getInputOffset(), sent.isFinal}
		f.inputHeader = header.append(f.inputHeader[:0])
		return fabric.BufferFrame(f.writer, frameInput, f.inputHeader, sent.input)
	}
}

// waitForAcknowledgement calls record with the sender's mutex held.
func (f *feed) waitForAcknowledgement(record func(acknowledgement)) error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	answer, isOpen := <-f.acknowledgements
	if !isOpen {
		return f.readError
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	record(answer)
	for id, reason := range answer.Failures {
		if failed := f.logs[id]; failed != nil {
			failed.drop("the standby failed to apply it: " + reason)
		}
	}
	return nil
}
