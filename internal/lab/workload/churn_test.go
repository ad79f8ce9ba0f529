package workload

import (
	"maps"
	"math"
	"slices"
	"testing"
)

func newTestFeeds(universe *Universe) []*Feed {
	feeds := make([]*Feed, universe.Spec.FeedCount)
	for id := range feeds {
		feeds[id] = universe.NewFeed(FeedSpec{ID: id, AS: 65001 + uint32(id)})
	}
	return feeds
}

type routeKey struct {
	feed  uint16
	index uint32
}

// findShortestPath returns the ID of the first feed with the shortest path, or -1.
func findShortestPath(feeds []*Feed, variants map[routeKey]Variant, index uint32) int {
	best, bestLength := -1, math.MaxInt
	var attributes Attributes
	for id, feed := range feeds {
		if variant := variants[routeKey{uint16(id), index}]; feed.Announces(index, variant) {
			if feed.GetAttributes(index, variant, &attributes); len(attributes.ASPath) < bestLength {
				best, bestLength = id, len(attributes.ASPath)
			}
		}
	}
	return best
}

func TestChurnMix(t *testing.T) {
	const changeCount = 30_000
	universe := newTestUniverse(t, Spec{Seed: 3, IPv4Prefixes: 100_000, FeedCount: 30})
	feeds := newTestFeeds(universe)
	churn := NewChurn(feeds, 3)
	variants, changeCounts, shares := map[routeKey]Variant{}, map[uint32]int{}, map[string]float64{}
	for range changeCount {
		change, _ := churn.Next()
		if universe.IsStable(change.Index) {
			t.Fatalf("change %+v touches a stable prefix", change)
		}
		key := routeKey{change.Feed, change.Index}
		previous, previousBest := variants[key], findShortestPath(feeds, variants, change.Index)
		variants[key] = change.Variant
		changeCounts[change.Index]++
		if previousBest == int(change.Feed) || findShortestPath(feeds, variants, change.Index) == int(change.Feed) {
			shares["best path"] += 1.0 / changeCount
		}
		kind := "new path"
		switch {
		case change.Variant == Withdrawn:
			kind = "withdrawal"
		case !feeds[change.Feed].Announces(change.Index, previous):
			kind = "announcement"
		case change.Variant == previous:
			kind = "duplicate"
		case change.Variant>>8 == previous>>8:
			kind = "communities"
		}
		shares[kind] += 1.0 / changeCount
	}
	for kind, expected := range map[string]float64{
		"best path": 0.53, "withdrawal": 0.2, "announcement": 0.22, "new path": 0.3, "communities": 0.18, "duplicate": 0.1,
	} {
		checkNear(t, "share of "+kind, shares[kind], expected, 0.03)
	}
	counts, busiestCount := slices.Sorted(maps.Values(changeCounts)), 0
	for _, count := range counts[len(counts)-universe.Len()/100:] {
		busiestCount += count
	}
	checkNear(t, "share of the busiest 1% of prefixes", float64(busiestCount)/changeCount, 0.58, 0.1)
}

func TestStationaryChurnBoundsChangedRoutes(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 20_000, FeedCount: 20, StationaryChurn: true})
	feeds := newTestFeeds(universe)
	churn, changed := NewChurn(feeds, 1), map[routeKey]bool{}
	for range 300_000 {
		if change, _ := churn.Next(); change.Variant == Initial {
			delete(changed, routeKey{change.Feed, change.Index})
		} else if change.Variant != Withdrawn && feeds[change.Feed].Announces(change.Index, Initial) {
			changed[routeKey{change.Feed, change.Index}] = true
		}
	}
	checkNear(t, "changed route count", float64(len(changed)), float64(universe.Len()*len(feeds)/routesPerDeviation), 50)
}

func TestWithdrawBestPathsRestoresPreviousRoutes(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 20_000, FeedCount: 4})
	churn := NewChurn(newTestFeeds(universe), 1)
	first, singleHomedCount := churn.WithdrawBestPaths(50), 0
	second := churn.WithdrawBestPaths(0)
	if len(first) != 50 || len(second) != 50 {
		t.Fatalf("WithdrawBestPaths returned %d and %d changes, expected 50 each", len(first), len(second))
	}
	for position, change := range first {
		if _, isSingleHomed := universe.GetOwner(change.Index); isSingleHomed {
			singleHomedCount++
		}
		if expected := (Change{Index: change.Index, Feed: change.Feed}); change.Variant != Withdrawn || second[position] != expected {
			t.Errorf("change %+v is followed by %+v, expected a withdrawal and %+v", change, second[position], expected)
		}
	}
	if singleHomedCount < 10 {
		t.Errorf("%d of 50 withdrawn routes are single-homed, expected at least 10", singleHomedCount)
	}
}

func TestChurnOfEmptyFeedFindsNothing(t *testing.T) {
	feed := newTestUniverse(t, Spec{IPv4Prefixes: 1000}).NewFeed(FeedSpec{Empty: true})
	if change, found := NewChurn([]*Feed{feed}, 1).Next(); found {
		t.Errorf("Next returned %+v for an empty feed", change)
	}
}

func BenchmarkChurn(b *testing.B) {
	churn := NewChurn(newTestFeeds(newTestUniverse(b, Spec{IPv4Prefixes: 1_000_000, FeedCount: 60})), 1)
	for b.Loop() {
		churn.Next()
	}
}

func TestChurnLeavesMarkerAlone(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 400, FeedCount: 2})
	churn := NewChurn(newTestFeeds(universe), 1)
	withdrawal, _ := churn.ToggleMarker()
	for range 20_000 {
		if change, _ := churn.Next(); change.Index == withdrawal.Index {
			t.Fatalf("change %+v touches the marker", change)
		}
	}
	restoration, _ := churn.ToggleMarker()
	if expected := (Change{Index: withdrawal.Index, Feed: withdrawal.Feed}); withdrawal.Variant != Withdrawn || restoration != expected {
		t.Errorf("markers %+v and %+v, expected a withdrawal and %+v", withdrawal, restoration, expected)
	}
}

// newPartialFeeds returns feeds that each have 1% of the shared prefixes.
func newPartialFeeds(universe *Universe) []*Feed {
	feeds := make([]*Feed, universe.Spec.FeedCount)
	for id := range feeds {
		feeds[id] = universe.NewFeed(FeedSpec{ID: id, AS: 65001 + uint32(id), Fraction: 0.01})
	}
	return feeds
}

func BenchmarkChurnOfPartialFeeds(b *testing.B) {
	churn := NewChurn(newPartialFeeds(newTestUniverse(b, Spec{IPv4Prefixes: 1_000_000, FeedCount: 35})), 1)
	for b.Loop() {
		churn.Next()
	}
}

func TestMarkersAreInNoFeedAndOnlySetMarkerChangesThem(t *testing.T) {
	universe, err := NewUniverse(Spec{Seed: 3, IPv4Prefixes: 2000, FeedCount: 2, Markers: true, MarkerCount: 200})
	if err != nil {
		t.Fatal(err)
	}
	feeds := []*Feed{universe.NewFeed(FeedSpec{ID: 0}), universe.NewFeed(FeedSpec{ID: 1})}
	markers, churn := universe.ListMarkers(), NewChurn(feeds, 1)
	if len(markers) != 200 {
		t.Fatalf("the universe has %d markers, expected 200", len(markers))
	}
	var drawn []Change
	for number, index := range markers {
		if universe.IsStable(index) || feeds[0].Announces(index, Initial) || feeds[1].Announces(index, Initial) {
			t.Fatalf("marker %d is stable or in a feed", index)
		}
		if number%2 == 0 {
			drawn = append(drawn, churn.SetMarker(1, index, number%4 == 0))
		}
	}
	for range 20_000 {
		change, _ := churn.Next()
		if drawn = append(drawn, change); slices.Contains(markers, change.Index) {
			t.Fatalf("churn drew %+v, which changes a marker", change)
		}
	}
	var replayed []Change
	err = churn.GetHistory().Replay(feeds, func(change Change) { replayed = append(replayed, change) })
	if err != nil || !slices.Equal(replayed, drawn) {
		t.Errorf("the replay returned %v and %d changes, expected the %d drawn ones", err, len(replayed), len(drawn))
	}
}
