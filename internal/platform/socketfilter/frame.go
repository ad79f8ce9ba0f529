package socketfilter

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
)

// This file has the conditions for packet sockets, on which offsets from 0 address the Ethernet header.
// MatchOtherDevice also works on a UDP socket.

// ancillaryData is SKF_AD_OFF: offsets from it address what the kernel knows about a frame.
const ancillaryData = 1<<32 - 0x1000

// These offsets include the Ethernet header, because the kernel inlines no load that is relative to networkHeader.
const ipv4DestinationOffset, ipv6DestinationOffset = 14 + 16, 14 + 24

// MatchPacketType tests how a frame was addressed, such as unix.PACKET_HOST.
func MatchPacketType(test bpf.JumpTest, packetType uint8) Condition {
	return Condition{ancillaryData + uint32(bpf.ExtType), wordSize, test, uint32(packetType), 0}
}

// MatchOtherDevice holds for a frame of any device but the one with index, such as a subinterface of it.
func MatchOtherDevice(index int) Condition {
	return Condition{ancillaryData + uint32(bpf.ExtInterfaceIndex), wordSize, bpf.JumpNotEqual, uint32(index), 0}
}

// MatchFrame tests the size bytes at offset in a frame. A frame that ends before them is dropped.
func MatchFrame(offset uint32, size int, test bpf.JumpTest, value uint32) Condition {
	return Condition{offset, size, test, value, 0}
}

// MatchDestination returns the conditions that hold together for a packet to address, among those of its family.
func MatchDestination(address netip.Addr) []Condition {
	return matchAddress(address, ipv4DestinationOffset, ipv6DestinationOffset)
}

func matchAddress(address netip.Addr, ipv4Offset, ipv6Offset uint32) (conditions []Condition) {
	offset := ipv6Offset
	if address.Is4() {
		offset = ipv4Offset
	}
	for word := range slices.Chunk(address.AsSlice(), wordSize) {
		conditions = append(conditions, Condition{offset, wordSize, bpf.JumpEqual, binary.BigEndian.Uint32(word), 0})
		offset += wordSize
	}
	return conditions
}
