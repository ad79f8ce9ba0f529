package processor

import (
	"net/netip"
	"sync/atomic"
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
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var (
	testNeighborConfig = rib.NeighborConfig{Source: route.FirstNeighborSource, Port: route.FirstPort, Import: policy.AcceptAll, Export: policy.AcceptAll}
	testPeers          = [route.FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::2")}
)

// runWithBlockedRIB uses a RIB that is loading and so selects nothing. A wait
// for selection deadlocks.
func runWithBlockedRIB(t *testing.T, state fib.NeighborFamily, test func(*neighbor)) {
	synctest.Test(t, func(t *testing.T) {
		a := &active{ctx: t.Context(), priority: new(priority), rib: rib.New(rib.Options{Recovering: true})}
		defer a.rib.Close()
		a.takeover, a.replication = newTakeover(a), replication.NewSender(a.ctx, a.rib, nil, nil)
		a.guard, _ = importguard.Open(nil, 0)
		routes := a.rib.AddNeighbor(testNeighborConfig)
		n := &neighbor{active: a, routes: routes}
		n.startLog(nil)
		n.replicated.Families[route.IPv4], n.replicated.Families[route.IPv6] = state, state
		test(n)
	})
}

// importStaleRoutes gives n one stale route in each family.
func importStaleRoutes(t *testing.T, n *neighbor) {
	stream := n.routes.Open(rib.SessionParameters{Families: route.NewFamilySet(route.IPv4, route.IPv6), FourByteAS: true})
	block := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeOrigin, []byte{0})
	block = bgp.AppendAttribute(block, bgp.FlagTransitive, bgp.AttributeASPath, nil)
	for family, text := range [...]string{route.IPv4: "10.1.0.0/16", route.IPv6: "2001:db8:1::/48"} {
		prefix := route.MustParsePrefix(text)
		err := stream.Import(bgp.AppendAnnouncement(nil, prefix.Family, testPeers[family].AsSlice(), block, bgp.AppendPrefix(nil, prefix)))
		if n.routes.MarkStale(prefix.Family); err != nil || n.routes.GetCounters().Families[family].Stale != 1 {
			t.Errorf("%s is not a stale route: %v", prefix, err)
		}
	}
}

func TestStaleMarksAreNotPublishedAfterTheSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changeCount atomic.Int64
		a := &active{ctx: t.Context(), rib: rib.New(rib.Options{FIB: callbackFIB(func(changes []route.Change) { changeCount.Add(int64(len(changes))) })})}
		defer a.rib.Close()
		a.rib.SetPorts([]rib.Port{{ID: route.FirstPort, Peers: testPeers, Up: true}})
		n := &neighbor{active: a, routes: a.rib.AddNeighbor(testNeighborConfig)}
		a.replication = replication.NewSender(a.ctx, a.rib, nil, nil)
		n.startLog(nil)
		importStaleRoutes(t, n)
		time.Sleep(time.Minute)
		n.replicated.Families[route.IPv4] = fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: time.Now().Add(time.Hour)}}
		sweepFinished := make(chan struct{})
		n.sweeps[route.IPv4] = sweepFinished
		n.publishStaleMarks(route.IPv4)
		n.publish(route.IPv4, func(state *fib.NeighborFamily) { state.StaleDeadline = fib.Deadline{} })
		close(sweepFinished)
		time.Sleep(time.Minute)
		if count := changeCount.Load(); count != route.FamilyCount {
			t.Errorf("the FIB has had %d changes, expected only the %d additions", count, route.FamilyCount)
		}
	})
}

func TestSweepDoesNotWaitForTheOtherFamily(t *testing.T) {
	restarting := fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: time.Now()}}
	for _, sweep := range []func(*neighbor, route.Family, string){(*neighbor).Flush, (*neighbor).SweepStale} {
		runWithBlockedRIB(t, restarting, func(n *neighbor) {
			importStaleRoutes(t, n)
			for _, family := range route.Families {
				if sweep(n, family, "expired"); n.routes.GetCounters().Families[family].Received != 0 {
					t.Errorf("the sweep has left the stale %s route", family)
				}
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
