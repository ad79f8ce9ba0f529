package cardlink

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	redialInterval = 50 * time.Millisecond
	// CutOffTimeout is how long a live card stays in service without contact
	// to the active processor. It outlasts a stall of the processor, and the
	// lease of a processor that is being cut off from all cards.
	CutOffTimeout = 3 * time.Second
	// progressTimeout ends a connection on which a card that has work answers nothing.
	// A slow card loses little by that, because it continues where it was.
	progressTimeout = 3 * time.Second
	// stalledConnectionTimeout ends a handshake or a restore that stands still for
	// longer than a shortage of CPU time explains.
	stalledConnectionTimeout = 15 * time.Second
	// A restore that follows another within restoreMemory waits for a doubling delay.
	minRestoreDelay, maxRestoreDelay, restoreMemory = 250 * time.Millisecond, 8 * time.Second, 30 * time.Second
)

var (
	errUnreachable = errors.New("heartbeats have stopped")
	errBacklog     = fmt.Errorf("backlog exceeds %d bytes", maxJournalSize)
	errNoProgress  = fmt.Errorf("no acknowledgement for %s", progressTimeout)
	errNoFIB       = errors.New("card has no FIB yet")
)

type frame struct {
	frameType fabric.FrameType
	payload   []byte
}

// link is the programmer's connection to one card. The programmer's mutex
// guards the fields from CardState on.
type link struct {
	programmer *Programmer
	member     fabric.Member
	queued     wait.Signal
	// The goroutine of run owns these two.
	restoreTime  time.Time
	restoreDelay time.Duration
	// sharedSequence is a copy of Sequence that readers need no mutex for.
	sharedSequence atomic.Uint64

	CardState
	unreachable bool
	// disconnectTime is getRunningTime at the end of the last connection.
	disconnectTime time.Duration
	// disconnect ends the current connection attempt.
	disconnect context.CancelCauseFunc
	source     *source
	// awaitsSweep is set while a restore would reinstall expired routes.
	awaitsSweep bool
	// streaming is set while batches are appended to queue.
	streaming bool
	queue     []frame
	queueSize int
	// earlyPDUs wait for streaming.
	earlyPDUs []PDU
	// catchUpSequence is the batch that makes the card synchronized.
	catchUpSequence uint64
	// inputDelay is the last one that was queued for the current connection, and settingsDigest names the card's settings after that queue.
	inputDelay     time.Duration
	settingsDigest uint64
	// retention is the last encoded Retention, from which the next two fields come.
	retention       []byte
	keepsJournal    bool
	journalSequence uint64
	// continuationCount counts the requests of ContinueRelay that have neither failed nor been released.
	continuationCount int
	// fencedPosition is nil, or that of the card's first summary with a FIB.
	fencedPosition *fib.Position
	// lost is nil until saveLostChanges has a result.
	lost *lostChanges
}

func newLink(programmer *Programmer, member fabric.Member) *link {
	l := &link{programmer: programmer, member: member, queued: wait.NewSignal(), disconnect: func(error) {}}
	l.disconnectTime = l.getRunningTime()
	return l
}

// run keeps the card connected. A connection that merely breaks does not make
// the card lost: the next attempt shows whether it still has its FIB.
func (l *link) run() {
	// isCutOff is set after CutOffTimeout of attempts that fail.
	var isCutOff atomic.Bool
	cutOffTimer := wait.AfterRunning(CutOffTimeout, func() { isCutOff.Store(true) })
	defer cutOffTimer.Stop()
	for l.programmer.ctx.Err() == nil {
		nextAttempt := time.Now().Add(redialInterval)
		ctx, cancel := context.WithCancelCause(l.programmer.ctx)
		l.update(func() {
			l.disconnect = cancel
			l.setUnreachable(l.unreachable)
		})
		connection, summary, err := l.open(ctx)
		if err == nil {
			cutOffTimer.Stop()
			cancel(l.stream(ctx, connection, summary))
			isCutOff.Store(false)
			cutOffTimer.Reset(CutOffTimeout)
			l.programmer.logger.Info("card connection closed", "card", l.member, "reason", context.Cause(ctx))
		}
		cancel(err)
		l.update(func() {
			l.source, l.streaming, l.queue, l.queueSize = nil, false, nil, 0
			l.Synchronized, l.Retained, l.awaitsSweep = false, Retained{}, false
			if err == nil {
				l.disconnectTime = l.getRunningTime()
			} else if isCutOff.Load() && l.getRunningTime()-l.disconnectTime >= CutOffTimeout {
				l.markLost(err)
			}
		})
		time.Sleep(time.Until(nextAttempt))
	}
}

// open returns a connection that closes when ctx ends, and the card's summary.
func (l *link) open(ctx context.Context) (net.Conn, summary, error) {
	if spare := l.programmer.endpoint.TakeSpare(l.member, fabric.ServiceCardControl); spare != nil {
		if result, err := l.requestSummary(ctx, spare); err == nil {
			return spare, result, nil
		}
	}
	connection, err := l.programmer.endpoint.Dial(ctx, l.member, fabric.ServiceCardControl)
	if err != nil {
		return nil, summary{}, err
	}
	result, err := l.requestSummary(ctx, connection)
	return connection, result, err
}

func (l *link) requestSummary(ctx context.Context, connection net.Conn) (result summary, err error) {
	context.AfterFunc(ctx, func() { connection.Close() })
	defer wait.AfterRunning(stalledConnectionTimeout, func() { connection.Close() }).Stop()
	if err := fabric.WriteJSONFrame(connection, frameOpen, l.programmer.epoch); err != nil {
		return result, err
	}
	return fabric.ReadMessage[summary](connection, frameSummary)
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
		l.source, l.Synchronized = &source{l, connection, summary}, !l.Lost
		l.fencedPosition = cmp.Or(l.fencedPosition, new(summary.Status.Position))
		l.setPorts(summary.Ports)
	})
	select {
	case <-l.programmer.ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := l.saveLostChanges(connection, summary); err != nil {
		return err
	}
	go func() { disconnect(l.readReports(ctx, tcp.WrapRaw(connection))) }()
	size, err := l.reconcile(ctx, progressWriter{connection}, summary)
	if err != nil {
		return err
	}
	go func() { disconnect(l.watchProgress(ctx, size)) }()

	writer := bufio.NewWriterSize(tcp.WrapRaw(connection), streamBufferSize)
	var queue []frame
	for {
		select {
		case <-l.queued:
		case <-ctx.Done():
			return ctx.Err()
		}
		for l.programmer.isWithholding() {
			time.Sleep(redialInterval)
		}
		queue = l.swapQueue(queue[:0])
		for _, frame := range queue {
			if err := fabric.BufferFrame(writer, frame.frameType, frame.payload); err != nil {
				return err
			}
		}
		clear(queue)
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// watchProgress fails when the card lacks batches and acknowledges none. It may
// take longer for the first, which follows reconciliationSize bytes.
func (l *link) watchProgress(ctx context.Context, reconciliationSize int64) error {
	const minBytesPerSecond = 256 << 10
	timeout := progressTimeout + time.Duration(reconciliationSize/minBytesPerSecond)*time.Second
	for {
		var acknowledged uint64
		var hadWork, isStalled bool
		l.update(func() { acknowledged, hadWork = l.Sequence, l.Sequence < l.programmer.sequence })
		interval, sleep := progressTimeout/3, wait.Sleep
		if hadWork {
			sleep = wait.SleepRunning // It costs more wakeups.
		}
		for remaining := timeout; remaining > 0; remaining -= interval {
			if err := sleep(ctx, interval); err != nil {
				return err
			}
			if l.update(func() { isStalled = hadWork && l.Sequence == acknowledged }); !isStalled {
				break
			}
		}
		if isStalled && !l.programmer.isWithholding() {
			return errNoProgress
		}
		if hadWork {
			timeout = progressTimeout
		}
	}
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
		l.Sequence, err = decodeSequence(payload)
		l.sharedSequence.Store(l.Sequence)
		if err != nil || l.Sequence < l.catchUpSequence {
			return err
		}
		defer l.programmer.updateInstalledSequence()
		l.programmer.trimJournal()
		if l.Lost {
			l.setPorts(l.programmer.assumePorts(l.Ports))
		}
		l.Synchronized, l.Lost = true, false
	case framePortStates:
		ports, err := binarycodec.Decode[[]PortState](payload)
		if err != nil {
			return err
		}
		l.setPorts(l.programmer.assumePorts(ports))
		l.programmer.publishHistories(ports)
	case framePauses:
		l.enqueue(frame{framePauses, bytes.Clone(payload)})
		l.programmer.repeatDeadlines()
	case framePDU:
		pdu, err := decodePDU(payload)
		if err != nil {
			return err
		}
		offer(l.programmer.pdus, pdu)
	case frameDrainRelays:
		return drainRelays(l.programmer.endpoint, payload)
	case frameRetained:
		var retained Retained
		if err := json.Unmarshal(payload, &retained); err != nil {
			return fmt.Errorf("decode retained state: %w", err)
		}
		l.Retained = retained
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

func (l *link) swapQueue(empty []frame) []frame {
	l.programmer.mutex.Lock()
	defer l.programmer.mutex.Unlock()
	queue := l.queue
	l.queue, l.queueSize = empty, 0
	return queue
}

// The callers of the following methods hold the programmer's mutex.

func (l *link) enqueue(frame frame) {
	if !l.streaming {
		return
	}
	l.queue, l.queueSize = append(l.queue, frame), l.queueSize+len(frame.payload)
	l.queued.Notify()
	if l.queueSize > maxJournalSize && !l.Synchronized {
		l.disconnect(errBacklog)
	}
}

// getRunningTime returns the time in this epoch in which neither end has lacked a CPU, plus a constant.
// CutOffTimeout counts only that time, since a card whose slow path lacks a CPU still forwards.
func (l *link) getRunningTime() time.Duration {
	return time.Since(l.programmer.startTime) - l.programmer.endpoint.GetStarvationClock(l.member)()
}

// canBeProgrammed reports whether waiting for the card can succeed.
func (l *link) canBeProgrammed() bool { return !l.unreachable && !l.awaitsSweep }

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
	l.sharedSequence.Store(0)
	l.programmer.progress.Broadcast()
	l.programmer.cardsChanged.Notify()
}
