package cardlink

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
)

const (
	redialInterval = 50 * time.Millisecond
	// CutOffTimeout is how long a live card stays in service without contact
	// to the active processor. It outlasts a stall of the processor, and the
	// lease of a processor that is being cut off from all cards.
	CutOffTimeout = 3 * time.Second
	// maxQueueSize is the backlog in bytes beyond which a card counts as lost
	// and later gets a snapshot instead.
	maxQueueSize = 64 << 20
)

var (
	errUnreachable = errors.New("heartbeats have stopped")
	errBacklog     = fmt.Errorf("backlog exceeds %d bytes", maxQueueSize)
	errNoFIB       = errors.New("card has no FIB yet")
)

type frame struct {
	frameType fabric.FrameType
	payload   []byte
}

// link is the programmer's connection to one card. The programmer's mutex
// guards the fields below queued.
type link struct {
	programmer *Programmer
	member     fabric.Member
	queued     wait.Signal

	CardState
	unreachable bool
	// disconnect ends the current connection attempt.
	disconnect context.CancelCauseFunc
	offer      *offer
	// streaming is set while batches are appended to queue.
	streaming bool
	queue     []frame
	queueSize int
	// catchUpSequence is the batch that makes the card synchronized.
	catchUpSequence uint64
	// inputDelay is the last one that was queued for the current connection.
	inputDelay        time.Duration
	acceptsInputDelay bool
}

func newLink(programmer *Programmer, member fabric.Member) *link {
	return &link{programmer: programmer, member: member, queued: wait.NewSignal(), disconnect: func(error) {}}
}

// run keeps the card connected. A connection that merely breaks does not make
// the card lost: the next attempt shows whether it still has its FIB.
func (l *link) run() {
	lastContact := time.Now()
	for l.programmer.ctx.Err() == nil {
		nextAttempt := time.Now().Add(redialInterval)
		ctx, cancel := context.WithCancelCause(l.programmer.ctx)
		l.update(func() {
			l.disconnect = cancel
			l.setUnreachable(l.unreachable)
		})
		connection, summary, err := l.open(ctx)
		if err == nil {
			cancel(l.stream(ctx, connection, summary))
			lastContact = time.Now()
			l.programmer.logger.Info("card connection closed", "card", l.member, "reason", context.Cause(ctx))
		}
		cancel(err)
		l.update(func() {
			l.offer, l.streaming, l.queue, l.queueSize, l.Synchronized = nil, false, nil, 0, false
			if err != nil && time.Since(lastContact) >= CutOffTimeout {
				l.markLost(err)
			}
		})
		time.Sleep(time.Until(nextAttempt))
	}
}

// open returns a connection that closes when ctx ends, and the card's summary.
func (l *link) open(ctx context.Context) (net.Conn, summary, error) {
	var result summary
	connection, err := l.programmer.endpoint.Dial(ctx, l.member, fabric.ServiceCardControl)
	if err != nil {
		return nil, result, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if err := fabric.WriteJSONFrame(connection, frameOpen, l.programmer.epoch); err != nil {
		return nil, result, err
	}
	err = fabric.ReadJSONFrame(connection, frameSummary, &result)
	return connection, result, err
}

// stream reconciles the card and then sends it the queue until ctx ends.
func (l *link) stream(ctx context.Context, connection net.Conn, summary summary) error {
	var disconnect context.CancelCauseFunc
	l.update(func() {
		disconnect = l.disconnect
		if !summary.HasFIB {
			l.markLost(errNoFIB)
			return
		}
		l.offer, l.Synchronized = &offer{connection, summary}, !l.Lost
		l.setPorts(summary.Ports)
	})
	select {
	case <-l.programmer.ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() { disconnect(l.readReports(ctx, connection)) }()
	if err := l.reconcile(connection, summary); err != nil {
		return err
	}

	writer := bufio.NewWriterSize(connection, streamBufferSize)
	for {
		select {
		case <-l.queued:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, frame := range l.takeQueue() {
			if err := fabric.WriteFrame(writer, frame.frameType, frame.payload); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// reconcile takes the card to the current position and starts queuing from there.
func (l *link) reconcile(connection net.Conn, summary summary) error {
	var snapshot fib.Snapshot
	var hasRoutes bool
	l.update(func() {
		replica := l.programmer.replica
		status := replica.GetStatus()
		if hasRoutes = status.Digest == summary.Status.Digest; hasRoutes {
			snapshot = fib.Snapshot{Position: status.Position, Directory: replica.GetDirectory()}
		} else {
			snapshot = replica.TakeSnapshot()
		}
		l.streaming, l.catchUpSequence = true, l.programmer.sequence
		l.inputDelay, l.acceptsInputDelay = 0, summary.AcceptsInputDelay
		if settings := l.programmer.settings; settings != nil {
			l.enqueue(frame{frameSettings, settings})
		}
	})
	if hasRoutes {
		return fabric.WriteJSONFrame(connection, frameRebase, snapshot)
	}
	l.programmer.logger.Info("restoring the FIB of a card", "card", l.member, "position", summary.Status.Position)
	if err := fabric.WriteFrame(connection, frameRestore, nil); err != nil {
		return err
	}
	_, err := snapshot.WriteTo(connection)
	return err
}

func (l *link) readReports(ctx context.Context, connection net.Conn) error {
	reader := bufio.NewReader(connection)
	var buffer []byte
	for {
		frameType, payload, err := fabric.ReadFrame(reader, buffer)
		if err != nil {
			return err
		}
		buffer = payload
		l.update(func() {
			if err = ctx.Err(); err == nil {
				err = l.applyReport(frameType, payload)
			}
		})
		if err != nil {
			return err
		}
	}
}

func (l *link) applyReport(frameType fabric.FrameType, payload []byte) (err error) {
	switch frameType {
	case frameAcknowledgement:
		if l.Sequence, err = decodeSequence(payload); err != nil || l.Sequence < l.catchUpSequence {
			return err
		}
		if l.Lost {
			l.programmer.cardsChanged.Notify()
		}
		l.Synchronized, l.Lost = true, false
	case framePortStates:
		var ports []PortState
		if err := json.Unmarshal(payload, &ports); err != nil {
			return fmt.Errorf("decode port states: %w", err)
		}
		l.setPorts(ports)
	default:
		return fmt.Errorf("unexpected frame type %d", frameType)
	}
	return nil
}

// update runs change with the programmer's mutex held and wakes its waiters.
func (l *link) update(change func()) {
	l.programmer.mutex.Lock()
	defer l.programmer.mutex.Unlock()
	change()
	l.programmer.progress.Broadcast()
}

func (l *link) takeQueue() []frame {
	l.programmer.mutex.Lock()
	defer l.programmer.mutex.Unlock()
	queue := l.queue
	l.queue, l.queueSize = nil, 0
	return queue
}

// The callers of the following methods hold the programmer's mutex.

func (l *link) enqueue(frame frame) {
	if !l.streaming {
		return
	}
	l.queue, l.queueSize = append(l.queue, frame), l.queueSize+len(frame.payload)
	l.queued.Notify()
	if l.queueSize > maxQueueSize && !l.Synchronized {
		l.markLost(errBacklog)
		l.disconnect(errBacklog)
	}
}

func (l *link) beginCatchUp() {
	l.Synchronized, l.catchUpSequence = false, l.programmer.sequence
}

func (l *link) setPorts(ports []PortState) {
	l.Ports = ports
	l.programmer.cardsChanged.Notify()
}

func (l *link) setUnreachable(unreachable bool) {
	if l.unreachable = unreachable; unreachable {
		l.disconnect(errUnreachable)
	}
}

func (l *link) markLost(reason error) {
	if l.Lost || l.programmer.ctx.Err() != nil {
		return
	}
	level := slog.LevelWarn
	if errors.Is(reason, errNoFIB) {
		level = slog.LevelInfo
	}
	l.programmer.logger.Log(l.programmer.ctx, level, "card is down", "card", l.member, "reason", reason)
	l.CardState = CardState{Lost: true, LossCount: l.LossCount + 1}
	l.programmer.progress.Broadcast()
	l.programmer.cardsChanged.Notify()
}
