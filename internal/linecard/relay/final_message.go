package relay

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
)

// No processor may have read the last input of a connection when it must decide about the neighbor's routes: the
// input waits behind other work, or the processor is lost. The card therefore records how the neighbor has ended it.

// recordAbort tells the history who has ended c. The caller holds mutex.
func (c *connection) recordAbort() {
	if c.isEnding {
		return
	}
	isOpen := isEstablished(c.neighborSide)
	_ = c.neighborSide.CloseRead() // No read blocks after this, or on a socket for which it fails.
	if c.hasSessionEnded(!isOpen) {
		c.history.recordSessionEnd(c)
	} else if isOpen {
		c.history.recordReset(c.id)
	}
}

// recordNeighborClose does nothing while c is open.
func (c *connection) recordNeighborClose() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isEstablished(c.neighborSide) && c.hasSessionEnded(!c.isEnding) {
		c.history.recordSessionEnd(c)
	}
}

// hasSessionEnded reports whether the neighbor has ended c in a way that retains no routes. The caller holds mutex.
func (c *connection) hasSessionEnded(hasClosedFirst bool) bool {
	return c.parameters != nil && (hasClosedFirst && !c.parameters.MayRestart || c.deletesRoutes(c.readFinalNotification()))
}

// deletesRoutes reports whether the receiver of notification, which may be nil, retains no routes.
// The caller holds mutex, and c has parameters.
func (c *connection) deletesRoutes(notification []byte) bool {
	return notification != nil && !c.parameters.GracefulRestart || c.requiresDelivery(notification)
}

// readFinalNotification returns the NOTIFICATION with which the input ends, or nil. The caller holds mutex.
func (c *connection) readFinalNotification() []byte {
	input := c.readFinalInput()
	for length := bgp.HeaderLength + 2; length <= min(len(input), bgp.MaxMessageLength); length++ {
		if message := input[len(input)-length:]; bytes.HasPrefix(message, bgp.AppendHeader(nil, bgp.TypeNotification, length)) {
			return message
		}
	}
	return nil
}

// readFinalInput returns at least the last message, whether or not relayInput has read it. No read of the socket may block.
func (c *connection) readFinalInput() []byte {
	r := &c.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unread := make([]byte, getQueueSize(c.neighborSide, unix.SIOCINQ))
	byteCount, _ := tcp.ReadAvailable(c.neighborSide, unread) // An error leaves the input that was read earlier.
	r.input = append(r.input, unread[:byteCount]...)
	return slices.Concat(r.tail, r.input)
}
