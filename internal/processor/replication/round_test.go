package replication

import (
	"bufio"
	"net"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

func TestCopyIsConfirmedOnlyIfItsSessionStillExists(t *testing.T) {
	for _, isCopying := range []bool{true, false} {
		var tables [2]*rib.RIB
		var routes [2]*rib.Neighbor
		for index := range tables {
			tables[index] = rib.New(rib.Options{Standby: true})
			t.Cleanup(tables[index].Close)
			routes[index] = tables[index].AddNeighbor(rib.NeighborConfig{Source: route.FirstNeighborSource, Import: policy.AcceptAll, Export: policy.AcceptAll})
		}
		current := &round{
			copier: tables[0].NewCopier(routes[:1]), routes: map[cardlink.ConnectionID]*rib.Neighbor{1: routes[0]}, connections: map[net.Conn]bool{},
			reportProgress: func() error { return nil }, isCopying: func(cardlink.ConnectionID) bool { return isCopying },
		}
		activeEnd, standbyEnd := net.Pipe()
		go func() {
			defer activeEnd.Close()
			_ = current.writePaths(activeEnd, 1) // The standby sees only what is written.
		}()

		loader, reader := tables[1].NewCopyLoader(), bufio.NewReader(standbyEnd)
		err := loader.ReadPaths(routes[1].Open(rib.SessionParameters{Families: route.NewFamilySet(route.IPv4)}), reader)
		if err == nil {
			err = fabric.ReadJSONFrame(reader, frameAcknowledgement, &acknowledgement{})
		}
		if (err == nil) != isCopying {
			t.Errorf("with isCopying %t, reading the copy and its confirmation returns %v", isCopying, err)
		}
		loader.Close()
		current.close()
	}
}
