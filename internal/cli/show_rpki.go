package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

func newShowRPKICommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rpki [ADDRESS|PREFIX]",
		Short:   "Show the RPKI caches, or the records that cover a destination",
		Example: "  nsfr show rpki\n  nsfr show rpki 203.0.113.0/24",
		Args:    acceptArguments(0, 1),
	}
	return newClientCommand(command, func(ctx context.Context, call invocation) error {
		if len(call.arguments) == 0 {
			status, err := call.client.GetRPKI(ctx)
			if err != nil {
				return err
			}
			return printResult(call.command, status, printRPKIStatus)
		}
		destination, err := api.ParseDestination(call.arguments[0])
		if err != nil {
			return err
		}
		records, err := call.client.ListRPKIRecords(ctx, destination)
		if err != nil {
			return err
		}
		return printResult(call.command, records, printRPKIRecords)
	})
}

func printRPKIStatus(output *textOutput, status api.RPKIStatus) {
	if len(status.Caches) == 0 {
		output.printLine("No cache is configured, so every route is not-found")
		return
	}
	output.printLine("Records: %d IPv4, %d IPv6\n", status.IPv4RecordCount, status.IPv6RecordCount)
	output.printRow("Cache", "State", "Up/Down", "Records", "Version", "Serial", "Updated", "Expires in")
	for _, cache := range status.Caches {
		formatHeld := func(value any) string { return chooseText(cache.UpdatedAt.IsZero(), absentValue, fmt.Sprint(value)) }
		output.printRow(cache.Address, cache.State, formatUptime(cache.Since), cache.RecordCount, formatHeld(cache.ProtocolVersion),
			formatHeld(cache.Serial), formatTimestamp(cache.UpdatedAt), formatHeld(formatTimeLeft(cache.ExpiresAt)))
	}
	for _, cache := range status.Caches {
		if cache.LastError != "" {
			output.printLine("%s: last error: %s", cache.Address, cache.LastError)
		}
	}
}

func printRPKIRecords(output *textOutput, records []api.RPKIRecord) {
	if len(records) == 0 {
		output.printLine("No record covers it, so its routes are not-found")
		return
	}
	output.printRow("Prefix", "Maximum length", "AS", "Caches")
	for _, record := range records {
		var caches []string
		for _, cache := range record.Caches {
			caches = append(caches, cache.String())
		}
		output.printRow(record.Prefix, record.MaxLength, record.AS, strings.Join(caches, " "))
	}
}
