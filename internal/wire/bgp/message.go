// Package bgp encodes and decodes BGP-4 messages.
//
// It implements the formats of RFC 4271 with multiprotocol unicast routes (RFC
// 4760), four-byte AS numbers (RFC 6793), route reflection (RFC 4456), route
// refresh (RFC 2918, 7313), graceful restart (RFC 4724, 8538), extended
// messages (RFC 8654), link-local next hops (RFC 2545), and the revised error
// handling of RFC 7606 and 9774.
//
// Every Parse function takes a whole message, header included. Every Append
// function appends to a buffer that the caller owns. UPDATE processing does not
// allocate for valid input: decoded values are views of the message.
//
// The type of an error states what the receiver must do. A *Notification resets
// the session, and an *AttributeError withdraws the routes of one UPDATE.
package bgp

import (
	"encoding/binary"
	"io"
	"slices"

	"nsfr/internal/wire/route"
)

// MessageType is the type field of the message header.
type MessageType uint8

// The message types.
const (
	TypeOpen MessageType = iota + 1
	TypeUpdate
	TypeNotification
	TypeKeepalive
	TypeRouteRefresh
)

// Sizes in bytes.
const (
	HeaderLength             = 19
	MaxMessageLength         = 4096
	MaxExtendedMessageLength = 65535
	markerLength             = 16
)

// Port is the standard TCP port.
const Port = 179

const marker = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// lengthLimits holds the valid lengths of each message type (RFC 4271 section 6.1).
var lengthLimits = [...]struct{ min, max int }{
	TypeOpen:         {minOpenLength, MaxMessageLength},
	TypeUpdate:       {minUpdateLength, MaxExtendedMessageLength},
	TypeNotification: {HeaderLength + 2, MaxExtendedMessageLength},
	TypeKeepalive:    {HeaderLength, HeaderLength},
	TypeRouteRefresh: {HeaderLength, MaxExtendedMessageLength},
}

// ParseHeader validates the first HeaderLength bytes of data, which must be
// present, and returns the type and the total length of the message.
func ParseHeader(data []byte, maxLength int) (MessageType, int, error) {
	header := data[:HeaderLength]
	if !hasMarker(header) {
		return 0, 0, NewNotification(ConnectionNotSynchronized)
	}
	messageType, length := GetMessageType(header), GetMessageLength(header)
	if messageType == 0 || int(messageType) >= len(lengthLimits) {
		return 0, 0, NewNotification(BadMessageType, byte(messageType))
	}
	if limits := lengthLimits[messageType]; length < limits.min || length > min(limits.max, maxLength) {
		return 0, 0, NewNotification(BadMessageLength, header[markerLength:markerLength+2]...)
	}
	return messageType, length, nil
}

func hasMarker(header []byte) bool {
	return binary.LittleEndian.Uint64(header)&binary.LittleEndian.Uint64(header[8:]) == ^uint64(0)
}

// GetMessageLength returns the length field of the header at the start of data.
func GetMessageLength(data []byte) int {
	return int(binary.BigEndian.Uint16(data[markerLength:]))
}

// GetMessageType returns the type field of the header at the start of data.
func GetMessageType(data []byte) MessageType {
	return MessageType(data[HeaderLength-1])
}

// ReadMessage reads exactly one message into buffer, which it grows as needed.
func ReadMessage(reader io.Reader, buffer []byte, maxLength int) (MessageType, []byte, error) {
	header := slices.Grow(buffer[:0], HeaderLength)[:HeaderLength]
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, nil, err
	}
	messageType, length, err := ParseHeader(header, maxLength)
	if err != nil {
		return 0, nil, err
	}
	message := slices.Grow(header, length-HeaderLength)[:length]
	if _, err := io.ReadFull(reader, message[HeaderLength:]); err != nil {
		return 0, nil, err
	}
	return messageType, message, nil
}

// AppendHeader appends the header of a message of the given total length.
func AppendHeader(buffer []byte, messageType MessageType, length int) []byte {
	return append(append(buffer, marker...), byte(length>>8), byte(length), byte(messageType))
}

// AppendKeepalive appends a KEEPALIVE message.
func AppendKeepalive(buffer []byte) []byte {
	return AppendHeader(buffer, TypeKeepalive, HeaderLength)
}

// Address family identifiers (RFC 4760).
const (
	afiIPv4     = 1
	afiIPv6     = 2
	safiUnicast = 1
)

func appendAFI(buffer []byte, family route.Family) []byte {
	if family == route.IPv4 {
		return append(buffer, 0, afiIPv4)
	}
	return append(buffer, 0, afiIPv6)
}

// parseFamily converts the two bytes at the start of afi, and safi. It reports
// false for an unsupported pair.
func parseFamily(afi []byte, safi byte) (route.Family, bool) {
	switch binary.BigEndian.Uint16(afi) {
	case afiIPv4:
		return route.IPv4, safi == safiUnicast
	case afiIPv6:
		return route.IPv6, safi == safiUnicast
	default:
		return 0, false
	}
}
