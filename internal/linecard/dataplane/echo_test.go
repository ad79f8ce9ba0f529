package dataplane

import (
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

var (
	echoLocals = [route.FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8:f::1")}
	echoPeers  = [route.FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8:f::2")}
)

func TestOnlyAnEchoAfterOneHopCountsAsReturned(t *testing.T) {
	r := newTestRouter(t)
	for _, family := range route.Families {
		r.planes[0].SendEcho(ingressPort, echoLocals[family])
		inner, err := packet.Decapsulate(r.receive(ingressPort).Payload)
		r.check(err)
		echo, err := inner.ParseUDP()
		r.check(err)
		if echo.Destination != netip.AddrPortFrom(echoLocals[family], 3785) || echo.TTL != 255 ||
			inner.TrafficClass() != packet.NetworkControl {
			t.Fatalf("the card sent %+v with the traffic class %d", echo, inner.TrafficClass())
		}
		echo.Payload, echo.TTL = slices.Clone(echo.Payload), 254
		unforwarded, looped, forged := echo, echo, echo
		unforwarded.TTL, looped.TTL, forged.Payload = 255, 253, slices.Clone(echo.Payload)
		forged.Payload[echoDiscriminatorOffset]++
		for _, invalid := range []packet.UDP{unforwarded, looped, forged} {
			r.sendProbe(invalid)
		}
		r.sendProbe(newProbe("10.2.0.1", 64, 8))
		r.expectProbe(newProbe("10.2.0.1", 64, 8), card2Port)
		if returned := r.planes[0].GetEchoReturn(ingressPort, family); returned != (EchoReturn{}) {
			t.Errorf("%s: an invalid echo was recorded as %+v", family, returned)
		}
		r.sendProbe(echo)
		testutil.WaitUntil(t, "the echo has returned", func() bool { return r.planes[0].GetEchoReturn(ingressPort, family).RoundTrip > 0 })
	}
}

func TestEchoOfATunnelPeerIsForwardedBack(t *testing.T) {
	r := newTestRouter(t)
	ports := slices.Clone(r.ports)
	ports[0].Peers = echoPeers
	r.check(r.planes[0].SetPorts(ports))
	for _, peer := range echoPeers {
		endpoint := netip.AddrPortFrom(peer, 3785)
		echo := packet.UDP{Source: endpoint, Destination: endpoint, TTL: 255, Payload: []byte{1}}
		r.sendProbe(echo)
		r.expectProbe(echo, ingressPort)
	}
}
