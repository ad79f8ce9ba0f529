package fib

import (
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

func TestFamilyThatIsDownOnALaterReplicaExpires(t *testing.T) {
	for sequenceLead, expected := range map[uint64]route.Entry{0: neighborEntry, 1: {}} {
		replica := newReplicaWithTwoNeighbors(t, neighborEntry, NeighborFamily{Up: true}, true)
		position := replica.GetStatus().Position
		position.Sequence += sequenceLead
		replica.AdoptStaleDeadlines(position, map[route.SourceID]Neighbor{neighborEntry.Source: {Address: neighborAddress}})
		if replica.Expire(time.Now()); replica.table.Get(lostPrefix) != expected {
			t.Errorf("with a lead of %d batches the entry is %+v, expected %+v", sequenceLead, replica.table.Get(lostPrefix), expected)
		}
	}
}

func TestRecoveryDeadlineIsTheEarlierOfTwoReplicas(t *testing.T) {
	now := time.Now()
	newState := func(delay time.Duration) NeighborFamily {
		return NeighborFamily{Up: true, RecoveryDeadline: Deadline{now.Add(delay)}}
	}
	for otherDelay, expected := range map[time.Duration]time.Duration{time.Minute: time.Minute, 3 * time.Minute: 2 * time.Minute} {
		replica := newReplicaWithTwoNeighbors(t, neighborEntry, newState(2*time.Minute), true)
		other := Neighbor{Address: neighborAddress, Families: [route.FamilyCount]NeighborFamily{newState(otherDelay), newState(otherDelay)}}
		replica.AdoptStaleDeadlines(replica.GetStatus().Position, map[route.SourceID]Neighbor{neighborEntry.Source: other})
		if actual := replica.GetNextDeadline().Sub(now); actual != expected {
			t.Errorf("beside a deadline in %s, the next one is in %s, expected %s", otherDelay, actual, expected)
		}
	}
}
