package monitoring

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	otherbgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"
	otherbmp "github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/bmp"
	"nsfr/internal/wire/route"
)

var testPeer = bmp.Peer{Address: netip.MustParseAddr("192.0.2.2"), AS: 64501, RouterID: netip.MustParseAddr("192.0.2.2")}

type discardingFIB struct{}

func (discardingFIB) Program([]route.Change) uint64               { return 0 }
func (discardingFIB) WaitInstalled(context.Context, uint64) error { return nil }

// testRouter has one neighbor, whose routes are in a real RIB.
type testRouter struct {
	*Reporter
	tables       *rib.RIB
	routes       *rib.Neighbor
	stream       *rib.Stream
	connectionID atomic.Uint64
	listener     *net.TCPListener
}

func (*testRouter) GetName() string { return "edge" }
func (*testRouter) Settled() <-chan struct{} {
	settled := make(chan struct{})
	close(settled)
	return settled
}

func (r *testRouter) ListSessions(sessions []Session) []Session {
	ipv4 := route.NewFamilySet(route.IPv4)
	return append(sessions, Session{
		Peer: testPeer, Routes: r.routes, ConnectionID: r.connectionID.Load(), Families: ipv4, IsComplete: ipv4,
		DownReason: bmp.DownRemoteNotification, Notification: bgp.NewNotification(bgp.AdministrativeReset).Append(nil),
	})
}

func (*testRouter) DescribeConnection(*Session) (bmp.Connection, bool) {
	open := (&bgp.Open{AS: testPeer.AS, RouterID: testPeer.RouterID, FourByteAS: true}).Append(nil)
	return bmp.Connection{Local: netip.MustParseAddrPort("192.0.2.1:179"), SentOpen: open, ReceivedOpen: open}, true
}

func startRouter(t *testing.T) *testRouter {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(testutil.AllocateAddress(), 0)))
	if err != nil {
		t.Fatal(err)
	}
	tables := rib.New(rib.Options{Settings: rib.Settings{AS: 64500}, FIB: discardingFIB{}})
	r := &testRouter{listener: listener, tables: tables, routes: tables.AddNeighbor(rib.NeighborConfig{
		Source: route.FirstNeighborSource, Address: testPeer.Address, AS: testPeer.AS, Import: policy.RejectAll, Export: policy.RejectAll,
	})}
	r.stream = r.routes.Open(rib.SessionParameters{FourByteAS: true, Families: route.NewFamilySet(route.IPv4), RouterID: testPeer.RouterID})
	r.connectionID.Store(1)
	r.Reporter = NewReporter(t.Context(), r, slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		r.Wait()
		tables.Close()
		listener.Close()
	})
	return r
}

// announce gives each of prefixCount prefixes attributes of its own, with the MED med.
func (r *testRouter) announce(t *testing.T, prefixCount int, med uint32) {
	var updates []byte
	for index := range uint32(prefixCount) {
		attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, testPeer.AS, 1+index)}
		attributes.SetMED(med)
		prefixes := []route.Prefix{route.PrefixFromIPv4(1<<24+index<<8, 24)}
		updates = bgp.AppendAnnouncements(updates, testPeer.Address, attributes.Append(nil, true), prefixes, bgp.MaxMessageLength)
	}
	if err := r.stream.Import(updates); err != nil {
		t.Fatal(err)
	}
}

// testStation decodes with GoBGP's parser.
type testStation struct {
	net.Conn
	messages *bufio.Scanner
}

func (r *testRouter) connect(t *testing.T) testStation {
	r.Configure([]config.Station{{Address: r.listener.Addr().(*net.TCPAddr).AddrPort()}})
	_ = r.listener.SetDeadline(time.Now().Add(time.Minute)) // Accept fails too.
	connection, err := r.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(2 * time.Minute))
	station := testStation{connection, bufio.NewScanner(connection)}
	station.messages.Split(otherbmp.SplitBMP)
	return station
}

// readEvent returns "PREFIX MED" for a route.
func (s testStation) readEvent(t *testing.T) string {
	if !s.messages.Scan() {
		t.Fatalf("the connection has ended: %v", s.messages.Err())
	}
	message, err := otherbmp.ParseBMPMessage(s.messages.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	monitoring, isRoute := message.Body.(*otherbmp.BMPRouteMonitoring)
	if !isRoute {
		return strings.TrimPrefix(fmt.Sprintf("%T", message.Body), "*bmp.BMP")
	}
	update := monitoring.BGPUpdate.Body.(*otherbgp.BGPUpdate)
	for _, attribute := range update.PathAttributes {
		if med, isMED := attribute.(*otherbgp.PathAttributeMultiExitDisc); isMED {
			return fmt.Sprint(update.NLRI[0].NLRI, " ", med.Value)
		}
	}
	return "End-of-RIB"
}

func (s testStation) expectEvents(t *testing.T, events ...string) {
	t.Helper()
	for _, expected := range events {
		if actual := s.readEvent(t); actual != expected {
			t.Fatalf("the station has read %s, expected %s of %q", actual, expected, events)
		}
	}
}

func TestEachConnectionAndEachSessionBeginsFromNothing(t *testing.T) {
	r := startRouter(t)
	r.announce(t, 1, 7)
	station := r.connect(t)
	station.expectEvents(t, "Initiation", "PeerUpNotification", "1.0.0.0/24 7", "End-of-RIB")
	r.connectionID.Add(1)
	station.expectEvents(t, "PeerDownNotification", "PeerUpNotification", "1.0.0.0/24 7", "End-of-RIB")

	if _, err := station.Write([]byte("SSH-2.0\r\n")); err != nil {
		t.Fatal(err)
	}
	station = r.connect(t)
	station.expectEvents(t, "Initiation", "PeerUpNotification", "1.0.0.0/24 7", "End-of-RIB")
	if status := r.ListStations()[0]; status.LastError != errStationSent.Error() || status.ConnectionCount != 2 {
		t.Errorf("status = %+v, expected a second connection after the station's data", status)
	}
	r.Configure(nil)
	station.expectEvents(t, "Termination")
}

func TestStationThatDoesNotReadDelaysNoImport(t *testing.T) {
	const prefixCount, roundCount = 20_000, 30
	r := startRouter(t)
	station := r.connect(t)
	station.expectEvents(t, "Initiation", "PeerUpNotification", "End-of-RIB")
	for round := range uint32(roundCount) {
		r.announce(t, prefixCount, round)
	}
	if pendingCount := r.ListStations()[0].PendingCount; pendingCount > 2*prefixCount {
		t.Errorf("%d routes are pending, expected at most two bits for each of %d prefixes", pendingCount, prefixCount)
	}
	for isCurrent := map[string]bool{}; len(isCurrent) < prefixCount; {
		if prefix, hasLastMED := strings.CutSuffix(station.readEvent(t), fmt.Sprint(" ", roundCount-1)); hasLastMED {
			isCurrent[prefix] = true
		}
	}
	testutil.WaitUntil(t, "an idle station", func() bool {
		status := r.ListStations()[0]
		return status.State == api.StationUp && status.ConnectionCount == 1
	})
}
