package rtr

import (
	"encoding/binary"
	"fmt"
)

// ErrorCode is the code of an Error Report.
type ErrorCode uint16

// The codes of RFC 8210 section 12.
const (
	CorruptData ErrorCode = iota
	InternalError
	NoDataAvailable
	InvalidRequest
	UnsupportedVersion
	UnsupportedType
	UnknownWithdrawal
	DuplicateAnnouncement
	UnexpectedVersion
)

var errorNames = [...]string{
	"corrupt data", "internal error", "no data available", "invalid request", "unsupported protocol version", "unsupported PDU type",
	"withdrawal of unknown record", "duplicate announcement", "unexpected protocol version",
}

// String returns the name that the RFC uses.
func (c ErrorCode) String() string {
	if int(c) < len(errorNames) {
		return errorNames[c]
	}
	return fmt.Sprintf("error code %d", uint16(c))
}

// Error is the content of an Error Report.
type Error struct {
	Code ErrorCode
	Text string
}

// Errorf returns an *Error.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{code, fmt.Sprintf(format, arguments...)}
}

// Error implements error.
func (e *Error) Error() string { return e.Code.String() + ": " + e.Text }

// decodeError omits a malformed text, because no Error Report may answer another.
func decodeError(code ErrorCode, body []byte) *Error {
	var field []byte
	for range 2 { // The text follows the enclosed PDU.
		if len(body) < 4 || uint64(binary.BigEndian.Uint32(body)) > uint64(len(body)-4) {
			return &Error{Code: code}
		}
		end := 4 + int(binary.BigEndian.Uint32(body))
		field, body = body[4:end], body[end:]
	}
	return &Error{code, string(field)}
}
