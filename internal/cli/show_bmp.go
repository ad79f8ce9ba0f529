package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

func newShowBMPCommand() *cobra.Command {
	command := &cobra.Command{Use: "bmp", Short: "Show the BMP stations"}
	return newQueryCommand(command, func(ctx context.Context, call invocation) ([]api.BMPStation, error) {
		return call.client.ListBMPStations(ctx)
	}, func(output *textOutput, stations []api.BMPStation) {
		if len(stations) == 0 {
			output.printLine("No station is configured")
			return
		}
		output.printRow("Station", "Monitor", "State", "Up/Down", "Peers", "Pending routes", "Bytes sent", "Last error")
		for _, station := range stations {
			output.printRow(station.Address, strings.Trim(fmt.Sprint(station.Monitor), "[]"), station.State, formatUptime(station.Since),
				station.PeerCount, station.PendingCount, station.SentBytes, cmp.Or(station.LastError, absentValue))
		}
	})
}
