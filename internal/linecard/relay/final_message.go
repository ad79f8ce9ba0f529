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
	switch {
	case c.isEnding:
	case isEstablished(c.neighborSide):
		c.history.recordReset(c.id)
	case c.parameters != nil && (!c.parameters.MayRestart || c.requiresDelivery(c.readFinalNotification())):
		c.history.recordSessionEnd(c)
	}
}

// readFinalNotification returns the NOTIFICATION with which the input of a closed
// connection ends, or nil. The caller holds mutex.
func (c *connection) readFinalNotification() []byte {
	unread := make([]byte, getQueueSize(c.neighborSide, unix.SIOCINQ))
	byteCount, _ := tcp.ReadAvailable(c.neighborSide, unread) // An error leaves the input that was read earlier.
	c.input.stopRetaining()
	input := slices.Concat(c.input.tail, unread[:byteCount])
	for length := bgp.HeaderLength + 2; length <= min(len(input), bgp.MaxMessageLength); length++ {
		if message := input[len(input)-length:]; bytes.HasPrefix(message, bgp.AppendHeader(nil, bgp.TypeNotification, length)) {
			return message
		}
	}
	return nil
}
