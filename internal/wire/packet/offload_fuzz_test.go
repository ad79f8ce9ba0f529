package packet

import (
	"bytes"
	"net/netip"
	"testing"

	"nsfr/internal/wire/route"
)

// buildFuzzPacket returns payload behind a valid IP header, which random bytes would rarely have.
func buildFuzzPacket(isIPv6 bool, protocol uint8, payload []byte) Packet {
	address := netip.MustParseAddr("192.0.2.1")
	if isIPv6 {
		address = netip.MustParseAddr("2001:db8::1")
	}
	payload = payload[:min(len(payload), 60_000)]
	return append(appendIPHeader(nil, address, address.Next(), protocol, 64, len(payload)), payload...)
}

// FuzzSegments checks that the segments of any accepted plan are valid packets that carry the payload in order.
func FuzzSegments(f *testing.F) {
	payload := bytes.Repeat([]byte{0x50}, 200)
	overGRE := append([]byte{0x80, 7: 0}, buildFuzzPacket(true, protocolUDP, payload)...)
	f.Add(false, uint8(protocolTCP), payload, uint16(0), uint16(64), false)
	f.Add(true, uint8(protocolUDP), payload, uint16(40), uint16(64), true)
	f.Add(true, uint8(protocolIPv4), []byte(buildFuzzPacket(false, protocolTCP, payload)), uint16(60), uint16(64), false)
	f.Add(false, uint8(protocolGRE), overGRE, uint16(68), uint16(64), true)
	f.Fuzz(func(t *testing.T, isIPv6 bool, protocol uint8, payload []byte, transportStart, segmentSize uint16, isUDP bool) {
		whole := buildFuzzPacket(isIPv6, protocol, payload)
		Packet(bytes.Clone(whole)).CompleteChecksum(int(transportStart), int(segmentSize))
		plan, isValid := whole.PlanSegments(int(transportStart), int(segmentSize), isUDP)
		if !isValid {
			return
		}
		var joined []byte
		buffer := make([]byte, plan.GetSize(whole))
		for index := range plan.Count {
			segment := plan.PutSegment(buffer, whole, index)
			if parsed, err := Parse(segment); err != nil || len(parsed) != len(segment) {
				t.Fatalf("segment %d has %d bytes, and Parse returns %d bytes and %v", index, len(segment), len(parsed), err)
			}
			joined = append(joined, segment[plan.payloadStart:]...)
		}
		if !bytes.Equal(joined, whole[plan.payloadStart:]) {
			t.Fatalf("the segments carry %x, expected %x", joined, whole[plan.payloadStart:])
		}
	})
}

// FuzzFragments checks that the fragments of an IPv4 packet with any options are valid, fit the MTU, and carry the payload in order.
func FuzzFragments(f *testing.F) {
	const minMTU, maxOptionWordCount = 68, 10
	f.Add(make([]byte, 200), uint8(0), uint16(0), uint16(0))
	f.Add([]byte{1, 7, 3, 4, 0x94, 4, 200: 0}, uint8(2), uint16(ipv4MoreFragments|100), uint16(9))
	f.Fuzz(func(t *testing.T, payload []byte, optionWordCount uint8, fragmentField, extraMTU uint16) {
		whole, mtu := buildFuzzPacket(false, protocolUDP, payload), minMTU+int(extraMTU)
		whole[0] += min(optionWordCount, maxOptionWordCount, uint8(min(len(payload)/4, maxOptionWordCount)))
		whole.setIPv4Word(ipv4FragmentOffset, fragmentField)
		headerSize := getIPv4HeaderSize(whole)
		putIPv4Checksum(whole[:headerSize])
		if !whole.MayFragment() {
			return
		}
		var joined []byte
		for offset, isLast := 0, false; !isLast; isLast = offset == 0 {
			size, nextOffset := whole.GetFragmentSize(offset, mtu)
			fragment := make([]byte, size)
			whole.PutFragment(fragment, offset)
			if parsed, err := Parse(fragment); err != nil || len(parsed) != size || size > mtu || parsed.Family() != route.IPv4 {
				t.Fatalf("the fragment at offset %d has %d bytes for MTU %d, and Parse returns %d bytes and %v",
					offset, size, mtu, len(parsed), err)
			}
			joined, offset = append(joined, fragment[headerSize:]...), nextOffset
		}
		if !bytes.Equal(joined, whole[headerSize:]) {
			t.Fatalf("the fragments carry %x, expected %x", joined, whole[headerSize:])
		}
	})
}
