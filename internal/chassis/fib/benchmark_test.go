package fib_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/gaissmai/bart"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const (
	benchmarkBatchSize = 32
	programBatchSize   = 1024
)

// layout is a longest-prefix-match structure under comparison.
type layout interface {
	apply(changes []route.Change)
	lookUp(keys []route.Prefix, entries []route.Entry)
}

type compactLayout struct{ *fib.Replica }

func (l compactLayout) apply(changes []route.Change) {
	batch := fib.Batch{Routes: fib.EncodeChanges(changes)}
	batch.Annotations.Words = make([]byte, 0, len(changes)*fib.AnnotationSize)
	batch.Annotations.Fingerprints = make([]byte, 0, len(changes)*fib.FingerprintSize)
	for _, change := range changes {
		change.Fingerprint = 1
		batch.Annotations = batch.Annotations.Append(change)
	}
	if err := l.Apply(l.GetStatus().Position.GetNext(), batch); err != nil {
		panic(err)
	}
}

func (l compactLayout) lookUp(keys []route.Prefix, entries []route.Entry) {
	l.AcquireTable().LookupBatch(keys, entries)
	l.ReleaseTable()
}

type bartLayout struct{ *bart.Table[route.Entry] }

func (l bartLayout) apply(changes []route.Change) {
	for _, change := range changes {
		if change.Entry == (route.Entry{}) {
			l.Delete(change.Prefix.NetIP())
		} else {
			l.Insert(change.Prefix.NetIP(), change.Entry)
		}
	}
}

func (l bartLayout) lookUp(keys []route.Prefix, entries []route.Entry) {
	for index, key := range keys {
		entries[index], _ = l.Lookup(key.Addr())
	}
}

func generateFullTable(b *testing.B, random *rand.Rand) (routes []route.Change) {
	universe, err := workload.NewUniverse(workload.Spec{Seed: 1, IPv4Prefixes: 1_000_000, FeedCount: 1})
	if err != nil {
		b.Fatal(err)
	}
	for _, index := range random.Perm(universe.Len()) {
		entry := route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort + route.PortID(random.IntN(60))}
		routes = append(routes, route.Change{Prefix: universe.GetPrefix(uint32(index)), Entry: entry})
	}
	return routes
}

func measureLiveHeap() (size float64, collectionTime time.Duration) {
	runtime.GC()
	start := time.Now()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc), time.Since(start)
}

// BenchmarkLayout compares Table with bart; journal/fib-layout.md has the results.
func BenchmarkLayout(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	routes := generateFullTable(b, random)
	zipf := rand.NewZipf(random, 1.1, 1, uint64(len(routes)-1))
	var uniformKeys, zipfKeys []route.Prefix
	var updates []route.Change
	for _, index := range random.Perm(len(routes)) {
		uniformKeys, zipfKeys = append(uniformKeys, routes[index].Prefix), append(zipfKeys, routes[zipf.Uint64()].Prefix)
		updates = append(updates, routes[index])
	}
	for name, create := range map[string]func() layout{
		"compact": func() layout { return compactLayout{fib.NewReplica()} },
		"bart":    func() layout { return bartLayout{&bart.Table[route.Entry]{}} },
	} {
		b.Run(name+"/build", func(b *testing.B) { benchmarkBuild(b, create, routes) })
		table, entries := create(), make([]route.Entry, benchmarkBatchSize)
		table.apply(routes)
		lookUp := func(keys []route.Prefix) { table.lookUp(keys, entries) }
		b.Run(name+"/uniform-single", func(b *testing.B) { benchmarkBatches(b, uniformKeys, 1, lookUp) })
		b.Run(name+"/uniform", func(b *testing.B) { benchmarkBatches(b, uniformKeys, benchmarkBatchSize, lookUp) })
		b.Run(name+"/zipf", func(b *testing.B) { benchmarkBatches(b, zipfKeys, benchmarkBatchSize, lookUp) })
		b.Run(name+"/update", func(b *testing.B) { benchmarkUpdates(b, table, updates) })
		b.Run(name+"/add-remove", func(b *testing.B) { benchmarkMoreSpecifics(b, table, updates) })
	}
}

func benchmarkBuild(b *testing.B, create func() layout, routes []route.Change) {
	emptySize, _ := measureLiveHeap()
	var table layout
	for b.Loop() {
		table = create()
		table.apply(routes)
	}
	size, collectionTime := measureLiveHeap()
	runtime.KeepAlive(table)
	b.ReportMetric((size-emptySize)/1e6, "MB")
	b.ReportMetric(collectionTime.Seconds()*1e3, "ms/GC")
	b.ReportMetric(float64(len(routes)), "prefixes")
}

func benchmarkUpdates(b *testing.B, table layout, routes []route.Change) {
	benchmarkBatches(b, routes, programBatchSize, func(batch []route.Change) {
		for index := range batch {
			batch[index].Entry.Stale = !batch[index].Entry.Stale
		}
		table.apply(batch)
	})
}

// benchmarkMoreSpecifics makes two changes for each prefix: it adds a more specific
// one, and removes it with the next batch.
func benchmarkMoreSpecifics(b *testing.B, table layout, routes []route.Change) {
	var changes []route.Change
	benchmarkBatches(b, routes, programBatchSize, func(batch []route.Change) {
		for index := range changes {
			changes[index].Entry = route.Entry{}
		}
		table.apply(changes)
		changes = append(changes[:0], batch...)
		for index := range changes {
			changes[index].Prefix.Length = min(changes[index].Prefix.Length+1, route.IPv4.MaxLength())
		}
		table.apply(changes)
	})
}

func benchmarkBatches[T any](b *testing.B, items []T, batchSize int, process func([]T)) {
	for start := 0; b.Loop(); start += batchSize {
		if start+batchSize > len(items) {
			start = 0
		}
		process(items[start : start+batchSize])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/prefix")
}

func BenchmarkSnapshot(b *testing.B) {
	table := compactLayout{fib.NewReplica()}
	table.apply(generateFullTable(b, rand.New(rand.NewPCG(1, 2))))
	snapshot := table.TakeSnapshot()
	b.Run("take", func(b *testing.B) {
		for b.Loop() {
			table.TakeSnapshot()
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			if err := fib.NewReplica().Restore(snapshot); err != nil {
				b.Fatal(err)
			}
		}
	})
}
