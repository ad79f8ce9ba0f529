package processor

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestRelayWaitsOnlyForItsOwnEpoch(t *testing.T) {
	for counter, isAccepted := range map[uint64]bool{1: false, 2: true, 3: false} {
		synctest.Test(t, func(t *testing.T) {
			var p processor
			time.AfterFunc(2*time.Second, func() { p.active.Store(&active{epoch: fabric.Epoch{Counter: 2}}) })
			if _, err := p.waitForEpoch(fabric.Epoch{Counter: counter}); (err == nil) != isAccepted {
				t.Errorf("a request of epoch %d before the start of epoch 2 has error %v", counter, err)
			}
		})
	}
}

func newUplinkNeighbor(address netip.Addr) config.Neighbor {
	configured := config.Neighbor{Address: address, Port: "uplink"}
	configured.HoldTime, configured.GracefulRestart = new(90*time.Second), new(true)
	configured.RouteReflectorClient, configured.TTLSecurity = new(false), new(false)
	return configured
}

func TestOnlyTheNeighborsOwnCardMayRelayForIt(t *testing.T) {
	const ownSlot = 1
	address := netip.MustParseAddr("192.0.2.2")
	router := &config.Router{Ports: []config.Port{{Name: "uplink", Card: ownSlot}}, Neighbors: []config.Neighbor{newUplinkNeighbor(address)}}
	router.BGP.GracefulRestart = new(true)
	a := &active{epoch: fabric.Epoch{Counter: 1}}
	a.topology.Store(&topology{layout: assignLayout(compiledConfig{Router: router}, fib.Directory{}, nil)})
	var p processor
	p.active.Store(a)
	for slot := range 3 {
		if _, err := p.findRelayedNeighbor(cardlink.RelayRequest{Epoch: a.epoch, Neighbor: address}, fabric.CardMember(slot)); (err == nil) != (slot == ownSlot) {
			t.Errorf("the request of card %d for a neighbor of card %d has error %v", slot, ownSlot, err)
		}
	}
}

func TestReportOfAnEarlierBFDFailureSparesANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		address := netip.MustParseAddr("192.0.2.2")
		router := &config.Router{Ports: []config.Port{{Name: "uplink"}}, Neighbors: []config.Neighbor{newUplinkNeighbor(address)}}
		router.BGP.GracefulRestart = new(true)
		a := &active{ctx: t.Context(), epoch: fabric.Epoch{Counter: 1}}
		n := &neighbor{active: a, peer: session.NewPeer(session.Options{
			Config: session.Config{Passive: true, RouterID: address.Next()}, Handler: &flushCounter{},
		}).Start()}
		defer n.peer.Stop()
		a.topology.Store(&topology{layout: assignLayout(compiledConfig{Router: router}, fib.Directory{}, nil), neighbors: map[netip.Addr]*neighbor{address: n}})
		var p processor
		p.active.Store(a)

		var repaired link
		repaired.Paths[route.IPv4] = cardlink.PathState{BFDFailureCount: 1, PeerIndependent: true}
		cardSide, processorSide := net.Pipe()
		go p.acceptRelay(processorSide, fabric.CardMember(0))
		request := cardlink.RelayRequest{Epoch: a.epoch, Neighbor: address, BFDFailureCount: repaired.CountBFDFailures()}
		if _, err := cardlink.SendRelayRequestOn(t.Context(), cardSide, a.epoch.Holder(), request); err != nil {
			t.Fatal(err)
		}
		reportTime := time.Now().Add(3 * time.Second)
		time.AfterFunc(time.Until(reportTime), func() { n.setLink(repaired) })
		message := make([]byte, bgp.MaxMessageLength)
		if _, err := cardSide.Read(message); err != nil || bgp.GetMessageType(message) != bgp.TypeOpen || time.Now().Before(reportTime) {
			t.Errorf("read type %d with error %v, %s after the report, expected an OPEN behind it", bgp.GetMessageType(message), err, time.Since(reportTime))
		}
	})
}

func TestDialWaitsForTheReportOfAnEarlierBFDFailure(t *testing.T) {
	endpoints := fabrictest.ListenAll(t, 1)
	n := &neighbor{active: &active{endpoint: endpoints[fabric.ProcessorMember(0)]}}
	endpoints[fabric.CardMember(0)].Handle(fabric.ServiceRelay, func(connection net.Conn, _ fabric.Member) {
		defer connection.Close()
		_, err := cardlink.ReadRelayRequest(connection)
		_ = cardlink.AnswerRelayRequest(connection, cardlink.RelayStatus{BFDFailureCount: 1}, err) // dial reports a failure.
		time.Sleep(100 * time.Millisecond)
		n.bfdFailureCount.Store(1)
	})
	relay, err := n.dial(t.Context())
	if count := n.bfdFailureCount.Load(); err != nil || count != 1 {
		t.Fatalf("dial returned error %v with bfdFailureCount %d, expected 1", err, count)
	}
	relay.Close()
}
