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
	case c.parameters != nil && (!isOpen && !c.parameters.MayRestart || c.requiresDelivery(c.readFinalNotification(isOpen))):
		c.history.recordSessionEnd(c)
	case isOpen:
		c.history.recordReset(c.id)
	}
}

// readFinalNotification returns the NOTIFICATION with which the input of an aborted
// connection ends, or nil. The caller holds mutex.
func (c *connection) readFinalNotification(isOpen bool) []byte {
	input := slices.Concat(c.input.getTail(), c.readPendingInput(isOpen))
	for length := bgp.HeaderLength + 2; length <= min(len(input), bgp.MaxMessageLength); length++ {
		if message := input[len(input)-length:]; bytes.HasPrefix(message, bgp.AppendHeader(nil, bgp.TypeNotification, length)) {
			return message
		}
	}
	return nil
}

// readPendingInput returns the input that relayInput has not read yet.
func (c *connection) readPendingInput(isOpen bool) []byte {
	var buffered []byte
	if c.readAhead.mutex.TryLock() {
		defer c.readAhead.mutex.Unlock()
		buffered = c.readAhead.input
	} else if isOpen {
		return nil // relayInput waits for input, and a second read would block behind it.
	}
	unread := make([]byte, getQueueSize(c.neighborSide, unix.SIOCINQ))
	byteCount, _ := tcp.ReadAvailable(c.neighborSide, unread) // An error leaves the input that was read earlier.
	return slices.Concat(buffered, unread[:byteCount])
}
