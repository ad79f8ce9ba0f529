package workload

import (
	"math"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

func newTestUniverse(t testing.TB, spec Spec) *Universe {
	t.Helper()
	universe, err := NewUniverse(spec)
	if err != nil {
		t.Fatal(err)
	}
	return universe
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	t.Logf("%s = %.3f", name, actual)
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s = %.3f, expected %.3f ± %.3f", name, actual, expected, tolerance)
	}
}

func TestGeneratedTableResemblesInternet(t *testing.T) {
	universe := newTestUniverse(t, Spec{Seed: 1, IPv4Prefixes: 1_000_000, FeedCount: 60})
	var slash24Count, stableCount, singletonCount float64
	for index, prefix := range universe.prefixes {
		if prefix.Length == 24 {
			slash24Count++
		}
		if universe.IsStable(uint32(index)) {
			stableCount++
		}
		if len(universe.GetMembers(universe.GetGroup(uint32(index)))) == 1 {
			singletonCount++
		}
	}
	size, groupCount := float64(universe.Len()), float64(universe.GetGroupCount())
	checkNear(t, "size", size, 1_020_000, 0)
	checkNear(t, "share of /24", slash24Count/size, 0.596, 0.002)
	checkNear(t, "share of stable prefixes", stableCount/size, 0.5, 0.03)
	checkNear(t, "group count", groupCount, 165_000, 12_000)
	checkNear(t, "share of groups with one prefix", singletonCount/groupCount, 0.536, 0.01)
}

// getCoveredShare returns the share of the prefixes of family that lie inside another.
func getCoveredShare(universe *Universe, family route.Family) float64 {
	first, end := universe.GetRange(family)
	cover, coveredCount := universe.GetPrefix(first), 0.0
	for _, prefix := range universe.prefixes[first+1 : end] {
		if cover.NetIP().Contains(prefix.Addr()) {
			coveredCount++
		} else {
			cover = prefix
		}
	}
	return coveredCount / float64(end-first)
}

func TestNestingMatchesPublicTable(t *testing.T) {
	public := newTestUniverse(t, Spec{PrefixFile: testutil.FindDataset(t, "prefixes/full-table.txt.gz")})
	generated := newTestUniverse(t, Spec{Seed: 1, IPv4Prefixes: 1_000_000, IPv6Prefixes: 160_000})
	for _, family := range route.Families {
		checkNear(t, family.String()+" covered share", getCoveredShare(generated, family), getCoveredShare(public, family), 0.02)
	}
}

func TestIndexesFollowAddressOrder(t *testing.T) {
	for _, size := range []int{0, 1, 2, 7, 100, 5000} {
		universe := newTestUniverse(t, Spec{Seed: uint64(size), IPv4Prefixes: size, IPv6Prefixes: size / 2})
		feed, announcedCount := universe.NewFeed(FeedSpec{ID: 1}), 0
		for index, prefix := range universe.prefixes {
			if index > 0 && universe.prefixes[index-1].Compare(prefix) >= 0 {
				t.Fatalf("prefix %d (%s) does not follow %s", index, prefix, universe.prefixes[index-1])
			}
			if found, _ := universe.FindIndex(prefix); found != uint32(index) || universe.GetFamily(found) != prefix.Family {
				t.Fatalf("FindIndex(%s) = %d, expected %d", prefix, found, index)
			}
			if feed.Announces(uint32(index), Initial) {
				announcedCount++
			}
		}
		if announcedCount != size+size/2 {
			t.Errorf("a full feed has %d routes, expected %d", announcedCount, size+size/2)
		}
		if index, found := universe.FindIndex(route.MustParsePrefix("192.0.2.0/24")); found {
			t.Errorf("a documentation prefix has index %d", index)
		}
	}
}

func TestSeedDeterminesUniverse(t *testing.T) {
	spec := Spec{Seed: 7, IPv4Prefixes: 2000}
	first, second := newTestUniverse(t, spec), newTestUniverse(t, spec)
	if !slices.Equal(first.prefixes, second.prefixes) || !slices.Equal(first.groupOf, second.groupOf) {
		t.Error("equal specs gave different universes")
	}
	spec.Seed++
	if slices.Equal(first.prefixes, newTestUniverse(t, spec).prefixes) {
		t.Error("different seeds gave equal prefixes")
	}
}

func TestEveryFeedOwnsStablePrefixes(t *testing.T) {
	const feedCount = 20
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 10_000, FeedCount: feedCount})
	stableOwners := map[int]bool{}
	for index := range uint32(universe.Len()) {
		owner, isSingleHomed := universe.GetOwner(index)
		if !isSingleHomed {
			continue
		}
		if universe.IsStable(index) {
			stableOwners[owner] = true
		}
		for id := range feedCount {
			if announces := universe.NewFeed(FeedSpec{ID: id, Fraction: 0.01}).Announces(index, Initial); announces != (id == owner) {
				t.Fatalf("feed %d announces = %t for prefix %d of owner %d", id, announces, index, owner)
			}
		}
	}
	if len(stableOwners) != feedCount {
		t.Errorf("%d feeds own a stable prefix, expected %d", len(stableOwners), feedCount)
	}
}

func TestInvalidSpecIsRejected(t *testing.T) {
	for expected, spec := range map[string]Spec{
		"ipv4_prefixes -1":          {IPv4Prefixes: -1},
		"exceed the limit":          {IPv4Prefixes: math.MaxInt, IPv6Prefixes: math.MaxInt},
		"exclude each other":        {PrefixFile: "a", RIBFile: "b"},
		"single_homed_fraction NaN": {SingleHomedFraction: math.NaN()},
		"extra_communities 801":     {ExtraCommunities: 801},
	} {
		if _, err := NewUniverse(spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NewUniverse(%+v) returned %v, expected %q", spec, err, expected)
		}
	}
}

func BenchmarkNewUniverse(b *testing.B) {
	for b.Loop() {
		newTestUniverse(b, Spec{IPv4Prefixes: 1_000_000})
	}
}
