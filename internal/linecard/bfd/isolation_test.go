package bfd

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
)

// floodCount is more datagrams than the largest socket buffer of this package holds.
const floodCount = 30_000

func TestFloodDoesNotDisplaceThePacketsOfASession(t *testing.T) {
	valid := Packet{State: Down, Multiplier: 3, MyDiscriminator: 7}
	misdirected := Packet{State: Up, Multiplier: 3, MyDiscriminator: 7, YourDiscriminator: 7}
	const unknownAddress, otherNeighbor, sameAddress = 0, 1, 2
	for name, test := range map[string]struct {
		port        uint16
		source, ttl int
		payload     [PacketSize]byte
	}{
		"invalid, from an unknown address":          {StandardPort, unknownAddress, requiredTTL, [PacketSize]byte{}},
		"valid, from a neighbor of the endpoint":    {StandardPort, otherNeighbor, requiredTTL, valid.Encode()},
		"valid, from a neighbor of a lab transport": {13784, otherNeighbor, requiredTTL, valid.Encode()},
		"invalid, with the neighbor's address":      {StandardPort, sameAddress, requiredTTL, [PacketSize]byte{}},
		"routed, with the neighbor's address":       {StandardPort, sameAddress, requiredTTL - 1, valid.Encode()},
		"misdirected, with the neighbor's address":  {StandardPort, sameAddress, requiredTTL, misdirected.Encode()},
	} {
		t.Run(name, func(t *testing.T) {
			engine, local := newManualEngine(), drawEndpoint(test.port)
			defer engine.Close()
			neighbor, flooderAddress := listenAsNeighbor(t, drawEndpoint(0), requiredTTL), drawEndpoint(0)
			if test.source == sameAddress {
				flooderAddress = netip.AddrPortFrom(neighbor.LocalAddress().Addr(), 0)
			}
			flooder := listenAsNeighbor(t, flooderAddress, test.ttl)
			if test.source == otherNeighbor {
				addSession(t, engine, local, flooder.LocalAddress(), nil)
			}
			session := addSession(t, engine, local, neighbor.LocalAddress(), nil)
			writer := udpbatch.NewWriter(1)
			for range floodCount {
				writer.Add(flooder, test.payload[:], local)
			}
			sendInit(neighbor, session)
			engine.RunCycle()
			if status := session.GetStatus(); status.State != Up {
				t.Errorf("status after the neighbor's Init is %+v", status)
			}
		})
	}
}

func TestFloodDoesNotDisplacePacketsFromASecondAddress(t *testing.T) {
	engine, local := newManualEngine(), drawEndpoint(StandardPort)
	defer engine.Close()
	session, flooder := addSession(t, engine, local, drawEndpoint(StandardPort), nil), listenAsNeighbor(t, drawEndpoint(0), requiredTTL)
	for index := range uint32(floodCount) {
		guess := index % 2 * index * 0x9e3779b1 // Every second one is 0.
		sendPacket(flooder, session, Packet{State: Down, Multiplier: 3, MyDiscriminator: 7, YourDiscriminator: guess})
	}
	sendInit(listenAsNeighbor(t, drawEndpoint(0), requiredTTL), session)
	engine.RunCycle()
	if status := session.GetStatus(); status.State != Up {
		t.Errorf("status after the neighbor's Init is %+v", status)
	}
}

func TestAbsentNeighborsDoNotBlockTheSendsOfASession(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up",
			"address add 198.18.0.1/16 dev near", "address add 198.18.0.2/32 dev lo")
		card, neighbors := startEngine(t), startEngine(t)
		local, remote := netip.MustParseAddrPort("198.18.0.1:3784"), netip.MustParseAddrPort("198.18.0.2:3784")
		neighbor := addSession(t, neighbors, remote, local, nil)
		waitUntilUp(t, addSession(t, card, local, remote, nil), neighbor)
		for index := range 400 {
			addSession(t, card, local, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(1 + index/200), byte(index % 200)}), StandardPort), nil)
		}
		time.Sleep(2 * slowInterval) // Their packets wait for ARP for 3 s.
		if status := neighbor.GetStatus(); status.FailureCount != 0 {
			t.Errorf("the present neighbor has %+v", status)
		}
	})
}
