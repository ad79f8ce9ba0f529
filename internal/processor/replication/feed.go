package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
)

const (
	// The time between two small batches bounds the input that a successor must still
	// apply. It grows with their round trip, so that a busy machine handles fewer.
	minBatchInterval, maxBatchInterval, roundTripsPerInterval = 25 * time.Millisecond, 400 * time.Millisecond, 10
	largeBatchSize                                            = 1 << 20
	// candidateInterval is how often the sessions that the standby lacks are examined.
	candidateInterval = 100 * time.Millisecond
	// progressTimeout ends a feed whose standby answers nothing. A copy that it
	// interrupts is repeated, so it outlasts a shortage of CPU time.
	progressTimeout = time.Minute
)

// feed is the stream to one standby.
type feed struct {
	*Sender
	connection net.Conn
	writer     *bufio.Writer
	// acknowledgements is closed once readError is set.
	acknowledgements chan acknowledgement
	readError        error

	sentLayout *Layout
	sentPorts  *[]rib.Port
	sent       position
}

func newFeed(sender *Sender, connection net.Conn) *feed {
	return &feed{Sender: sender, connection: connection, writer: bufio.NewWriterSize(connection, streamBufferSize), acknowledgements: make(chan acknowledgement)}
}

// batch is what the sessions and the config have for the standby.
type batch struct {
	dropped      []cardlink.ConnectionID
	flushed      []netip.Addr
	layout       *Layout
	ports        *[]rib.Port
	inputs       []batchInput
	lacksSession bool
	// candidates can be copied after this batch, which has the drops and the layout that they need.
	candidates []*Session
}

type batchInput struct {
	session  *Session
	messages []byte
	state    session.InputState
}

func (f *feed) run(ctx context.Context, received request) error {
	started := f.connectStandby(received)
	f.OnCopy.report(true)
	defer f.OnCopy.report(false)
	go f.readAcknowledgements(ctx)
	f.retain() // The journal must not be trimmed past the mirror.
	started.TableBytes = f.rib.GetTableBytes()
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
			if err := f.waitForWork(ctx, startTime.Add(interval), next.lacksSession); err != nil {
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
		if f.readError = fabric.ReadJSONFrame(f.connection, frameAcknowledgement, &answer); f.readError == nil {
			select {
			case f.acknowledgements <- answer:
			case <-ctx.Done():
				f.readError = ctx.Err()
			}
		}
	}
}

func (f *feed) waitForWork(ctx context.Context, earliest time.Time, lacksSession bool) error {
	// An empty batch now and then shows that the standby is still there.
	interval := resumeTimeout
	if lacksSession {
		interval = candidateInterval
	}
	if err := f.waitForSignals(ctx, time.Until(earliest), nil, nil); err != nil {
		return err
	}
	return f.waitForSignals(ctx, interval, f.changed, f.programmer.Advanced())
}

// waitForSignals fails as soon as the stream ends. Until the feed does, the sessions
// count as protected, even by a standby that has replaced a dead one.
func (f *feed) waitForSignals(ctx context.Context, timeout time.Duration, changed, advanced <-chan struct{}) error {
	select {
	case <-changed:
	case _, isOpen := <-f.acknowledgements:
		if isOpen {
			return errors.New("the standby has acknowledged a batch that was not sent")
		}
		return f.readError
	case <-advanced:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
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
	for changes := range batches {
		if err = fabric.WriteFrame(f.writer, frameInstalled, cardlink.NewRouteBatch(changes)); err != nil {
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
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The sessions close with the epoch, possibly before the feed's own context has
	// ended. The standby must keep them.
	if err := f.ctx.Err(); err != nil {
		return next, err
	}
	next = batch{dropped: f.dropped, flushed: f.flushed, layout: f.layout, ports: f.ports}
	f.dropped, f.flushed = nil, nil
	for _, session := range f.sessions {
		if len(session.backlog) > 0 {
			next.inputs = append(next.inputs, batchInput{session, session.backlog, session.Input})
		}
		next.lacksSession = next.lacksSession || session.mayNeedCopy()
		if session.isCandidate() {
			next.candidates = append(next.candidates, session)
		}
	}
	return next, nil
}

// sendBatch returns, once the standby has applied next, the size of its input and routes.
func (f *feed) sendBatch(next batch) (size int, err error) {
	routes, through, isComplete := f.programmer.ReadJournal(f.sent.Sequence)
	if !isComplete {
		return 0, fmt.Errorf("the standby is too far behind: the FIB batches after %d are gone", f.sent.Sequence)
	}
	err = f.extendDeadline()
	writeFrame := func(frameType fabric.FrameType, payload []byte) {
		err, size = cmp.Or(err, fabric.WriteFrame(f.writer, frameType, payload)), size+len(payload)
	}
	for _, id := range next.dropped {
		writeFrame(frameDrop, appendConnectionID(nil, id))
	}
	for _, neighbor := range next.flushed {
		err = cmp.Or(err, fabric.WriteJSONFrame(f.writer, frameFlush, neighbor))
	}
	err = cmp.Or(err, f.writeLayout(next.layout, next.ports))
	for _, input := range next.inputs {
		writeFrame(frameInput, append(appendConnectionID(nil, input.session.ID), input.messages...))
	}
	for _, routeBatch := range routes {
		writeFrame(frameRoutes, routeBatch)
	}
	f.mutex.Lock()
	if f.lastRouteSequence = max(f.lastRouteSequence, f.sent.JournalStart); len(routes) > 0 {
		f.lastRouteSequence = routes[len(routes)-1].GetSequence()
	}
	f.sent = position{Sequence: through, JournalStart: max(f.sent.JournalStart, min(f.minWatermark, f.lastRouteSequence))}
	f.mirrored.JournalStart = f.sent.JournalStart
	f.mutex.Unlock()
	if err = cmp.Or(err, fabric.WriteJSONFrame(f.writer, frameBatchEnd, f.sent)); err != nil {
		return 0, err
	}
	return size, f.waitForAcknowledgement(func(acknowledgement) {
		if !f.hasMirror {
			f.retentionChanged.Notify()
		}
		f.hasMirror, f.mirrored = true, f.sent
		for _, input := range next.inputs {
			input.session.acknowledge(input.state)
		}
	})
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
		if failed := f.sessions[id]; failed != nil {
			failed.drop("the standby failed to apply it: " + reason)
		}
	}
	return nil
}
