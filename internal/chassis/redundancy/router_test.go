package redundancy_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

const (
	startupText = "startup"
	testTimeout = 20 * time.Second
)

// testRouter runs the nodes of one router in this process, on real sockets.
// The tests are serial: routers that boot together delay each other past the heartbeat timeout.
type testRouter struct {
	testing.TB
	chassis     config.Chassis
	credentials fabric.Credentials
	directories []string
	nodes       []*redundancy.Node
	stops       []func()
	terms       chan redundancy.Term
	// adjust, if set, changes the options of each node that starts.
	adjust func(*redundancy.Options)
}

func startRouter(t testing.TB, cardCount int) *testRouter {
	t.Helper()
	return startAdjustedRouter(t, cardCount, nil)
}

func startAdjustedRouter(t testing.TB, cardCount int, adjust func(*redundancy.Options)) *testRouter {
	t.Helper()
	chassis, credentials := fabrictest.NewChassis(t, cardCount)
	memberCount := fabric.ProcessorCount + cardCount
	router := &testRouter{
		TB: t, chassis: chassis, credentials: credentials, adjust: adjust,
		nodes: make([]*redundancy.Node, memberCount), stops: make([]func(), memberCount), terms: make(chan redundancy.Term, 100),
	}
	for range memberCount {
		router.directories = append(router.directories, t.TempDir())
	}
	t.Cleanup(router.stopAll)
	router.startAll()
	if term := router.waitForTerm(); term.Epoch != (fabric.Epoch{Counter: 1}) || string(term.Config.Text) != startupText || term.Cause != "router start" {
		t.Fatalf("first term is %+v, expected epoch 1.0 with the startup config", term)
	}
	router.waitForStandby(0)
	testutil.WaitUntil(t, "every process follows epoch 1.0, and a switchover would be hitless", func() bool {
		status := router.nodes[0].GetStatus()
		isLate := func(member redundancy.MemberStatus) bool {
			return member.Epoch != status.Epoch || member.Role == "learning"
		}
		return status.SwitchoverError == nil && !slices.ContainsFunc(status.Members, isLate)
	})
	return router
}

func (r *testRouter) newNode(member fabric.Member) (*redundancy.Node, *fabric.Endpoint, error) {
	endpoint, err := fabric.Listen(r.chassis, member, r.credentials)
	if err != nil {
		r.Fatal(err)
	}
	options := redundancy.Options{
		Endpoint: endpoint, StateDirectory: r.directories[member], StartupConfig: []byte(startupText),
		Logger: slog.New(slog.DiscardHandler),
		RunActive: func(ctx context.Context, term redundancy.Term) error {
			r.terms <- term
			<-ctx.Done()
			return nil
		},
	}
	if r.adjust != nil {
		r.adjust(&options)
	}
	node, err := redundancy.NewNode(options)
	return node, endpoint, err
}

func (r *testRouter) start(member fabric.Member) {
	node, endpoint, err := r.newNode(member)
	if err != nil {
		r.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.Run(ctx) }()
	r.nodes[member] = node
	r.stops[member] = sync.OnceFunc(func() {
		endpoint.Close()
		cancel()
		if err := <-result; err != nil {
			r.Errorf("%s: %v", member, err)
		}
	})
}

func (r *testRouter) startAll() {
	for member := range fabric.Member(len(r.nodes)) {
		r.start(member)
	}
}

// stopAll stops the cards first, so that no takeover happens meanwhile.
func (r *testRouter) stopAll() {
	for _, stop := range slices.Backward(r.stops) {
		if stop != nil {
			stop()
		}
	}
}

func (r *testRouter) waitForTerm() redundancy.Term {
	r.Helper()
	select {
	case term := <-r.terms:
		return term
	case <-time.After(testTimeout):
		r.Fatalf("no processor became active in %s", testTimeout)
		return redundancy.Term{}
	}
}

func (r *testRouter) waitForStandby(active fabric.Member) {
	r.Helper()
	testutil.WaitUntil(r, "the standby is ready", func() bool {
		return r.nodes[1-active].GetStatus().StandbyReady && r.nodes[active].GetStatus().StandbyReady
	})
}

func (r *testRouter) commit(active fabric.Member, request configstore.Request) configstore.Result {
	r.Helper()
	result, err := r.nodes[active].Commit(r.Context(), request)
	if err != nil {
		r.Fatalf("commit %q: %v", request.Text, err)
	}
	return result
}

func (r *testRouter) expectConfig(active fabric.Member, revision uint64, text string) {
	r.Helper()
	actual, err := r.nodes[active].ReadConfig(r.Context())
	if err != nil || actual.Revision != revision || string(actual.Text) != text {
		r.Fatalf("config is revision %d %q with error %v, expected revision %d %q", actual.Revision, actual.Text, err, revision, text)
	}
}
