package cli

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func addLogLevelFlag(command *cobra.Command) *slog.Level {
	level := new(slog.Level)
	command.Flags().TextVar(level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return level
}

// newLogger writes text if standard error is a terminal, and otherwise JSON lines.
func newLogger(writer io.Writer, processName string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewJSONHandler(writer, options)
	if _, err := unix.IoctlGetTermios(unix.Stderr, unix.TCGETS); err == nil {
		handler = slog.NewTextHandler(writer, options)
	}
	return slog.New(handler).With("process", processName)
}
