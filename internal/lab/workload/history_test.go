package workload

import "testing"

// A saved record replays its history on load, so a change to the generator needs a new record version.
func TestHistoryOfRecordVersion2Replays(t *testing.T) {
	universe := newTestUniverse(t, Spec{Seed: 3, IPv4Prefixes: 5000, IPv6Prefixes: 1000, FeedCount: 4})
	saved := History{
		Seed:     7,
		Calls:    []Call{{"next", 0, 5000}, {"vanish", 20, 2}, {"toggle-marker", 0, 10}},
		Checksum: 504477080416892462,
	}
	if err := saved.Replay(newTestFeeds(universe), func(Change) {}); err != nil {
		t.Error(err)
	}
}

// Most draws for partial feeds find a prefix without a route, and still advance the generator.
func TestHistoryOfPartialFeedsReplays(t *testing.T) {
	universe := newTestUniverse(t, Spec{Seed: 3, IPv4Prefixes: 5000, IPv6Prefixes: 1000, FeedCount: 30})
	saved := History{
		Seed:     7,
		Calls:    []Call{{"next", 0, 20_000}, {"vanish", 20, 2}, {"toggle-marker", 0, 11}, {"next", 0, 20_000}},
		Checksum: 2413366342281732768,
	}
	if err := saved.Replay(newPartialFeeds(universe), func(Change) {}); err != nil {
		t.Error(err)
	}
}
