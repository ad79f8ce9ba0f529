//go:build blackbox

// Package wire encodes and parses BGP messages, and encodes probe packets, for the black-box tests. It shares no code with the router.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// The sizes and codes of RFC 4271 and its extensions.
const (
	HeaderSize          = 19
	StandardMessageSize = 4096
	ASTrans             = 23456

	MessageOpen         = 1
	MessageUpdate       = 2
	MessageNotification = 3
	MessageKeepalive    = 4
	MessageRouteRefresh = 5

	CapabilityMultiprotocol   = 1
	CapabilityRouteRefresh    = 2
	CapabilityExtendedMessage = 6
	CapabilityGracefulRestart = 64
	CapabilityFourByteAS      = 65
	CapabilityEnhancedRefresh = 70

	FlagOptional       = 0x80
	FlagTransitive     = 0x40
	FlagPartial        = 0x20
	FlagExtendedLength = 0x10

	AttributeOrigin              = 1
	AttributeASPath              = 2
	AttributeNextHop             = 3
	AttributeMED                 = 4
	AttributeLocalPreference     = 5
	AttributeAggregator          = 7
	AttributeCommunities         = 8
	AttributeOriginatorID        = 9
	AttributeClusterList         = 10
	AttributeMPReach             = 14
	AttributeMPUnreach           = 15
	AttributeExtendedCommunities = 16
	AttributeAS4Path             = 17
	AttributeAS4Aggregator       = 18
	AttributeLargeCommunities    = 32

	SegmentSet      = 1
	SegmentSequence = 2
	AFIIPv4         = 1
	AFIIPv6         = 2
	SAFIUnicast     = 1
)

// NetworkOrder is the byte order of all fields.
var NetworkOrder = binary.BigEndian

// Attribute is a path attribute without its type code.
type Attribute struct {
	Flags byte
	Value []byte
}

// AttributeSet maps a path attribute's type code to the attribute. For an IPv6 route,
// the value of AttributeMPReach is only the next-hop field.
type AttributeSet map[byte]Attribute

// OpenOptions describes the OPEN of a dual-stack speaker with route refresh. If no flag is set,
// it has 4-byte AS numbers, and graceful restart with the N bit and both F bits.
type OpenOptions struct {
	AS                    uint32
	RouterID              netip.Addr
	HoldTime, RestartTime time.Duration

	NoFourByteAS, HasEnhancedRefresh, HasExtendedMessage bool
	NoGracefulRestart, NoNotificationBit                 bool
	HasRestartBit, NoForwardingBit                       bool
	IsHelperOnly                                         bool // lists no family in the graceful restart capability
}

// OpenMessage is a parsed OPEN.
type OpenMessage struct {
	Capabilities         map[byte][]byte
	HoldSeconds          int
	Families             []uint16
	HasGracefulRestart   bool
	RestartSeconds       int
	HasRestartBit        bool
	HasForwardingBit     bool // for IPv4 unicast
	HasIPv6ForwardingBit bool
}

// UpdateMessage is a parsed UPDATE.
type UpdateMessage struct {
	Withdrawn, Announced []netip.Prefix
	Attributes           AttributeSet
	EndOfRIBFamily       uint16 // 0 unless the message is an End-of-RIB marker
}

// ErrInvalidHeader is the error for a wrong marker, or a length below HeaderSize.
var ErrInvalidHeader = errors.New("invalid BGP header")

var marker = slices.Repeat([]byte{0xff}, 16)

// EncodeMessage prepends the header to body.
func EncodeMessage(messageType byte, body []byte) []byte {
	message := append(make([]byte, 0, HeaderSize+len(body)), marker...)
	message = NetworkOrder.AppendUint16(message, uint16(HeaderSize+len(body)))
	return append(append(message, messageType), body...)
}

// ReadMessage reads one message.
func ReadMessage(reader io.Reader) (messageType byte, body []byte, err error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	length := NetworkOrder.Uint16(header[16:])
	if !slices.Equal(header[:16], marker) || length < HeaderSize {
		return 0, nil, fmt.Errorf("%w %x", ErrInvalidHeader, header)
	}
	body = make([]byte, length-HeaderSize)
	_, err = io.ReadFull(reader, body)
	return header[18], body, err
}

// EncodeKeepalive returns a KEEPALIVE.
func EncodeKeepalive() []byte { return EncodeMessage(MessageKeepalive, nil) }

// EncodeRouteRefresh returns a request for the unicast routes of family.
func EncodeRouteRefresh(family uint16) []byte {
	return EncodeMessage(MessageRouteRefresh, []byte{0, byte(family), 0, SAFIUnicast})
}

// IsHardReset reports whether the body of a NOTIFICATION is the Hard Reset of RFC 8538.
func IsHardReset(body []byte) bool { return body[0] == 6 && body[1] == 9 }

// EncodeOpen returns an OPEN.
func EncodeOpen(options OpenOptions) []byte {
	capabilities := []byte{
		CapabilityMultiprotocol, 4, 0, AFIIPv4, 0, SAFIUnicast,
		CapabilityMultiprotocol, 4, 0, AFIIPv6, 0, SAFIUnicast,
		CapabilityRouteRefresh, 0,
	}
	if !options.NoFourByteAS {
		capabilities = NetworkOrder.AppendUint32(append(capabilities, CapabilityFourByteAS, 4), options.AS)
	}
	if options.HasEnhancedRefresh {
		capabilities = append(capabilities, CapabilityEnhancedRefresh, 0)
	}
	if !options.NoGracefulRestart {
		value := encodeGracefulRestart(options)
		capabilities = append(append(capabilities, CapabilityGracefulRestart, byte(len(value))), value...)
	}
	if options.HasExtendedMessage {
		capabilities = append(capabilities, CapabilityExtendedMessage, 0)
	}
	twoByteAS := uint16(options.AS)
	if options.AS > 0xffff {
		twoByteAS = ASTrans
	}
	body := NetworkOrder.AppendUint16(NetworkOrder.AppendUint16([]byte{4}, twoByteAS), uint16(options.HoldTime.Seconds()))
	body = append(body, options.RouterID.AsSlice()...)
	body = append(body, byte(len(capabilities)+2), 2, byte(len(capabilities)))
	return EncodeMessage(MessageOpen, append(body, capabilities...))
}

func encodeGracefulRestart(options OpenOptions) []byte {
	flagsAndRestartTime, familyFlags := uint16(options.RestartTime.Seconds()), byte(0x80)
	if !options.NoNotificationBit {
		flagsAndRestartTime |= 0x4000
	}
	if options.HasRestartBit {
		flagsAndRestartTime |= 0x8000
	}
	if options.NoForwardingBit {
		familyFlags = 0
	}
	value := NetworkOrder.AppendUint16(nil, flagsAndRestartTime)
	if options.IsHelperOnly {
		return value
	}
	return append(value, 0, AFIIPv4, SAFIUnicast, familyFlags, 0, AFIIPv6, SAFIUnicast, familyFlags)
}

// ParseOpen parses the body of an OPEN.
func ParseOpen(body []byte) OpenMessage {
	open := OpenMessage{Capabilities: map[byte][]byte{}, HoldSeconds: int(NetworkOrder.Uint16(body[3:]))}
	for parameters := body[10:]; len(parameters) > 0; parameters = parameters[2+int(parameters[1]):] {
		for remaining := parameters[2 : 2+int(parameters[1])]; len(remaining) > 0; remaining = remaining[2+int(remaining[1]):] {
			open.Capabilities[remaining[0]] = remaining[2 : 2+int(remaining[1])]
			if remaining[0] == CapabilityMultiprotocol {
				open.Families = append(open.Families, NetworkOrder.Uint16(remaining[2:]))
			}
		}
	}
	if value := open.Capabilities[CapabilityGracefulRestart]; len(value) >= 2 {
		open.HasGracefulRestart, open.HasRestartBit, open.RestartSeconds = true, value[0]&0x80 != 0, int(NetworkOrder.Uint16(value)&0xfff)
		for family := range slices.Chunk(value[2:], 4) {
			switch NetworkOrder.Uint16(family) {
			case AFIIPv4:
				open.HasForwardingBit = family[3]&0x80 != 0
			case AFIIPv6:
				open.HasIPv6ForwardingBit = family[3]&0x80 != 0
			}
		}
	}
	return open
}

// GetFamily returns the AFI of prefix.
func GetFamily(prefix netip.Prefix) uint16 {
	if prefix.Addr().Is4() {
		return AFIIPv4
	}
	return AFIIPv6
}

// EncodePrefixes returns the NLRI of prefixes.
func EncodePrefixes(prefixes []netip.Prefix) []byte {
	encoded := make([]byte, 0, 5*len(prefixes))
	for _, prefix := range prefixes {
		encoded = append(encoded, byte(prefix.Bits()))
		encoded = append(encoded, prefix.Addr().AsSlice()[:(prefix.Bits()+7)/8]...)
	}
	return encoded
}

// ParsePrefixes is the inverse of EncodePrefixes.
func ParsePrefixes(encoded []byte, addressSize int) (prefixes []netip.Prefix) {
	if len(encoded) > 0 {
		prefixes = make([]netip.Prefix, 0, len(encoded)/(1+(int(encoded[0])+7)/8)) // exact if all have one length
	}
	for len(encoded) > 0 {
		byteCount := (int(encoded[0]) + 7) / 8
		var addressBytes [16]byte
		copy(addressBytes[:], encoded[1:1+byteCount])
		address, _ := netip.AddrFromSlice(addressBytes[:addressSize])
		prefixes = append(prefixes, netip.PrefixFrom(address, int(encoded[0])))
		encoded = encoded[1+byteCount:]
	}
	return prefixes
}

// AppendAttribute appends one path attribute to encoded.
func AppendAttribute(encoded []byte, typeCode, flags byte, value []byte) []byte {
	if len(value) > 255 {
		encoded = NetworkOrder.AppendUint16(append(encoded, flags|FlagExtendedLength, typeCode), uint16(len(value)))
	} else {
		encoded = append(encoded, flags, typeCode, byte(len(value)))
	}
	return append(encoded, value...)
}

// EncodeUpdate returns the UPDATE with the given encoded fields.
func EncodeUpdate(withdrawn, attributes, announced []byte) []byte {
	body := append(NetworkOrder.AppendUint16(nil, uint16(len(withdrawn))), withdrawn...)
	body = append(NetworkOrder.AppendUint16(body, uint16(len(attributes))), attributes...)
	return EncodeMessage(MessageUpdate, append(body, announced...))
}

// BuildAttributes returns the mandatory attributes for the family of nextHop. An internal route has the local preference 100.
func BuildAttributes(nextHop netip.Addr, isInternal bool, encodedPath []byte) AttributeSet {
	attributes := AttributeSet{AttributeOrigin: {FlagTransitive, []byte{0}}, AttributeASPath: {FlagTransitive, encodedPath}}
	if isInternal {
		attributes[AttributeLocalPreference] = Attribute{FlagTransitive, []byte{0, 0, 0, 100}}
	}
	if nextHop.Is4() {
		attributes[AttributeNextHop] = Attribute{FlagTransitive, nextHop.AsSlice()}
	} else {
		attributes[AttributeMPReach] = Attribute{FlagOptional, nextHop.AsSlice()}
	}
	return attributes
}

// EncodeAnnouncement returns one UPDATE. All prefixes must have the same family.
func EncodeAnnouncement(attributes AttributeSet, prefixes []netip.Prefix) []byte {
	encoded := make([]byte, 0, 128)
	nlri := EncodePrefixes(prefixes)
	for _, typeCode := range slices.Sorted(maps.Keys(attributes)) {
		entry := attributes[typeCode]
		if typeCode == AttributeMPReach {
			entry.Value = slices.Concat([]byte{0, AFIIPv6, SAFIUnicast, byte(len(entry.Value))}, entry.Value, []byte{0}, nlri)
			nlri = nil
		}
		encoded = AppendAttribute(encoded, typeCode, entry.Flags, entry.Value)
	}
	return EncodeUpdate(nil, encoded, nlri)
}

// EncodeWithdrawal returns one UPDATE, which is an End-of-RIB marker if prefixes is empty.
func EncodeWithdrawal(family uint16, prefixes []netip.Prefix) []byte {
	if family == AFIIPv4 {
		return EncodeUpdate(EncodePrefixes(prefixes), nil, nil)
	}
	value := append([]byte{0, AFIIPv6, SAFIUnicast}, EncodePrefixes(prefixes)...)
	return EncodeUpdate(nil, AppendAttribute(nil, AttributeMPUnreach, FlagOptional, value), nil)
}

// EncodeEndOfRIBs returns the End-of-RIB markers of both families.
func EncodeEndOfRIBs() []byte {
	return append(EncodeWithdrawal(AFIIPv4, nil), EncodeWithdrawal(AFIIPv6, nil)...)
}

// ParseUpdate parses the body of an UPDATE.
func ParseUpdate(body []byte) UpdateMessage {
	update := UpdateMessage{Attributes: AttributeSet{}}
	if len(body) == 4 {
		update.EndOfRIBFamily = AFIIPv4
		return update
	}
	withdrawnEnd := 2 + int(NetworkOrder.Uint16(body))
	attributesEnd := withdrawnEnd + 2 + int(NetworkOrder.Uint16(body[withdrawnEnd:]))
	update.Withdrawn = ParsePrefixes(body[2:withdrawnEnd], 4)
	update.Announced = ParsePrefixes(body[attributesEnd:], 4)
	for remaining := body[withdrawnEnd+2 : attributesEnd]; len(remaining) > 0; {
		flags, typeCode, start, size := remaining[0], remaining[1], 3, int(remaining[2])
		if flags&FlagExtendedLength != 0 {
			start, size = 4, int(NetworkOrder.Uint16(remaining[2:]))
		}
		value := remaining[start : start+size]
		remaining = remaining[start+size:]
		switch typeCode {
		case AttributeMPReach:
			nextHopEnd := 4 + int(value[3])
			update.Announced = append(update.Announced, ParsePrefixes(value[nextHopEnd+1:], 16)...)
			value = value[4:nextHopEnd]
		case AttributeMPUnreach:
			if size == 3 {
				update.EndOfRIBFamily = NetworkOrder.Uint16(value)
			}
			update.Withdrawn = append(update.Withdrawn, ParsePrefixes(value[3:], 16)...)
		}
		update.Attributes[typeCode] = Attribute{flags &^ FlagExtendedLength, value}
	}
	return update
}

// EncodeASPath encodes path as AS_SEQUENCE segments with asSize bytes for each AS number.
func EncodeASPath(asSize int, path ...uint32) (encoded []byte) {
	for segment := range slices.Chunk(path, 255) {
		encoded = append(encoded, SegmentSequence, byte(len(segment)))
		for _, as := range segment {
			encoded = append(encoded, NetworkOrder.AppendUint32(nil, as)[4-asSize:]...)
		}
	}
	return encoded
}

// ParseASPath returns the AS numbers of all segments, each of which must be an AS_SEQUENCE.
func ParseASPath(asSize int, encoded []byte) (path []uint32, err error) {
	for len(encoded) > 0 {
		if len(encoded) < 2 || encoded[0] != SegmentSequence || encoded[1] == 0 || len(encoded) < 2+int(encoded[1])*asSize {
			return nil, fmt.Errorf("invalid AS_SEQUENCE segment %x", encoded)
		}
		segmentEnd := 2 + int(encoded[1])*asSize
		for as := range slices.Chunk(encoded[2:segmentEnd], asSize) {
			path = append(path, NetworkOrder.Uint32(append(make([]byte, 4-asSize), as...)))
		}
		encoded = encoded[segmentEnd:]
	}
	return path, nil
}
