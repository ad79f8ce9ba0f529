package linecard

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/bfd/bfdtest"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

var bgpNeighbor = netip.MustParseAddr("192.0.2.2")

// testCard is a card with two ports. The test plays its redundancy.Node, its
// processors and its neighbors' BFD. Only neighbor 0 sets the C bit.
type testCard struct {
	*testing.T
	card       *card
	processors [fabric.ProcessorCount]*fabric.Endpoint
	programmer *cardlink.Programmer
	view       redundancy.View
	settings   cardlink.Settings
	engine     *bfd.Engine
	neighbors  []*bfd.Session
}

func newTestCard(t *testing.T) *testCard {
	t.Parallel()
	return startTestCard(t)
}

func startTestCard(t *testing.T) *testCard {
	chassis, credentials := fabrictest.NewChassis(t, 1)
	c := &testCard{T: t, settings: cardlink.Settings{GracePeriod: time.Minute, Neighbors: []config.Neighbor{{
		Address: bgpNeighbor, Port: "port-1", Transport: config.Transport{Local: netip.AddrPortFrom(chassis.Fabric.Addr(), 29179)},
	}}}}
	var err error
	c.card, err = openCard(Options{Chassis: chassis, Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	c.check(err)
	t.Cleanup(c.card.close)
	for slot := range c.processors {
		c.processors[slot], err = fabric.Listen(chassis, fabric.ProcessorMember(slot), credentials)
		c.check(err)
		t.Cleanup(func() { _ = c.processors[slot].Close() })
	}
	var group sync.WaitGroup
	c.engine = bfdtest.StartEngine(t, bfd.NewEngine)
	group.Go(func() { c.card.runControlLoop(t.Context()) })
	var fastPathGroup errgroup.Group
	c.card.startFastPath(t.Context(), &fastPathGroup, scheduling.SelectCPU(0), func(int, int) {})
	t.Cleanup(func() { c.check(fastPathGroup.Wait()) })
	t.Cleanup(group.Wait)
	for index := range uint16(2) {
		c.addPort(chassis.Fabric.Addr(), index)
	}
	return c
}

func (c *testCard) addPort(address netip.Addr, index uint16) {
	newTransport := func(base uint16) config.Transport {
		return config.Transport{Local: netip.AddrPortFrom(address, base), Remote: netip.AddrPortFrom(address, base+1+index)}
	}
	port := cardlink.Port{ID: route.FirstPort + route.PortID(index), Port: config.Port{
		Name: fmt.Sprint("port-", index), Transport: newTransport(29200),
		BFD: config.BFD{Interval: 50 * time.Millisecond, Multiplier: 3, Transport: newTransport(29300)},
	}}
	session, err := c.engine.AddSession(bfd.SessionConfig{
		Local: port.BFD.Transport.Remote, Remote: port.BFD.Transport.Local,
		Parameters: bfd.Parameters{Interval: 50 * time.Millisecond, Multiplier: 3, ControlPlaneIndependent: index == 0},
	})
	c.check(err)
	c.settings.Ports, c.neighbors = append(c.settings.Ports, port), append(c.neighbors, session)
}

// setSessionUp tells the card the state of the BGP session on port 1.
func (c *testCard) setSessionUp(isUp bool) {
	neighbor := fib.Neighbor{Address: bgpNeighbor}
	neighbor.Families[route.IPv4].Up = isUp
	c.programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.LocalSource + 1, State: neighbor})
}

func (c *testCard) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// takeOver starts the next epoch and returns the function that crashes its processor.
func (c *testCard) takeOver() (crash func()) {
	ctx, cancel := context.WithCancel(c.Context())
	c.view = redundancy.View{Epoch: fabric.Epoch{Counter: c.view.Epoch.Counter + 1, Slot: 1 - c.view.Epoch.Slot}, ProcessorLive: true}
	c.card.setView(c.view)
	c.programmer = cardlink.NewProgrammer(ctx, c.processors[c.view.Epoch.Slot], c.view.Epoch, c.card.logger)
	_, err := c.programmer.ReadBack()
	c.check(err)
	c.programmer.Configure(c.settings.Encode())
	c.setSessionUp(true)
	testutil.WaitUntil(c, "the card is synchronized", func() bool { return c.programmer.GetCards()[0].Synchronized })
	return func() {
		cancel()
		c.card.setView(redundancy.View{Epoch: c.view.Epoch})
	}
}

func (c *testCard) waitUntilInstalled(sequence uint64) {
	c.Helper()
	c.check(c.programmer.WaitInstalled(c.Context(), sequence))
}

func (c *testCard) waitUntilUp() {
	c.Helper()
	testutil.WaitUntil(c, "BFD is Up with fast timers on both sides", func() bool {
		sessions := c.card.GetCardStatus().BFDSessions
		for index, session := range sessions {
			if session.State != api.BFDStateUp || session.DetectionTimeMs != 150 ||
				c.neighbors[index].GetStatus().DetectionTime != 150*time.Millisecond {
				return false
			}
		}
		return len(sessions) == len(c.neighbors)
	})
}

// expectPaths waits for a report in which both families of each port have the expected state.
func (c *testCard) expectPaths(expected ...cardlink.PathState) {
	c.Helper()
	testutil.WaitUntil(c, fmt.Sprintf("the processor has the report %+v", expected), func() bool {
		return slices.EqualFunc(c.programmer.GetCards()[0].Ports, expected, func(port cardlink.PortState, path cardlink.PathState) bool {
			return !port.Down && port.Paths == [route.FamilyCount]cardlink.PathState{path, path}
		})
	})
}

// expectUndisturbed requires that neighbor 0 has seen no change of state since before.
func (c *testCard) expectUndisturbed(before bfd.Status) {
	c.Helper()
	if after := c.neighbors[0].GetStatus(); after.ChangedAt != before.ChangedAt || after.RemoteDiscriminator != before.RemoteDiscriminator {
		c.Fatalf("BFD session changed from %+v to %+v", before, after)
	}
}

func TestBFDKeepsItsDiscriminatorsThroughSwitchoverAndProgramming(t *testing.T) {
	c := newTestCard(t)
	crash := c.takeOver()
	c.waitUntilUp()
	before := c.neighbors[0].GetStatus()
	crash()
	time.Sleep(2 * before.DetectionTime)
	c.takeOver()
	changes := make([]route.Change, 1<<18)
	for index := range changes {
		changes[index] = route.Change{Prefix: route.PrefixFromIPv4(uint32(index)<<12, 24), Entry: route.Entry{Source: route.LocalSource, Port: route.FirstPort}}
	}
	c.waitUntilInstalled(c.programmer.Program(changes))
	c.expectUndisturbed(before)
}

func TestStatusShowsAnEpochOnlyAfterItsFence(t *testing.T) {
	c := newTestCard(t)
	var epochAtFence atomic.Pointer[fabric.Epoch]
	c.card.mutex.Lock()
	c.card.server = cardlink.NewServer(cardlink.ServerOptions{
		Replica: c.card.replica, Relay: c.card.relay, Logger: c.card.logger, Configure: func(cardlink.Settings) {},
		SetSynchronized: func(isSynchronized bool) {
			if !isSynchronized {
				epochAtFence.Store(new(c.card.GetCardStatus().Epoch))
			}
		},
	})
	c.card.mutex.Unlock()
	c.card.endpoint.Handle(fabric.ServiceCardControl, c.card.server.Serve)
	c.takeOver()
	previous := c.view.Epoch
	c.takeOver()
	if actual := *epochAtFence.Load(); actual != previous {
		t.Errorf("the status had epoch %s while epoch %s was being fenced", actual, previous)
	}
}

func TestBFDFailureTakesAPortDownOnlyWithTheNeighborsCBit(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	for _, isCut := range []bool{true, false} {
		for _, neighbor := range c.neighbors {
			neighbor.SetCut(isCut)
		}
		c.expectPaths(
			cardlink.PathState{Down: isCut, BFDFailed: isCut, BFDFailureCount: 1, PeerIndependent: true},
			cardlink.PathState{BFDFailed: isCut, BFDFailureCount: 1})
	}
}

func TestNewConnectionCarriesTheBFDFailuresBeforeIt(t *testing.T) {
	c := newTestCard(t)
	transport := &c.settings.Neighbors[0].Transport
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(transport.Local.Addr(), 0)))
	c.check(err)
	defer listener.Close()
	transport.Remote = netip.MustParseAddrPort(listener.Addr().String())
	c.takeOver()
	c.waitUntilUp()
	c.neighbors[1].SetCut(true)
	c.expectPaths(cardlink.PathState{PeerIndependent: true}, cardlink.PathState{BFDFailed: true, BFDFailureCount: 1})
	request := cardlink.RelayRequest{Epoch: c.view.Epoch, Neighbor: bgpNeighbor}
	relay, err := cardlink.DialRelay(t.Context(), c.processors[c.view.Epoch.Slot], fabric.CardMember(0), request)
	c.check(err)
	defer relay.Close()
	if expected := c.programmer.GetCards()[0].Ports[1].CountBFDFailures(); relay.Status.BFDFailureCount != expected || expected == 0 {
		t.Errorf("BFDFailureCount is %d, expected %d", relay.Status.BFDFailureCount, expected)
	}
}

func TestAdminDownOfTheNeighborKeepsThePortUp(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	c.neighbors[0].SetMode(bfd.Disabled)
	c.neighbors[1].SetCut(true) // Its later failure shows that the report is current.
	c.expectPaths(cardlink.PathState{PeerIndependent: true}, cardlink.PathState{BFDFailed: true, BFDFailureCount: 1})
}

func TestCutOffCardSignalsDownUntilItRejoins(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	c.card.setView(redundancy.View{Epoch: c.view.Epoch, ProcessorLive: true, CutOff: true})
	testutil.WaitUntil(t, "the neighbor sees a failure", func() bool { return c.neighbors[0].GetStatus().Failed })
	if status := c.card.GetCardStatus(); status.Ready || status.Reason != reasonCutOff || status.Ports[1].Up {
		t.Errorf("status is %+v", status)
	}
	c.card.setView(c.view)
	c.waitUntilUp()
}

func TestLiveChangesDisturbNoOtherSession(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	before := c.neighbors[0].GetStatus()
	c.settings.Ports = c.settings.Ports[:1]
	c.settings.Ports[0].BFD.Interval = 200 * time.Millisecond
	c.programmer.Configure(c.settings.Encode())
	testutil.WaitUntil(t, "the new interval applies", func() bool { return c.neighbors[0].GetStatus().DetectionTime == 600*time.Millisecond })
	testutil.WaitUntil(t, "the removed session ends", func() bool { return c.neighbors[1].GetStatus().State == bfd.Down })
	c.expectUndisturbed(before)
	if status := c.neighbors[1].GetStatus(); status.FailureCount != 0 {
		t.Errorf("the removed port's neighbor has %+v", status)
	}
}

func TestEndpointInUseIsRetried(t *testing.T) {
	c := newTestCard(t)
	conflictingSocket, err := udpbatch.Listen(c.settings.Ports[0].Transport.Local, udpbatch.Options{})
	c.check(err)
	c.takeOver()
	testutil.WaitUntil(t, "the port is reported down", func() bool {
		ports := c.programmer.GetCards()[0].Ports
		return len(ports) > 0 && ports[0].Down
	})
	c.check(conflictingSocket.Close())
	c.waitUntilUp()
}

func TestFIBQueriesWorkWithoutAProcessor(t *testing.T) {
	c := newTestCard(t)
	crash := c.takeOver()
	c.waitUntilInstalled(c.programmer.Program([]route.Change{
		{Prefix: route.MustParsePrefix("10.0.0.0/8"), Entry: route.Entry{Source: route.LocalSource, Port: route.DiscardPort}},
		{Prefix: route.MustParsePrefix("10.0.0.0/24"), Entry: route.Entry{Source: route.LocalSource, Port: route.FirstPort, Backup: route.FirstPort + 1}},
	}))
	crash()
	expected := []api.FIBEntry{
		{Prefix: netip.MustParsePrefix("10.0.0.0/8"), Port: api.PortDiscard},
		{Prefix: netip.MustParsePrefix("10.0.0.0/24"), Port: "port-0", Backup: "port-1"},
	}
	for index, query := range []string{"10.0.0.0/16", "10.0.0.1/32"} {
		if entry, _ := c.card.LookupFIB(netip.MustParsePrefix(query)); entry != expected[index] {
			t.Errorf("lookup of %s gave %+v", query, entry)
		}
	}
	var entries []api.FIBEntry
	c.check(c.card.WalkFIB(func(entry api.FIBEntry) error {
		entries = append(entries, entry)
		return nil
	}))
	if !slices.Equal(entries, expected) {
		t.Errorf("walk gave %+v", entries)
	}
	var dump bytes.Buffer
	c.check(c.card.WriteFIBDump(&dump))
	if snapshot, err := fib.ReadSnapshot(&dump); err != nil || !bytes.Equal(snapshot.Routes, c.card.replica.TakeSnapshot().Routes) {
		t.Errorf("dump gave %+v, %v", snapshot, err)
	}
}
