// Package rtr encodes and decodes the RPKI-to-Router protocol in version 1 (RFC 8210) and version 0 (RFC 6810).
package rtr

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"time"

	"nsfr/internal/wire/route"
)

// LatestVersion is the highest protocol version of this package.
const LatestVersion = 1

// Type is the type of a PDU.
type Type uint8

// The types of RFC 8210 section 5.
const (
	SerialNotify  Type = 0
	SerialQuery   Type = 1
	ResetQuery    Type = 2
	CacheResponse Type = 3
	IPv4Prefix    Type = 4
	IPv6Prefix    Type = 6
	EndOfData     Type = 7
	CacheReset    Type = 8
	RouterKey     Type = 9
	ErrorReport   Type = 10
)

const (
	headerSize = 8
	// MaxSize is the length of the longest PDU that Read accepts.
	MaxSize      = 64 << 10
	announceFlag = 1
)

// descriptors has the name and the size of each type. The size is 0 if it varies.
var descriptors = [256]struct {
	name string
	size int
}{
	SerialNotify: {"Serial Notify", 12}, SerialQuery: {"Serial Query", 12}, ResetQuery: {"Reset Query", 8},
	CacheResponse: {"Cache Response", 8}, IPv4Prefix: {"IPv4 Prefix", 20}, IPv6Prefix: {"IPv6 Prefix", 32},
	EndOfData: {"End of Data", 24}, CacheReset: {"Cache Reset", 8}, RouterKey: {"Router Key", 0}, ErrorReport: {"Error Report", 0},
}

// String returns the name that the RFC uses.
func (t Type) String() string {
	if name := descriptors[t].name; name != "" {
		return name
	}
	return fmt.Sprintf("PDU type %d", uint8(t))
}

// PDU has the fields of every type. Those of a Router Key are not decoded.
type PDU struct {
	Version uint8
	Type    Type
	// SessionID and Serial identify a version of a cache's data.
	SessionID uint16
	Serial    uint32

	// This group belongs to the two types of prefix.
	Prefix         route.Prefix
	MaxLength      uint8
	IsAnnouncement bool
	AS             uint32

	// Timers belongs to End of Data, and is zero in version 0.
	Timers Timers
	// Error belongs to Error Report.
	Error *Error
}

// Timers are the parameters of RFC 8210 section 6.
type Timers struct{ Refresh, Retry, Expire time.Duration }

// Read returns the next PDU. Its error is an *Error if the sender must be told of it.
// The buffer of reader holds at least MaxSize bytes.
func Read(reader *bufio.Reader) (PDU, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return PDU{}, err
	}
	pdu := PDU{Version: header[0], Type: Type(header[1]), SessionID: binary.BigEndian.Uint16(header[2:])}
	size, expectedSize := binary.BigEndian.Uint32(header[4:]), descriptors[pdu.Type].size
	if pdu.Type == EndOfData && pdu.Version == 0 {
		expectedSize = 12
	}
	switch {
	case pdu.Version > LatestVersion && pdu.Type != ErrorReport && pdu.Type != SerialNotify:
		return pdu, Errorf(UnsupportedVersion, "a PDU has version %d, expected at most %d", pdu.Version, LatestVersion)
	case descriptors[pdu.Type].name == "":
		return pdu, Errorf(UnsupportedType, "%s is unknown", pdu.Type)
	case size < headerSize || size > MaxSize || expectedSize != 0 && int(size) != expectedSize:
		return pdu, Errorf(CorruptData, "%s has the invalid length %d", pdu.Type, size)
	}
	message, err := reader.Peek(int(size))
	if err != nil {
		return pdu, fmt.Errorf("%s of %d bytes is incomplete: %w", pdu.Type, size, err)
	}
	if err := pdu.decodeBody(message[headerSize:]); err != nil {
		return pdu, err
	}
	_, err = reader.Discard(len(message))
	return pdu, err
}

func (p *PDU) decodeBody(body []byte) error {
	getNumber := func(index int) uint32 { return binary.BigEndian.Uint32(body[4*index:]) }
	switch p.Type {
	case SerialNotify, SerialQuery, EndOfData:
		p.Serial = getNumber(0)
		if len(body) > 4 {
			getSeconds := func(index int) time.Duration { return time.Duration(getNumber(index)) * time.Second }
			p.Timers = Timers{getSeconds(1), getSeconds(2), getSeconds(3)}
		}
	case IPv4Prefix, IPv6Prefix:
		address, _ := netip.AddrFromSlice(body[4 : len(body)-4])
		prefix := netip.PrefixFrom(address, int(body[1]))
		p.IsAnnouncement, p.MaxLength, p.AS = body[0]&announceFlag != 0, body[2], getNumber(len(body)/4-1)
		if body[1] > p.MaxLength || int(p.MaxLength) > address.BitLen() || prefix != prefix.Masked() {
			return Errorf(CorruptData, "the record %s/%d with maximum length %d and AS %d has host bits or impossible lengths",
				address, body[1], p.MaxLength, p.AS)
		}
		p.Prefix = route.PrefixFrom(prefix)
	case ErrorReport:
		p.Error, p.SessionID = decodeError(ErrorCode(p.SessionID), body), 0
	}
	return nil
}

// Append appends the PDU. An Error Report encloses no other PDU.
func (p *PDU) Append(buffer []byte) []byte {
	start, field := len(buffer), p.SessionID
	if p.Type == ErrorReport {
		field = uint16(p.Error.Code)
	}
	buffer = append(binary.BigEndian.AppendUint16(append(buffer, p.Version, byte(p.Type)), field), 0, 0, 0, 0)
	switch p.Type {
	case SerialNotify, SerialQuery, EndOfData:
		buffer = binary.BigEndian.AppendUint32(buffer, p.Serial)
		if p.Type == EndOfData && p.Version > 0 {
			for _, timer := range [...]time.Duration{p.Timers.Refresh, p.Timers.Retry, p.Timers.Expire} {
				buffer = binary.BigEndian.AppendUint32(buffer, uint32(timer/time.Second))
			}
		}
	case IPv4Prefix, IPv6Prefix:
		var flags byte
		if p.IsAnnouncement {
			flags = announceFlag
		}
		buffer = append(append(buffer, flags, p.Prefix.Length, p.MaxLength, 0), p.Prefix.Addr().AsSlice()...)
		buffer = binary.BigEndian.AppendUint32(buffer, p.AS)
	case ErrorReport:
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(len(p.Error.Text))), p.Error.Text...)
	}
	binary.BigEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-start))
	return buffer
}

// Write writes pdu with one call.
func Write(writer io.Writer, pdu PDU) error {
	_, err := writer.Write(pdu.Append(nil))
	return err
}
