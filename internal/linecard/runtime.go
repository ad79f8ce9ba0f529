package linecard

import (
	"log/slog"
	"runtime"
	"runtime/debug"

	"nsfr/internal/scheduling"
)

const (
	// runningThreadCount gives FIB programming and forwarding one thread each.
	// More would only add memory to each of a machine's many cards.
	runningThreadCount = 2
	// garbagePercent is low because the FIB holds no pointers, so that a
	// collection costs little whatever the size of the table.
	garbagePercent = 25
)

func tuneRuntime(logger *slog.Logger) {
	runtime.GOMAXPROCS(runningThreadCount)
	debug.SetGCPercent(garbagePercent)
	if err := scheduling.SetProcessTimeSlice(scheduling.ShortTimeSlice); err != nil {
		logger.Warn("forwarding may be delayed on saturated CPUs", "error", err)
	}
}
