package session

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// openHoldTime applies until the hold time is negotiated (RFC 4271 section 8.2.2).
	openHoldTime = 4 * time.Minute
	// notificationTimeout bounds the delivery of a NOTIFICATION.
	notificationTimeout = time.Second
	// writerQueueCapacity holds the three tasks of a handshake and some refresh requests.
	writerQueueCapacity = 8
)

// connection performs the I/O of one TCP connection. The event loop calls the
// methods in this file.
type connection struct {
	peer *Peer
	id   connectionID
	// socket wraps relay.
	socket, relay net.Conn
	// inputMutex guards deferred and input, whose counts are copied to refreshCounts.
	inputMutex    sync.Mutex
	deferred      deferredInput
	input         InputState
	refreshCounts [route.FamilyCount]atomic.Uint64
	// openEndOffset follows the neighbor's last OPEN in the input.
	openEndOffset atomic.Uint64
	// confirmation belongs to the event loop.
	confirmation Confirmation

	// ctx ends when the machine closes the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// notification is set before ctx ends, and may be nil.
	notification *bgp.Notification
	holdTime     atomic.Int64
	// inheritedInputAge is Continuation.InputAge.
	inheritedInputAge time.Duration

	// importMutex is held during Stream.Import, and guards writes of stream.
	importMutex sync.Mutex
	stream      Stream
	// streamStarted is closed once stream is set.
	streamStarted chan struct{}
	isOnTrial     atomic.Bool
	// The reader closes readerDone when it has read the end of the input.
	readerDone chan struct{}

	// writerTasks is never closed.
	writerTasks chan func()
	// writeLock is a semaphore. Unlike a mutex it is first in, first out, so a
	// KEEPALIVE waits for one export write at most. It guards writeError.
	writeLock      chan struct{}
	writeError     error
	keepaliveTicks <-chan time.Time
	isEndOfRIBSent [route.FamilyCount]atomic.Bool
}

func newConnection(peer *Peer, id connectionID, socket net.Conn) *connection {
	c := &connection{
		peer: peer, id: id, socket: tcp.WrapRaw(socket), relay: socket, confirmation: noConfirmation{},
		streamStarted: make(chan struct{}),
		readerDone:    make(chan struct{}),
		writerTasks:   make(chan func(), writerQueueCapacity),
		writeLock:     make(chan struct{}, 1),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.holdTime.Store(int64(openHoldTime))
	return c
}

func (c *connection) start() {
	c.peer.goroutines.Go(c.runReader)
	c.peer.goroutines.Go(c.runWriter)
}

func (c *connection) getHoldTime() time.Duration { return time.Duration(c.holdTime.Load()) }

// queueTask never blocks. The queue fills only with repeated refresh requests to
// a neighbor that does not read, and further ones are redundant.
func (c *connection) queueTask(task func()) {
	select {
	case c.writerTasks <- task:
	default:
	}
}

func (c *connection) send(message []byte) {
	c.queueTask(func() { c.writeControlMessage(message) })
}

// confirm sends the KEEPALIVE of the handshake, and starts the timers.
func (c *connection) confirm(negotiated Negotiated) {
	if c.peer.confirm != nil {
		c.confirmation = c.peer.confirm(negotiated, c.relay, c.openEndOffset.Load())
	}
	c.holdTime.Store(int64(negotiated.HoldTime))
	c.restartHoldTimer()
	confirmation := c.confirmation
	c.queueTask(func() {
		confirmation.Protect(c.ctx, c)
		c.keepaliveTicks = time.Tick(negotiated.HoldTime / 3) // It is nil for hold time 0.
		c.writeControlMessage(bgp.AppendKeepalive(nil))
	})
}

// noConfirmation is the Confirmation of a connection that no other processor knows.
type noConfirmation struct{}

func (noConfirmation) Protect(context.Context, io.Writer) {}
func (noConfirmation) Establish(uint64)                   {}
func (noConfirmation) Close([]byte) func()                { return func() {} }

// startStream starts the export behind the queued OPEN and KEEPALIVE. It also passes the deferred
// input of a trial to stream, because the reader may block until the neighbor's next message.
func (c *connection) startStream(stream Stream) {
	c.importMutex.Lock()
	c.stream = stream
	c.importMutex.Unlock()
	close(c.streamStarted)
	if c.isOnTrial.Load() {
		c.peer.goroutines.Go(func() {
			if _, err := c.consumeInput(nil); err != nil {
				c.reportFailure(err)
			}
		})
	}
	c.queueTask(func() { c.peer.goroutines.Go(c.runExporter) })
}

// terminate ends the connection for the neighbor too. The notification of an
// established one overtakes the queued output, where the socket can do that. A handshake
// that is only closed would go to the next processor.
func (c *connection) terminate(notification *bgp.Notification) {
	terminator, canTerminate := c.relay.(Terminator)
	if !canTerminate || c.stream == nil && notification != nil {
		c.close(notification)
		c.confirmation.Close(nil)
		return
	}
	var message []byte
	if notification != nil {
		message = notification.Append(nil)
		c.peer.sent.add(1, 0)
	}
	terminated := make(chan struct{})
	c.peer.goroutines.Go(func() {
		defer close(terminated)
		if err := terminator.Terminate(message); err != nil {
			c.peer.logger.Debug("cannot terminate the BGP connection", "error", err)
		}
		c.socket.Close()
	})
	c.cancel()
	if isRemovalNotification(message) {
		// The removal also deletes what Confirmation.Close leaves for a successor, and the card learns
		// of it only later. After a crash in between it would close the connection without the Cease.
		<-terminated
	}
	c.closeStream()
	finish := c.confirmation.Close(message)
	if len(message) > 0 {
		c.peer.goroutines.Go(func() {
			<-terminated
			finish()
		})
	}
}

func isRemovalNotification(message []byte) bool {
	cease := bgp.NewNotification(bgp.PeerDeconfigured)
	return bytes.Equal(message, cease.Append(nil)) || bytes.Equal(message, cease.WrapInHardReset().Append(nil))
}

// close returns once no Stream.Import runs or can start. The writer delivers
// notification, which may be nil, in the background.
func (c *connection) close(notification *bgp.Notification) {
	c.notification = notification
	c.cancel()
	var timeout time.Duration
	if notification != nil {
		timeout = notificationTimeout
	}
	time.AfterFunc(timeout, func() { c.socket.Close() })
	c.closeStream()
}

func (c *connection) closeStream() {
	if c.stream != nil {
		c.stream.Close()
	}
	c.waitForImport()
}

func (c *connection) waitForImport() {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
}
