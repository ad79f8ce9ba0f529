package fib

import (
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

func TestListRemovalsSelectsBySequenceEpochAndSource(t *testing.T) {
	replica, entry := NewReplica(), route.Entry{Source: 7, Port: 1}
	epoch, nextEpoch := fabric.Epoch{Counter: 1}, fabric.Epoch{Counter: 2}
	source, receiver := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	replica.Rebase(Position{Epoch: epoch}, Directory{Neighbors: map[route.SourceID]Neighbor{entry.Source: {Address: source}}})
	first, second := route.PrefixFromIPv4(1<<8, 24), route.PrefixFromIPv4(2<<8, 24)
	applyChanges(t, replica, route.Change{Prefix: first, Entry: entry}, route.Change{Prefix: second, Entry: entry})
	applyChanges(t, replica, route.Change{Prefix: first})
	sequence := replica.GetStatus().Position.Sequence
	applyChanges(t, replica, route.Change{Prefix: second})
	for name, test := range map[string]struct{ actual, expected []route.Prefix }{
		"all":              {replica.ListRemovals(route.IPv4, sequence-1, nextEpoch, receiver), []route.Prefix{first, second}},
		"after a sequence": {replica.ListRemovals(route.IPv4, sequence, nextEpoch, receiver), []route.Prefix{second}},
		"same epoch":       {replica.ListRemovals(route.IPv4, 0, epoch, receiver), nil},
		"to the source":    {replica.ListRemovals(route.IPv4, 0, nextEpoch, source), nil},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("%s: the removals are %v, expected %v", name, test.actual, test.expected)
		}
	}
}
