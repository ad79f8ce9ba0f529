package fib

import (
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"nsfr/internal/wire/route"
)

// drawAddress draws from few distinct octets, so that prefixes overlap.
func drawAddress(random *rand.Rand) netip.Addr {
	octets := make([]byte, []int{4, 16}[random.IntN(2)])
	for index := range octets {
		octets[index] = []byte{0, 0, 0, 0, 1, 128, 255}[random.IntN(7)]
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

func lookupInModel(model map[route.Prefix]route.Entry, address netip.Addr) (route.Change, bool) {
	for length := address.BitLen(); length >= 0; length-- {
		prefix := route.PrefixFrom(netip.PrefixFrom(address, length))
		if entry, found := model[prefix]; found {
			return route.Change{Prefix: prefix, Entry: entry}, true
		}
	}
	return route.Change{}, false
}

func applyBatch(t *testing.T, replica *Replica, batch Batch) {
	t.Helper()
	if err := replica.Apply(replica.GetStatus().Position.GetNext(), batch); err != nil {
		t.Fatal(err)
	}
}

func applyChanges(t *testing.T, replica *Replica, changes ...route.Change) {
	t.Helper()
	applyBatch(t, replica, Batch{Routes: EncodeChanges(changes)})
}

func assertRoutes(t *testing.T, replica *Replica, expected map[route.Prefix]route.Entry) {
	t.Helper()
	actual := map[route.Prefix]route.Entry{}
	if err := replica.TakeSnapshot().Routes.Walk(func(change route.Change) { actual[change.Prefix] = change.Entry }); err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("the replica's %d routes differ from the expected %d", len(actual), len(expected))
	}
}

func TestTableMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	replica, model := NewReplica(), map[route.Prefix]route.Entry{}
	for range 30_000 {
		address := drawAddress(random)
		change := route.Change{Prefix: route.PrefixFrom(netip.PrefixFrom(address, random.IntN(address.BitLen()+1)))}
		delete(model, change.Prefix)
		if random.IntN(2) == 0 {
			change.Entry = drawEntry(random)
			model[change.Prefix] = change.Entry
		}
		applyChanges(t, replica, change)

		address = drawAddress(random)
		expected, expectedFound := lookupInModel(model, address)
		actual, found := replica.LookupPrefix(netip.PrefixFrom(address, address.BitLen()))
		if found != expectedFound || found && actual != expected {
			t.Fatalf("lookup of %s gives %v, expected %v", address, actual, expected)
		}
		assertBatchLookup(t, replica, model, random, 1)
	}
	assertRoutes(t, replica, model)
	assertBatchLookup(t, replica, model, random, 10*lookupGroupSize+1)

	for prefix := range model {
		applyChanges(t, replica, route.Change{Prefix: prefix})
	}
	table := replica.table
	if wordCount := table.arena.end - table.arena.free.wordCount; wordCount > table.arena.end/100 || table.digest != 0 {
		t.Errorf("the emptied table uses %d words and has digest %x, expected only the ends of chunks and 0", wordCount, table.digest)
	}
}

// The groups replace, insert and remove the same few prefixes in the same few nodes.
func TestBatchEqualsItsSingleChanges(t *testing.T) {
	random, batched, single := rand.New(rand.NewPCG(11, 12)), NewReplica(), NewReplica()
	changes := make([]route.Change, 2*lookupGroupSize+1)
	for range 500 {
		for index := range changes {
			changes[index] = route.Change{Prefix: truncatePrefix(route.PrefixFromIPv4(random.Uint32()&0x01010380, 32), uint8(random.IntN(5)*strideBits))}
			if random.IntN(16) > 0 {
				changes[index].Entry = drawEntry(random)
			}
			applyChanges(t, single, changes[index])
		}
		applyChanges(t, batched, changes...)
		actual, expected := batched.GetStatus(), single.GetStatus()
		if actual.Position = expected.Position; actual != expected || !slices.Equal(batched.TakeSnapshot().Routes, single.TakeSnapshot().Routes) {
			t.Fatalf("the routes or the status differ: status is %+v, expected %+v", actual, expected)
		}
	}
}

func TestCompactionReleasesMemoryAndKeepsRoutes(t *testing.T) {
	replica, model := NewReplica(), map[route.Prefix]route.Entry{}
	var additions, removals []route.Change
	for index := range uint32(400_000) {
		change := route.Change{Prefix: route.PrefixFromIPv4(index<<8, 24), Entry: unpackEntry(uint64(index) + 1<<sourceShift)}
		additions = append(additions, change)
		if index%100 == 0 {
			model[change.Prefix] = change.Entry
		} else {
			removals = append(removals, route.Change{Prefix: change.Prefix})
		}
	}
	applyChanges(t, replica, additions...)
	applyChanges(t, replica, removals...)
	assertRoutes(t, replica, model)
	nodeCount := len(additions) / 256
	if wordCount := replica.table.arena.end; wordCount > nodeCount*(headerWordCount+wordsPerSizeClass)+wordsPerChunk {
		t.Errorf("the arena has %d words for %d routes", wordCount, len(model))
	}
}

func TestLoadingInRandomOrderNeedsNoCompaction(t *testing.T) {
	random, replica := rand.New(rand.NewPCG(9, 10)), NewReplica()
	table, changes, model := replica.table, make([]route.Change, 1000), map[route.Prefix]route.Entry{}
	for range 500 {
		for index := range changes {
			changes[index] = route.Change{Prefix: route.PrefixFromIPv4(random.Uint32N(1<<20)<<8, 24), Entry: drawEntry(random)}
			model[changes[index].Prefix] = changes[index].Entry
		}
		applyChanges(t, replica, changes...)
	}
	if arena := &table.arena; arena.free.wordCount > arena.end/3 {
		t.Errorf("%d of %d words are free", arena.free.wordCount, arena.end)
	}
	assertRoutes(t, replica, model)
}

func assertBatchLookup(t *testing.T, replica *Replica, model map[route.Prefix]route.Entry, random *rand.Rand, keyCount int) {
	t.Helper()
	keys, entries := make([]route.Prefix, keyCount), make([]route.Entry, keyCount)
	for index := range keys {
		address := drawAddress(random)
		keys[index] = route.PrefixFrom(netip.PrefixFrom(address, address.BitLen()))
	}
	replica.table.LookupBatch(keys, entries)
	for index, key := range keys {
		if expected, _ := lookupInModel(model, key.Addr()); entries[index] != expected.Entry {
			t.Fatalf("batch lookup of %s gives %v, expected %v", key, entries[index], expected)
		}
	}
}

func TestRestoreAcceptsChangesInAnyOrder(t *testing.T) {
	random, model := rand.New(rand.NewPCG(3, 4)), map[route.Prefix]route.Entry{}
	var snapshot Snapshot
	for range 5000 {
		address := drawAddress(random)
		change := route.Change{Prefix: route.PrefixFrom(netip.PrefixFrom(address, random.IntN(address.BitLen()+1)))}
		if delete(model, change.Prefix); random.IntN(4) > 0 {
			change.Entry = drawEntry(random)
			model[change.Prefix] = change.Entry
		}
		snapshot.Routes = snapshot.Routes.Append(change)
	}
	unordered, ordered, incremental := NewReplica(), NewReplica(), NewReplica()
	err := errors.Join(unordered.Restore(snapshot), ordered.Restore(unordered.TakeSnapshot()), incremental.Apply(Position{Sequence: 1}, Batch{Routes: snapshot.Routes}))
	if err != nil {
		t.Fatal(err)
	}
	for _, replica := range []*Replica{unordered, ordered} {
		assertRoutes(t, replica, model)
		if replica.table.digest != incremental.table.digest || replica.table.counts != incremental.table.counts {
			t.Errorf("status is %+v, expected %+v", replica.GetStatus(), incremental.GetStatus())
		}
	}
}

func TestLookupsOfUnchangedRoutesStayRightDuringChanges(t *testing.T) {
	const prefixCount = 4096
	getStableEntry := func(index uint32) route.Entry { return unpackEntry(uint64(index) + 1<<sourceShift) }
	replica := NewReplica()
	for index := uint32(0); index < prefixCount; index += 2 {
		applyChanges(t, replica, route.Change{Prefix: route.PrefixFromIPv4(index<<8, 24), Entry: getStableEntry(index)})
	}
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		random, entries := rand.New(rand.NewPCG(5, 6)), make([]route.Entry, 1)
		for t.Context().Err() == nil && !t.Failed() {
			index := 2 * random.Uint32N(prefixCount/2)
			replica.AcquireTable().LookupBatch([]route.Prefix{route.PrefixFromIPv4(index<<8, 32)}, entries)
			if replica.ReleaseTable(); entries[0] != getStableEntry(index) {
				t.Errorf("prefix %d has entry %+v, expected %+v", index, entries[0], getStableEntry(index))
			}
		}
	})
	random := rand.New(rand.NewPCG(7, 8))
	for round := range 100 {
		changes := make([]route.Change, 1000)
		for index := range changes {
			prefix := route.PrefixFromIPv4((random.Uint32N(prefixCount)|1)<<8, 24)
			changes[index] = route.Change{Prefix: prefix, Entry: unpackEntry(random.Uint64N(2) << sourceShift)}
		}
		if applyChanges(t, replica, changes...); round%10 == 0 {
			replica.replaceTable(replica.table.compact())
		}
	}
}

// drawEntry returns a narrow entry, or one of few enough wide ones that routes share them.
func drawEntry(random *rand.Rand) route.Entry {
	if random.IntN(2) == 0 {
		return unpackEntry(uint64(random.Uint32() | 1<<sourceShift))
	}
	drawID := func() route.PortID { return []route.PortID{2, MaxPort, MaxPort + 1, 4000, 65535}[random.IntN(5)] }
	return route.Entry{Source: route.SourceID(MaxSource - random.IntN(3)), Port: drawID(), Backup: drawID(), Stale: random.IntN(2) == 0}
}
