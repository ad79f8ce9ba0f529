package packet

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
)

func buildPacket(probe UDP, protocol uint8, payload ...[]byte) Packet {
	joined := slices.Concat(payload...)
	return append(appendIPHeader(nil, probe.Source.Addr(), probe.Destination.Addr(), protocol, probe.TTL, len(joined)), joined...)
}

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// getPseudoHeader returns the bytes that a checksum covers besides a transport header and payload of size bytes.
func getPseudoHeader(p Packet, protocol uint8, size int) []byte {
	return binary.BigEndian.AppendUint16(slices.Concat(p.Source().AsSlice(), p.Destination().AsSlice(), []byte{0, protocol}), uint16(size))
}

func hasValidChecksum(p Packet, protocol uint8, transport []byte) bool {
	return computeNaiveChecksum(append(getPseudoHeader(p, protocol, len(transport)), transport...)) == 0
}

func TestCompleteChecksumMatchesTheSender(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, probe := range []UDP{ipv4Probe, ipv6Probe} {
		for size := range 300 {
			if probe.Payload = drawBytes(random, size); size%2 == 0 {
				probe.Payload = bytes.Repeat([]byte{0xff}, size) // Every addition carries.
			}
			expected := Packet(probe.Append(nil))
			partial, start := slices.Clone(expected), expected.getHeaderSize()
			pseudoHeader := getPseudoHeader(partial, protocolUDP, udpHeaderSize+size)
			binary.BigEndian.PutUint16(partial[start+udpChecksumOffset:], ^computeNaiveChecksum(pseudoHeader))
			if !partial.CompleteChecksum(start, udpChecksumOffset) || !bytes.Equal(partial, expected) ||
				!hasValidChecksum(partial, protocolUDP, partial[start:]) {
				t.Fatalf("with %d bytes the packet is %x, expected %x", size, partial, expected)
			}
		}
	}
}

const protocolIPv4 = 4

// tunnels maps each name to the protocol and the header that precede an inner packet. The checksums are placeholders.
var tunnels = map[string]struct {
	protocol uint8
	header   []byte
}{
	"none":  {},
	"IP":    {protocolIPv4, nil},
	"GRE":   {protocolGRE, []byte{0x80, 0, 0x08, 0, 1, 1, 0, 0}},
	"VXLAN": {protocolUDP, append([]byte{0, 1, 0, 2, 0, 0, 1, 1}, make([]byte, 8+14)...)},
}

func TestSegmentsAreValidPacketsThatCarryTheWholePayload(t *testing.T) {
	random, buffer := rand.New(rand.NewPCG(2, 2)), make([]byte, 2000)
	for iteration := range 200 {
		for name, tunnel := range tunnels {
			probes, isUDP := []UDP{ipv4Probe, ipv6Probe}, random.IntN(2) == 0
			protocol, header := uint8(protocolUDP), make([]byte, udpHeaderSize)
			if !isUDP {
				protocol, header = protocolTCP, drawBytes(random, 32)
				header[tcpSizeOffset], header[tcpFlagsOffset] = 8<<4, tcpCWR|tcpPSH|tcpFIN|0x10
			}
			payload, segmentSize := drawBytes(random, 1+random.IntN(6000)), 100+random.IntN(1400)
			whole := buildPacket(probes[iteration%2], protocol, header, payload)
			innerSize := len(whole)
			if tunnel.protocol != 0 {
				whole = buildPacket(probes[iteration/2%2], tunnel.protocol, tunnel.header, whole)
			}
			transportStart := len(whole) - len(payload) - len(header)
			plan, isValid := whole.PlanSegments(transportStart, segmentSize, isUDP)
			var joined []byte
			for index := 0; isValid && index < plan.Count; index++ {
				segment := plan.PutSegment(buffer, whole, index)
				inner, transport := segment[len(whole)-innerSize:], segment[transportStart:]
				isValid = isWhole(segment) && isWhole(inner) && hasValidChecksum(inner, protocol, transport) &&
					len(transport) <= len(header)+segmentSize && hasValidTunnel(segment, tunnel.protocol) &&
					hasValidHeader(transport, header, len(joined), index == plan.Count-1)
				joined = append(joined, transport[len(header):]...)
			}
			if !isValid || !bytes.Equal(joined, payload) {
				t.Fatalf("iteration %d with tunnel %s fails after %d of %d bytes", iteration, name, len(joined), len(payload))
			}
		}
	}
}

func TestSegmentsBehindExtensionHeadersDifferOnlyByThose(t *testing.T) {
	random, header := rand.New(rand.NewPCG(5, 5)), make([]byte, tcpHeaderSize)
	payload := drawBytes(random, 3000)
	for name, tunnel := range tunnels {
		protocol, body := uint8(protocolTCP), slices.Concat(header, payload)
		if tunnel.protocol != 0 {
			protocol, body = tunnel.protocol, slices.Concat(tunnel.header, buildPacket(ipv4Probe, protocolTCP, body))
		}
		extensions := slices.Concat([]byte{ipv6Routing, 0}, make([]byte, 6), []byte{protocol, 2}, make([]byte, 22))
		plain, extended := buildPacket(ipv6Probe, protocol, body), buildPacket(ipv6Probe, ipv6DestinationOptions, extensions, body)
		plainPlan, _ := plain.PlanSegments(len(plain)-len(header)-len(payload), 1000, false)
		plan, isValid := extended.PlanSegments(len(extended)-len(header)-len(payload), 1000, false)
		if !isValid || plan.Count != 3 {
			t.Fatalf("tunnel %s has the plan %+v, valid %t, expected 3 segments", name, plan, isValid)
		}
		for index := range plan.Count {
			segment := plainPlan.PutSegment(make([]byte, 2000), plain, index)
			expected := buildPacket(ipv6Probe, ipv6DestinationOptions, extensions, segment[ipv6HeaderSize:])
			if actual := plan.PutSegment(make([]byte, 2000), extended, index); !bytes.Equal(actual, expected) {
				t.Errorf("segment %d of tunnel %s begins with %x, expected %x", index, name, actual[:160], expected[:160])
			}
		}
	}
}

func isWhole(data []byte) bool {
	parsed, err := Parse(data)
	return err == nil && len(parsed) == len(data)
}

func hasValidTunnel(segment Packet, protocol uint8) bool {
	switch tunnel := segment[segment.getHeaderSize():]; protocol {
	case protocolUDP:
		_, err := segment.ParseUDP()
		return err == nil && hasValidChecksum(segment, protocolUDP, tunnel)
	case protocolGRE:
		return computeNaiveChecksum(tunnel) == 0
	default:
		return true
	}
}

// hasValidHeader compares the transport header of the segment at offset in the payload with original.
func hasValidHeader(transport, original []byte, offset int, isLast bool) bool {
	if len(original) == udpHeaderSize {
		return int(binary.BigEndian.Uint16(transport[udpLengthOffset:])) == len(transport)
	}
	flags := transport[tcpFlagsOffset]
	distance := binary.BigEndian.Uint32(transport[tcpSequenceOffset:]) - binary.BigEndian.Uint32(original[tcpSequenceOffset:])
	return int(distance) == offset && flags&0x10 != 0 &&
		(flags&tcpCWR != 0) == (offset == 0) && (flags&tcpFIN != 0) == isLast && (flags&tcpPSH != 0) == isLast
}

func TestFragmentsReassemble(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	// Record Route stays in the first fragment, and Router Alert is copied.
	options := []byte{7, 7, 4, 0, 0, 0, 0, ipv4OptionNoOperation, 0x94, 4, 0, 0}
	for range 500 {
		payload, mtu := drawBytes(random, 1600+random.IntN(7000)), 68+random.IntN(1500)
		original := ipv4.Header{
			Version: 4, Len: ipv4.HeaderLen + len(options), TotalLen: ipv4.HeaderLen + len(options) + len(payload), ID: 7, Options: options,
			Flags: ipv4.HeaderFlags(random.IntN(2)), FragOff: random.IntN(100), Src: []byte{192, 0, 2, 1}, Dst: []byte{192, 0, 2, 2},
		}
		encoded, _ := original.Marshal() // Both addresses are set.
		whole := Packet(append(encoded, payload...))
		var joined []byte
		for offset, isLast := 0, false; !isLast; isLast = offset == 0 {
			size, nextOffset := whole.GetFragmentSize(offset, mtu)
			fragment := make([]byte, size)
			whole.PutFragment(fragment, offset)
			header, err := ipv4.ParseHeader(fragment)
			expectedFlags, expectedOptions := ipv4.MoreFragments, options
			if nextOffset == 0 {
				expectedFlags = original.Flags
			}
			if offset > 0 {
				expectedOptions = append(bytes.Repeat([]byte{ipv4OptionNoOperation}, 8), options[8:]...)
			}
			if err != nil || !isWhole(fragment) || size > mtu || (header.FragOff-original.FragOff)*8 != len(joined) ||
				header.Flags != expectedFlags || !bytes.Equal(header.Options, expectedOptions) {
				t.Fatalf("with MTU %d the fragment at %d is %v, %x (error %v)", mtu, offset, header, header.Options, err)
			}
			joined, offset = append(joined, fragment[header.Len:]...), nextOffset
		}
		if !whole.MayFragment() || !bytes.Equal(joined, payload) {
			t.Fatalf("with MTU %d the fragments have %d of %d bytes", mtu, len(joined), len(payload))
		}
	}
}

func TestErrorQuotesItsCauseAndCausesNoError(t *testing.T) {
	for index, probe := range []UDP{ipv4Probe, ipv6Probe} {
		probe.Payload = make([]byte, 1400)
		cause, router := Packet(probe.Append(nil)), probe.Destination.Addr().Next()
		result := cause.PutError(make([]byte, MaxErrorSize), TimeExceeded, router, 0)
		protocol, body, _ := result.getTransport()
		message, err := icmp.ParseMessage(int(protocol), body)
		if err != nil || !isWhole(result) || len(result) != []int{576, 1280}[index] {
			t.Fatalf("the error is %x: %v", result, err)
		}
		quoted := message.Body.(*icmp.TimeExceeded).Data
		if !bytes.HasPrefix(cause, quoted) || result.Source() != router || result.Destination() != cause.Source() {
			t.Errorf("the error %x does not answer %x", result, cause)
		}
		if !cause.MayCauseError() || result.MayCauseError() {
			t.Errorf("MayCauseError is %t for the cause and %t for the error", cause.MayCauseError(), result.MayCauseError())
		}
	}
}

func TestWhichPacketsMayCauseAnError(t *testing.T) {
	getHeader := func(first byte) []byte { return []byte{first, 0, 0, 0, 0, 0, 0, 0} }
	laterFragment := buildPacket(ipv4Probe, protocolUDP, getHeader(0))
	laterFragment[ipv4FragmentOffset+1] = 1
	laterIPv6Header := []byte{protocolICMPv6, 0, 0, 8, 0, 0, 0, 0}
	for name, test := range map[string]struct {
		packet   Packet
		expected bool
	}{
		"echo request":                {buildPacket(ipv4Probe, protocolICMP, getHeader(8)), true},
		"redirect":                    {buildPacket(ipv4Probe, protocolICMP, getHeader(5)), false},
		"empty ICMP":                  {buildPacket(ipv4Probe, protocolICMP), false},
		"later IPv4 fragment":         {laterFragment, false},
		"echo request behind options": {buildPacket(ipv6Probe, ipv6HopByHop, getHeader(protocolICMPv6), getHeader(128)), true},
		"error behind options":        {buildPacket(ipv6Probe, ipv6HopByHop, getHeader(protocolICMPv6), getHeader(1)), false},
		"error in a first fragment":   {buildPacket(ipv6Probe, ipv6Fragment, getHeader(protocolICMPv6), getHeader(1)), false},
		"later IPv6 fragment":         {buildPacket(ipv6Probe, ipv6Fragment, laterIPv6Header, getHeader(1)), true},
	} {
		if actual := test.packet.MayCauseError(); actual != test.expected {
			t.Errorf("%s: MayCauseError() = %t, expected %t", name, actual, test.expected)
		}
	}
}

// A virtual machine chooses the offload fields of its frames, and a panic would end the card.
func TestNoPacketOrOffloadPanics(t *testing.T) {
	random, buffer := rand.New(rand.NewPCG(4, 4)), make([]byte, MaxErrorSize)
	protocols := []uint8{ipv6HopByHop, protocolICMP, protocolIPv4, protocolTCP, protocolUDP, protocolGRE, ipv6Fragment, protocolICMPv6}
	drawPacket := func(payload ...[]byte) Packet {
		return buildPacket([]UDP{ipv4Probe, ipv6Probe}[random.IntN(2)], protocols[random.IntN(len(protocols))], payload...)
	}
	segmentCount := 0
	for range 300_000 {
		p := drawPacket(drawBytes(random, random.IntN(100)))
		if random.IntN(2) == 0 {
			p = drawPacket(drawBytes(random, random.IntN(10)), p)
		}
		p.MayCauseError()
		p.PutError(buffer, PacketTooBig, p.Destination(), 1280)
		if plan, isValid := p.PlanSegments(random.IntN(120)-14, random.IntN(40), random.IntN(2) == 0); isValid {
			for index := range plan.Count {
				if segment := plan.PutSegment(buffer[:plan.GetSize(p)], p, index); !isWhole(segment) {
					t.Fatalf("segment %d of %x by %+v is %x", index, p, plan, segment)
				}
			}
			segmentCount += plan.Count
		}
		p.CompleteChecksum(random.IntN(120)-14, random.IntN(40))
	}
	if segmentCount == 0 {
		t.Error("no packet could be segmented")
	}
}
