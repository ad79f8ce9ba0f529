package session

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"nsfr/internal/platform/stack"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
)

// lastReadTimeout is how long the socket is read once more after the hold timer
// has fired. A descheduled process sees the timeout before the input that
// arrived meanwhile.
const lastReadTimeout = 200 * time.Millisecond

var (
	errClosedByNeighbor = errors.New("connection closed by the neighbor")
	errConnectionLost   = errors.New("connection lost")
)

func (c *connection) runReader() {
	defer close(c.readerDone)
	stack.Reserve()
	if err := c.readMessages(); c.hasStream() && (errors.Is(err, errClosedByNeighbor) || errors.Is(err, errConnectionLost)) {
		c.reportLoss(err)
	} else {
		c.reportFailure(err)
	}
	if relay, isTracked := c.relay.(interface{ EndImport() }); isTracked {
		relay.EndImport()
	}
	_, _ = io.Copy(io.Discard, c.socket) // See deliverNotification. Any error ends the input.
}

func (c *connection) reportFailure(err error) {
	c.peer.post(func(m *machine) { m.failConnection(c.id, err) })
}

// readMessages processes input until it fails or the connection is closed.
func (c *connection) readMessages() error {
	buffer := tcp.NewReadBuffer()
	defer buffer.Release()
	c.startHoldTimer()
	for c.ctx.Err() == nil {
		byteCount, err := c.read(buffer.GetFreeSpace())
		if err != nil {
			_, replayError := c.consumeInput(nil) // Deferred input precedes the end of an established connection.
			return cmp.Or(replayError, err)
		}
		consumedCount, err := c.consumeInput(buffer.Extend(byteCount))
		if err != nil {
			return err
		}
		if consumedCount > 0 {
			c.restartHoldTimer()
		}
		buffer.Discard(consumedCount)
	}
	return c.ctx.Err()
}

// consumeInput dispatches or defers the whole messages at the start of input, and returns their length.
func (c *connection) consumeInput(input []byte) (int, error) {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if err := c.replayDeferredInput(); err != nil {
		return 0, err
	}
	dispatchedCount, err := c.dispatchMessages(input)
	if err != nil || !c.isOnTrial.Load() {
		return dispatchedCount, err
	}
	deferredCount, err := c.deferMessages(input[dispatchedCount:])
	return dispatchedCount + deferredCount, err
}

// startHoldTimer continues the timer of the previous processor, if there was one.
func (c *connection) startHoldTimer() {
	if holdTime := c.getHoldTime(); holdTime > 0 {
		c.setReadTimeout(max(holdTime-c.inheritedInputAge, time.Millisecond))
	}
}

func (c *connection) restartHoldTimer() { c.setReadTimeout(c.getHoldTime()) }

// setReadTimeout removes the deadline if timeout is 0.
func (c *connection) setReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = c.socket.SetReadDeadline(deadline) // It fails only on a closed socket, which Read reports.
}

func (c *connection) read(space []byte) (int, error) {
	byteCount, err := c.socket.Read(space)
	for isLast := false; byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) && !isLast; {
		// The silence is the neighbor's only if the card answers, and delays none of its input.
		isLast = !c.peer.inspect(c.ctx, c.relay).HasUnreadInput
		c.setReadTimeout(lastReadTimeout)
		byteCount, err = c.socket.Read(space)
	}
	switch {
	case byteCount > 0 || err == nil:
		return byteCount, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, bgp.NewNotification(bgp.HoldTimerExpired)
	case errors.Is(err, io.EOF):
		return 0, errClosedByNeighbor
	default:
		return 0, fmt.Errorf("%w: %w", errConnectionLost, err)
	}
}

// dispatchMessages processes the whole messages at the start of input and
// returns their length. It stops when a trial begins.
func (c *connection) dispatchMessages(input []byte) (int, error) {
	offset := 0
	for !c.isOnTrial.Load() {
		runLength, updateCount, next, headerError := scanUpdates(input[offset:])
		if err := c.importUpdates(input[offset:offset+runLength], updateCount); err != nil {
			return 0, err
		}
		offset += runLength + len(next)
		if next == nil {
			return offset, headerError
		}
		if err := c.handleMessage(next); err != nil {
			return 0, err
		}
		c.recordMessage(next)
	}
	return offset, nil
}

// scanUpdates measures the run of UPDATEs at the start of input. next is the
// End-of-RIB marker or other message that ends the run, if it is complete.
func scanUpdates(input []byte) (runLength int, updateCount uint64, next []byte, err error) {
	for ; ; updateCount++ {
		skippedSize, skippedCount := bgp.SkipUpdates(input[runLength:])
		runLength, updateCount = runLength+skippedSize, updateCount+skippedCount
		rest := input[runLength:]
		if len(rest) < bgp.HeaderLength {
			return runLength, updateCount, nil, nil
		}
		messageType, length, err := bgp.ParseHeader(rest, bgp.MaxExtendedMessageLength)
		if err != nil || length > len(rest) {
			return runLength, updateCount, nil, err
		}
		if messageType != bgp.TypeUpdate {
			return runLength, updateCount, rest[:length], nil
		}
		if _, isMarker := bgp.ParseEndOfRIB(rest[:length]); isMarker {
			return runLength, updateCount, rest[:length], nil
		}
		runLength += length
	}
}

func (c *connection) importUpdates(updates []byte, updateCount uint64) error {
	if updateCount == 0 {
		return nil
	}
	c.peer.received.add(updateCount, updateCount)
	if !c.hasStream() {
		c.peer.postAndWait(func(m *machine) { m.requireEstablished(c.id, bgp.TypeUpdate) })
	}
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	if c.stream == nil || c.ctx.Err() != nil {
		return os.ErrClosed
	}
	c.peer.isImporting.Store(true)
	defer c.peer.isImporting.Store(false)
	if err := c.stream.Import(updates); err != nil {
		return err
	}
	c.input.addUpdates(len(updates), updateCount)
	c.stream.RecordInput(updates, c.input)
	return nil
}

// IsImporting reports whether UPDATEs have been read whose import has not finished.
func (p *Peer) IsImporting() bool { return p.isImporting.Load() }

// recordMessage omits a message that has ended the connection, and those of the handshake. An OPEN
// that was handled just before the establishment precedes the offset of Confirmation.Establish.
func (c *connection) recordMessage(message []byte) {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	if c.stream != nil && c.ctx.Err() == nil && bgp.GetMessageType(message) != bgp.TypeOpen {
		c.stream.RecordInput(message, c.input)
	}
}

func (c *connection) hasStream() bool { return c.getStream() != nil }

func (c *connection) getStream() Stream {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	return c.stream
}

// handleMessage passes a message to the machine and waits for its effects, which
// thus precede the import of any later UPDATE.
func (c *connection) handleMessage(message []byte) error {
	c.peer.received.add(1, 0)
	if !c.input.addMessage(message) {
		c.input.Offset += uint64(len(message))
	}
	for family, count := range c.input.RefreshCounts {
		c.refreshCounts[family].Store(count)
	}
	event, err := c.decodeEvent(message)
	if event != nil {
		c.peer.postAndWait(event)
	}
	return err
}

// decodeEvent returns nil for a message that the machine need not see.
func (c *connection) decodeEvent(message []byte) (func(*machine), error) {
	switch bgp.GetMessageType(message) {
	case bgp.TypeOpen:
		open, err := bgp.ParseOpen(message)
		if err != nil {
			return nil, err
		}
		c.openEndOffset.Store(c.input.Offset)
		return func(m *machine) { m.receiveOpen(c.id, open) }, nil
	case bgp.TypeUpdate:
		c.peer.received.add(0, 1)
		family, _ := bgp.ParseEndOfRIB(message)
		return func(m *machine) { m.receiveEndOfRIB(c.id, family) }, nil
	case bgp.TypeNotification:
		notification := bgp.ParseNotification(message)
		return func(m *machine) { m.receiveNotification(c.id, notification) }, nil
	case bgp.TypeRouteRefresh:
		refresh, isSupported, err := bgp.ParseRouteRefresh(message)
		if !isSupported {
			return nil, err
		}
		return func(m *machine) { m.receiveRouteRefresh(c.id, refresh) }, nil
	case bgp.TypeKeepalive:
		if !c.hasStream() {
			return func(m *machine) { m.receiveKeepalive(c.id) }, nil
		}
	}
	return nil, nil
}
