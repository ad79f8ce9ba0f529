package fib

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

var (
	loggedEntry                  = route.Entry{Source: 7, Port: 1}
	loggedEpoch, successorEpoch  = fabric.Epoch{Counter: 1}, fabric.Epoch{Counter: 2}
	sourceAddress, readerAddress = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
)

// newLoggingReplica returns the replica of a card whose only neighbor, readerAddress, has been sent the changes up to *sentSequence.
func newLoggingReplica(sentSequence *uint64) *Replica {
	replica := NewReplica()
	replica.StartChangeLog(func() SentSequences { return SentSequences{readerAddress: {*sentSequence}} })
	neighbors := map[route.SourceID]Neighbor{loggedEntry.Source: {Address: sourceAddress}, 8: {Address: readerAddress}}
	replica.Rebase(Position{Epoch: loggedEpoch}, Directory{Neighbors: neighbors})
	return replica
}

func applyAnnotatedChanges(t *testing.T, replica *Replica, changes ...route.Change) (sequence uint64) {
	t.Helper()
	batch, position := Batch{Routes: EncodeChanges(changes)}, replica.GetStatus().Position.GetNext()
	for _, change := range changes {
		batch.Annotations = batch.Annotations.Append(change)
	}
	if err := replica.Apply(position, batch); err != nil {
		t.Fatal(err)
	}
	return position.Sequence
}

func listRemovalsAfter(replica *Replica, sequence uint64) []route.Prefix {
	return slices.Collect(replica.ListRemovals(route.IPv4, sequence, successorEpoch, readerAddress))
}

func TestListRemovalsSelectsBySequenceEpochAndSource(t *testing.T) {
	replica := newLoggingReplica(new(uint64))
	first, second := route.PrefixFromIPv4(1<<8, 24), route.PrefixFromIPv4(2<<8, 24)
	applyChanges(t, replica, route.Change{Prefix: first, Entry: loggedEntry}, route.Change{Prefix: second, Entry: loggedEntry})
	sequence := applyAnnotatedChanges(t, replica, route.Change{Prefix: first})
	applyChanges(t, replica, route.Change{Prefix: second})
	for name, test := range map[string]struct{ actual, expected []route.Prefix }{
		"all":              {listRemovalsAfter(replica, sequence-1), []route.Prefix{first, second}},
		"after a sequence": {listRemovalsAfter(replica, sequence), []route.Prefix{second}},
		"same epoch":       {slices.Collect(replica.ListRemovals(route.IPv4, 0, loggedEpoch, readerAddress)), nil},
		"to the source":    {slices.Collect(replica.ListRemovals(route.IPv4, 0, successorEpoch, sourceAddress)), nil},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("%s: the removals are %v, expected %v", name, test.actual, test.expected)
		}
	}
}

func TestChangeLogHasTheChangesThatNeighborsSee(t *testing.T) {
	const fingerprint = 0x1234_5678_9abc_def0
	for name, test := range map[string]struct {
		change        route.Change
		expectedCount int
	}{
		"same route":                {route.Change{Entry: loggedEntry, Fingerprint: fingerprint}, 0},
		"backup port":               {route.Change{Entry: route.Entry{Source: 7, Port: 1, Backup: 2}}, 0},
		"other source":              {route.Change{Entry: route.Entry{Source: 8, Port: 2}}, 1},
		"same low fingerprint bits": {route.Change{Entry: loggedEntry, Fingerprint: fingerprint ^ 1<<60}, 1},
	} {
		replica := newLoggingReplica(new(uint64))
		applyAnnotatedChanges(t, replica, route.Change{Entry: loggedEntry, Fingerprint: fingerprint})
		applyAnnotatedChanges(t, replica, test.change)
		if count := len(listRemovalsAfter(replica, 0)); count != test.expectedCount {
			t.Errorf("%s: the log has %d changes, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestChangeLogKeepsExactlyWhatIsUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize, batchCount = 1000, 50
		sentSequence := uint64(1)
		replica := newLoggingReplica(&sentSequence)
		addAndRemove := func(batchIndex int) uint64 {
			var added, removed []route.Change
			for index := range batchSize {
				prefix := route.PrefixFromIPv4(uint32(batchIndex*batchSize+index)<<8, 24)
				added = append(added, route.Change{Prefix: prefix, Entry: loggedEntry})
				removed = append(removed, route.Change{Prefix: prefix})
			}
			defer synctest.Wait()
			applyAnnotatedChanges(t, replica, added...)
			return applyAnnotatedChanges(t, replica, removed...)
		}
		for batchIndex := range batchCount {
			addAndRemove(batchIndex)
		}
		if count := len(listRemovalsAfter(replica, sentSequence)); count != batchSize*batchCount {
			t.Errorf("the log has %d unsent removals, expected %d", count, batchSize*batchCount)
		}
		for batchIndex := range batchCount {
			sentSequence = addAndRemove(batchIndex)
		}
		if size := replica.changeLogs[route.IPv4].size; size > minTrimmedLogSize {
			t.Errorf("the log has %d bytes after they were sent, expected at most %d", size, minTrimmedLogSize)
		}
	})
}

func TestChangeLogTakesOverExpiredRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, stale := newLoggingReplica(new(uint64)), loggedEntry
		stale.Stale = true
		sequence := applyAnnotatedChanges(t, replica, route.Change{Entry: stale})
		applyAnnotatedChanges(t, replica, route.Change{})
		time.Sleep(2 * expiryLogRetention)
		applyAnnotatedChanges(t, replica)
		if expired, logged := replica.ListExpired(), listRemovalsAfter(replica, sequence); len(expired) != 0 || len(logged) != 1 {
			t.Errorf("the expiry log has %d bytes and the change log %d prefixes, expected 0 and 1", len(expired), len(logged))
		}
	})
}

func TestCompactedChangeLogListsTheSamePrefixes(t *testing.T) {
	const recordCount, prefixCount = 200, 20
	random, replica := rand.New(rand.NewPCG(1, 2)), newLoggingReplica(new(uint64))
	log := &replica.changeLogs[route.IPv4]
	for index := range uint64(recordCount) {
		change := route.Change{Prefix: route.PrefixFromIPv4(random.Uint32N(prefixCount)<<8, 24), Entry: loggedEntry}
		change.Entry.Source += route.SourceID(random.IntN(3))
		position := Position{Epoch: fabric.Epoch{Counter: 1 + index*2/recordCount}, Sequence: 1 + index}
		log.records = append(log.records, changeRecord{position, EncodeChanges([]route.Change{change})})
	}
	listAll := func() map[[2]uint64]bool {
		listed := map[[2]uint64]bool{}
		for sequence := range uint64(recordCount) {
			for _, prefix := range listRemovalsAfter(replica, sequence) {
				listed[[2]uint64{sequence, prefix.High}] = true
			}
		}
		return listed
	}
	expected := listAll()
	log.records = compactRecords(log.records)
	if actual := listAll(); !maps.Equal(actual, expected) || len(log.records) > 4*prefixCount {
		t.Errorf("%d records give %d results, expected at most %d with %d", len(log.records), len(actual), 4*prefixCount, len(expected))
	}
}
