package emulator

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// findRoute returns the first IPv4 prefix from index start that speaker announces.
func findRoute(speaker *Speaker, start uint32) uint32 {
	for !speaker.IsAnnouncing(start) {
		start++
	}
	return start
}

func checkMismatch(t *testing.T, speaker *Speaker, expected string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := speaker.WaitForExpectedRoutes(ctx); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("WaitForExpectedRoutes returned %v, expected %q", err, expected)
	}
}

func waitForExpectedRoutes(t *testing.T, speaker *Speaker) time.Time {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reachedAt, err := speaker.WaitForExpectedRoutes(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return reachedAt
}

func TestWatchKeepsTheTimeOfTheLastCorrection(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	waitForSession(t, neighbor, 1)
	withdrawn := findRoute(router, 0)
	kept := findRoute(router, withdrawn+1)
	neighbor.ExpectRoutes([]ExpectedRoute{{withdrawn, false}, {kept, true}})
	checkMismatch(t, neighbor, "still holds the route")
	applyAndWait := func(index uint32, variant workload.Variant) {
		updateCount := neighbor.GetStatus().UpdateCount
		router.Apply([]workload.Change{{Index: index, Variant: variant}})
		waitForStatus(t, neighbor, "the UPDATE", func(status Status) bool { return status.UpdateCount > updateCount })
	}

	sentAt := time.Now()
	applyAndWait(withdrawn, workload.Withdrawn)
	receivedAt := time.Now()
	applyAndWait(kept, 1)
	if reachedAt := waitForExpectedRoutes(t, neighbor); reachedAt.Before(sentAt) || reachedAt.After(receivedAt) {
		t.Errorf("the state was reached at %s, expected between %s and %s", reachedAt, sentAt, receivedAt)
	}

	applyAndWait(kept, workload.Withdrawn)
	checkMismatch(t, neighbor, "lacks the route")
	sentAt = time.Now()
	applyAndWait(kept, workload.Initial)
	if reachedAt := waitForExpectedRoutes(t, neighbor); reachedAt.Before(sentAt) {
		t.Errorf("the state was reached at %s, before the correction at %s", reachedAt, sentAt)
	}
}

func TestWatchWaitsForEndOfRIBOfANewSession(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	neighbor.ExpectRoutes(nil)
	waitForExpectedRoutes(t, neighbor)
	router.SetBehavior(Behavior{OmitEndOfRIB: true})
	router.Restart(0)
	waitForSession(t, router, 2)
	waitForStatus(t, neighbor, "sent its table", func(status Status) bool { return status.SessionCount == 2 && !status.TableSentAt.IsZero() })
	checkMismatch(t, neighbor, "End-of-RIB")
	router.SetBehavior(Behavior{})
	if reachedAt := waitForExpectedRoutes(t, neighbor); reachedAt.Before(neighbor.GetStatus().EndOfRIBReceivedAt) {
		t.Errorf("the state was reached at %s, before End-of-RIB", reachedAt)
	}
}

func TestFinalChangePrecedesEndOfRIB(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	routeCount := waitForSession(t, neighbor, 1).RouteCount
	neighbor.TakeLog()
	var added uint32
	for router.IsAnnouncing(added) {
		added++
	}
	router.ApplyAfterTable([]workload.Change{{Index: added, Variant: workload.MarkerVariant}})
	if router.IsAnnouncing(added) {
		t.Fatal("the change was applied before the next session")
	}
	router.Restart(0)
	waitForSession(t, neighbor, 2)
	countAtMarkers := 0
	for _, event := range filterEvents(neighbor.TakeLog(), EndOfRIBReceived) {
		countAtMarkers += event.Count
	}
	if countAtMarkers != routeCount+1 || neighbor.GetStatus().DuplicateCount != 0 {
		t.Errorf("%d routes at End-of-RIB and status %+v, expected %d and no duplicate", countAtMarkers, neighbor.GetStatus(), routeCount+1)
	}
}

func TestNeedlessResendCountsAsDuplicates(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	routeCount := int64(waitForSession(t, neighbor, 1).RouteCount)
	tableBytes := waitForSession(t, router, 1).SentTableBytes
	if !neighbor.RequestRefresh() || len(filterEvents(neighbor.TakeLog(), RefreshSent)) != route.FamilyCount {
		t.Fatal("the neighbor did not request a refresh of each family")
	}
	status := waitForStatus(t, neighbor, "a second table", func(status Status) bool { return status.AnnouncedCount == 2*routeCount })
	if sentBytes := router.GetStatus().SentTableBytes; status.DuplicateCount != routeCount || tableBytes == 0 || sentBytes < tableBytes*3/2 {
		t.Errorf("%d duplicates and %d table bytes, expected %d and twice %d", status.DuplicateCount, sentBytes, routeCount, tableBytes)
	}
}

func TestWatchIgnoresAFamilyThatIsNotNegotiated(t *testing.T) {
	universe := newTestUniverse(t)
	neighbor := startSpeaker(t, Config{Feed: universe.NewFeed(workload.FeedSpec{AS: neighborAS}), NextHops: neighborNextHops, PeerAS: routerAS})
	startSpeaker(t, Config{
		Feed: universe.NewFeed(workload.FeedSpec{AS: routerAS}), NextHops: [route.FamilyCount]netip.Addr{route.IPv4: routerNextHops[route.IPv4]},
		PeerAS: neighborAS, Remote: neighbor.GetConfig().Local, ConnectRetryInterval: 20 * time.Millisecond,
	})
	waitForSession(t, neighbor, 1)
	neighbor.Restart(0)
	neighbor.ExpectRoutes(nil)
	waitForExpectedRoutes(t, neighbor)
}
