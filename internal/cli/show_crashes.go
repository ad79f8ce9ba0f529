package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api/support"
	"nsfr/internal/platform/crashreport"
)

func newShowCrashesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "crashes [N]",
		Short: "List the deaths of processes, or show the last N with their stacks",
		Args:  acceptArguments(0, 1),
	}
	var count int
	return newQueryCommand(command, func(ctx context.Context, call invocation) (reports []crashreport.Report, err error) {
		if len(call.arguments) > 0 {
			if count, err = strconv.Atoi(call.arguments[0]); err != nil || count < 1 {
				return nil, fmt.Errorf("the count %q is not a positive number", call.arguments[0])
			}
		}
		reports, err = call.client.ListCrashes(ctx)
		if count > 0 {
			reports = reports[:min(count, len(reports))]
		}
		return append([]crashreport.Report{}, reports...), err
	}, func(output *textOutput, reports []crashreport.Report) {
		switch {
		case len(reports) == 0:
			output.printLine("No crashes")
		case count == 0:
			printCrashTable(output, reports)
		default:
			for index, report := range reports {
				output.printLine("%sCrash %d", chooseText(index > 0, "\n", ""), index+1)
				printCrash(output, report)
			}
		}
	})
}

func describeEffect(report crashreport.Report) string {
	if report.Effect == nil {
		return "not recorded yet"
	}
	return report.Effect.Summary
}

func printCrashTable(output *textOutput, reports []crashreport.Report) {
	const maximumDetailLength = 48
	output.printRow("N", "Time", "Process", "Version", "Cause", "Effect on neighbors")
	for index, report := range reports {
		detail := []rune(strings.Join(strings.Fields(report.Detail), " "))
		if len(detail) > maximumDetailLength {
			detail = append(detail[:maximumDetailLength], []rune("...")...)
		}
		output.printRow(index+1, formatTimestamp(report.Time), report.Process, cmp.Or(report.Version, absentValue),
			fmt.Sprintf("%s (%s)", report.Cause, string(detail)), describeEffect(report))
	}
	output.printLine("\n`nsfr show crashes N` prints the last N with their stacks.")
}

func printCrash(output *textOutput, report crashreport.Report) {
	output.printField("Time", formatTimestamp(report.Time))
	output.printField("Process", fmt.Sprintf("%s, pid %d", report.Process, report.PID))
	if !report.StartedAt.IsZero() {
		output.printField("Uptime", report.Time.Sub(report.StartedAt).Round(time.Second).String())
	}
	output.printField("Version", report.Version)
	output.printField("Cause", fmt.Sprintf("%s (%s)", report.Cause, report.Detail))
	output.printField("Effect", describeEffect(report))
	if effect := report.Effect; effect != nil {
		output.printField("  Restarted", formatAddresses(effect.RestartedSessions))
		output.printField("  Reset", formatAddresses(effect.ResetSessions))
	}
	if report.Stack == "" {
		output.printField("Stack", "none")
		return
	}
	output.printLine("Stack:")
	_ = output.writer.Flush()                    // printResult reports the error.
	fmt.Fprintln(output.unaligned, report.Stack) // Alignment would expand its tabs.
}

func newSupportBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "support-bundle FILE",
		Short:             "Write the router's state, logs and crash reports to one archive, without secrets",
		Example:           "  nsfr support-bundle edge-1.tar.gz",
		Args:              acceptArguments(1, 1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}
	return newClientCommand(command, func(_ context.Context, call invocation) error {
		var result support.Result
		write := func(file io.Writer) (err error) {
			result, err = support.WriteBundle(command.Context(), call.client, file)
			return err
		}
		path := call.arguments[0]
		if path == "-" {
			return write(command.OutOrStdout())
		} else if err := replaceOutputFile(path, write); err != nil {
			return err
		}
		return printResult(command, result, func(output *textOutput, result support.Result) {
			output.printLine("Wrote %d files to %s", result.FileCount, path)
			if len(result.Missing) > 0 {
				output.printLine("%d could not be read, as its missing.txt explains, such as %s", len(result.Missing), result.Missing[0])
			}
		})
	})
}
