package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const testConfig = `as: 64500
router_id: 192.0.2.1
ports: [{name: a, card: 0, ipv4: {address: 192.0.2.1, peer: 192.0.2.2}}]
neighbors: [{address: 192.0.2.2, as: 64501, password: top-secret}]
`

var (
	testNeighbor = netip.MustParseAddr("192.0.2.2")
	testPrefix   = netip.MustParsePrefix("203.0.113.0/24")
)

// memoryBackend is a processor with one neighbor, one prefix and a config history.
type memoryBackend struct {
	Backend
	role ProcessorRole
	// walk replaces the table walk, and afterCommit runs before a commit is acknowledged.
	walk        func(visit func(*Route) error) error
	afterCommit func()
	// votedRevision may be later than the committed one.
	votedRevision uint64

	mutex   sync.Mutex
	configs []Config
}

func newMemoryBackend(slot int) *memoryBackend {
	return &memoryBackend{
		role:        ProcessorRole{Slot: slot, Role: RoleActive},
		walk:        func(visit func(*Route) error) error { return visit(newTestRoute()) },
		afterCommit: func() {},
		configs:     []Config{{Revision: Revision{Revision: 1}, Text: testConfig}},
	}
}

func newTestRoute() *Route {
	attributes := bgp.Attributes{
		ASPath:      bgp.AppendASSequence(nil, 64501, 4200000000),
		Communities: []byte{0xfb, 0xf4, 0, 7, 0xff, 0xff, 0xff, 1},
		Unknown:     []byte{0xe0, 99, 1, 0xab},
	}
	attributes.SetMED(5)
	attributes.SetLocalPreference(100)
	block := attributes.Append(nil, true)
	return &Route{testPrefix, []Path{
		{Rejected: true, WireAttributes: block},
		{Neighbor: testNeighbor, NeighborAS: 64501, NextHop: testNeighbor, Best: true, WireAttributes: block},
	}}
}

func (b *memoryBackend) GetRole() ProcessorRole { return b.role }

func (*memoryBackend) ConfirmEpoch(context.Context) error { return nil }

func (b *memoryBackend) GetRedundancy(context.Context) (Redundancy, error) {
	return Redundancy{ProcessorRole: b.role, Cards: []CardState{{}}, Recovery: &Recovery{}, Switchovers: []Switchover{
		{Time: time.Now().Add(-time.Hour), Failure: true},
		{Time: time.Now(), Failure: true},
		{Time: time.Now(), Cause: "planned switchover", ResetSessions: []netip.Addr{testNeighbor}},
	}}, nil
}

func (b *memoryBackend) GetISISDatabase(context.Context) (ISISDatabase, error) {
	return ISISDatabase{}, ErrNotFound
}

func (b *memoryBackend) ListISISRoutes(context.Context) ([]ISISRoute, error) { return nil, ErrNotFound }

func (b *memoryBackend) GetBGPSummary(context.Context) (BGPSummary, error) {
	families := []NeighborFamily{{Family: route.IPv4, StaleCount: 7, StaleDeadline: time.Now().Add(time.Hour)}}
	neighbors := []Neighbor{{Address: testNeighbor, AS: 64501, State: StateRestarting, Families: families}}
	return BGPSummary{AS: 64500, Tables: []Table{{}}, Neighbors: neighbors, Drains: []DrainedTarget{{Name: "router"}}}, nil
}

func (b *memoryBackend) LookupRoute(_ context.Context, prefix netip.Prefix) (Route, error) {
	if prefix != testPrefix {
		return Route{}, ErrNotFound
	}
	return *newTestRoute(), nil
}

func (b *memoryBackend) WalkRoutes(_ context.Context, _ RouteFilter, visit func(*Route) error) error {
	return b.walk(visit)
}

func (b *memoryBackend) GetConfig(_ context.Context, revision uint64) (Config, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if revision == 0 {
		revision = uint64(len(b.configs))
	}
	return b.configs[revision-1], nil
}

func (*memoryBackend) ParseConfig(name string, text []byte) (*config.Router, error) {
	return config.ParseCommitted(name, text)
}

func (*memoryBackend) ListLimitResets(*config.Router) []config.Reset { return nil }

func (b *memoryBackend) GetConfigHistory(context.Context) (history []Revision, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, committed := range b.configs {
		history = append(history, committed.Revision)
	}
	return history, nil
}

func (*memoryBackend) WaitUntilStored(context.Context, uint64) error { return nil }

func (b *memoryBackend) FindCommit(ctx context.Context, request PlannedCommit) (Revision, bool, error) {
	history, err := b.GetConfigHistory(ctx)
	for _, revision := range history {
		if revision.RequestID == request.RequestID {
			return revision, true, nil
		}
	}
	return Revision{}, false, err
}

func (b *memoryBackend) Commit(_ context.Context, request PlannedCommit) (Revision, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	revision := Revision{Revision: uint64(len(b.configs) + 1), RequestID: request.RequestID}
	b.configs = append(b.configs, Config{Revision: revision, Text: request.Text})
	b.afterCommit()
	return revision, nil
}

// memoryCard is a line card with one port and one prefix.
type memoryCard struct{}

func (memoryCard) GetCardStatus() CardStatus {
	return CardStatus{
		DropCounts: map[string]uint64{"no_route": 3}, Ports: []PortStatus{{Name: "a"}}, BFDSessions: []BFDSession{{Port: "a"}},
		ISISAdjacencies: []ISISAdjacency{{Port: "a"}},
	}
}

func (memoryCard) LookupFIB(prefix netip.Prefix) (FIBEntry, bool) {
	return FIBEntry{Prefix: testPrefix}, testPrefix.Contains(prefix.Addr())
}

func (memoryCard) WalkFIB(visit func(FIBEntry) error) error {
	return visit(FIBEntry{Prefix: testPrefix})
}
func (memoryCard) WriteFIBDump(io.Writer) error { return errors.ErrUnsupported }

// testRouter is a chassis on loopback whose processes a test starts one by one.
type testRouter struct {
	*Client
	options ServerOptions
}

func newTestRouter(t *testing.T) testRouter {
	t.Helper()
	chassis, credentials := fabrictest.NewChassis(t, 1)
	client, err := NewClient(chassis, credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return testRouter{client, ServerOptions{Chassis: chassis, Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}}
}

// listen opens the socket of member. Without serve it behaves like a paused process.
func (r testRouter) listen(t *testing.T, member fabric.Member) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", GetAddress(r.options.Chassis, member).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (r testRouter) serve(t *testing.T, member fabric.Member, handler Handler) {
	t.Helper()
	r.options.Member = member
	startServer(t, r.listen(t, member), r.options, handler)
}

func startServer(t *testing.T, listener net.Listener, options ServerOptions, handler Handler) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		if err := serveListener(t.Context(), listener, options, handler); err != nil {
			t.Error(err)
		}
	})
}

func startActiveProcessor(t *testing.T, backend *memoryBackend) testRouter {
	t.Helper()
	router := newTestRouter(t)
	router.serve(t, fabric.ProcessorMember(backend.role.Slot), NewProcessorHandler(backend))
	return router
}
