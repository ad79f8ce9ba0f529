package relay

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
)

// recordAbort tells the history who has ended c, since no processor may have read its
// last input. The caller holds mutex.
func (c *connection) recordAbort() {
	switch isOpen := isEstablished(c.neighborSide); {
	case c.isEnding:
	case c.parameters != nil && (!isOpen && !c.parameters.MayRestart || c.deletesRoutes(c.readFinalNotification())):
		c.history.recordSessionEnd(c)
	case isOpen:
		c.history.recordReset(c.id)
	}
}

// deletesRoutes reports whether the receiver of notification, which may be nil, retains no routes.
// The caller holds mutex, and c has parameters.
func (c *connection) deletesRoutes(notification []byte) bool {
	return notification != nil && !c.parameters.GracefulRestart || c.requiresDelivery(notification)
}

// readFinalNotification returns the NOTIFICATION with which the input of an aborted
// connection ends, or nil. The caller holds mutex.
func (c *connection) readFinalNotification() []byte {
	input := c.readFinalInput()
	for length := bgp.HeaderLength + 2; length <= min(len(input), bgp.MaxMessageLength); length++ {
		if message := input[len(input)-length:]; bytes.HasPrefix(message, bgp.AppendHeader(nil, bgp.TypeNotification, length)) {
			return message
		}
	}
	return nil
}

// readFinalInput ends the input, and returns at least its last message, whether or not relayInput has read it.
func (c *connection) readFinalInput() []byte {
	_ = c.neighborSide.CloseRead() // No read blocks after this, or on a socket for which it fails.
	c.readAhead.mutex.Lock()
	defer c.readAhead.mutex.Unlock()
	unread := make([]byte, getQueueSize(c.neighborSide, unix.SIOCINQ))
	byteCount, _ := tcp.ReadAvailable(c.neighborSide, unread) // An error leaves the input that was read earlier.
	return slices.Concat(c.readAhead.tail, c.readAhead.input, unread[:byteCount])
}
