package linecard

import (
	"runtime"
	"runtime/debug"
)

const (
	// processorCount gives FIB programming and forwarding one Go processor each.
	// More would only add threads and memory to each of a machine's many cards.
	processorCount = 2
	// garbagePercent is low because the FIB holds no pointers, so that a
	// collection costs little whatever the size of the table.
	garbagePercent = 25
)

func tuneRuntime() {
	runtime.GOMAXPROCS(processorCount)
	debug.SetGCPercent(garbagePercent)
}
