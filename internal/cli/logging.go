package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/logqueue"
)

// routerNameVariable passes the router's name from the supervisor to the logs of its processes.
const routerNameVariable = "NSFR_ROUTER_NAME"

func addLogLevelFlag(command *cobra.Command) *slog.Level {
	level := new(slog.Level)
	command.Flags().TextVar(level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return level
}

// logFlushTimeout bounds each wait for the log when a process exits.
const logFlushTimeout = 500 * time.Millisecond

// startLogging returns the logger of a router's process, which never blocks. It
// writes text if standard error is a terminal, and otherwise JSON lines. The process
// calls finish with its result before it exits.
func startLogging(destination io.Writer, processName string, level slog.Level) (logger *slog.Logger, finish func(error)) {
	signal.Ignore(syscall.SIGPIPE) // Otherwise a standard error without a reader ends the process.
	queue := logqueue.NewWriter(destination, func(count uint64) { logger.Error("log lines were dropped", "count", count) })
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewJSONHandler(queue, options)
	if _, err := unix.IoctlGetTermios(unix.Stderr, unix.TCGETS); err == nil {
		handler = slog.NewTextHandler(queue, options)
	}
	logger = slog.New(handler).With("process", processName)
	if name := os.Getenv(routerNameVariable); name != "" {
		logger = logger.With("router", name)
	}
	slog.SetDefault(logger)
	return logger, func(err error) {
		queue.Flush(logFlushTimeout)
		if err != nil { // Execute prints it, which may block.
			time.AfterFunc(logFlushTimeout, func() { os.Exit(1) })
		}
	}
}
