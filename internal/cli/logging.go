package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func addLogLevelFlag(command *cobra.Command) *slog.Level {
	level := new(slog.Level)
	command.Flags().TextVar(level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return level
}

// newLogger writes to standard error: text on a terminal, and otherwise JSON lines.
func newLogger(processName string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewJSONHandler(os.Stderr, options)
	if _, err := unix.IoctlGetTermios(unix.Stderr, unix.TCGETS); err == nil {
		handler = slog.NewTextHandler(os.Stderr, options)
	}
	return slog.New(handler).With("process", processName)
}
