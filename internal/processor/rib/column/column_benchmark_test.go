package column

import (
	"testing"

	"nsfr/internal/processor/rib/paged"
)

// BenchmarkCopyPartialFeeds lists and loads 200 feeds of 2% of a table, which together exceed the caches.
func BenchmarkCopyPartialFeeds(b *testing.B) {
	const feedCount, pathCount, idLimit = 200, 20_000, 1_000_000
	var pool paged.Pool
	ids, values, previous := make([]uint32, pathCount), make([]uint32, pathCount), make([]uint32, pathCount)
	for index := range ids {
		ids[index], values[index] = uint32(index*(idLimit/pathCount)), 1
	}
	columns := make([]Column, 2*feedCount)
	for index := range columns {
		columns[index] = New(&pool)
		defer columns[index].Release()
		columns[index].Swap(ids, values, previous, idLimit)
	}
	for b.Loop() {
		for index := range feedCount {
			ids, values = columns[index].ListSparse(ids[:0], values[:0])
			columns[feedCount+index].Swap(ids, values, previous, idLimit)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*feedCount*pathCount), "ns/path")
}
