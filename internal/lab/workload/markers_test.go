package workload

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestReservedMarkerIsSingleHomedAndLeftAlone(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 400, IPv6Prefixes: 200, FeedCount: 3})
	feeds := newTestFeeds(universe)
	churn, markers := NewChurn(feeds, 1), map[uint32]bool{}
	for number := range 60 {
		owner, family := number%len(feeds), route.Family(number%route.FamilyCount)
		changes, variants := churn.ReserveMarker(owner, family), make([]Variant, len(feeds))
		index := changes[0].Index
		for _, change := range changes {
			variants[change.Feed] = change.Variant
		}
		for id, feed := range feeds {
			if feed.Announces(index, variants[id]) != (id == owner) || markers[index] || universe.IsStable(index) || universe.GetFamily(index) != family {
				t.Fatalf("changes %+v give feed %d no new single-homed %s prefix", changes, owner, family)
			}
		}
		markers[index] = true
	}
	changes := churn.WithdrawBestPaths(50)
	for range 20_000 {
		change, _ := churn.Next()
		changes = append(changes, change)
	}
	for _, change := range changes {
		if markers[change.Index] {
			t.Fatalf("change %+v touches a marker", change)
		}
	}
}

func TestReserveMarkerEndsWithThePrefixes(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 100, FeedCount: 2})
	churn, count := NewChurn(newTestFeeds(universe), 1), 0
	for count <= universe.Len() && len(churn.ReserveMarker(0, route.IPv4)) > 0 {
		count++
	}
	if count == 0 || count >= universe.Len() {
		t.Errorf("%d markers of %d prefixes, expected about half", count, universe.Len())
	}
}
