//go:build blackbox

// Package record runs nsfr under load and faults, records what its neighbors and
// API clients observe, and checks that record. It uses only public interfaces.
package record

import (
	"fmt"
	"net/netip"

	"nsfr/test/blackbox/wire"
)

const (
	familyIPv4 = 0
	familyIPv6 = 1
	// localSource is the source index of a route that the router originates.
	localSource = 255
)

// getAFI converts familyIPv4 or familyIPv6.
func getAFI(family int) uint16 { return uint16(wire.AFIIPv4 + family) }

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
		wire.NetworkOrder.PutUint32(address[4:], uint32(0x4000_0000+prefixIndex))
		return netip.PrefixFrom(netip.AddrFrom16(address), 64)
	}
	var address [4]byte
	wire.NetworkOrder.PutUint32(address[:], uint32(10<<24+prefixIndex<<4))
	return netip.PrefixFrom(netip.AddrFrom4(address), 28)
}

func getPrefixIndex(prefix netip.Prefix) int {
	address := prefix.Addr().AsSlice()
	if len(address) == 4 {
		return int(wire.NetworkOrder.Uint32(address)-10<<24) >> 4
	}
	return int(wire.NetworkOrder.Uint32(address[4:]) - 0x4000_0000)
}

// getReceivedPrefixIndex panics if the router has sent a prefix of a length that no test uses.
func getReceivedPrefixIndex(prefix netip.Prefix) int {
	if isIPv4 := prefix.Addr().Is4(); isIPv4 && prefix.Bits() != 28 || !isIPv4 && prefix.Bits() != 64 {
		panic(fmt.Sprint("unexpected prefix ", prefix))
	}
	return getPrefixIndex(prefix)
}

func getPrefixes(prefixIndexes []int) []netip.Prefix {
	prefixes := make([]netip.Prefix, len(prefixIndexes))
	for position, prefixIndex := range prefixIndexes {
		prefixes[position] = getPrefix(prefixIndex)
	}
	return prefixes
}

// encodeWithdrawal returns an End-of-RIB marker if prefixIndexes is empty.
func encodeWithdrawal(family int, prefixIndexes []int) []byte {
	return wire.EncodeWithdrawal(getAFI(family), getPrefixes(prefixIndexes))
}

// encodeAnnouncement puts the speaker's index and the route's version in a large community.
func (s *speaker) encodeAnnouncement(announced route, prefixIndexes []int) []byte {
	path := make([]uint32, announced.pathLength)
	for position := range path {
		path[position] = uint32(30000 + position)
	}
	if !s.isInternal {
		path[0] = s.as
	}
	identity := wire.NetworkOrder.AppendUint32([]byte{0, 0, 0xfb, 0xf0, 0, 0, 0, byte(s.index)}, announced.version)
	nextHop := [2]netip.Addr{s.peerIPv4, s.peerIPv6}[getFamily(prefixIndexes[0])]
	attributes := wire.BuildAttributes(nextHop, s.isInternal, wire.EncodeASPath(s.getASSize(), path...))
	attributes[wire.AttributeLargeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: identity}
	return wire.EncodeAnnouncement(attributes, getPrefixes(prefixIndexes))
}

func decodeRoute(attributes wire.AttributeSet, asSize int) (decoded receivedRoute, nextHop netip.Addr) {
	decoded = receivedRoute{isPresent: true, source: localSource}
	for path := attributes[wire.AttributeASPath].Value; len(path) > 0; path = path[2+int(path[1])*asSize:] {
		decoded.pathLength += path[1]
	}
	if communities, isPresent := attributes[wire.AttributeCommunities]; isPresent {
		decoded.exportTag = communities.Value[3]
	}
	if identity, isPresent := attributes[wire.AttributeLargeCommunities]; isPresent {
		decoded.source, decoded.version = identity.Value[7], wire.NetworkOrder.Uint32(identity.Value[8:])
	}
	nextHop, _ = netip.AddrFromSlice(attributes[wire.AttributeNextHop].Value)
	if reach, isPresent := attributes[wire.AttributeMPReach]; isPresent {
		nextHop = netip.AddrFrom16([16]byte(reach.Value))
	}
	return decoded, nextHop
}
