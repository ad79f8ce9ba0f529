package isis

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
)

const (
	lspHeaderSize  = 27
	lifetimeOffset = 10
	lspIDOffset    = 12
	checksumOffset = 24
	flagsOffset    = 26

	flagOverload = 0x04
	flagsLevel2  = 0x03

	// MaxLinkMetric excludes a link from the shortest paths (RFC 5305 section 3).
	MaxLinkMetric = 1<<24 - 1
	// MaxPathMetric is the highest metric of a prefix that is routed (RFC 5305 section 4).
	MaxPathMetric = 0xfe000000
)

// Summary identifies one version of an LSP. It is the entry of an [SNP], and part of an LSP's header.
type Summary struct {
	// Lifetime is the remaining lifetime in seconds, and 0 in a purge.
	Lifetime uint16
	ID       LSPID
	Sequence uint32
	Checksum uint16
}

const summarySize = 16

// IsPurge reports whether the version deletes the LSP.
func (s Summary) IsPurge() bool { return s.Lifetime == 0 }

// Compare is positive if s is newer than other, and 0 for the same version (ISO 10589 section 7.3.16).
// Between two contents with one sequence number the higher checksum wins. All routers thus agree on one,
// and the originator replaces it if that is not its own.
func (s Summary) Compare(other Summary) int {
	switch {
	case s.Sequence != other.Sequence:
		return cmp.Compare(s.Sequence, other.Sequence)
	case s.IsPurge() || other.IsPurge():
		return cmp.Compare(min(other.Lifetime, 1), min(s.Lifetime, 1))
	default:
		return cmp.Compare(s.Checksum, other.Checksum)
	}
}

func (s Summary) appendTo(buffer []byte) []byte {
	buffer = appendUint(buffer, s.Lifetime, 2)
	buffer = appendUint(buffer, s.ID, lspIDSize)
	buffer = appendUint(buffer, s.Sequence, 4)
	return appendUint(buffer, s.Checksum, 2)
}

func decodeSummary(data []byte) Summary {
	return Summary{
		Lifetime: binary.BigEndian.Uint16(data),
		ID:       LSPID(binary.BigEndian.Uint64(data[2:])),
		Sequence: binary.BigEndian.Uint32(data[10:]),
		Checksum: binary.BigEndian.Uint16(data[14:]),
	}
}

// Content is the part of an LSP that this package understands. It is empty in a purge.
type Content struct {
	// Overload forbids transit through the originator. It counts only in fragment 0.
	Overload bool
	Addressing
	Hostname  string
	Neighbors []Neighbor
	Prefixes  []Prefix
}

// LSP is one version of a link-state PDU. It is immutable.
type LSP struct {
	Summary
	Content
	// Data is the whole PDU.
	Data []byte
}

// NewLSP encodes content, and signs it unless key is empty. It ignores the checksum of summary.
// For a purge, the lifetime is 0 and content is empty.
func NewLSP(summary Summary, content Content, key string) *LSP {
	summary.Checksum = 0
	header := summary.appendTo(append(appendCommonHeader(nil, TypeLSP), 0, 0))
	header = append(header, flagsLevel2)
	if content.Overload {
		header[flagsOffset] |= flagOverload
	}
	writer := newTLVWriter(header, key)
	content.encode(writer)
	if content.Hostname != "" {
		writer.appendEntry(tlvHostname, []byte(content.Hostname[:min(len(content.Hostname), maxValueSize)])...)
	}
	for _, neighbor := range content.Neighbors {
		neighbor.encode(writer)
	}
	for _, prefix := range content.Prefixes {
		prefix.encode(writer)
	}
	data := finishPDU(writer.data, key)
	summary.Checksum = computeChecksum(data)
	binary.BigEndian.PutUint16(data[checksumOffset:], summary.Checksum)
	return &LSP{Summary: summary, Content: content, Data: data}
}

// EncodeWithLifetime returns a copy of the PDU with another remaining lifetime, which neither checksum nor digest covers.
func (l *LSP) EncodeWithLifetime(lifetime uint16) []byte {
	data := bytes.Clone(l.Data)
	binary.BigEndian.PutUint16(data[lifetimeOffset:], lifetime)
	return data
}

func (l *LSP) decode(data []byte, tlvs tlvSequence) error {
	l.Summary, l.Data = decodeSummary(data[lifetimeOffset:]), bytes.Clone(data)
	if l.IsPurge() {
		return nil // Some routers leave the checksum of a purge as it was, and others clear it.
	}
	if l.Sequence == 0 {
		return newMalformedError("LSP %s has sequence number 0", l.ID)
	}
	sum, weightedSum := computeFletcherSums(data)
	if l.Checksum == 0 || sum != 0 || weightedSum != 0 {
		return newMalformedError("LSP %s has the wrong checksum %#04x", l.ID, l.Checksum)
	}
	l.Overload = data[flagsOffset]&flagOverload != 0
	for tlvType, value := range tlvs.all {
		// RFC 8918 section 4: an invalid TLV is ignored, and the LSP is still stored and flooded.
		if extended := l.Content; extended.decodeTLV(tlvType, value) {
			l.Content = extended
		}
	}
	return nil
}

// decodeTLV reports whether value is valid. If not, c may hold a part of it.
func (c *Content) decodeTLV(tlvType byte, value []byte) (isValid bool) {
	switch tlvType {
	case tlvHostname:
		c.Hostname, isValid = string(value), true
	case tlvNeighbors:
		c.Neighbors, isValid = decodeNeighbors(c.Neighbors, value)
	case tlvIPv4Prefixes:
		c.Prefixes, isValid = decodePrefixes(c.Prefixes, value, netip.IPv4Unspecified())
	case tlvIPv6Prefixes:
		c.Prefixes, isValid = decodePrefixes(c.Prefixes, value, netip.IPv6Unspecified())
	default:
		isValid = c.decodeValue(tlvType, value)
	}
	return isValid
}

// computeFletcherSums returns the two sums of ISO 8473 annex C over an LSP, from its ID on.
func computeFletcherSums(data []byte) (sum, weightedSum int64) {
	for _, octet := range data[lspIDOffset:] {
		sum += int64(octet)
		weightedSum += sum
	}
	return sum % 255, weightedSum % 255
}

// computeChecksum returns the value that makes both sums 0, for an LSP whose checksum field is 0. Neither of its bytes is 0.
func computeChecksum(data []byte) uint16 {
	sum, weightedSum := computeFletcherSums(data)
	weight := int64(len(data) - checksumOffset)
	toByte := func(value int64) uint16 { return uint16((value%255+254+255)%255 + 1) }
	return toByte((weight-1)*sum-weightedSum)<<8 | toByte(weightedSum-weight*sum)
}
