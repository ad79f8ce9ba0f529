package fib

import (
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

func TestExpiryEndsTheSessionOnlyOfANeighborThatHasNotReturned(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		replica, _ := newFilledReplica(t)
		update := newNeighborUpdate(time.Now())
		update.Neighbors[0].State.Families[route.IPv4].HasStaleMarks = hasReturned
		applyBatch(t, replica, update)
		replica.StartRecoveryDeadlines(time.Now().Add(time.Hour))
		replica.Expire(time.Now())
		if state := replica.GetDirectory().Neighbors[neighborEntry.Source].Families[route.IPv4]; state.Up != hasReturned {
			t.Errorf("the state after the deadline is %+v, expected Up to be %t", state, hasReturned)
		}
	}
}
