package workload

import (
	"math"
	"sync"
	"testing"

	"nsfr/internal/wire/route"
)

// BenchmarkResend encodes what the neighbors of a restarted edge router send it after a burst.
func BenchmarkResend(b *testing.B) {
	const feedCount, changeCount = 58, 100_000
	universe := newTestUniverse(b, Spec{IPv4Prefixes: 1_000_000, FeedCount: feedCount})
	feeds, tables := make([]*Feed, feedCount), make([]*Table, feedCount)
	for id := range feeds {
		feeds[id] = universe.NewFeed(FeedSpec{ID: id, AS: 65001})
		tables[id] = NewTable(feeds[id], testNextHops)
	}
	churn := NewChurn(feeds, 1)
	for range changeCount {
		if change, found := churn.Next(); found {
			tables[change.Feed].SetVariant(change.Index, change.Variant)
		}
	}
	for b.Loop() {
		var group sync.WaitGroup
		for _, table := range tables {
			group.Go(func() {
				var buffer []byte
				for transfer := table.NewTransfer(route.IPv4, 1); !transfer.IsDone(); {
					buffer, _ = transfer.Append(buffer[:0], 1<<17, math.MaxInt)
				}
			})
		}
		group.Wait()
	}
}
