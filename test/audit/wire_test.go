//go:build audit

package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

// UPDATEs are coded without allocation, because one recovery moves 120 million
// routes. A length field that overruns its message panics, which fails the audit.

const headerSize = 19

var (
	marker    = bytes.Repeat([]byte{0xff}, 16)
	keepalive = appendMessage(nil, bgp.BGP_MSG_KEEPALIVE)
	// routeRefresh requests both families.
	routeRefresh = appendMessage(appendMessage(nil, bgp.BGP_MSG_ROUTE_REFRESH, 0, 1, 0, 1), bgp.BGP_MSG_ROUTE_REFRESH, 0, 2, 0, 1)
	// hardReset is a Cease that ends graceful restart (RFC 8538).
	hardReset = appendMessage(nil, bgp.BGP_MSG_NOTIFICATION, 6, 9, 6, 2)
	endOfRIB  = [...][]byte{
		ipv4: appendMessage(nil, bgp.BGP_MSG_UPDATE, 0, 0, 0, 0),
		ipv6: appendMessage(nil, bgp.BGP_MSG_UPDATE, 0, 0, 0, 6, 0x80, 15, 3, 0, 2, 1),
	}
)

func appendMessage(buffer []byte, messageType byte, body ...byte) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, marker...), uint16(headerSize+len(body)))
	return append(append(buffer, messageType), body...)
}

// readMessage returns a body that is valid until the next read.
func readMessage(reader *bufio.Reader) (messageType byte, body []byte, err error) {
	message, err := reader.Peek(headerSize)
	if err == nil {
		message, err = reader.Peek(int(binary.BigEndian.Uint16(message[16:])))
	}
	if err != nil {
		return 0, nil, err
	}
	_, err = reader.Discard(len(message))
	return message[18], message[headerSize:], err
}

// encodeOpen sets the N bit, and the F bit of both families. It omits graceful
// restart if restartTime is 0.
func encodeOpen(neighbor int, restartTime time.Duration, isRestarting bool) []byte {
	restart := 0x4000 | int(restartTime.Seconds())
	if isRestarting {
		restart |= 0x8000
	}
	as := firstAS + neighbor
	capabilities := []byte{
		1, 4, 0, 1, 0, 1, // IPv4 unicast
		1, 4, 0, 2, 0, 1, // IPv6 unicast
		65, 4, 0, 0, byte(as >> 8), byte(as), // four-byte AS
		2, 0, // route refresh
	}
	if restartTime != 0 {
		capabilities = append(capabilities, 64, 10, byte(restart>>8), byte(restart), 0, 1, 1, 0x80, 0, 2, 1, 0x80)
	}
	size := byte(len(capabilities))
	return appendMessage(nil, bgp.BGP_MSG_OPEN, append([]byte{4, byte(as >> 8), byte(as), 0, 90, 10, 0, byte(neighbor), 2, size + 2, 2, size}, capabilities...)...)
}

// decodeOpen returns the Restart Time and the F bit of each family.
func decodeOpen(body []byte) (restartTime time.Duration, isForwarding [2]bool, err error) {
	var open bgp.BGPOpen
	err = open.DecodeFromBytes(body)
	for _, parameter := range open.OptParams {
		for _, capability := range parameter.(*bgp.OptionParameterCapability).Capability {
			if restart, isRestart := capability.(*bgp.CapGracefulRestart); isRestart {
				restartTime = time.Duration(restart.Time) * time.Second
				for _, tuple := range restart.Tuples {
					isForwarding[tuple.AFI-1] = tuple.Flags&0x80 != 0
				}
			}
		}
	}
	return restartTime, isForwarding, err
}

// appendLinkAddress appends the address of host 1 (the router) or 2 (the neighbor).
func appendLinkAddress(buffer []byte, f family, neighbor int, host byte) []byte {
	if f == ipv4 {
		return append(buffer, 10, 0, byte(neighbor), host)
	}
	return append(buffer, 0x20, 1, 0xd, 0xb8, 0, byte(neighbor), 0, 0, 0, 0, 0, 0, 0, 0, 0, host)
}

func getLinkAddress(f family, neighbor int, host byte) netip.Addr {
	address, _ := netip.AddrFromSlice(appendLinkAddress(nil, f, neighbor, host)) // The length is 4 or 16.
	return address
}

// appendUpdate announces the prefixes from first up to limit, which are in one
// group, or withdraws them if announced is zero.
func appendUpdate(buffer []byte, neighbor, first, limit int, announced path, version uint32) []byte {
	appendPrefixes := func() {
		for index := first; index < limit; index++ {
			prefix := getPrefix(index)
			address := prefix.Addr().As16()
			buffer = append(append(buffer, byte(prefix.Bits())), address[16-prefix.Addr().BitLen()/8:][:(prefix.Bits()+7)/8]...)
		}
	}
	beginSection := func(header ...byte) int { buffer = append(append(buffer, header...), 0, 0); return len(buffer) }
	endSection := func(start int) { binary.BigEndian.PutUint16(buffer[start-2:], uint16(len(buffer)-start)) }

	messageStart, f := len(buffer), getFamily(first)
	buffer = appendMessage(buffer, bgp.BGP_MSG_UPDATE)
	if withdrawn := beginSection(); f == ipv4 && announced == 0 {
		appendPrefixes()
		endSection(withdrawn)
	}
	attributes := beginSection()
	switch {
	case f == ipv6 && announced == 0:
		unreachable := beginSection(0x90, byte(bgp.BGP_ATTR_TYPE_MP_UNREACH_NLRI))
		buffer = append(buffer, 0, 2, 1)
		appendPrefixes()
		endSection(unreachable)
	case f == ipv6:
		reachable := beginSection(0x90, byte(bgp.BGP_ATTR_TYPE_MP_REACH_NLRI))
		buffer = append(appendLinkAddress(append(buffer, 0, 2, 1, 16), ipv6, neighbor, 2), 0)
		appendPrefixes()
		endSection(reachable)
	case announced != 0:
		buffer = appendLinkAddress(append(buffer, 0x40, byte(bgp.BGP_ATTR_TYPE_NEXT_HOP), 4), ipv4, neighbor, 2)
	}
	if announced != 0 {
		buffer = appendPathAttributes(buffer, neighbor, first/groupSize, announced)
	}
	if version != 0 {
		buffer = binary.BigEndian.AppendUint32(append(buffer, 0xc0, byte(bgp.BGP_ATTR_TYPE_LARGE_COMMUNITY), 12, 0, 0, 0xfd, 0xe8, 0, 0, 0, 0), version)
	}
	if endSection(attributes); f == ipv4 && announced != 0 {
		appendPrefixes()
	}
	binary.BigEndian.PutUint16(buffer[messageStart+16:], uint16(len(buffer)-messageStart))
	return buffer
}

func appendPathAttributes(buffer []byte, neighbor, group int, announced path) []byte {
	length := announced.getLength()
	buffer = append(buffer, 0x40, byte(bgp.BGP_ATTR_TYPE_ORIGIN), 1, 0)
	buffer = append(buffer, 0x40, byte(bgp.BGP_ATTR_TYPE_AS_PATH), byte(2+4*length), 2, byte(length))
	for range length - 1 {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(firstAS+neighbor))
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(firstOrigin+group))
	return append(buffer, 0xc0, byte(bgp.BGP_ATTR_TYPE_COMMUNITIES), 4, 0xfd, 0xe8, 0, announced.getCommunity())
}

// update is an UPDATE from the router. Its arrays are indexed by family.
type update struct {
	withdrawn, announced, nextHop [2][]byte
	isEndOfRIB                    [2]bool
	route                         route
	version                       uint32
	leftmostAS, originAS          int
}

func decodeUpdate(body []byte) (u update) {
	splitSection := func(data []byte) ([]byte, []byte) {
		end := 2 + int(binary.BigEndian.Uint16(data))
		return data[2:end], data[end:]
	}
	u.isEndOfRIB[ipv4] = len(body) == 4
	var attributes, value []byte
	u.withdrawn[ipv4], body = splitSection(body)
	for attributes, u.announced[ipv4] = splitSection(body); len(attributes) > 0; {
		code := bgp.BGPAttrType(attributes[1])
		if isExtended := attributes[0]&0x10 != 0; isExtended {
			value, attributes = splitSection(attributes[2:])
		} else {
			value, attributes = attributes[3:][:attributes[2]], attributes[3:][attributes[2]:]
		}
		switch code {
		case bgp.BGP_ATTR_TYPE_AS_PATH:
			u.leftmostAS = int(binary.BigEndian.Uint32(value[2:]))
			u.originAS = int(binary.BigEndian.Uint32(value[len(value)-4:]))
			u.route.source = uint8(binary.BigEndian.Uint32(value[6:]) - firstAS)
			u.route.path |= makePath(int(value[1])-1, 0)
		case bgp.BGP_ATTR_TYPE_NEXT_HOP:
			u.nextHop[ipv4] = value
		case bgp.BGP_ATTR_TYPE_COMMUNITIES:
			if u.route.path |= makePath(0, int(value[3])); bytes.HasSuffix(value, []byte{0xff, 0xff, 0, 0}) {
				u.route.path |= gracefulShutdown
			}
		case bgp.BGP_ATTR_TYPE_LARGE_COMMUNITY:
			u.version = binary.BigEndian.Uint32(value[8:])
		case bgp.BGP_ATTR_TYPE_MP_REACH_NLRI:
			u.nextHop[ipv6], u.announced[ipv6] = value[4:20], value[5+value[3]:]
		case bgp.BGP_ATTR_TYPE_MP_UNREACH_NLRI:
			u.withdrawn[ipv6], u.isEndOfRIB[ipv6] = value[3:], len(value) == 3
		}
	}
	return u
}

// decodePrefix returns the index of the first prefix of nlri, and the remainder.
func decodePrefix(f family, nlri []byte) (index int, remainder []byte, err error) {
	var octets [16]byte
	size := copy(octets[:], nlri[1:][:(nlri[0]+7)/8])
	address := netip.AddrFrom16(octets)
	if f == ipv4 {
		address = netip.AddrFrom4([4]byte(octets[:]))
	}
	index, found := findIndex(netip.PrefixFrom(address, int(nlri[0])))
	if !found {
		return 0, nil, fmt.Errorf("no neighbor announced %s/%d", address, nlri[0])
	}
	return index, nlri[1+size:], nil
}
