// Package collector controls when the Go garbage collector runs.
package collector

import (
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// postponedPercent is GOGC for postponement, which outlasts a takeover with nonstop routing.
	postponedPercent = 100
	postponement     = 200 * time.Millisecond
)

// Postpone keeps a collection, which takes several milliseconds, out of the next
// moments unless the heap doubles. GOGC then returns to normalPercent.
func Postpone(normalPercent int) {
	debug.SetGCPercent(postponedPercent)
	time.AfterFunc(postponement, func() { debug.SetGCPercent(normalPercent) })
}

// ReleaseGarbage returns all unused memory of the heap to the operating system.
func ReleaseGarbage() {
	runtime.GC() // A sync.Pool keeps its contents through one collection.
	debug.FreeOSMemory()
}
