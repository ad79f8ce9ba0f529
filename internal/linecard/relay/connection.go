package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/route"
)

const (
	// drainTimeout is how long one direction may continue after the other has
	// ended, so that a final NOTIFICATION is delivered.
	drainTimeout = 5 * time.Second
	// reconfigureTimeout is how long a connection outlives its neighbor's
	// settings, so that the processor can send a Cease.
	reconfigureTimeout = time.Second
)

// connection is a neighbor's TCP connection. It can outlive its attachment to a
// processor. Its methods ignore errors that only mean that a side is already closed.
//
// A handover copies each field that lacks the tag handover:"-" (suspension.go).
//
// Locks are acquired in this order: writeMutex, Relay.mutex, mutex, neighborHistory.mutex.
type connection struct {
	id             cardlink.ConnectionID
	neighbor       Neighbor
	neighborSide   tcp.Conn  `handover:"-"`
	neighborWriter io.Writer `handover:"-"`
	// isReused is set if an earlier connection had the socket.
	isReused bool
	// ctx ends when the neighbor's side is closed.
	ctx     context.Context    `handover:"-"`
	cancel  context.CancelFunc `handover:"-"`
	isPaced atomic.Bool
	// configured holds the neighbor's current settings, which are zero if it was removed.
	configured atomic.Pointer[Neighbor] `handover:"-"`
	// windowBytesPerSecond is the rate that sized the receive window, or 0. Relay.mutex guards it.
	windowBytesPerSecond int
	// bindConnection sets these six, which belong to the Relay.
	revocationCount *atomic.Int32               `handover:"-"`
	endpoint        *fabric.Endpoint            `handover:"-"`
	history         *neighborHistory            `handover:"-"`
	isLiveElsewhere *atomic.Bool                `handover:"-"`
	succession      *atomic.Pointer[succession] `handover:"-"`
	lastInputTime   *atomic.Pointer[time.Time]  `handover:"-"`
	readAhead       readAhead
	// isDeliveryStalled is set while a required NOTIFICATION no longer delays a dial. wakeDials follows each change.
	isDeliveryStalled atomic.Bool
	wakeDials         func() `handover:"-"`
	// tryRevocation is Relay.revokeRoutes for the neighbor.
	tryRevocation func(context.Context, *cardlink.SessionParameters) (isDone bool) `handover:"-"`

	// writeMutex is held while messages are written to the neighbor.
	writeMutex    sync.Mutex
	lastWriteTime time.Time
	// unsent is the output that terminate or a suspension has interrupted. Its first unfinishedSize bytes complete a message.
	unsent         []byte
	unfinishedSize int

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// attached is nil between two processors, and after terminate.
	attached *attachment `handover:"-"`
	// epoch is that of the latest attachment, which a reoffered socket had as another connection.
	epoch fabric.Epoch
	// changed is signaled when attached, isEnding or isSuspended changes.
	changed  *sync.Cond `handover:"-"`
	isEnding bool
	// isSuspended keeps relayInput from a read. isReading is set from the start of one until input has its bytes,
	// and isInterrupted if it has been given a deadline.
	isSuspended, isReading, isInterrupted bool
	// isDeliveryRequired is requiresDelivery of the NOTIFICATION that ends the connection.
	isDeliveryRequired bool
	input              inputLog
	opening            opening
	// isUnprotected is set if no successor will continue the connection, although input is retained.
	isUnprotected bool
	// These three are those of cardlink.RelayStatus. watermark is nil until a processor has sent one.
	watermark      []byte
	watermarkEpoch fabric.Epoch
	endOfRIB       route.FamilySet
	parameters     *cardlink.SessionParameters
	// lastAcceptTime is when a processor last sent a message.
	lastAcceptTime time.Time
	handover       handover `handover:"-"`
	silence        silence  `handover:"-"`
	// settingsDeadline is zero until endWithoutProcessor, and bounds its wait for the settings of a commit.
	settingsDeadline time.Time
}

// attachment is the fabric connection to one processor.
type attachment struct {
	net.Conn
	socket net.Conn
	// ready is closed once the answer and the retained input have been written.
	ready chan struct{}
	// connection.mutex guards these two. outputOffset is that of cardlink.RelayStatus.
	outputOffset uint64
	isBroken     bool
}

func newAttachment(processorSide net.Conn) *attachment {
	return &attachment{Conn: cardlink.WrapRelaySocket(processorSide), socket: processorSide, ready: make(chan struct{})}
}

func newConnection(neighbor Neighbor, neighborSide tcp.Conn) *connection {
	c := &connection{id: cardlink.ConnectionID(rand.Uint64() | 1), neighbor: neighbor}
	c.setSocket(neighborSide)
	return c
}

func (c *connection) setSocket(neighborSide tcp.Conn) {
	c.neighborSide, c.neighborWriter = neighborSide, tcp.WrapRaw(neighborSide)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.changed = sync.NewCond(&c.mutex)
}

// startConnection relays c to the processor of owner, or holds it for the next one if that is not live.
func (r *Relay) startConnection(owner *term, c *connection, processorSide net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.forgetHeld(c)
	if owner.epoch != r.term.epoch || !r.term.isLive {
		_ = processorSide.Close()
		c.epoch = owner.epoch
		r.holdAgain(c.newNextConnection())
		return
	}
	c.attached, c.epoch = newAttachment(processorSide), owner.epoch
	close(c.attached.ready)
	r.bindConnection(c)
	if r.anchoredElsewhere[c.neighbor.Address] || r.reconfigure(c) != nil {
		c.abort()
		return
	}
	go c.relayOutput(c.attached)
	r.runConnection(c)
}

// bindConnection gives c its references to r. It requires mutex.
func (r *Relay) bindConnection(c *connection) {
	c.history, c.isLiveElsewhere, c.succession = r.getHistory(c.neighbor.Address), &r.isLiveElsewhere, &r.succession
	c.endpoint, c.lastInputTime, c.revocationCount = r.endpoint, &r.lastInputTime, &r.revocationCount
	c.wakeDials = func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.announceChange()
	}
	neighbor := c.neighbor
	c.tryRevocation = func(ctx context.Context, parameters *cardlink.SessionParameters) bool {
		return r.revokeRoutes(ctx, neighbor, parameters)
	}
}

// runConnection lists c, and relays its input until it ends. It requires mutex.
func (r *Relay) runConnection(c *connection) {
	r.connections[c.id] = c
	go func() {
		c.relayInput(r.newInputPacing(c))
		var next *connection
		if c.isReoffered() {
			next = c.newNextConnection()
		}
		<-c.ctx.Done()
		c.history.recordEnd(c)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if next != nil {
			r.holdAgain(next)
		}
		delete(r.connections, c.id)
		r.keepEndedInput(c)
		r.announceChange()
	}()
}

// reconfigure applies the neighbor's current settings, which are zero if it was removed.
func (r *Relay) reconfigure(c *connection) error {
	neighbor := r.neighbors[c.neighbor.Address]
	c.configured.Store(&neighbor)
	if !c.neighbor.isCompatible(neighbor) {
		time.AfterFunc(reconfigureTimeout, func() { c.terminate(encodeReconfigureNotification(c.getShutdownNotification())) })
		return nil
	}
	c.isPaced.Store(neighbor.BytesPerSecond > 0)
	err := setPacingRate(c.neighborSide, neighbor.BytesPerSecond)
	if err == nil && c.isPaced.Load() && r.inputBandwidth.HasLimit() && c.windowBytesPerSecond != neighbor.BytesPerSecond {
		c.windowBytesPerSecond = neighbor.BytesPerSecond
		err = configureConn(c.neighborSide, func(s socket) error { return s.limitReceiveWindow(neighbor.BytesPerSecond) })
	}
	if !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (c *connection) getStatus() cardlink.RelayStatus {
	status := cardlink.RelayStatus{ID: c.id, InputStart: c.input.getStart(), InputEnd: c.input.end}
	if c.isProtected() {
		status.Watermark, status.WatermarkEpoch, status.EndOfRIB = c.watermark, c.watermarkEpoch, c.endOfRIB
	}
	return status
}

// isProtected reports whether another processor could continue c. The caller holds mutex.
func (c *connection) isProtected() bool {
	return c.input.isRetaining && !c.isUnprotected && c.watermark != nil && !c.isEnding && c.settingsDeadline.IsZero()
}

// continueWith attaches a detached connection to a processor. It returns the
// input from inputOffset, which the caller writes before it closes next.ready.
func (c *connection) continueWith(next *attachment, epoch fabric.Epoch, inputOffset uint64) (cardlink.RelayStatus, []byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached != nil || !c.isProtected() {
		return cardlink.RelayStatus{}, nil, fmt.Errorf("connection %d does not await a processor", c.id)
	}
	input, err := c.input.readFrom(inputOffset)
	if err != nil {
		return cardlink.RelayStatus{}, nil, err
	}
	c.attached, c.epoch = next, epoch
	c.changed.Broadcast()
	status := c.getStatus()
	status.InputAge, _ = fabric.GetReceiveSilence(c.neighborSide) // The successor reads the end of a closed socket.
	return status, input, nil
}

func (c *connection) dropAttachment() {
	if c.attached != nil {
		_ = tcp.Unwrap(c.attached.socket).Close()
	}
	c.attached = nil
	c.endSilence()
	c.changed.Broadcast()
}

// abortIfDetached resets a connection that waits for a processor.
func (c *connection) abortIfDetached() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (c.attached == nil || c.attached.isBroken) && !c.isEnding {
		c.endUnderCurrentSettings()
	}
}

// abortIfLeftBehind resets a connection that the processor of epoch has not
// continued. One that this processor has lost may still go to its successor.
func (c *connection) abortIfLeftBehind(epoch fabric.Epoch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.epoch != epoch && !c.isEnding {
		c.endWithoutProcessor()
	}
}

// endIfOrphaned resets a detached connection that no processor can continue any more. It requires mutex.
func (c *connection) endIfOrphaned() {
	if c.attached == nil && !c.isEnding && !c.isProtected() && c.settingsDeadline.IsZero() {
		c.endWithoutProcessor()
	}
}

// endUnderCurrentSettings resets c, which starts a graceful restart. If a commit has removed the neighbor or
// changed its session settings, it sends the Cease that the lost processor owed instead. An unconfirmed
// handshake goes to the next processor. It requires mutex.
func (c *connection) endUnderCurrentSettings() {
	if c.reoffer() {
		return
	}
	configured := c.configured.Load()
	if c.isEnding || c.parameters == nil || c.neighbor.isCompatible(*configured) && !c.hasOutdatedHash() &&
		(configured.SettingsHash == 0 || configured.SettingsHash == c.parameters.SettingsHash) {
		c.abortLocked()
		return
	}
	notification := encodeReconfigureNotification(c.parameters.ShutdownNotification)
	c.beginTerminationLocked(notification)
	go c.finishTermination(notification)
}

// abort resets the neighbor's connection and discards what has not been sent.
func (c *connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked()
}

func (c *connection) abortLocked() {
	if !c.isEnding && isEstablished(c.neighborSide) {
		c.scheduleRevocation()
	}
	c.recordAbort()
	_ = c.neighborSide.SetLinger(0)
	c.isEnding = true
	c.dropAttachment()
	c.close()
}

func (c *connection) close() {
	_ = c.neighborSide.Close()
	c.cancel()
}

// terminate discards the output after the message that is being written, sends
// notification, which may be empty, and closes the connection once the neighbor
// has. It returns when the kernel has the notification, or the connection is reset.
func (c *connection) terminate(notification []byte) {
	if c.beginTermination(notification) {
		c.finishTermination(notification)
	}
}

// beginTermination reports false if c was already ending.
func (c *connection) beginTermination(notification []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.beginTerminationLocked(notification)
}

func (c *connection) beginTerminationLocked(notification []byte) bool {
	if c.isEnding {
		return false
	}
	c.isEnding = true
	c.dropAttachment()
	_ = c.neighborSide.SetWriteDeadline(time.Now())
	if c.isDeliveryRequired = c.requiresDelivery(notification); c.isDeliveryRequired {
		time.AfterFunc(drainTimeout, c.superviseDelivery)
	} else {
		time.AfterFunc(drainTimeout, c.abort)
	}
	return true
}

func (c *connection) finishTermination(notification []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.neighborSide.SetWriteDeadline(time.Time{})
	_ = configureConn(c.neighborSide, socket.releaseSendBuffer)
	_, _ = c.neighborSide.Write(append(c.unsent[:c.unfinishedSize], notification...))
	c.unsent, c.unfinishedSize = nil, 0
	_ = c.neighborSide.CloseWrite()
}

func (c *connection) getShutdownNotification() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.parameters == nil {
		return nil
	}
	return c.parameters.ShutdownNotification
}

// isTerminating reports whether a NOTIFICATION may still be on its way.
func (c *connection) isTerminating() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isEnding && c.ctx.Err() == nil
}

// discardInput reads until the neighbor closes. Closing a socket with unread
// input would discard its unsent output.
func (c *connection) discardInput() {
	_, err := io.Copy(io.Discard, c.neighborSide)
	c.recordEndOfInput(err)
	c.close()
}
