package fib

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/route"
)

func assertExpired(t *testing.T, replica *Replica, changes ...route.Change) {
	t.Helper()
	var expected Changes
	for _, change := range changes {
		expected = expected.Append(change)
	}
	if actual := replica.TakeSnapshot().Expired; !bytes.Equal(actual, expected) {
		t.Fatalf("Snapshot.Expired is %x, expected %v", actual, changes)
	}
}

// runAfterSweep removes lostPrefix with a stale mark, and resentPrefix without one.
func runAfterSweep(t *testing.T, test func(*testing.T, *Replica)) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newFilledReplica(t)
		staleEntry := neighborEntry
		staleEntry.Stale = true
		applyChanges(t, replica, route.Change{Prefix: lostPrefix, Entry: staleEntry})
		applyChanges(t, replica, route.Change{Prefix: lostPrefix}, route.Change{Prefix: resentPrefix})
		assertExpired(t, replica, route.Change{Prefix: lostPrefix})
		test(t, replica)
	})
}

func TestExpiryLogOmitsReturnedPrefix(t *testing.T) {
	runAfterSweep(t, func(t *testing.T, replica *Replica) {
		applyChanges(t, replica, route.Change{Prefix: lostPrefix, Entry: neighborEntry})
		assertExpired(t, replica)
	})
}

func TestExpiryLogAgesOnlyWithProcessor(t *testing.T) {
	runAfterSweep(t, func(t *testing.T, replica *Replica) {
		for range 2 {
			replica.StartRecoveryDeadlines(time.Now().Add(time.Hour))
			time.Sleep(2 * expiryLogRetention)
			assertExpired(t, replica, route.Change{Prefix: lostPrefix})
			replica.Rebase(Position{}, replica.GetDirectory())
		}
		time.Sleep(2 * expiryLogRetention)
		replica.StartRecoveryDeadlines(time.Now().Add(time.Hour))
		assertExpired(t, replica)
	})
}

func TestExpiryLogOmitsRecoveryDeadline(t *testing.T) {
	replica, _ := newFilledReplica(t)
	replica.StartRecoveryDeadlines(time.Now())
	replica.Expire(time.Now())
	assertExpired(t, replica)
}

// newSweptReplica removes lostPrefix and replaces resentPrefix, which have no stale marks.
func newSweptReplica(t *testing.T, untilDeadline time.Duration) *Replica {
	replica, _ := newFilledReplica(t)
	update := newNeighborUpdate(time.Now().Add(untilDeadline))
	update.Neighbors[0].State.Families[route.IPv4].HasStaleMarks = false
	applyBatch(t, replica, update)
	applyChanges(t, replica, route.Change{Prefix: lostPrefix}, route.Change{Prefix: resentPrefix, Entry: localEntry}, route.Change{Prefix: ipv6Prefix})
	return replica
}

func TestExpiryLogHoldsAReplacementUntilItIsAdvertised(t *testing.T) {
	replica := newSweptReplica(t, 0)
	sequence := replica.GetStatus().Position.Sequence
	applyBatch(t, replica, Batch{AdvertisedSequence: sequence - 1})
	assertExpired(t, replica, route.Change{Prefix: lostPrefix}, route.Change{Prefix: resentPrefix, Entry: localEntry})
	applyBatch(t, replica, Batch{AdvertisedSequence: sequence})
	assertExpired(t, replica, route.Change{Prefix: lostPrefix})
}

func TestExpiryLogOmitsChangesBeforeTheDeadline(t *testing.T) {
	assertExpired(t, newSweptReplica(t, time.Hour))
}

func TestExpiryLogOmitsMarksOfARecovery(t *testing.T) {
	future, past, marked := Deadline{time.Now().Add(time.Hour)}, Deadline{time.Now()}, neighborEntry
	marked.Stale = true
	for state, expected := range map[NeighborFamily][]route.Change{
		{Up: true, RecoveryDeadline: future}:                                             nil,
		{Up: true, RecoveryDeadline: past}:                                               {{Prefix: lostPrefix}},
		{Up: true, RecoveryDeadline: future, StaleDeadline: future, HasStaleMarks: true}: {{Prefix: lostPrefix}},
	} {
		replica := newReplicaWithTwoNeighbors(t, marked, state, true)
		applyChanges(t, replica, route.Change{Prefix: lostPrefix})
		assertExpired(t, replica, expected...)
	}
}
