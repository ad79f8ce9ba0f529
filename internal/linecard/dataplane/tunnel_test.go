package dataplane

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
)

func TestMartianAddressesAreDroppedAndCounted(t *testing.T) {
	r := newTestRouter(t)
	var count uint64
	for _, text := range []string{
		"0.0.0.0", "0.1.2.3", "127.0.0.1", "169.254.0.1", "224.0.0.5", "240.0.0.1", "255.255.255.255",
		"::", "::1", "::ffff:a00:1", "fe80::1", "ff02::2",
	} {
		martian, probe := netip.AddrPortFrom(netip.MustParseAddr(text), 9), newProbe("2001:db8::1", 64, 8)
		if martian.Addr().Is4() {
			probe = newProbe("10.0.0.1", 64, 8)
		}
		fromMartian, toMartian := probe, probe
		fromMartian.Source, toMartian.Destination = martian, martian
		r.sendProbe(fromMartian)
		r.sendProbe(toMartian)
		count += 2
		r.expectDrops(0, "martian", count)
	}
	r.expectRoute("10.0.0.3", sameCardPort) // None of the above has left by this port.
}

func TestTunnelHeaderCarriesDSCPAndECN(t *testing.T) {
	const expedited, ect0, congestionExperienced = 46 << 2, 2, 3
	r := newTestRouter(t)
	writer := udpbatch.NewWriter(BatchSize)
	add := func(innerClass, outerClass uint8) {
		datagram := newProbe("2001:db8:1::1", 64, 8).AppendEncapsulated(nil)
		binary.BigEndian.PutUint16(datagram[packet.GREHeaderSize:], 0x6000|uint16(innerClass)<<4)
		writer.AddWithTrafficClass(r.neighbors[ingressPort], datagram, r.ports[0].Transport.Local, outerClass)
	}
	add(expedited, congestionExperienced)
	add(expedited|ect0, 0)
	add(expedited|ect0, 0)
	add(expedited|ect0, congestionExperienced)
	add(0, expedited)
	writer.Flush()
	for index, expected := range []uint8{expedited | ect0, expedited | ect0, expedited | congestionExperienced, 0} {
		message := r.receive(card1Port)
		inner, err := packet.Decapsulate(message.Payload)
		r.check(err)
		if message.TrafficClass != expected || inner.TrafficClass() != expected {
			t.Errorf("packet %d has outer class %#x and inner class %#x, expected %#x", index, message.TrafficClass, inner.TrafficClass(), expected)
		}
	}
	r.expectDrops(0, "congestion", 1)
}

func TestSourcePortVariesByFlowTowardTheStandardPort(t *testing.T) {
	r := newTestRouter(t)
	neighbor, err := udpbatch.Listen(netip.AddrPortFrom(testutil.AllocateAddress(), packet.GREPort), udpbatch.Options{})
	r.check(err)
	defer neighbor.Close()
	r.ports, r.neighbors[sameCardPort] = slices.Clone(r.ports), neighbor
	r.ports[1].Transport.Remote = neighbor.LocalAddress()
	r.check(r.planes[0].SetPorts(r.ports))
	sources := map[netip.AddrPort]bool{}
	for flow := range uint16(200) {
		probe := newProbe("10.0.0.1", 64, 8)
		probe.Source = netip.AddrPortFrom(probe.Source.Addr(), flow)
		r.sendProbe(probe)
		r.sendProbe(probe)
		first, second := r.receive(sameCardPort).Source, r.receive(sameCardPort).Source
		if first != second || first.Addr() != r.ports[1].Transport.Local.Addr() || first.Port() < 49152 {
			t.Fatalf("flow %d came from %s and %s", flow, first, second)
		}
		sources[first] = true
	}
	if len(sources) != sourcePortCount {
		t.Errorf("200 flows used %d source ports, expected %d", len(sources), sourcePortCount)
	}
}

func TestOverflowOfASocketBufferIsCounted(t *testing.T) {
	const sentCount = 30_000
	r := newTestRouter(t)
	descriptor := r.planes[0].sockets[r.ports[0].Transport.Local].conn.GetDescriptor()
	r.planes[0].options.Loop.Unwatch(descriptor)
	writer := udpbatch.NewWriter(1)
	for range sentCount {
		writer.Add(r.neighbors[ingressPort], []byte{0}, r.ports[0].Transport.Local)
	}
	r.check(r.planes[0].options.Loop.Watch(descriptor))
	testutil.WaitUntil(t, "each datagram is counted once", func() bool {
		counts := r.planes[0].GetDropCounts()
		return counts["receive_buffer_full"] > 0 && counts["receive_buffer_full"]+counts["malformed"] == sentCount
	})
}
