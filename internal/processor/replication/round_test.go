package replication

import (
	"bufio"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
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

func TestLoadedSessionGetsItsInputWhileAnotherIsPostponed(t *testing.T) {
	table := rib.New(rib.Options{Standby: true})
	defer table.Close()
	sender := NewSender(t.Context(), table, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	layout := Layout{Sources: map[netip.Addr]route.SourceID{}}
	var sessions [2]*Session
	for index := range sessions {
		address, source := netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), route.FirstNeighborSource+route.SourceID(index)
		layout.Sources[address] = source
		routes := table.AddNeighbor(rib.NeighborConfig{Source: source, Import: policy.AcceptAll, Export: policy.AcceptAll})
		sessions[index] = sender.AddSession(Description{ID: cardlink.ConnectionID(index + 1), Neighbor: address}, routes, getSteadyState)
	}
	sender.SetLayout(layout, true)
	f := newFeed(sender, discardingConn{})
	f.sentLayout, f.acknowledgements = sender.layout, make(chan acknowledgement, 2)
	defer f.closeRound()
	takeBatchAfterInput := func() batch {
		for _, record := range sessions {
			record.RecordInput(bgp.AppendKeepalive(nil), session.InputState{Offset: record.Input.Offset + bgp.HeaderLength})
		}
		next, err := f.takeBatch()
		if err != nil {
			t.Fatal(err)
		}
		return next
	}

	f.acknowledgements <- acknowledgement{Postponed: []cardlink.ConnectionID{sessions[1].ID}}
	if err := f.advanceRound(takeBatchAfterInput().candidates); err != nil {
		t.Fatal(err)
	}
	next := takeBatchAfterInput()
	if len(next.inputs) != 1 || next.inputs[0].session != sessions[0] || !slices.Equal(next.candidates, sessions[1:]) {
		t.Fatalf("the batch has inputs %v and candidates %v, expected those of the first and the second session", next.inputs, next.candidates)
	}
	for _, record := range sessions {
		if reason := record.explainCopy(); reason != loadingReason {
			t.Errorf("during the round session %d has the reason %q, expected %q", record.ID, reason, loadingReason)
		}
	}

	// A commit must not delay the copy, or frequent ones would prevent it.
	sender.SetLayout(layout, true)
	f.acknowledgements <- acknowledgement{}
	f.acknowledgements <- acknowledgement{}
	if err := f.advanceRound(next.candidates); err != nil || f.round != nil {
		t.Fatalf("advanceRound returns %v and leaves the round %v, expected neither", err, f.round)
	}
	for _, record := range sessions {
		if reason := record.explainCopy(); reason != "" {
			t.Errorf("after the round session %d has the reason %q, expected none", record.ID, reason)
		}
	}
}

type discardingConn struct{ net.Conn }

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

func (discardingConn) SetDeadline(time.Time) error { return nil }
