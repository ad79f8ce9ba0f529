package cardlink

import (
	"time"

	"nsfr/internal/wire/bgp"
)

// A control message has the header of a BGP message with one of these types. It
// is ordered with the processor's output, and the card removes it.
const (
	// TypeSessionParameters has SessionParameters as JSON.
	TypeSessionParameters bgp.MessageType = 0xf0 + iota
	// TypeWatermark has bytes that the card keeps for the next processor.
	TypeWatermark
)

// SessionParameters let a card act on an established connection by itself.
type SessionParameters struct {
	// HoldTime is the negotiated one. The card sends the KEEPALIVEs that are late.
	HoldTime time.Duration
	// GracefulRestart is set if the neighbor retains the routes after a reset of the connection.
	GracefulRestart bool
	// ShutdownNotification is sent if the card is stopped, or its grace period ends.
	ShutdownNotification []byte
	// RevocationOpen is an OPEN without the F bit, or nil without GracefulRestart.
	RevocationOpen []byte `json:",omitempty"`
	// MayRestart is set if the neighbor's close starts a graceful restart.
	MayRestart bool
	// SettingsHash is the entry of Settings.SettingsHashes with which the connection was opened.
	SettingsHash uint64
}

// AppendSessionParameters appends a control message with parameters to buffer.
func AppendSessionParameters(buffer []byte, parameters SessionParameters) []byte {
	return appendControlMessage(buffer, TypeSessionParameters, encodeJSON(parameters))
}

// AppendWatermark appends a control message with watermark to buffer.
func AppendWatermark(buffer, watermark []byte) []byte {
	return appendControlMessage(buffer, TypeWatermark, watermark)
}

func appendControlMessage(buffer []byte, messageType bgp.MessageType, body []byte) []byte {
	return append(bgp.AppendHeader(buffer, messageType, bgp.HeaderLength+len(body)), body...)
}
