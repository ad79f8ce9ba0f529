package cli

import (
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"nsfr/internal/wire/mrt"
)

func newMRTCommand() *cobra.Command {
	return newCommandGroup("mrt", "Write and inspect MRT routing dumps", newMRTDumpCommand(), newMRTInfoCommand())
}

func newMRTInfoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "info FILE",
		Short: "Count the contents of a RIB or update dump (plain, gzip or bzip2)",
		Args:  acceptArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			summary, err := mrt.ReadFile(arguments[0], func(*mrt.Entry) error { return command.Context().Err() })
			if err != nil && summary.RecordCount == 0 {
				return err
			}
			return cmp.Or(printResult(command, summary, printMRTSummary), err) // A damaged file shows the counts up to the damage.
		},
	}
	addJSONFlag(command)
	return command
}

func printMRTSummary(output *textOutput, summary mrt.Summary) {
	output.printRow("Records:", summary.RecordCount)
	output.printRow("RIB routes:", summary.RouteCount)
	output.printRow("IPv4 prefixes:", summary.IPv4PrefixCount)
	output.printRow("IPv6 prefixes:", summary.IPv6PrefixCount)
	output.printRow("Announcements:", summary.AnnouncementCount)
	output.printRow("Withdrawals:", summary.WithdrawalCount)
	output.printRow("State changes:", summary.StateChangeCount)
	for _, note := range slices.Sorted(maps.Keys(summary.Notes)) {
		output.printLine("Note: %s: %d", note, summary.Notes[note])
	}
}

type dumpResult struct {
	File      string `json:"file"`
	ByteCount int64  `json:"byte_count"`
}

func newMRTDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "dump FILE",
		Short:   "Save the RIB as TABLE_DUMP_V2, with gzip if FILE ends in .gz",
		Example: "  nsfr mrt dump rib.mrt.gz\n  nsfr mrt dump - --best | bgpdump -m -",
		Args:    acceptArguments(1, 1),
	}
	filter := addRouteFilterFlags(command)
	return newClientCommand(command, func(_ context.Context, call invocation) error {
		dump, err := call.client.OpenMRTDump(command.Context(), *filter)
		if err != nil {
			return err
		}
		defer dump.Close()
		result := dumpResult{File: call.arguments[0]}
		if result.File == "-" {
			_, err = io.Copy(command.OutOrStdout(), dump)
			return err
		}
		if result.ByteCount, err = saveDump(result.File, dump); err != nil {
			return err
		}
		return printResult(command, result, func(output *textOutput, result dumpResult) {
			output.printLine("Wrote %d bytes of MRT records to %s", result.ByteCount, result.File)
		})
	})
}

func saveDump(path string, dump io.Reader) (byteCount int64, err error) {
	if filepath.Ext(path) == ".bz2" {
		return 0, fmt.Errorf(`%s would not be bzip2: use ".gz", or pipe "-" through bzip2`, path)
	}
	err = replaceOutputFile(path, func(file io.Writer) (err error) {
		if filepath.Ext(path) != ".gz" {
			byteCount, err = io.Copy(file, dump)
			return err
		}
		compressor := gzip.NewWriter(file)
		byteCount, err = io.Copy(compressor, dump)
		return cmp.Or(err, compressor.Close())
	})
	return byteCount, err
}
