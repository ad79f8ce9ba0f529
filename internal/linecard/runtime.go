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
	garbagePercent = 10
	// slowPathNice ranks FIB programming, the relay and heartbeats below every fast
	// path and above the processors, which produce their work.
	slowPathNice = 10
)

func tuneRuntime(*slog.Logger) {
	debug.SetGCPercent(garbagePercent)
	if fastpath.CanDetach {
		runtime.GOMAXPROCS(runningThreadCount)
	} else {
		runtime.GOMAXPROCS(runningThreadCount + 1) // A locked thread needs a P.
	}
}

// lowerSlowPathPriority lowers the priority of every thread but the detached ones. A
// locked one waits for those threads in the runtime, so they keep theirs.
func lowerSlowPathPriority(fastPathThreadID, heartbeatThreadID int, logger *slog.Logger) {
	priority := scheduling.DescribePolicy(fastPathThreadID)
	if !fastpath.CanDetach {
		logger.Info("fast path started", "thread", "locked", "priority", priority)
		return
	}
	logger.Info("fast path started", "thread", "detached", "priority", priority)
	if err := scheduling.LowerProcessPriority(scheduling.GetRankedNice(slowPathNice), fastPathThreadID, heartbeatThreadID); err != nil {
		logger.Warn("forwarding may be delayed on saturated CPUs", "error", err)
	}
}
