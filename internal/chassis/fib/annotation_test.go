package fib

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"nsfr/internal/wire/route"
)

// readAnnotatedRoutes returns the routes of replica after their way through a snapshot and a restore.
func readAnnotatedRoutes(t *testing.T, replica *Replica) map[route.Prefix]route.Change {
	var encoded bytes.Buffer
	if err := replica.WriteSnapshot(&encoded); err != nil {
		t.Fatal(err)
	}
	snapshot, err := ReadSnapshot(&encoded)
	restored := NewReplica()
	if err == nil {
		err = restored.Restore(snapshot)
	}
	snapshot, routes := restored.TakeSnapshot(), map[route.Prefix]route.Change{}
	if err == nil {
		err = snapshot.Routes.WalkAnnotated(snapshot.Annotations, func(change route.Change) { routes[change.Prefix] = change })
	}
	if err != nil {
		t.Fatal(err)
	}
	return routes
}

func TestAnnotationsFollowTheirRoutes(t *testing.T) {
	random, replica, expected := rand.New(rand.NewPCG(1, 2)), NewReplica(), map[route.Prefix]route.Change{}
	for round := range 200 {
		var changes Changes
		var annotations Annotations
		for range random.IntN(200) {
			address := route.Prefix{High: random.Uint64() & 0x0303_8f03 << 32, Family: route.Families[random.IntN(2)]}
			prefix := truncatePrefix(address, uint8(random.IntN(33)))
			change := route.Change{Prefix: prefix}
			if random.IntN(4) > round/50 { // The table grows and then empties.
				change.Entry = route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort}
				change.Entry.Flags = route.EntryFlags(random.IntN(4))
				change.Fingerprint = random.Uint64N(3) * random.Uint64N(1<<(route.StoredFingerprintBits-1))
			}
			changes, annotations = changes.Append(change), annotations.Append(change)
			if change.Fingerprint == 0 {
				change.Fingerprint = expected[prefix].Fingerprint
			}
			expected[prefix] = change
			if change.Entry.Source == route.NoSource {
				delete(expected, prefix)
			}
		}
		if err := replica.ApplyAnnotatedRoutes(changes, annotations); err != nil {
			t.Fatal(err)
		}
		if round%7 == 0 {
			replica.replaceTable(replica.table.compact())
		}
		if actual := readAnnotatedRoutes(t, replica); !maps.Equal(actual, expected) {
			t.Fatalf("round %d: the %d routes differ from the %d expected ones", round, len(actual), len(expected))
		}
	}
}

func TestAnnotationsOfAnotherLengthAreRefused(t *testing.T) {
	change := route.Change{Entry: route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort}}
	changes := EncodeChanges([]route.Change{change, change})
	for _, size := range []int{1, 2, 3, 5, 6} {
		if NewReplica().ApplyAnnotatedRoutes(changes, Annotations{Words: make([]byte, size)}) == nil {
			t.Errorf("two changes were accepted with %d bytes of annotations", size)
		}
		if NewReplica().ApplyAnnotatedRoutes(changes, Annotations{make([]byte, 2*AnnotationSize), make([]byte, size)}) == nil {
			t.Errorf("two changes were accepted with %d bytes of fingerprints", size)
		}
	}
}

func TestSnapshotWithoutFingerprintsGivesShortOnes(t *testing.T) {
	const fingerprint = 0x1234_5678_9abc_def0
	replica := NewReplica()
	applyAnnotatedChanges(t, replica, route.Change{Entry: loggedEntry, Fingerprint: fingerprint})
	snapshot := replica.TakeSnapshot()
	snapshot.Annotations.Fingerprints = nil
	if err := replica.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	stored := readAnnotatedRoutes(t, replica)[route.Prefix{}].Fingerprint
	if route.HasOtherAttributes(stored, fingerprint) || !route.HasOtherAttributes(stored, fingerprint+1) {
		t.Errorf("the stored fingerprint is %#x, expected the low bits of %#x", stored, fingerprint)
	}
}
