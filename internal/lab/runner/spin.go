package runner

import (
	"context"
	"runtime"
	"sync"
)

// Spin keeps threadsPerCPU threads busy for each available CPU until ctx ends.
func Spin(ctx context.Context, threadsPerCPU int) {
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
