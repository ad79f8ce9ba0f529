package fib

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

const livePort, liveSource = route.FirstPort + 1, route.FirstNeighborSource + 1

// newReplicaWithTwoNeighbors has entry for lostPrefix, under a default route.
func newReplicaWithTwoNeighbors(t *testing.T, entry route.Entry, state NeighborFamily, hasReturned bool) *Replica {
	replica, liveAddress := NewReplica(), neighborAddress.Next()
	replica.SetNeighborPorts(map[netip.Addr]route.PortID{neighborAddress: neighborEntry.Port, liveAddress: livePort})
	applyBatch(t, replica, Batch{Neighbors: []NeighborUpdate{
		{neighborEntry.Source, Neighbor{Address: neighborAddress, Families: [2]NeighborFamily{state}, HasReturned: hasReturned}},
		{liveSource, Neighbor{Address: liveAddress, Families: [2]NeighborFamily{{Up: true}}}},
	}})
	applyChanges(t, replica, route.Change{Prefix: localPrefix, Entry: localEntry}, route.Change{Prefix: lostPrefix, Entry: entry})
	return replica
}

func assertForwarding(t *testing.T, replica *Replica, expected route.Entry) {
	t.Helper()
	var entries [1]route.Entry
	replica.table.LookupBatch([]route.Prefix{lostPrefix}, entries[:])
	match, _ := replica.LookupPrefix(lostPrefix.NetIP())
	var dumped route.Entry
	err := replica.BorrowForwardingSnapshot(func(snapshot Snapshot) error {
		return snapshot.Routes.Walk(func(change route.Change) { dumped = change.Entry })
	})
	if entries[0] != expected || match.Entry != expected || dumped != expected || err != nil {
		t.Errorf("forwarding has %+v, a lookup %+v and a dump %+v with error %v, expected %+v", entries[0], match.Entry, dumped, err, expected)
	}
}

func TestExpiryEndsExactlyTheExpiredPaths(t *testing.T) {
	deadline := Deadline{time.Now().Add(time.Hour)}
	source, port := neighborEntry.Source, neighborEntry.Port
	absent, marked := NeighborFamily{Up: true, StaleDeadline: deadline}, NeighborFamily{Up: true, StaleDeadline: deadline, HasStaleMarks: true}
	recovering := NeighborFamily{Up: true, RecoveryDeadline: deadline, HasRecoveryMarks: true}
	promoted := route.Entry{Source: liveSource, Port: livePort, Stale: true}
	for name, test := range map[string]struct {
		state           NeighborFamily
		entry, expected route.Entry
	}{
		"only path":                {absent, neighborEntry, localEntry},
		"best path":                {absent, route.Entry{Source: source, Port: port, Backup: livePort}, promoted},
		"backup path":              {absent, route.Entry{Source: liveSource, Port: livePort, Backup: port}, route.Entry{Source: liveSource, Port: livePort}},
		"resent":                   {marked, neighborEntry, neighborEntry},
		"not resent":               {marked, route.Entry{Source: source, Port: port, Stale: true}, localEntry},
		"resent in a recovery":     {recovering, neighborEntry, neighborEntry},
		"not resent in a recovery": {recovering, route.Entry{Source: source, Port: port, Stale: true}, localEntry},
		"unrecovered":              {NeighborFamily{Up: true, RecoveryDeadline: deadline}, neighborEntry, localEntry},
	} {
		t.Run(name, func(t *testing.T) {
			replica := newReplicaWithTwoNeighbors(t, test.entry, test.state, false)
			status := replica.GetStatus()
			replica.HideExpired(deadline.Add(-time.Nanosecond), 0)
			assertForwarding(t, replica, test.entry)
			replica.HideExpired(deadline.Time, 0)
			replica.replaceTable(replica.table.compact())
			if assertForwarding(t, replica, test.expected); replica.GetStatus() != status {
				t.Errorf("HideExpired changed the status from %+v to %+v", status, replica.GetStatus())
			}
			replica.Expire(deadline.Time)
			replica.HideExpired(deadline.Time, 0)
			assertForwarding(t, replica, test.expected)
		})
	}
}

func TestOnlyAReturnBeforeTheDeadlineKeepsUnmarkedRoutes(t *testing.T) {
	state := NeighborFamily{Up: true, RecoveryDeadline: Deadline{time.Now()}}
	for hasReturned, expected := range map[bool]route.Entry{true: neighborEntry, false: localEntry} {
		replica := newReplicaWithTwoNeighbors(t, neighborEntry, state, hasReturned)
		replica.HideExpired(time.Now(), 0)
		returned := replica.GetDirectory().Neighbors[neighborEntry.Source]
		returned.HasReturned = true
		applyBatch(t, replica, Batch{Neighbors: []NeighborUpdate{{neighborEntry.Source, returned}}})
		replica.HideExpired(time.Now(), 0)
		assertForwarding(t, replica, expected)
	}
}

func TestUnmarkedRoutesOfAReturnedNeighborEndAfterTheReplacementTimeout(t *testing.T) {
	deadline := Deadline{time.Now()}
	for _, state := range []NeighborFamily{{Up: true, RecoveryDeadline: deadline}, {Up: true, StaleDeadline: deadline}} {
		replica := newReplicaWithTwoNeighbors(t, neighborEntry, state, true)
		next := replica.HideExpired(deadline.Time, 0)
		if assertForwarding(t, replica, neighborEntry); next.Sub(deadline.Time) != replacementTimeout {
			t.Fatalf("the next call is due %v after the deadline, expected %v", next.Sub(deadline.Time), replacementTimeout)
		}
		replica.HideExpired(next, 0)
		assertForwarding(t, replica, localEntry)
	}
}

func TestEntryOnThePortOfALiveNeighborAwaitsItsReplacement(t *testing.T) {
	deadline, entry := time.Now(), route.Entry{Source: neighborEntry.Source, Port: livePort}
	replica := newReplicaWithTwoNeighbors(t, entry, NeighborFamily{Up: true, StaleDeadline: Deadline{deadline}}, false)
	next := replica.HideExpired(deadline, 0)
	assertForwarding(t, replica, entry)
	replica.HideExpired(next, 0)
	assertForwarding(t, replica, localEntry)
}

func TestRebaseKeepsAnEarlierDeadlineOnlyWithinTheTransitTime(t *testing.T) {
	own := time.Now()
	for difference, expected := range map[time.Duration]time.Time{time.Millisecond: own, time.Minute: own.Add(time.Minute)} {
		card, _ := newFilledReplica(t)
		processor, _ := newFilledReplica(t)
		card.StartRecoveryDeadlines(own)
		processor.StartRecoveryDeadlines(own.Add(difference))
		if card.Rebase(Position{}, processor.GetDirectory()); !card.GetNextDeadline().Equal(expected) {
			t.Errorf("with a difference of %s, the deadline is %v, expected %v", difference, card.GetNextDeadline(), expected)
		}
	}
}

func TestRestoreKeepsTheListOfExpiredPrefixes(t *testing.T) {
	replica, restored := newReplicaWithTwoNeighbors(t, neighborEntry, NeighborFamily{StaleDeadline: Deadline{time.Now()}}, false), NewReplica()
	replica.Expire(time.Now())
	err := restored.Restore(replica.TakeSnapshot())
	if expected := EncodeChanges([]route.Change{{Prefix: lostPrefix}}); err != nil || !bytes.Equal(restored.ListExpired(), expected) {
		t.Errorf("the list is %x with error %v, expected %x", restored.ListExpired(), err, expected)
	}
}

func TestEntriesOfARemovedSourceEnd(t *testing.T) {
	source, deadline := neighborEntry.Source, time.Now().Add(time.Hour)
	onSharedPort := route.Entry{Source: source, Port: livePort}
	for name, test := range map[string]struct{ entry, expected route.Entry }{
		"only path":   {neighborEntry, localEntry},
		"best path":   {route.Entry{Source: source, Port: neighborEntry.Port, Backup: livePort}, route.Entry{Source: liveSource, Port: livePort, Stale: true}},
		"shared port": {onSharedPort, onSharedPort},
	} {
		t.Run(name, func(t *testing.T) {
			replica := newReplicaWithTwoNeighbors(t, test.entry, NeighborFamily{Up: true}, false)
			applyBatch(t, replica, Batch{Neighbors: []NeighborUpdate{{Source: source}}})
			replica.HideExpired(time.Now(), 0)
			assertForwarding(t, replica, test.expected)
			replica.StartRecoveryDeadlines(deadline)
			replica.HideExpired(deadline, 0)
			assertForwarding(t, replica, localEntry)
			if replica.Expire(deadline); replica.table.Get(lostPrefix) != (route.Entry{}) {
				t.Errorf("the table has %+v after the deadline, expected no entry", replica.table.Get(lostPrefix))
			}
		})
	}
}
