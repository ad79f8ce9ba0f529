package isis

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Type is the PDU type of the common header.
type Type uint8

// The PDU types that this package handles.
const (
	TypeHello Type = 17
	TypeLSP   Type = 20
	TypeCSNP  Type = 25
	TypePSNP  Type = 27
)

const (
	discriminator    = 0x83
	protocolVersion  = 1
	commonHeaderSize = 8
	typeMask         = 0x1f
	// maxAreaCount is the value of maximumAreaAddresses, which the header encodes as 0 or 3.
	maxAreaCount = 3
)

// Every error of [Decode] wraps one of these.
var (
	ErrMalformed      = errors.New("malformed IS-IS PDU")
	ErrUnsupported    = errors.New("unsupported IS-IS PDU")
	ErrAuthentication = errors.New("IS-IS authentication failed")
)

// PDU is a *[Hello], an *[LSP] or an *[SNP].
type PDU interface {
	// decode reads the fixed header and the TLVs of a PDU whose lengths have been checked.
	decode(data []byte, tlvs tlvSequence) error
}

// layout describes the fixed header of one PDU type.
type layout struct {
	headerSize   int
	lengthOffset int
	allocate     func() PDU
}

var layouts = map[Type]layout{
	TypeHello: {headerSize: 20, lengthOffset: 17, allocate: func() PDU { return &Hello{} }},
	TypeLSP:   {headerSize: lspHeaderSize, lengthOffset: 8, allocate: func() PDU { return &LSP{} }},
	TypeCSNP:  {headerSize: csnpHeaderSize, lengthOffset: 8, allocate: func() PDU { return &SNP{IsComplete: true} }},
	TypePSNP:  {headerSize: 17, lengthOffset: 8, allocate: func() PDU { return &SNP{} }},
}

// GetType returns the type of an encoded PDU without validating it, or 0 if data is not an IS-IS PDU.
func GetType(data []byte) Type {
	if len(data) < commonHeaderSize || data[0] != discriminator {
		return 0
	}
	return Type(data[4] & typeMask)
}

// Decode validates one PDU, which link padding may follow. Unless key is empty, the PDU must have a matching
// HMAC-MD5 digest. The result does not refer to data.
func Decode(data []byte, key string) (PDU, error) {
	pduType := GetType(data)
	format, isSupported := layouts[pduType]
	switch {
	case pduType == 0:
		return nil, newMalformedError("%d bytes without the common header", len(data))
	case !isSupported:
		return nil, fmt.Errorf("%w: type %d, expected level 2 on a point-to-point link", ErrUnsupported, pduType)
	case data[2] != protocolVersion || data[5] != protocolVersion:
		return nil, fmt.Errorf("%w: versions %d and %d, expected %d", ErrUnsupported, data[2], data[5], protocolVersion)
	case data[3] != 0 && data[3] != systemIDSize:
		return nil, fmt.Errorf("%w: ID length %d, expected %d", ErrUnsupported, data[3], systemIDSize)
	case data[7] != 0 && data[7] != maxAreaCount:
		return nil, fmt.Errorf("%w: maximum area addresses %d, expected %d", ErrUnsupported, data[7], maxAreaCount)
	case int(data[1]) != format.headerSize || len(data) < format.headerSize:
		return nil, newMalformedError("header length %d in %d bytes, expected %d", data[1], len(data), format.headerSize)
	}
	length := int(binary.BigEndian.Uint16(data[format.lengthOffset:]))
	if length < format.headerSize || length > len(data) {
		return nil, newMalformedError("PDU length %d, expected %d to %d", length, format.headerSize, len(data))
	}
	data = data[:length]
	tlvs := tlvSequence(data[format.headerSize:])
	if !tlvs.isWellFormed() {
		return nil, newMalformedError("a TLV exceeds the PDU length %d", length)
	}
	if err := verifyDigest(data, tlvs, key); err != nil {
		return nil, err
	}
	pdu := format.allocate()
	if err := pdu.decode(data, tlvs); err != nil {
		return nil, err
	}
	return pdu, nil
}

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

func appendCommonHeader(buffer []byte, pduType Type) []byte {
	return append(buffer, discriminator, byte(layouts[pduType].headerSize), protocolVersion, 0, byte(pduType), protocolVersion, 0, 0)
}

// finishPDU sets the length, and the digest if key is not empty. The authentication TLV must be the first.
func finishPDU(data []byte, key string) []byte {
	format := layouts[GetType(data)]
	binary.BigEndian.PutUint16(data[format.lengthOffset:], uint16(len(data)))
	if key != "" {
		digestOffset := format.headerSize + authenticationTLVSize - digestSize
		copy(data[digestOffset:], computeDigest(data, digestOffset, key))
	}
	return data
}

// DropCounters counts discarded PDUs by cause.
type DropCounters struct {
	Malformed      uint64 `json:",omitzero"`
	Unsupported    uint64 `json:",omitzero"`
	Authentication uint64 `json:",omitzero"`
	// Rejected counts valid PDUs that the receiver's state or config did not allow.
	Rejected uint64 `json:",omitzero"`
}

// CountError adds the PDU that caused err, unless that is nil.
func (c *DropCounters) CountError(err error) {
	switch {
	case err == nil:
	case errors.Is(err, ErrMalformed):
		c.Malformed++
	case errors.Is(err, ErrUnsupported):
		c.Unsupported++
	case errors.Is(err, ErrAuthentication):
		c.Authentication++
	default:
		c.Rejected++
	}
}

// MapByCause returns the counts with the names that the API gives their causes.
func (c DropCounters) MapByCause() map[string]uint64 {
	return map[string]uint64{
		"malformed": c.Malformed, "unsupported": c.Unsupported, "authentication": c.Authentication, "rejected": c.Rejected,
	}
}
