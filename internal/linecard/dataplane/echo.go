package dataplane

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// An echo packet (RFC 9747) goes to a port's peer like a forwarded packet, with this router's link address as its
// source and its destination. A peer that forwards thus sends it back. The slow path sends it, and the fast path
// records its return. Its payload is a BFD control packet, followed by the port's ID and the time of sending.
const (
	echoDiscriminatorOffset = 4
	echoPortIDOffset        = bfd.PacketSize
	echoTimeOffset          = echoPortIDOffset + 2
	echoPayloadSize         = echoTimeOffset + 8
	// echoSourcePort is in the range of RFC 5881 section 4.
	echoSourcePort = 49152
)

// EchoReturn describes the latest echo packet that has returned. It is zero if none has.
type EchoReturn struct {
	SendTime  monotonic.Time
	RoundTrip time.Duration
}

// echoRecord holds an EchoReturn, which the fast path stores.
type echoRecord struct {
	sendTime, roundTrip atomic.Int64
}

// echoWriters belong to the slow path. Each is nil until its first packet.
type echoWriters struct {
	tunnel   *udpbatch.Writer
	ethernet *packetsocket.Writer
}

// SendEcho sends an echo packet with the link address local on one of this card's ports, even one that is down.
// A packet that cannot be sent is lost, as a forwarded one would be.
func (p *Plane) SendEcho(id route.PortID, local netip.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	port, family := p.localPorts[id], route.FamilyOf(local)
	switch {
	case port == nil:
	case port.socket != nil:
		if p.echoWriters.tunnel == nil {
			p.echoWriters.tunnel = udpbatch.NewWriter(1)
		}
		inner := port.buildEcho(local)
		datagram := append(packet.AppendGREHeader(nil, family), inner...)
		p.echoWriters.tunnel.AddWithTrafficClass(port.selectSender(inner), datagram, port.transport.Remote, packet.NetworkControl)
		p.echoWriters.tunnel.Flush()
	case port.deviceIndex != 0:
		settings := p.ports[slices.IndexFunc(p.ports, func(candidate Port) bool { return candidate.ID == id })]
		header := packetsocket.Header{
			Destination: p.getPeerMAC(&settings, family), Source: settings.Interface.MAC, EtherType: packet.GetEtherType(family),
		}
		if header.Destination == (packetsocket.MAC{}) {
			return
		}
		if p.echoWriters.ethernet == nil {
			p.echoWriters.ethernet = packetsocket.NewWriter(1)
		}
		inner := port.buildEcho(local)
		copy(p.echoWriters.ethernet.Add(p.devices[port.deviceIndex].sender, header, len(inner)), inner)
		p.echoWriters.ethernet.Flush()
	}
}

func (p *localPort) buildEcho(local netip.Addr) packet.Packet {
	control := bfd.Packet{
		State: bfd.Up, Multiplier: 1, MyDiscriminator: p.echoDiscriminator, YourDiscriminator: p.echoDiscriminator,
		DesiredTransmitInterval: time.Second, RequiredReceiveInterval: time.Second,
	}.Encode()
	payload := binary.BigEndian.AppendUint16(control[:], uint16(p.id))
	payload = binary.BigEndian.AppendUint64(payload, uint64(monotonic.Now()))
	echo := packet.Packet(packet.UDP{
		Source: netip.AddrPortFrom(local, echoSourcePort), Destination: netip.AddrPortFrom(local, packet.EchoPort),
		TTL: packet.EchoTTL, Payload: payload,
	}.Append(nil))
	echo.SetTrafficClass(packet.NetworkControl)
	return echo
}

// GetEchoReturn returns the latest echo packet of family that has returned on one of this card's ports.
func (p *Plane) GetEchoReturn(id route.PortID, family route.Family) EchoReturn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	port := p.localPorts[id]
	if port == nil {
		return EchoReturn{}
	}
	return EchoReturn{monotonic.Time(port.echoes[family].sendTime.Load()), time.Duration(port.echoes[family].roundTrip.Load())}
}

// CountOverflowDrops returns how many packets the card's receive buffers have dropped. Any of them may have been an echo packet.
func (p *Plane) CountOverflowDrops() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.collectSocketDrops()
	return p.dropCounts[dropReceiveBufferFull].Load()
}

// The functions below run in the fast path.

// receiveEcho reports whether inner is an echo packet of this card, and records it if it has made exactly one hop.
// The random discriminator keeps one neighbor from answering for another.
func (t *egressTable) receiveEcho(inner packet.Packet) bool {
	payload := inner.GetEchoPayload()
	if len(payload) != echoPayloadSize {
		return false
	}
	id := int(binary.BigEndian.Uint16(payload[echoPortIDOffset:]))
	if id >= len(t.nextHops) {
		return false
	}
	port := t.nextHops[id].local
	if port == nil || binary.BigEndian.Uint32(payload[echoDiscriminatorOffset:]) != port.echoDiscriminator {
		return false
	}
	record, now := &port.echoes[inner.Family()], monotonic.Now()
	sendTime := monotonic.Time(binary.BigEndian.Uint64(payload[echoTimeOffset:]))
	if inner.TTL() == packet.EchoTTL-1 && int64(sendTime) > record.sendTime.Load() && sendTime <= now {
		record.roundTrip.Store(int64(now.Sub(sendTime)))
		record.sendTime.Store(int64(sendTime))
	}
	return true
}

// handleTunnelEcho reports whether inner, from a GRE port, is an echo packet of this card or of the port's
// peer. It sends the peer's back, since the FIB has no route to a tunnel's link addresses.
func (f *forwarder) handleTunnelEcho(table *egressTable, port *localPort, inner packet.Packet) bool {
	if table.receiveEcho(inner) {
		return true
	}
	if inner.GetEchoPayload() == nil || inner.Destination() != table.nextHops[port.id].peers[inner.Family()] || !inner.DecrementTTL() {
		return false
	}
	port.received.add(1, len(inner))
	f.dispatch(table, f.locateFrame(inner), header{port: port.id})
	return true
}
