package processor

import (
	"runtime"
	"runtime/debug"

	"nsfr/internal/platform/scheduling"
)

const (
	// spareThreadCount is added to GOMAXPROCS. The RIB occupies at most one thread
	// for each core, so heartbeats and keepalives never queue behind it.
	spareThreadCount = 2
	// garbagePercent is GOGC. The default would double the memory of a table transfer's buffers.
	garbagePercent = 15
	// minGarbageSize is the least allocation between two collections. The tables lie
	// outside the heap, so a percentage of it alone can be less than one buffer.
	minGarbageSize = 10 << 20
	// heapSampleInterval is runtime.MemProfileRate. A sample in code that has not run yet takes 0.1 ms, and a takeover allocates 15 MB.
	heapSampleInterval = 8 << 20
)

// parallelismLimiter belongs to the process, like GOMAXPROCS. It is nil in the simulator.
var parallelismLimiter *scheduling.ParallelismLimiter

// tuneRuntime returns a ballast, which the caller keeps reachable. It is never
// written, so it takes only address space.
func tuneRuntime() (ballast []byte) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreadCount)
	if !scheduling.IsMachineShared() {
		scheduling.SetGoroutineTimerSlack(scheduling.ParallelTimerSlack, runtime.GOMAXPROCS(0)+spareThreadCount)
	}
	parallelismLimiter = scheduling.NewParallelismLimiter()
	runtime.MemProfileRate = heapSampleInterval
	debug.SetGCPercent(garbagePercent)
	return make([]byte, minGarbageSize*100/garbagePercent)
}
