package emulator

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

const (
	routerAS   = 65000
	neighborAS = 4200000001
)

var (
	routerNextHops   = [route.FamilyCount]netip.Addr{netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("2001:db8::1")}
	neighborNextHops = [route.FamilyCount]netip.Addr{netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("2001:db8::2")}
)

func startSpeaker(t testing.TB, config Config) *Speaker {
	t.Helper()
	config.Local, config.RouterID = netip.MustParseAddrPort("127.0.0.1:0"), config.NextHops[route.IPv4]
	speaker, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(speaker.Close)
	return speaker
}

// startPair connects two speakers. The first one stands in for the router.
func startPair(t *testing.T, restartTime time.Duration, routerBehavior, neighborBehavior Behavior) (router, neighbor *Speaker) {
	t.Helper()
	return startConfiguredPair(t, Config{RestartTime: restartTime, Behavior: routerBehavior}, Config{Behavior: neighborBehavior})
}

// startConfiguredPair completes two configs so that the router dials the neighbor.
func startConfiguredPair(t *testing.T, routerConfig, neighborConfig Config) (router, neighbor *Speaker) {
	t.Helper()
	t.Parallel()
	universe, err := workload.NewUniverse(workload.Spec{IPv4Prefixes: 5000, IPv6Prefixes: 1000, FeedCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	neighborConfig.Feed = universe.NewFeed(workload.FeedSpec{ID: 1, AS: neighborAS, Fraction: 0.1})
	neighborConfig.NextHops, neighborConfig.PeerNextHops, neighborConfig.PeerAS = neighborNextHops, routerNextHops, routerAS
	neighbor = startSpeaker(t, neighborConfig)
	routerConfig.Feed, routerConfig.NextHops, routerConfig.PeerAS = universe.NewFeed(workload.FeedSpec{AS: routerAS}), routerNextHops, neighborAS
	routerConfig.Remote, routerConfig.ConnectRetryInterval = neighbor.GetConfig().Local, 20*time.Millisecond
	router = startSpeaker(t, routerConfig)
	return router, neighbor
}

func waitForStatus(t *testing.T, speaker *Speaker, description string, isReached func(Status) bool) Status {
	t.Helper()
	var status Status
	testutil.WaitUntil(t, "the speaker has "+description, func() bool {
		status = speaker.GetStatus()
		return isReached(status)
	})
	return status
}

func waitForSession(t *testing.T, speaker *Speaker, sessionCount int) Status {
	t.Helper()
	return waitForStatus(t, speaker, "a synchronized session", func(status Status) bool {
		return status.Synchronized && status.SessionCount == sessionCount
	})
}

// waitForTable waits until receiver holds exactly the routes of sender.
func waitForTable(t *testing.T, sender, receiver *Speaker) {
	t.Helper()
	variants := map[uint32]workload.Variant{}
	for _, change := range sender.TakeLog().Changes {
		variants[change.Index] = change.Variant
	}
	feed := sender.GetConfig().Feed
	waitForStatus(t, receiver, "the sender's table", func(status Status) bool {
		snapshot := receiver.GetSnapshot()
		var attributes workload.Attributes
		for index := range uint32(feed.Universe.Len()) {
			isAnnounced := feed.Announces(index, variants[index])
			feed.GetAttributes(index, variants[index], &attributes)
			if snapshot.Held.Has(index) != isAnnounced || isAnnounced && snapshot.Digests[index] != attributes.Digest() {
				return false
			}
		}
		return status.RouteCount == snapshot.Held.Count() && status.StaleCount == 0 && status.WrongNextHopCount == 0
	})
}

func filterEvents(log Log, kind EventKind) []Event {
	return slices.DeleteFunc(slices.Clone(log.Events), func(event Event) bool { return event.Kind != kind })
}

func TestTableSurvivesRestartsUnderChurn(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	waitForSession(t, neighbor, 1)
	neighbor.WatchStableRoutes()
	churner := NewChurner([]*Speaker{router}, 1)
	ctx, stopChurn := context.WithCancel(t.Context())
	var churning sync.WaitGroup
	churning.Go(func() { churner.Run(ctx, 20_000) })
	for sessionCount := 2; sessionCount <= 5; sessionCount++ {
		if sessionCount%2 == 0 {
			router.Prepare()
		}
		router.Restart(10 * time.Millisecond)
		churner.WithdrawBestPaths(20)
		waitForSession(t, neighbor, sessionCount)
	}
	stopChurn()
	if churning.Wait(); churner.GetAppliedCount() == 0 {
		t.Error("the churner applied no change")
	}
	waitForTable(t, router, neighbor)
	if status := neighbor.GetStatus(); status.FlapCount != 0 || status.SweptCount == 0 || status.WithdrawnCount == 0 {
		t.Errorf("status %+v, expected swept and withdrawn routes and no flap", status)
	}
	for _, event := range neighbor.TakeLog().Routes {
		if router.GetConfig().Feed.Universe.IsStable(event.Index) {
			t.Errorf("route event %+v concerns a stable prefix", event)
		}
	}
}

func TestChangeOfStableRouteIsLogged(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	updateCount := waitForSession(t, neighbor, 1).UpdateCount
	neighbor.WatchStableRoutes()
	feed, index := router.GetConfig().Feed, uint32(0)
	for !feed.Universe.IsStable(index) || !feed.Announces(index, workload.Initial) {
		index++
	}
	router.Apply([]workload.Change{{Index: index}, {Index: index, Variant: 1}, {Index: index, Variant: workload.Withdrawn}, {Index: index}})
	waitForStatus(t, neighbor, "four UPDATEs", func(status Status) bool { return status.UpdateCount == updateCount+4 })
	var actions []RouteAction
	for _, event := range neighbor.TakeLog().Routes {
		actions = append(actions, event.Action)
	}
	if expected := []RouteAction{RouteRepeated, RouteChanged, RouteWithdrawn, RouteAdded}; !slices.Equal(actions, expected) {
		t.Errorf("route actions %v, expected %v", actions, expected)
	}
}

func TestSecondLossDoesNotExtendDeadline(t *testing.T) {
	router, neighbor := startPair(t, 2*time.Second, Behavior{}, Behavior{})
	routeCount := waitForSession(t, neighbor, 1).RouteCount
	router.SetBehavior(Behavior{OmitEndOfRIB: true})
	router.Restart(100 * time.Millisecond)
	waitForSession(t, router, 2)
	router.Restart(time.Hour)
	status := waitForStatus(t, neighbor, "a flap", func(status Status) bool { return status.FlapCount == 1 })
	if status.RouteCount != 0 || status.SweptCount != int64(routeCount) {
		t.Errorf("status %+v, expected all %d routes swept", status, routeCount)
	}
	log := neighbor.TakeLog()
	retentions, sweeps := filterEvents(log, RoutesRetained), filterEvents(log, RoutesSwept)
	if len(retentions) != 4 || retentions[0].Deadline != retentions[3].Deadline {
		t.Fatalf("retentions %+v, expected four with one deadline", retentions)
	}
	if len(sweeps) != 2 || sweeps[0].Reason != ReasonDeadline || sweeps[0].Time < retentions[0].Deadline {
		t.Errorf("sweeps %+v, expected two at deadline %d", sweeps, retentions[0].Deadline)
	}
}

func TestRetentionDependsOnNegotiation(t *testing.T) {
	restart := func(router *Speaker) { router.Restart(0) }
	reset := func(router *Speaker) { router.Reset(false) }
	for name, test := range map[string]struct {
		behavior  Behavior
		end       func(router *Speaker)
		isSwept   bool
		flapCount int
	}{
		"restart":                    {end: restart},
		"restart without capability": {Behavior{NoGracefulRestart: true}, restart, true, 1},
		"restart without F bit":      {Behavior{NoForwardingBit: true}, restart, true, 0},
		"Cease with N bit":           {end: reset},
		"Cease without N bit":        {Behavior{NoNotificationBit: true}, reset, true, 1},
		"Hard Reset":                 {Behavior{}, func(router *Speaker) { router.Reset(true) }, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			router, neighbor := startPair(t, 0, test.behavior, Behavior{})
			waitForSession(t, router, 1)
			waitForTable(t, router, neighbor)
			test.end(router)
			waitForSession(t, router, 2)
			waitForTable(t, router, neighbor)
			if status := neighbor.GetStatus(); status.SweptCount > 0 != test.isSwept || status.FlapCount != test.flapCount {
				t.Errorf("status %+v, expected swept = %t and %d flaps", status, test.isSwept, test.flapCount)
			}
		})
	}
}

func TestBFDDownDeletesStaleRoutes(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	routeCount := waitForSession(t, neighbor, 1).RouteCount
	router.Restart(time.Hour)
	waitForStatus(t, neighbor, "stale routes", func(status Status) bool { return status.StaleCount == routeCount })
	neighbor.ReportBFDDown()
	if status := neighbor.GetStatus(); status.RouteCount != 0 || status.FlapCount != 1 {
		t.Errorf("status %+v, expected no route and one flap", status)
	}
}

func TestBehaviorDelaysRecovery(t *testing.T) {
	const delay = 300 * time.Millisecond
	for name, behavior := range map[string]Behavior{
		"reconnect delay":  {ReconnectDelay: delay},
		"accept and close": {AcceptAndClose: delay},
		"rate limit":       {RoutesPerSecond: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
			waitForSession(t, router, 1)
			neighbor.SetBehavior(behavior)
			restartedAt := time.Now()
			router.Restart(0)
			if elapsed := waitForSession(t, router, 2).EndOfRIBReceivedAt.Sub(restartedAt); elapsed < delay {
				t.Errorf("End-of-RIB arrived after %s, expected at least %s", elapsed, delay)
			}
		})
	}
}

func TestBehaviorBlocksUntilCleared(t *testing.T) {
	for name, behavior := range map[string]Behavior{
		"stop reading":    {StopReading: true},
		"link cut":        {LinkCut: true},
		"never reconnect": {NeverReconnect: true},
		"omit End-of-RIB": {OmitEndOfRIB: true},
	} {
		t.Run(name, func(t *testing.T) {
			router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
			waitForSession(t, neighbor, 1)
			neighbor.SetBehavior(behavior)
			router.Restart(0)
			time.Sleep(300 * time.Millisecond)
			if router.GetStatus().Synchronized && neighbor.GetStatus().Synchronized {
				t.Error("both speakers are synchronized")
			}
			neighbor.SetBehavior(Behavior{})
			waitForSession(t, router, 2)
			waitForSession(t, neighbor, 2)
		})
	}
}

func TestEchoReturnsReceivedPrefixes(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{EchoRoutes: true})
	receivedCount := waitForSession(t, neighbor, 1).RouteCount
	router.Restart(0)
	if actual := waitForSession(t, router, 2).RouteCount; actual < receivedCount {
		t.Errorf("the neighbor announces %d routes, expected at least the %d that it received", actual, receivedCount)
	}
}

func TestFaultyUpdateCausesNotification(t *testing.T) {
	for name, behavior := range map[string]Behavior{"malformed": {MalformedUpdate: true}, "unparsable": {UnparsableUpdate: true}} {
		t.Run(name, func(t *testing.T) {
			router, _ := startPair(t, 0, Behavior{}, behavior)
			waitForStatus(t, router, "a third session", func(status Status) bool { return status.SessionCount >= 3 })
			if sent := filterEvents(router.TakeLog(), NotificationSent); len(sent) < 2 || sent[1].Code != 3 {
				t.Errorf("NOTIFICATIONs %+v, expected an UPDATE error in each session", sent)
			}
		})
	}
}

func TestBacklogInterleavedWithTransferGivesLatestRoutes(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{RoutesPerSecond: 1}, Behavior{})
	waitForStatus(t, router, "a session", func(status Status) bool { return status.Established })
	router.SetBehavior(Behavior{LinkCut: true})
	changes := make([]workload.Change, 100_000)
	for position := range changes {
		changes[position].Variant = workload.Variant(1 + position%200)
	}
	router.Apply(changes)
	router.SetBehavior(Behavior{})
	waitForSession(t, neighbor, 1)
	waitForTable(t, router, neighbor)
}
