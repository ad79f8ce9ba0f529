package bgp

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode/utf8"
)

// ErrorCode holds the code of a NOTIFICATION in its high byte and the subcode
// in its low byte.
type ErrorCode uint16

// The NOTIFICATION codes of RFC 4271, 4486, 6608, 7313, 8538, 9384 and 9687.
const (
	ConnectionNotSynchronized ErrorCode = 1<<8 | 1
	BadMessageLength          ErrorCode = 1<<8 | 2
	BadMessageType            ErrorCode = 1<<8 | 3
	MalformedOpen             ErrorCode = 2 << 8
	UnsupportedVersion        ErrorCode = 2<<8 | 1
	BadPeerAS                 ErrorCode = 2<<8 | 2
	BadIdentifier             ErrorCode = 2<<8 | 3
	UnsupportedParameter      ErrorCode = 2<<8 | 4
	UnacceptableHoldTime      ErrorCode = 2<<8 | 6
	UnsupportedCapability     ErrorCode = 2<<8 | 7
	RoleMismatch              ErrorCode = 2<<8 | 11
	MalformedAttributeList    ErrorCode = 3<<8 | 1
	UnrecognizedAttribute     ErrorCode = 3<<8 | 2
	OptionalAttributeError    ErrorCode = 3<<8 | 9
	InvalidNetworkField       ErrorCode = 3<<8 | 10
	HoldTimerExpired          ErrorCode = 4 << 8
	UnexpectedInOpenSent      ErrorCode = 5<<8 | 1
	UnexpectedInOpenConfirm   ErrorCode = 5<<8 | 2
	UnexpectedInEstablished   ErrorCode = 5<<8 | 3
	MaximumPrefixesReached    ErrorCode = 6<<8 | 1
	AdministrativeShutdown    ErrorCode = 6<<8 | 2
	PeerDeconfigured          ErrorCode = 6<<8 | 3
	AdministrativeReset       ErrorCode = 6<<8 | 4
	ConnectionRejected        ErrorCode = 6<<8 | 5
	ConfigurationChange       ErrorCode = 6<<8 | 6
	ConnectionCollision       ErrorCode = 6<<8 | 7
	OutOfResources            ErrorCode = 6<<8 | 8
	HardReset                 ErrorCode = 6<<8 | 9
	BFDDown                   ErrorCode = 6<<8 | 10
	InvalidRefreshLength      ErrorCode = 7<<8 | 1
	SendHoldTimerExpired      ErrorCode = 8 << 8
)

var errorNames = map[ErrorCode]string{
	ConnectionNotSynchronized: "connection not synchronized",
	BadMessageLength:          "bad message length",
	BadMessageType:            "bad message type",
	MalformedOpen:             "malformed OPEN",
	UnsupportedVersion:        "unsupported version number",
	BadPeerAS:                 "bad peer AS",
	BadIdentifier:             "bad BGP identifier",
	UnsupportedParameter:      "unsupported optional parameter",
	UnacceptableHoldTime:      "unacceptable hold time",
	UnsupportedCapability:     "unsupported capability",
	RoleMismatch:              "role mismatch",
	MalformedAttributeList:    "malformed attribute list",
	UnrecognizedAttribute:     "unrecognized well-known attribute",
	OptionalAttributeError:    "optional attribute error",
	InvalidNetworkField:       "invalid network field",
	HoldTimerExpired:          "hold timer expired",
	UnexpectedInOpenSent:      "unexpected message in OpenSent",
	UnexpectedInOpenConfirm:   "unexpected message in OpenConfirm",
	UnexpectedInEstablished:   "unexpected message in Established",
	MaximumPrefixesReached:    "maximum number of prefixes reached",
	AdministrativeShutdown:    "administrative shutdown",
	PeerDeconfigured:          "peer de-configured",
	AdministrativeReset:       "administrative reset",
	ConnectionRejected:        "connection rejected",
	ConfigurationChange:       "other configuration change",
	ConnectionCollision:       "connection collision resolution",
	OutOfResources:            "out of resources",
	HardReset:                 "hard reset",
	BFDDown:                   "BFD down",
	InvalidRefreshLength:      "invalid ROUTE-REFRESH length",
	SendHoldTimerExpired:      "send hold timer expired",
}

// IsCease reports whether the code is Cease, which signals no protocol error.
func (c ErrorCode) IsCease() bool {
	return c>>8 == HardReset>>8
}

// String returns the numbers and the name, such as "6/4 administrative reset".
func (c ErrorCode) String() string {
	numbers := fmt.Sprintf("%d/%d", uint8(c>>8), uint8(c))
	if name, isKnown := errorNames[c]; isKnown {
		return numbers + " " + name
	}
	return numbers
}

// Notification is a NOTIFICATION message. As an error, it tells the receiver of
// bad input to send it and close the connection.
type Notification struct {
	Code ErrorCode
	Data []byte
}

// maxNotificationData leaves room for the wrapping of a Hard Reset.
const maxNotificationData = MaxMessageLength - HeaderLength - 4

// NewNotification returns a NOTIFICATION with a copy of as much data as fits a
// message of the standard size.
func NewNotification(code ErrorCode, data ...byte) *Notification {
	return &Notification{Code: code, Data: slices.Clone(data[:min(len(data), maxNotificationData)])}
}

// ParseNotification decodes a NOTIFICATION whose header ParseHeader accepted.
func ParseNotification(message []byte) *Notification {
	body := message[HeaderLength:]
	return NewNotification(ErrorCode(binary.BigEndian.Uint16(body)), body[2:]...)
}

// Append appends the message.
func (n *Notification) Append(buffer []byte) []byte {
	return n.appendBody(AppendHeader(buffer, TypeNotification, HeaderLength+2+len(n.Data)))
}

func (n *Notification) appendBody(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(n.Code)), n.Data...)
}

// WrapInHardReset returns a Hard Reset that carries n (RFC 8538 section 3.1).
func (n *Notification) WrapInHardReset() *Notification {
	return &Notification{Code: HardReset, Data: n.appendBody(nil)}
}

// GetResetCause returns the code that a Hard Reset carries, or 0.
func (n *Notification) GetResetCause() ErrorCode {
	if n.Code != HardReset || len(n.Data) < 2 {
		return 0
	}
	return ErrorCode(binary.BigEndian.Uint16(n.Data))
}

// Error implements error.
func (n *Notification) Error() string {
	if n.Code == HardReset && len(n.Data) >= 2 {
		return fmt.Sprintf("NOTIFICATION %s (%s)", n.Code, describeCause(n.GetResetCause(), n.Data[2:]))
	}
	return "NOTIFICATION " + describeCause(n.Code, n.Data)
}

// describeCause adds the quoted Shutdown Communication (RFC 9003) to code.
func describeCause(code ErrorCode, data []byte) string {
	switch {
	case code != AdministrativeShutdown && code != AdministrativeReset || len(data) == 0 || data[0] == 0:
		return code.String()
	case len(data) <= int(data[0]) || !utf8.Valid(data[1:1+int(data[0])]):
		return fmt.Sprintf("%s: malformed text %.256x", code, data)
	default:
		return fmt.Sprintf("%s: %q", code, data[1:1+int(data[0])])
	}
}
