package checker

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// visitInParallel calls visit for each item on all cores. Adjacent items go to
// one worker, so that no two workers compute the same solution.
func visitInParallel[Item any](items []Item, visit func(Item)) {
	const chunksPerCore = 64
	chunks := slices.Collect(slices.Chunk(items, 1+len(items)/(chunksPerCore*runtime.GOMAXPROCS(0))))
	runInParallel(len(chunks), func(index int) {
		for _, item := range chunks[index] {
			visit(item)
		}
	})
}

// runInParallel calls visit for each index below count, in roughly ascending order, on all cores.
func runInParallel(count int, visit func(index int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				visit(index)
			}
		})
	}
	workers.Wait()
}
