package dataplane

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// The test router has three cards. The two ports of card 0 share an endpoint.
const (
	ingressPort = route.FirstPort + iota
	sameCardPort
	card1Port
	card2Port
)

var testRoutes = map[string]route.Entry{
	"10.0.0.0/8":      {Source: route.LocalSource, Port: sameCardPort},
	"10.1.0.0/16":     {Source: route.LocalSource, Port: card1Port, Backup: card2Port},
	"10.2.0.0/16":     {Source: route.LocalSource, Port: card2Port},
	"10.9.0.0/16":     {Source: route.LocalSource, Port: route.DiscardPort},
	"::/0":            {Source: route.LocalSource, Port: sameCardPort},
	"2001:db8:1::/48": {Source: route.LocalSource, Port: card1Port, Backup: sameCardPort},
}

type testRouter struct {
	testing.TB
	options   Options
	routes    fib.Changes
	planes    [3]*Plane
	ports     []Port
	neighbors map[route.PortID]*udpbatch.Conn
	// emptyReadCount counts the calls of Forward that read nothing.
	emptyReadCount atomic.Int64
}

func newTestRouter(t testing.TB) *testRouter {
	chassis, credentials := fabrictest.NewChassis(t, 3)
	r := &testRouter{TB: t, options: Options{Token: credentials.Token}, neighbors: map[route.PortID]*udpbatch.Conn{}}
	for prefix, entry := range testRoutes {
		r.routes = r.routes.Append(route.Change{Prefix: route.MustParsePrefix(prefix), Entry: entry})
	}
	for index, slot := range []int{0, 0, 1, 2} {
		id := route.FirstPort + route.PortID(index)
		r.neighbors[id] = r.listen(chassis.Fabric.Addr())
		local := netip.AddrPortFrom(chassis.Fabric.Addr(), uint16(29200+slot))
		r.ports = append(r.ports, Port{ID: id, Card: slot, Transport: config.Transport{Local: local, Remote: r.neighbors[id].LocalAddress()}})
	}
	for slot := range r.planes {
		r.options.Cards = append(r.options.Cards, fabric.GetListenAddress(chassis, fabric.CardMember(slot)))
	}
	for slot := range r.planes {
		r.startCard(slot)
		r.check(r.planes[slot].SetPorts(r.ports))
	}
	return r
}

func (r *testRouter) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *testRouter) listen(address netip.Addr) *udpbatch.Conn {
	conn, err := udpbatch.Listen(netip.AddrPortFrom(address, 0), udpbatch.Options{ReceivesTrafficClass: true})
	r.check(err)
	r.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (r *testRouter) startCard(slot int) {
	options := r.options
	options.Slot, options.Local = slot, options.Cards[slot]
	loop, err := fastpath.NewLoop()
	r.check(err)
	options.Loop, options.Replica = loop, fib.NewReplica()
	r.check(options.Replica.Restore(fib.Snapshot{Routes: r.routes}))
	plane, err := Open(options)
	r.check(err)
	result := make(chan error, 1)
	go func() {
		result <- loop.RunDetached(r.Context(), forwardingHandler{plane, &r.emptyReadCount}, scheduling.SelectCPU(0), func(int) {})
	}()
	r.Cleanup(func() {
		_ = plane.Close() // The test may have closed it.
		r.check(errors.Join(<-result, loop.Close()))
	})
	plane.SetReachable(newCardSet(0, 1, 2))
	r.planes[slot] = plane
}

// forwardingHandler is the fastpath.Handler of a card without BFD.
type forwardingHandler struct {
	*Plane
	emptyReadCount *atomic.Int64
}

func (h forwardingHandler) ReadInput(descriptors []int) (packetCount int, hasBacklog bool) {
	if packetCount, hasBacklog = h.Forward(descriptors); packetCount == 0 {
		h.emptyReadCount.Add(1)
	}
	return packetCount, hasBacklog
}

func (h forwardingHandler) RunTimers() monotonic.Time {
	next, _ := h.RunProbes(monotonic.Now())
	return next
}

func newCardSet(slots ...int) (members fabric.MemberSet) {
	for _, slot := range slots {
		members = members.With(fabric.CardMember(slot))
	}
	return members
}

func newProbe(destination string, ttl uint8, payloadSize int) packet.UDP {
	endpoint := netip.AddrPortFrom(netip.MustParseAddr(destination), 9)
	return packet.UDP{Source: endpoint, Destination: endpoint, TTL: ttl, Payload: slices.Repeat([]byte{7}, payloadSize)}
}

func sendDatagram(conn *udpbatch.Conn, datagram []byte, destination netip.AddrPort) {
	udpbatch.NewWriter(1).Add(conn, datagram, destination)
}

func (r *testRouter) sendProbe(probe packet.UDP) {
	sendDatagram(r.neighbors[ingressPort], probe.AppendEncapsulated(nil), r.ports[0].Transport.Local)
}

func (r *testRouter) receive(egress route.PortID) udpbatch.Message {
	r.Helper()
	r.check(r.neighbors[egress].SetReadDeadline(time.Now().Add(10 * time.Second)))
	messages, err := udpbatch.NewReader(udpbatch.AllocateBuffers(1, 2*MaxPacketSize)).Read(r.neighbors[egress])
	r.check(err)
	return messages[0]
}

// expectProbe requires that the next packet on egress is probe, one hop later.
func (r *testRouter) expectProbe(probe packet.UDP, egress route.PortID) {
	r.Helper()
	message := r.receive(egress)
	inner, err := packet.Decapsulate(message.Payload)
	r.check(err)
	actual, err := inner.ParseUDP()
	r.check(err)
	if probe.TTL--; !reflect.DeepEqual(actual, probe) || message.Source != r.ports[egress-route.FirstPort].Transport.Local {
		r.Fatalf("port %d sent %+v from %s, expected %+v", egress, actual, message.Source, probe)
	}
}

func (r *testRouter) expectRoute(destination string, egress route.PortID) {
	r.Helper()
	r.sendProbe(newProbe(destination, 64, 8))
	r.expectProbe(newProbe(destination, 64, 8), egress)
}

func (r *testRouter) expectDrops(slot int, cause string, count uint64) {
	r.Helper()
	testutil.WaitUntil(r, "the drop count of "+cause+" is reached", func() bool { return r.planes[slot].GetDropCounts()[cause] == count })
}

func TestForwardsByLongestPrefixAcrossCards(t *testing.T) {
	r := newTestRouter(t)
	r.expectRoute("10.0.0.1", sameCardPort)
	r.expectRoute("10.1.0.1", card1Port)
	r.expectRoute("2001:db8::1", sameCardPort)
	r.expectRoute("2001:db8:1::1", card1Port)
	largest := newProbe("10.2.0.1", 2, MaxPacketSize-28)
	r.sendProbe(largest)
	r.expectProbe(largest, card2Port)
	if counters, _ := r.planes[0].GetPortCounters(ingressPort); counters.ReceivedCount != 5 || counters.SentCount != 0 {
		t.Errorf("ingress counters are %+v", counters)
	}
}

func TestBundlesKeepPacketsIntactAndInOrder(t *testing.T) {
	r := newTestRouter(t)
	random, ingress := rand.New(rand.NewPCG(1, 2)), newForwarder(r.planes[0])
	destinations := map[route.PortID]string{sameCardPort: "10.0.0.1", card1Port: "2001:db8:1::1", card2Port: "10.2.0.1"}
	for range 100 {
		expected := map[route.PortID][]packet.UDP{}
		for index := range BatchSize {
			egress := sameCardPort + route.PortID(random.IntN(len(destinations)))
			probe := newProbe(destinations[egress], uint8(2+index), []int{8, 8, 8, 8, 300, 700, 3000}[random.IntN(7)])
			expected[egress] = append(expected[egress], probe)
			ingress.admit(probe.Append(ingress.getBuffer(index)[:0]), 0, nil)
		}
		ingress.routeAdmitted(new(r.planes[0].buildEgressTable()))
		ingress.flush()
		for egress, probes := range expected {
			for _, probe := range probes {
				r.expectProbe(probe, egress)
			}
		}
	}
}

func TestDropsAreCountedByCause(t *testing.T) {
	r := newTestRouter(t)
	r.sendProbe(newProbe("10.0.0.1", 1, 8))
	r.expectDrops(0, "ttl_expired", 1)
	r.sendProbe(newProbe("192.0.2.1", 64, 8))
	r.expectDrops(0, "no_route", 1)
	r.sendProbe(newProbe("10.9.0.1", 64, 8))
	r.expectDrops(0, "discard_route", 1)
	r.sendProbe(newProbe("10.0.0.1", 64, MaxPacketSize-27))
	r.expectDrops(0, "malformed", 1)

	unconfigured := r.listen(r.options.Cards[0].Addr())
	sendDatagram(unconfigured, newProbe("10.0.0.2", 64, 8).AppendEncapsulated(nil), r.ports[0].Transport.Local)
	r.expectDrops(0, "unknown_source", 1)
	var encoded [headerSize]byte
	header{port: sameCardPort}.encode(&encoded, deriveAuthenticator("token of another router"))
	sendDatagram(unconfigured, newProbe("10.0.0.2", 64, 8).Append(encoded[:]), r.options.Cards[0])
	r.expectDrops(0, "unauthenticated", 1)

	r.expectRoute("10.0.0.3", sameCardPort) // None of the above has left by this port.
}

func TestStandardPortAcceptsAnySourcePort(t *testing.T) {
	r := newTestRouter(t)
	address := r.options.Cards[0].Addr()
	r.ports = slices.Clone(r.ports)
	r.ports[0].Transport.Local = netip.AddrPortFrom(address, packet.GREPort)
	r.check(r.planes[0].SetPorts(r.ports))
	r.neighbors[ingressPort] = r.listen(address)
	r.expectRoute("10.0.0.1", sameCardPort)
}

func TestEgressCardSelectsBackupPortAlone(t *testing.T) {
	r := newTestRouter(t)
	r.planes[1].SetPortDown(card1Port, route.NewFamilySet(route.IPv4))
	r.expectRoute("2001:db8:1::1", card1Port)
	r.planes[1].SetPortDown(card1Port, route.NewFamilySet(route.IPv4, route.IPv6))
	r.expectRoute("10.1.0.1", card2Port)
	r.expectRoute("2001:db8:1::1", sameCardPort)
	r.planes[2].SetPortDown(card2Port, route.NewFamilySet(route.IPv4))
	r.sendProbe(newProbe("10.1.0.1", 64, 8))
	r.expectDrops(2, "port_down", 1)
	r.planes[1].SetPortDown(card1Port, route.FamilySet{})
	r.expectRoute("10.1.0.1", card1Port)
}

func TestCutBetweenTwoCardsKeepsThePort(t *testing.T) {
	r := newTestRouter(t)
	r.planes[0].SetReachable(newCardSet(0, 2))
	r.expectRoute("10.1.0.1", card1Port)
}

func TestDeadOrRestartedCardIsReplacedByBackupPort(t *testing.T) {
	r := newTestRouter(t)
	r.check(r.planes[1].Close())
	r.planes[0].SetReachable(newCardSet(0, 2))
	r.planes[2].SetReachable(newCardSet(0, 2))
	r.expectRoute("10.1.0.1", card2Port)

	r.startCard(1)
	r.planes[0].SetReachable(newCardSet(0, 1, 2))
	r.expectRoute("10.1.0.1", card2Port)
}

func TestCardsThatDisagreeAboutAPortDoNotLoop(t *testing.T) {
	r := newTestRouter(t)
	moved := slices.Clone(r.ports)
	moved[card2Port-route.FirstPort].Card = 0
	r.check(r.planes[2].SetPorts(moved))
	r.sendProbe(newProbe("10.2.0.1", 64, 8))
	r.expectDrops(0, "port_down", 1)
}

func TestPortChangesDoNotDisturbOtherPorts(t *testing.T) {
	r := newTestRouter(t)
	r.expectRoute("10.1.0.1", card1Port)
	conflictingSocket := r.listen(r.options.Cards[0].Addr())
	r.ports = slices.Clone(r.ports)
	r.ports[1].Transport.Local = conflictingSocket.LocalAddress()
	if err := r.planes[0].SetPorts(r.ports); err == nil {
		t.Fatal("a port was opened on an endpoint that is in use")
	}
	r.expectRoute("10.1.0.1", card1Port)
	r.check(conflictingSocket.Close())
	r.check(r.planes[0].SetPorts(r.ports))
	r.expectRoute("10.0.0.1", sameCardPort)
	if counters, _ := r.planes[0].GetPortCounters(ingressPort); counters.ReceivedCount != 3 {
		t.Errorf("the unchanged port has counters %+v", counters)
	}
}

func TestPortChangesUnderTrafficDoNotMakeTheLoopSpin(t *testing.T) {
	const roundCount = 20
	r := newTestRouter(t)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for writer := udpbatch.NewWriter(1); t.Context().Err() == nil; {
			writer.Add(r.neighbors[ingressPort], []byte{0}, r.ports[0].Transport.Local)
		}
	})
	// Opening the further sockets takes time.
	ports := slices.Clone(r.ports)
	for index := range uint16(50) {
		local := netip.AddrPortFrom(r.options.Cards[0].Addr(), 29300+index)
		ports = append(ports, Port{ID: card2Port + 1 + route.PortID(index), Transport: config.Transport{Local: local}})
	}
	for range roundCount {
		r.check(errors.Join(r.planes[0].SetPorts(nil), r.planes[0].SetPorts(ports)))
	}
	if count := r.emptyReadCount.Load(); count > roundCount {
		t.Errorf("%d removals of a port caused %d iterations without input", roundCount, count)
	}
}

func FuzzDecodeHeader(f *testing.F) {
	key := deriveAuthenticator("token")
	var seed [headerSize]byte
	header{port: card1Port, backup: card2Port, hopCount: 1, isDetour: true}.encode(&seed, key)
	f.Add(seed[:])
	table := &egressTable{nextHops: []nextHop{unusableNextHop, unusableNextHop, {slot: 1}}}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		decision, isAuthentic := decodeHeader(datagram, key)
		if !isAuthentic {
			return
		}
		var encoded [headerSize]byte
		decision.encode(&encoded, key)
		if decoded, _ := decodeHeader(encoded[:], key); decoded != decision || [17]byte(datagram) != [17]byte(seed[:]) {
			t.Fatalf("datagram %x decodes to %+v and then to %+v", datagram, decision, decoded)
		}
		if (table.selectNextHop(&decision, route.IPv4) != nil) != (decision.port == route.FirstPort) {
			t.Fatalf("decision %+v selects an unknown port", decision)
		}
	})
}
