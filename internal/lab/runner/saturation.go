package runner

import (
	"context"
	"runtime"
	"sync"
)

// SaturateCPUs keeps threadsPerCPU threads busy for each available CPU until ctx ends.
func SaturateCPUs(ctx context.Context, threadsPerCPU int) {
	threadCount := threadsPerCPU * runtime.NumCPU()
	runtime.GOMAXPROCS(threadCount)
	var group sync.WaitGroup
	for range threadCount {
		group.Go(func() {
			for ctx.Err() == nil {
				continue
			}
		})
	}
	group.Wait()
}
