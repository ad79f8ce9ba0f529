package isis

import (
	"bytes"
	"net/netip"
	"slices"

	"nsfr/internal/wire/route"
)

const (
	tlvAreas           = 1
	tlvInstanceID      = 7
	tlvPadding         = 8
	tlvLSPEntries      = 9
	tlvAuthentication  = 10
	tlvPurgeOriginator = 13
	tlvReverseMetric   = 16
	tlvNeighbors       = 22
	tlvProtocols       = 129
	tlvIPv4Addresses   = 132
	tlvIPv4Prefixes    = 135
	tlvHostname        = 137
	tlvIPv6Addresses   = 232
	tlvIPv6Prefixes    = 236
	tlvThreeWay        = 240

	tlvHeaderSize = 2
	maxValueSize  = 255
)

// protocolIDs holds the NLPID of each family.
var protocolIDs = [route.FamilyCount]byte{route.IPv4: 0xcc, route.IPv6: 0x8e}

// tlvSequence is the variable part of a PDU.
type tlvSequence []byte

func (s tlvSequence) isWellFormed() bool {
	offset := 0
	for offset+tlvHeaderSize <= len(s) {
		offset += tlvHeaderSize + int(s[offset+1])
	}
	return offset == len(s)
}

// all iterates over the types and values of a well-formed sequence.
func (s tlvSequence) all(yield func(byte, []byte) bool) {
	for len(s) > 0 {
		end := tlvHeaderSize + int(s[1])
		if !yield(s[0], s[tlvHeaderSize:end]) {
			return
		}
		s = s[end:]
	}
}

// decodeEach passes each TLV to decodeValue, which reports whether its value is valid.
func (s tlvSequence) decodeEach(decodeValue func(tlvType byte, value []byte) bool) error {
	for tlvType, value := range s.all {
		if !decodeValue(tlvType, value) {
			return newMalformedError("TLV %d has the invalid value %x", tlvType, value)
		}
	}
	return nil
}

// tlvWriter packs entries into as few TLVs as their order allows.
type tlvWriter struct {
	data []byte
	// lastOffset is the offset of the last TLV that appendEntry began, or 0.
	lastOffset int
}

// newTLVWriter continues header, with an authentication TLV if key is not empty.
func newTLVWriter(header []byte, key string) *tlvWriter {
	if key != "" {
		header = append(header, tlvAuthentication, 1+digestSize, authenticationHMACMD5)
		header = append(header, make([]byte, digestSize)...)
	}
	return &tlvWriter{data: header}
}

func (w *tlvWriter) appendEntry(tlvType byte, entry ...byte) {
	if w.lastOffset == 0 || w.data[w.lastOffset] != tlvType || int(w.data[w.lastOffset+1])+len(entry) > maxValueSize {
		w.lastOffset = len(w.data)
		w.data = append(w.data, tlvType, 0)
	}
	w.data[w.lastOffset+1] += byte(len(entry))
	w.data = append(w.data, entry...)
}

// appendPadding extends the PDU to size bytes. It cannot add a single byte, which ISO 10589 section 8.2.3 allows for.
func (w *tlvWriter) appendPadding(size int) {
	for size-len(w.data) >= tlvHeaderSize {
		remaining := size - len(w.data) - tlvHeaderSize
		valueSize := min(remaining, maxValueSize)
		if remaining-valueSize == 1 {
			valueSize--
		}
		w.data = append(w.data, tlvPadding, byte(valueSize))
		w.data = append(w.data, make([]byte, valueSize)...)
	}
}

// Addressing holds the TLVs that hellos and LSPs have in common.
type Addressing struct {
	Areas    []Area
	Families route.FamilySet
	// Addresses are those of the link in a hello, where the IPv6 ones are link-local, and the router's in an LSP.
	Addresses []netip.Addr
}

func (a *Addressing) encode(writer *tlvWriter) {
	for _, area := range a.Areas {
		writer.appendEntry(tlvAreas, append([]byte{byte(len(area))}, area...)...)
	}
	for family, isSupported := range a.Families {
		if isSupported {
			writer.appendEntry(tlvProtocols, protocolIDs[family])
		}
	}
	for _, address := range a.Addresses {
		if address.Is4() {
			writer.appendEntry(tlvIPv4Addresses, address.AsSlice()...)
		} else {
			writer.appendEntry(tlvIPv6Addresses, address.AsSlice()...)
		}
	}
}

// decodeValue reports whether value is valid. It accepts every TLV that Addressing does not hold.
func (a *Addressing) decodeValue(tlvType byte, value []byte) bool {
	switch tlvType {
	case tlvAreas:
		for len(value) > 0 {
			size := int(value[0])
			if size == 0 || size > maxAreaSize || size >= len(value) {
				return false
			}
			a.Areas = append(a.Areas, bytes.Clone(value[1:1+size]))
			value = value[1+size:]
		}
	case tlvProtocols:
		for family, id := range protocolIDs {
			a.Families[family] = a.Families[family] || slices.Contains(value, id)
		}
	case tlvIPv4Addresses:
		return a.decodeAddresses(value, 4)
	case tlvIPv6Addresses:
		return a.decodeAddresses(value, 16)
	}
	return true
}

func (a *Addressing) decodeAddresses(value []byte, addressSize int) bool {
	for octets := range slices.Chunk(value, addressSize) {
		address, _ := netip.AddrFromSlice(octets)
		a.Addresses = append(a.Addresses, address)
	}
	return len(value)%addressSize == 0
}
