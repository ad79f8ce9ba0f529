package linecard

import (
	"log/slog"
	"runtime"
	"runtime/debug"

	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/scheduling"
)

const (
	// runningThreadCount excludes the fast path. With one thread, no wakeup of a
	// goroutine starts a second one that looks for work.
	runningThreadCount = 1
	// garbagePercent is low because the FIB holds no pointers, so that a
	// collection costs little whatever the size of the table.
	garbagePercent = 25
	// slowPathNice ranks FIB programming, the relay and heartbeats below every fast
	// path and above the processors, which produce their work.
	slowPathNice = 10

	delayWarning = "forwarding may be delayed on saturated CPUs"
)

func tuneRuntime(logger *slog.Logger) {
	debug.SetGCPercent(garbagePercent)
	if fastpath.CanDetach {
		runtime.GOMAXPROCS(runningThreadCount)
		return
	}
	// The fast path is a goroutine, which any thread may run.
	runtime.GOMAXPROCS(runningThreadCount + 1)
	if err := scheduling.SetProcessTimeSlice(scheduling.ShortTimeSlice); err != nil {
		logger.Warn(delayWarning, "error", err)
	}
}

// lowerSlowPathPriority lowers the priority of every thread but the fast path's.
func lowerSlowPathPriority(fastPathThreadID int, logger *slog.Logger) {
	if err := scheduling.LowerProcessPriority(slowPathNice, fastPathThreadID); err != nil {
		logger.Warn(delayWarning, "error", err)
	}
}
