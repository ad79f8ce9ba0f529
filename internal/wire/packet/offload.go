package packet

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

// This file finishes what a virtual device, or receive offload, has left undone in a packet.

const (
	ipv4IdentificationOffset = 4

	tcpHeaderSize     = 20
	tcpSequenceOffset = 4
	tcpSizeOffset     = 12
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16
	tcpFIN, tcpPSH    = 0x01, 0x08
	tcpCWR            = 0x80

	protocolGRE = 47
)

// CompleteChecksum computes the checksum of the bytes from start on. Its field is offset bytes
// further, and holds the sum of the pseudo-header. It reports false if that is outside the payload.
func (p Packet) CompleteChecksum(start, offset int) bool {
	if start < p.getHeaderSize() || start+offset+2 > len(p) {
		return false
	}
	putChecksum(p[start+offset:], finishChecksum(sumWords(p[start:])))
	return true
}

// putChecksum avoids 0, which in UDP means that no checksum was computed (RFC 768).
func putChecksum(field []byte, checksum uint16) {
	if checksum == 0 {
		checksum = 0xffff
	}
	binary.BigEndian.PutUint16(field, checksum)
}

func (p Packet) getHeaderSize() int {
	if p.Family() == route.IPv4 {
		return getIPv4HeaderSize(p)
	}
	return ipv6HeaderSize
}

// Segmentation describes a TCP or UDP packet that stands for several smaller ones. They may be inside one tunnel.
type Segmentation struct {
	// innerStart is the offset of the IP header in front of the transport header. It is 0 without a tunnel.
	innerStart, transportStart, payloadStart int
	segmentSize                              int
	protocol                                 uint8
	// Count is the number of segments.
	Count int
	// RepeatsCWR gives each segment the TCP flag CWR of the whole, as Accurate ECN needs. Otherwise only the first has it (RFC 3168).
	RepeatsCWR bool
}

// PlanSegments divides the payload into parts of segmentSize bytes. transportStart is the offset of the
// TCP or UDP header, or 0 if that follows the IP headers. It reports false if the packet has no such header.
func (p Packet) PlanSegments(transportStart, segmentSize int, isUDP bool) (plan Segmentation, isValid bool) {
	protocol, headersEnd := p.skipExtensionHeaders()
	if transportStart == 0 {
		transportStart = headersEnd
	}
	plan = Segmentation{transportStart: transportStart, segmentSize: segmentSize, protocol: protocolUDP}
	plan.payloadStart = transportStart + udpHeaderSize
	if transportStart < headersEnd || segmentSize <= 0 {
		return plan, false
	}
	if !isUDP {
		if transportStart+tcpHeaderSize > len(p) {
			return plan, false
		}
		plan.protocol, plan.payloadStart = protocolTCP, transportStart+max(int(p[transportStart+tcpSizeOffset]>>4)*4, tcpHeaderSize)
	}
	if plan.payloadStart >= len(p) {
		return plan, false
	}
	plan.Count = (len(p) - plan.payloadStart + segmentSize - 1) / segmentSize
	if transportStart == headersEnd {
		return plan, protocol == plan.protocol
	}
	plan.innerStart = p.findInnerHeader(headersEnd, transportStart, plan.protocol)
	return plan, plan.innerStart != 0
}

// skipExtensionHeaders returns the protocol and the offset of what follows the IP header, and the IPv6 extension
// headers that a packet with an offload can have. The offset exceeds len(p) if the last one is truncated.
func (p Packet) skipExtensionHeaders() (protocol uint8, offset int) {
	protocol, _, _ = p.getTransport()
	offset = p.getHeaderSize()
	for p.Family() == route.IPv6 && offset+2 <= len(p) &&
		(protocol == ipv6HopByHop || protocol == ipv6Routing || protocol == ipv6DestinationOptions) {
		protocol, offset = p[offset], offset+8+8*int(p[offset+1])
	}
	return protocol, offset
}

// findInnerHeader returns the offset, from minStart on, of the IP header that ends at transportStart and covers the rest of p, or 0.
func (p Packet) findInnerHeader(minStart, transportStart int, protocol uint8) int {
	for _, size := range [...]int{ipv4HeaderSize, ipv6HeaderSize} {
		start := transportStart - size
		if start < minStart {
			break
		}
		inner, err := Parse(p[start:])
		if err == nil && len(inner) == len(p)-start && inner.getHeaderSize() == size {
			if innerProtocol, _, _ := inner.getTransport(); innerProtocol == protocol {
				return start
			}
		}
	}
	return 0
}

// GetSize returns the size of the largest segment of whole.
func (s *Segmentation) GetSize(whole Packet) int {
	return min(s.payloadStart+s.segmentSize, len(whole))
}

// PutSegment stores the segment of whole at index in buffer, which has GetSize bytes or more.
func (s *Segmentation) PutSegment(buffer []byte, whole Packet, index int) Packet {
	payload := whole[s.payloadStart+index*s.segmentSize:]
	payload = payload[:min(len(payload), s.segmentSize)]
	segment := Packet(buffer[:s.payloadStart+len(payload)])
	copy(segment, whole[:s.payloadStart])
	copy(segment[s.payloadStart:], payload)

	inner, transport, checksumOffset := segment[s.innerStart:], segment[s.transportStart:], udpChecksumOffset
	inner.finishHeader(index)
	if s.protocol == protocolUDP {
		binary.BigEndian.PutUint16(transport[udpLengthOffset:], uint16(len(transport)))
	} else {
		checksumOffset = tcpChecksumOffset
		sequence := binary.BigEndian.Uint32(transport[tcpSequenceOffset:])
		binary.BigEndian.PutUint32(transport[tcpSequenceOffset:], sequence+uint32(index*s.segmentSize))
		if index > 0 && !s.RepeatsCWR {
			transport[tcpFlagsOffset] &^= tcpCWR
		}
		if index < s.Count-1 {
			transport[tcpFlagsOffset] &^= tcpFIN | tcpPSH
		}
	}
	inner.putTransportChecksum(s.protocol, transport, checksumOffset)
	if s.innerStart != 0 {
		segment.finishHeader(index)
		segment.finishTunnelHeader()
	}
	return segment
}

// finishHeader makes the IP header match the length of p, the segment at index.
func (p Packet) finishHeader(index int) {
	if p.Family() == route.IPv6 {
		binary.BigEndian.PutUint16(p[ipv6LengthOffset:], uint16(len(p)-ipv6HeaderSize))
		return
	}
	p.setIPv4Word(ipv4LengthOffset, uint16(len(p)))
	p.setIPv4Word(ipv4IdentificationOffset, binary.BigEndian.Uint16(p[ipv4IdentificationOffset:])+uint16(index))
}

func (p Packet) finishTunnelHeader() {
	protocol, headersEnd := p.skipExtensionHeaders()
	switch tunnel := p[headersEnd:]; {
	case protocol == protocolUDP:
		binary.BigEndian.PutUint16(tunnel[udpLengthOffset:], uint16(len(tunnel)))
		if binary.BigEndian.Uint16(tunnel[udpChecksumOffset:]) != 0 {
			p.putTransportChecksum(protocolUDP, tunnel, udpChecksumOffset)
		}
	case protocol == protocolGRE && binary.BigEndian.Uint16(tunnel)&greChecksumPresent != 0:
		binary.BigEndian.PutUint16(tunnel[GREHeaderSize:], 0)
		binary.BigEndian.PutUint16(tunnel[GREHeaderSize:], finishChecksum(sumWords(tunnel)))
	}
}

// putTransportChecksum replaces the checksum at offset in transport, which is the end of p.
func (p Packet) putTransportChecksum(protocol uint8, transport []byte, offset int) {
	binary.BigEndian.PutUint16(transport[offset:], 0)
	if checksum := p.computeTransportChecksum(protocol, transport); protocol == protocolUDP {
		putChecksum(transport[offset:], checksum)
	} else {
		binary.BigEndian.PutUint16(transport[offset:], checksum)
	}
}
