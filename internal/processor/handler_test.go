package processor

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// runWithBlockedRIB uses a RIB that is loading and so selects nothing. A wait
// for selection deadlocks.
func runWithBlockedRIB(t *testing.T, state fib.NeighborFamily, test func(*neighbor)) {
	synctest.Test(t, func(t *testing.T) {
		a := &active{ctx: t.Context(), rib: rib.New(rib.Options{Recovering: true})}
		defer a.rib.Close()
		a.takeover, a.replication = newTakeover(a), replication.NewSender(a.ctx, a.rib, nil, nil)
		a.guard, _ = importguard.Open(nil, 0)
		routes := a.rib.AddNeighbor(rib.NeighborConfig{Source: route.FirstNeighborSource, Import: policy.AcceptAll, Export: policy.AcceptAll})
		n := &neighbor{active: a, routes: routes}
		n.replicated.Families[route.IPv4], n.replicated.Families[route.IPv6] = state, state
		test(n)
	})
}

func TestSweepDoesNotWaitForTheOtherFamily(t *testing.T) {
	restarting := fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: time.Now()}}
	for _, sweep := range []func(*neighbor, route.Family, string){(*neighbor).Flush, (*neighbor).SweepStale} {
		runWithBlockedRIB(t, restarting, func(n *neighbor) {
			for _, family := range route.Families {
				sweep(n, family, "expired")
			}
		})
	}
}

func TestFlushDoesNotDelayTheNextSession(t *testing.T) {
	for _, deadline := range []time.Time{{}, time.Now().Add(time.Hour)} {
		state := fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: deadline}}
		runWithBlockedRIB(t, state, func(n *neighbor) {
			n.Flush(route.IPv4, "BFD is down")
			if stream := n.publishUp(route.IPv4, nil); stream != nil {
				t.Errorf("publishUp delays the import with %T", stream)
			}
			if n.replicated.Families[route.IPv4] != state {
				t.Errorf("the entry is %+v before the cards hold the flush, expected %+v", n.replicated.Families[route.IPv4], state)
			}
		})
	}
}

func TestExpiredDeadlineDelaysOnlyTheImportOfTheNextSession(t *testing.T) {
	// The clock of a synctest bubble starts in the year 2000.
	expired := fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: time.Unix(1, 0)}}
	runWithBlockedRIB(t, expired, func(n *neighbor) {
		n.Flush(route.IPv4, "expired")
		stream := n.Establish(session.Negotiated{Families: route.NewFamilySet(route.IPv4)}, &cardlink.RelayConn{})
		imported := make(chan error, 1)
		go func() { imported <- stream.Import(nil) }()
		if synctest.Wait(); len(imported) > 0 {
			t.Error("Import returned before the cards held the flush")
		}
	})
}
