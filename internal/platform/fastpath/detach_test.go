//go:build preemption

package fastpath

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
	_ "unsafe" // For go:linkname.

	"nsfr/internal/platform/scheduling"
)

// preemptall needs -ldflags=-checklinkname=0. The runtime calls it without a lock before each collection.
//
//go:linkname preemptall runtime.preemptall
func preemptall() bool

// TestDetachDuringPreemptionRequests starts and ends loops while the runtime asks every goroutine to yield.
// A request that reaches the stack guard of a detached loop ends the process with "stack split at bad time".
func TestDetachDuringPreemptionRequests(t *testing.T) {
	const workerCount, duration, minDetachCount = 3, 5 * time.Second, 1000
	var isDone atomic.Bool
	var detachCount atomic.Int64
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			preemptall()
		}
	})
	for index := range workerCount {
		loop, err := NewLoop()
		if err != nil {
			t.Fatal(err)
		}
		loop.stop()
		stopped := &thread{loop: loop, handler: &countingHandler{}, priority: scheduling.NewThreadPriority(scheduling.SelectCPU(index))}
		group.Go(func() {
			for ; !isDone.Load(); detachCount.Add(1) {
				runOnOwnThread(stopped)
			}
		})
	}
	time.Sleep(duration)
	isDone.Store(true)
	group.Wait()
	if t.Logf("%d loops have run", detachCount.Load()); detachCount.Load() < minDetachCount {
		t.Errorf("expected at least %d loops", minDetachCount)
	}
}
