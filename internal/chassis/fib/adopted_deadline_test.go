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
