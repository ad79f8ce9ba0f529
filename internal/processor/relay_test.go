package processor

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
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

func TestOnlyTheNeighborsOwnCardMayRelayForIt(t *testing.T) {
	const ownSlot = 1
	address := netip.MustParseAddr("192.0.2.2")
	router := &config.Router{Ports: []config.Port{{Name: "uplink", Card: ownSlot}}, Neighbors: []config.Neighbor{{Address: address, Port: "uplink"}}}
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
