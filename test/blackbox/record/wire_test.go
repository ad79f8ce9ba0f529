//go:build blackbox

// Package record runs nsfr under load and faults, records what its neighbors and
// API clients observe, and checks that record. It uses only public interfaces.
package record

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"slices"
)

const (
	messageOpen         = 1
	messageUpdate       = 2
	messageNotification = 3
	messageKeepalive    = 4
	messageRouteRefresh = 5

	familyIPv4 = 0
	familyIPv6 = 1
	// localSource is the source index of a route that the router originates.
	localSource = 255
)

var networkOrder = binary.BigEndian

// getFamily maps every fifth prefix index to IPv6.
func getFamily(prefixIndex int) int {
	if prefixIndex%5 == 4 {
		return familyIPv6
	}
	return familyIPv4
}

func getPrefix(prefixIndex int) netip.Prefix {
	if getFamily(prefixIndex) == familyIPv6 {
		address := [16]byte{0x20, 0x01, 0x0d, 0xb8}
		networkOrder.PutUint32(address[4:], uint32(0x4000_0000+prefixIndex))
		return netip.PrefixFrom(netip.AddrFrom16(address), 64)
	}
	var address [4]byte
	networkOrder.PutUint32(address[:], uint32(10<<24+prefixIndex<<4))
	return netip.PrefixFrom(netip.AddrFrom4(address), 28)
}

func getPrefixIndex(prefix netip.Prefix) int {
	address := prefix.Addr().AsSlice()
	if len(address) == 4 {
		return int(networkOrder.Uint32(address)-10<<24) >> 4
	}
	return int(networkOrder.Uint32(address[4:]) - 0x4000_0000)
}

func encodePrefixes(prefixIndexes []int) (encoded []byte) {
	for _, prefixIndex := range prefixIndexes {
		if getFamily(prefixIndex) == familyIPv6 {
			encoded = networkOrder.AppendUint32(append(encoded, 64, 0x20, 0x01, 0x0d, 0xb8), uint32(0x4000_0000+prefixIndex))
		} else {
			encoded = networkOrder.AppendUint32(append(encoded, 28), uint32(10<<24+prefixIndex<<4))
		}
	}
	return encoded
}

func appendPrefixIndexes(prefixIndexes []int, encoded []byte) []int {
	for len(encoded) > 0 {
		switch encoded[0] {
		case 28:
			prefixIndexes, encoded = append(prefixIndexes, int(networkOrder.Uint32(encoded[1:])-10<<24)>>4), encoded[5:]
		case 64:
			prefixIndexes, encoded = append(prefixIndexes, int(networkOrder.Uint32(encoded[5:])-0x4000_0000)), encoded[9:]
		default:
			panic(fmt.Sprintf("unexpected NLRI %x", encoded))
		}
	}
	return prefixIndexes
}

var messageMarker = slices.Repeat([]byte{0xff}, 16)

func encodeMessage(messageType byte, body []byte) []byte {
	return slices.Concat(messageMarker, networkOrder.AppendUint16(nil, uint16(19+len(body))), []byte{messageType}, body)
}

func readMessage(reader io.Reader) (messageType byte, body []byte, err error) {
	var header [19]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	if !slices.Equal(header[:16], messageMarker) {
		panic(fmt.Sprintf("invalid BGP header %x", header))
	}
	body = make([]byte, networkOrder.Uint16(header[16:])-19)
	_, err = io.ReadFull(reader, body)
	return header[18], body, err
}

func appendAttribute(encoded []byte, flags, typeCode byte, value []byte) []byte {
	if len(value) > 255 {
		return append(networkOrder.AppendUint16(append(encoded, flags|0x10, typeCode), uint16(len(value))), value...)
	}
	return append(append(encoded, flags, typeCode, byte(len(value))), value...)
}

func encodeUpdate(withdrawn, attributes, announced []byte) []byte {
	body := append(networkOrder.AppendUint16(nil, uint16(len(withdrawn))), withdrawn...)
	body = append(networkOrder.AppendUint16(body, uint16(len(attributes))), attributes...)
	return encodeMessage(messageUpdate, append(body, announced...))
}

// encodeWithdrawal returns an End-of-RIB marker if prefixIndexes is empty.
func encodeWithdrawal(family int, prefixIndexes []int) []byte {
	if family == familyIPv4 {
		return encodeUpdate(encodePrefixes(prefixIndexes), nil, nil)
	}
	return encodeUpdate(nil, appendAttribute(nil, 0x80, 15, append([]byte{0, 2, 1}, encodePrefixes(prefixIndexes)...)), nil)
}

// encodeAnnouncement puts the speaker's index and the route's version in a large community.
func (s *speaker) encodeAnnouncement(announced route, prefixIndexes []int) []byte {
	path := []byte{2, announced.pathLength}
	for position := range uint32(announced.pathLength) {
		as := 30000 + position
		if position == 0 && !s.isInternal {
			as = s.as
		}
		path = append(path, networkOrder.AppendUint32(nil, as)[4-s.getASSize():]...)
	}
	attributes := appendAttribute(appendAttribute(nil, 0x40, 1, []byte{0}), 0x40, 2, path)
	nlri := encodePrefixes(prefixIndexes)
	if getFamily(prefixIndexes[0]) == familyIPv4 {
		attributes = appendAttribute(attributes, 0x40, 3, s.peerIPv4.AsSlice())
	}
	if s.isInternal {
		attributes = appendAttribute(attributes, 0x40, 5, []byte{0, 0, 0, 100})
	}
	if getFamily(prefixIndexes[0]) == familyIPv6 {
		attributes, nlri = appendAttribute(attributes, 0x80, 14, slices.Concat([]byte{0, 2, 1, 16}, s.peerIPv6.AsSlice(), []byte{0}, nlri)), nil
	}
	identity := networkOrder.AppendUint32([]byte{0, 0, 0xfb, 0xf0, 0, 0, 0, byte(s.index)}, announced.version)
	return encodeUpdate(nil, appendAttribute(attributes, 0xc0, 32, identity), nlri)
}

type updateMessage struct {
	withdrawn, announced []int
	route                receivedRoute
	nextHop              netip.Addr
	endOfRIBFamily       int // -1 unless the message is an End-of-RIB marker
}

func parseUpdate(body []byte, asSize int) updateMessage {
	update := updateMessage{endOfRIBFamily: -1, route: receivedRoute{isPresent: true, source: localSource}}
	if len(body) == 4 {
		update.endOfRIBFamily = familyIPv4
		return update
	}
	withdrawnEnd := 2 + int(networkOrder.Uint16(body))
	attributesEnd := withdrawnEnd + 2 + int(networkOrder.Uint16(body[withdrawnEnd:]))
	update.withdrawn, update.announced = appendPrefixIndexes(nil, body[2:withdrawnEnd]), appendPrefixIndexes(nil, body[attributesEnd:])
	for remaining := body[withdrawnEnd+2 : attributesEnd]; len(remaining) > 0; {
		typeCode, start, size := remaining[1], 3, int(remaining[2])
		if remaining[0]&0x10 != 0 {
			start, size = 4, int(networkOrder.Uint16(remaining[2:]))
		}
		value := remaining[start : start+size]
		remaining = remaining[start+size:]
		switch typeCode {
		case 2:
			for ; len(value) > 0; value = value[2+int(value[1])*asSize:] {
				update.route.pathLength += value[1]
			}
		case 3:
			update.nextHop, _ = netip.AddrFromSlice(value)
		case 8:
			update.route.exportTag = value[3]
		case 14:
			update.nextHop, _ = netip.AddrFromSlice(value[4:20])
			update.announced = appendPrefixIndexes(update.announced, value[5+int(value[3]):])
		case 15:
			if size == 3 {
				update.endOfRIBFamily = int(value[1]) - 1
			}
			update.withdrawn = appendPrefixIndexes(update.withdrawn, value[3:])
		case 32:
			update.route.source, update.route.version = value[7], networkOrder.Uint32(value[8:])
		}
	}
	return update
}

type openMessage struct {
	hasGracefulRestart, hasRestartBit bool
	hasForwardingBit                  [2]bool
	restartSeconds                    int
}

func parseOpen(body []byte) (open openMessage) {
	for parameters := body[10:]; len(parameters) > 0; parameters = parameters[2+int(parameters[1]):] {
		for remaining := parameters[2 : 2+int(parameters[1])]; len(remaining) > 0; remaining = remaining[2+int(remaining[1]):] {
			if value := remaining[2 : 2+int(remaining[1])]; remaining[0] == 64 {
				open.hasGracefulRestart, open.hasRestartBit, open.restartSeconds = true, value[0]&0x80 != 0, int(networkOrder.Uint16(value)&0xfff)
				for family := range slices.Chunk(value[2:], 4) {
					open.hasForwardingBit[family[1]-1] = family[3]&0x80 != 0
				}
			}
		}
	}
	return open
}
