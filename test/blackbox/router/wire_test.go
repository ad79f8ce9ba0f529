//go:build blackbox

package router

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
)

const (
	headerSize          = 19
	standardMessageSize = 4096
	asTrans             = 23456

	messageOpen         = 1
	messageUpdate       = 2
	messageNotification = 3
	messageKeepalive    = 4
	messageRouteRefresh = 5

	capabilityMultiprotocol   = 1
	capabilityRouteRefresh    = 2
	capabilityExtendedMessage = 6
	capabilityGracefulRestart = 64
	capabilityFourByteAS      = 65
	capabilityEnhancedRefresh = 70

	flagOptional       = 0x80
	flagTransitive     = 0x40
	flagPartial        = 0x20
	flagExtendedLength = 0x10

	attributeOrigin              = 1
	attributeASPath              = 2
	attributeNextHop             = 3
	attributeMED                 = 4
	attributeLocalPreference     = 5
	attributeAggregator          = 7
	attributeCommunities         = 8
	attributeOriginatorID        = 9
	attributeClusterList         = 10
	attributeMPReach             = 14
	attributeMPUnreach           = 15
	attributeExtendedCommunities = 16
	attributeAS4Path             = 17
	attributeAS4Aggregator       = 18
	attributeLargeCommunities    = 32

	segmentSet      = 1
	segmentSequence = 2
	afiIPv4         = 1
	afiIPv6         = 2
	safiUnicast     = 1
)

var networkOrder = binary.BigEndian

type attribute struct {
	flags byte
	value []byte
}

// attributeSet maps a path attribute's type code to the attribute. For an IPv6 route,
// the value of attributeMPReach is only the next-hop field.
type attributeSet map[byte]attribute

type openMessage struct {
	capabilities     map[byte][]byte
	holdSeconds      int
	families         []uint16
	hasRestartBit    bool
	hasForwardingBit bool // for IPv4 unicast
}

type updateMessage struct {
	withdrawn, announced []netip.Prefix
	attributes           attributeSet
	endOfRIBFamily       uint16 // 0 unless the message is an End-of-RIB marker
}

func encodeMessage(messageType byte, body []byte) []byte {
	message := slices.Repeat([]byte{0xff}, 16)
	message = networkOrder.AppendUint16(message, uint16(headerSize+len(body)))
	return append(append(message, messageType), body...)
}

func readMessage(reader io.Reader) (messageType byte, body []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	body = make([]byte, networkOrder.Uint16(header[16:])-headerSize)
	_, err = io.ReadFull(reader, body)
	return header[18], body, err
}

func parseOpen(body []byte) openMessage {
	open := openMessage{capabilities: map[byte][]byte{}, holdSeconds: int(networkOrder.Uint16(body[3:]))}
	for parameters := body[10:]; len(parameters) > 0; parameters = parameters[2+int(parameters[1]):] {
		for remaining := parameters[2 : 2+int(parameters[1])]; len(remaining) > 0; remaining = remaining[2+int(remaining[1]):] {
			open.capabilities[remaining[0]] = remaining[2 : 2+int(remaining[1])]
			if remaining[0] == capabilityMultiprotocol {
				open.families = append(open.families, networkOrder.Uint16(remaining[2:]))
			}
		}
	}
	if value := open.capabilities[capabilityGracefulRestart]; len(value) >= 2 {
		open.hasRestartBit = value[0]&0x80 != 0
		for family := range slices.Chunk(value[2:], 4) {
			if networkOrder.Uint16(family) == afiIPv4 {
				open.hasForwardingBit = family[3]&0x80 != 0
			}
		}
	}
	return open
}

func getFamily(prefix netip.Prefix) uint16 {
	if prefix.Addr().Is4() {
		return afiIPv4
	}
	return afiIPv6
}

func encodePrefixes(prefixes []netip.Prefix) (encoded []byte) {
	for _, prefix := range prefixes {
		encoded = append(encoded, byte(prefix.Bits()))
		encoded = append(encoded, prefix.Addr().AsSlice()[:(prefix.Bits()+7)/8]...)
	}
	return encoded
}

func parsePrefixes(encoded []byte, addressSize int) (prefixes []netip.Prefix) {
	for len(encoded) > 0 {
		byteCount := (int(encoded[0]) + 7) / 8
		addressBytes := make([]byte, addressSize)
		copy(addressBytes, encoded[1:1+byteCount])
		address, _ := netip.AddrFromSlice(addressBytes)
		prefixes = append(prefixes, netip.PrefixFrom(address, int(encoded[0])))
		encoded = encoded[1+byteCount:]
	}
	return prefixes
}

func appendAttribute(encoded []byte, typeCode, flags byte, value []byte) []byte {
	if len(value) > 255 {
		encoded = networkOrder.AppendUint16(append(encoded, flags|flagExtendedLength, typeCode), uint16(len(value)))
	} else {
		encoded = append(encoded, flags, typeCode, byte(len(value)))
	}
	return append(encoded, value...)
}

func encodeUpdate(withdrawn, attributes, announced []byte) []byte {
	body := append(networkOrder.AppendUint16(nil, uint16(len(withdrawn))), withdrawn...)
	body = append(networkOrder.AppendUint16(body, uint16(len(attributes))), attributes...)
	return encodeMessage(messageUpdate, append(body, announced...))
}

// encodeAnnouncement returns one UPDATE. All prefixes must have the same family.
func encodeAnnouncement(attributes attributeSet, prefixes []netip.Prefix) []byte {
	var encoded []byte
	nlri := encodePrefixes(prefixes)
	for _, typeCode := range slices.Sorted(maps.Keys(attributes)) {
		entry := attributes[typeCode]
		if typeCode == attributeMPReach {
			entry.value = slices.Concat([]byte{0, afiIPv6, safiUnicast, byte(len(entry.value))}, entry.value, []byte{0}, nlri)
			nlri = nil
		}
		encoded = appendAttribute(encoded, typeCode, entry.flags, entry.value)
	}
	return encodeUpdate(nil, encoded, nlri)
}

// encodeWithdrawal returns one UPDATE, which is an End-of-RIB marker if prefixes is empty.
func encodeWithdrawal(family uint16, prefixes []netip.Prefix) []byte {
	if family == afiIPv4 {
		return encodeUpdate(encodePrefixes(prefixes), nil, nil)
	}
	value := append([]byte{0, afiIPv6, safiUnicast}, encodePrefixes(prefixes)...)
	return encodeUpdate(nil, appendAttribute(nil, attributeMPUnreach, flagOptional, value), nil)
}

func parseUpdate(body []byte) updateMessage {
	update := updateMessage{attributes: attributeSet{}}
	if len(body) == 4 {
		update.endOfRIBFamily = afiIPv4
		return update
	}
	withdrawnEnd := 2 + int(networkOrder.Uint16(body))
	attributesEnd := withdrawnEnd + 2 + int(networkOrder.Uint16(body[withdrawnEnd:]))
	update.withdrawn = parsePrefixes(body[2:withdrawnEnd], 4)
	update.announced = parsePrefixes(body[attributesEnd:], 4)
	for remaining := body[withdrawnEnd+2 : attributesEnd]; len(remaining) > 0; {
		flags, typeCode, start, size := remaining[0], remaining[1], 3, int(remaining[2])
		if flags&flagExtendedLength != 0 {
			start, size = 4, int(networkOrder.Uint16(remaining[2:]))
		}
		value := remaining[start : start+size]
		remaining = remaining[start+size:]
		switch typeCode {
		case attributeMPReach:
			nextHopEnd := 4 + int(value[3])
			update.announced = append(update.announced, parsePrefixes(value[nextHopEnd+1:], 16)...)
			value = value[4:nextHopEnd]
		case attributeMPUnreach:
			if size == 3 {
				update.endOfRIBFamily = networkOrder.Uint16(value)
			}
			update.withdrawn = append(update.withdrawn, parsePrefixes(value[3:], 16)...)
		}
		update.attributes[typeCode] = attribute{flags &^ flagExtendedLength, value}
	}
	return update
}

// encodeASPath encodes path as AS_SEQUENCE segments with asSize bytes for each AS number.
func encodeASPath(asSize int, path ...uint32) (encoded []byte) {
	for segment := range slices.Chunk(path, 255) {
		encoded = append(encoded, segmentSequence, byte(len(segment)))
		for _, as := range segment {
			encoded = append(encoded, networkOrder.AppendUint32(nil, as)[4-asSize:]...)
		}
	}
	return encoded
}

// parseASPath returns the AS numbers of all segments, each of which must be an AS_SEQUENCE.
func parseASPath(asSize int, encoded []byte) (path []uint32, err error) {
	for len(encoded) > 0 {
		if len(encoded) < 2 || encoded[0] != segmentSequence || encoded[1] == 0 || len(encoded) < 2+int(encoded[1])*asSize {
			return nil, fmt.Errorf("invalid AS_SEQUENCE segment %x", encoded)
		}
		segmentEnd := 2 + int(encoded[1])*asSize
		for as := range slices.Chunk(encoded[2:segmentEnd], asSize) {
			path = append(path, networkOrder.Uint32(append(make([]byte, 4-asSize), as...)))
		}
		encoded = encoded[segmentEnd:]
	}
	return path, nil
}
