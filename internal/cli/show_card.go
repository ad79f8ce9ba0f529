package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

var fibColumns = columnWidths{24, 24, 24, 0}

func newShowFIBCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fib [ADDRESS|PREFIX]",
		Short: "Show a line card's forwarding entry for a destination, or stream its FIB",
		Long:  "Show a line card's forwarding entry for a destination, or stream its FIB.\nThe card itself answers, so this works with both processors dead.",
		Args:  acceptArguments(0, 1),
	}
	slot := command.Flags().Int("card", 0, "`SLOT` of the line card")
	return newClientCommand(command, func(ctx context.Context, call invocation) error {
		if *slot < 0 || *slot >= call.client.CardCount() {
			return fmt.Errorf("--card %d is not from 0 to %d", *slot, call.client.CardCount()-1)
		}
		header := []string{"Prefix", "Port", "Backup", "Source"}
		if len(call.arguments) == 0 {
			headerRow := fibColumns.appendRow(nil, header...)
			return printStream(call.command, headerRow, appendFIBRow, func(visit func(api.FIBEntry) error) error {
				return call.client.WalkFIB(call.command.Context(), *slot, visit)
			})
		}
		destination, err := api.ParseDestination(call.arguments[0])
		if err != nil {
			return err
		}
		entry, err := call.client.LookupFIB(ctx, *slot, destination)
		if err != nil {
			return err
		}
		return printResult(call.command, entry, func(output *textOutput, entry api.FIBEntry) {
			cells := formatFIBCells(entry)
			output.printLine("%s\n%s", strings.Join(header, "\t"), strings.Join(cells[:], "\t"))
			if entry.Resolution != nil {
				output.printLine("Through %s", formatPaths(entry.Resolution.Paths))
			}
		})
	})
}

func appendFIBRow(text []byte, entry api.FIBEntry) []byte {
	cells := formatFIBCells(entry)
	return fibColumns.appendRow(text, cells[:]...)
}

func formatFIBCells(entry api.FIBEntry) [4]string {
	source := formatAddress(entry.Source, "local") + chooseText(entry.Stale, " (stale)", "")
	return [4]string{entry.Prefix.String(), cmp.Or(entry.Port, absentValue), cmp.Or(entry.Backup, absentValue), source}
}

func queryCards(ctx context.Context, call invocation) ([]api.CardStatus, error) {
	return queryProcesses(ctx, call, call.client.CardCount(), call.client.GetCardStatus)
}

func newShowBFDCommand() *cobra.Command {
	command := &cobra.Command{Use: "bfd", Short: "Show the BFD sessions, read from the line cards"}
	return newQueryCommand(command, func(ctx context.Context, call invocation) ([]api.BFDSession, error) {
		cards, err := queryCards(ctx, call)
		sessions := []api.BFDSession{}
		for _, card := range cards {
			sessions = append(sessions, card.BFDSessions...)
		}
		slices.SortFunc(sessions, func(a, b api.BFDSession) int { return a.Peer.Compare(b.Peer) })
		return sessions, err
	}, printBFDSessions)
}

func printBFDSessions(output *textOutput, sessions []api.BFDSession) {
	output.printRow("Peer", "Port", "Card", "State", "Remote", "Up/Down", "Interval", "Detection", "Remote C bit", "Failures", "Diagnostic")
	for _, session := range sessions {
		output.printRow(session.Peer, session.Port, session.Card, session.State, session.RemoteState, formatUptime(session.Since),
			fmt.Sprintf("%gms", session.TransmitIntervalMs), fmt.Sprintf("%gms", session.DetectionTimeMs),
			chooseText(session.RemoteControlPlaneIndependent, "set", "clear"), session.DownCount, cmp.Or(session.Diagnostic, absentValue))
	}
}

func newShowCardsCommand() *cobra.Command {
	command := &cobra.Command{Use: "cards", Aliases: []string{"ports"}, Short: "Show the state and the packet counters of the line cards and their ports"}
	var cardCount int
	return newQueryCommand(command, func(ctx context.Context, call invocation) ([]api.CardStatus, error) {
		cardCount = call.client.CardCount()
		return queryCards(ctx, call)
	}, func(output *textOutput, cards []api.CardStatus) { printCards(output, cards, cardCount) })
}

func printCards(output *textOutput, cards []api.CardStatus, cardCount int) {
	output.printRow("Card", "State", "Epoch", "Processor", "FIB sequence", "IPv4", "IPv6", "Next expiry", "Drops")
	for slot := range cardCount {
		index := slices.IndexFunc(cards, func(card api.CardStatus) bool { return card.Slot == slot })
		if index < 0 {
			output.printRow(append([]any{slot, stateNotAnswering}, slices.Repeat([]any{absentValue}, 7)...)...)
			continue
		}
		card := cards[index]
		output.printRow(card.Slot, chooseText(card.Ready, "ready", card.Reason), card.Epoch, chooseText(card.ProcessorLive, "live", "lost"),
			card.FIBSequence, card.IPv4PrefixCount, card.IPv6PrefixCount, formatNextExpiry(card.Deadlines), formatDropCounts(card.DropCounts))
	}
	for _, card := range cards {
		if card.SocketBufferBytes < card.RequestedSocketBufferBytes {
			output.printLine("Card %d: socket buffers are capped at %d bytes; raise net.core.rmem_max and net.core.wmem_max to %d",
				card.Slot, card.SocketBufferBytes, card.RequestedSocketBufferBytes)
		}
		if len(card.UnreachableCards) > 0 {
			output.printLine("Card %d: no answer to packets from cards %v", card.Slot, card.UnreachableCards)
		}
	}
	output.printLine("")
	output.printRow("Port", "Card", "State", "Packets in", "Packets out", "Bytes in", "Bytes out", "Reason")
	for _, card := range cards {
		for _, port := range card.Ports {
			output.printRow(port.Name, card.Slot, chooseText(port.Up, "up", "down"), port.ReceivedPacketCount, port.SentPacketCount,
				port.ReceivedBytes, port.SentBytes, cmp.Or(port.Reason, absentValue))
		}
	}
}

func formatNextExpiry(deadlines []api.GraceDeadline) string {
	if len(deadlines) == 0 {
		return absentValue
	}
	return formatTimeLeft(slices.MinFunc(deadlines, func(a, b api.GraceDeadline) int { return a.Deadline.Compare(b.Deadline) }).Deadline)
}

func formatDropCounts(countByCause map[string]uint64) string {
	var texts []string
	for _, cause := range slices.Sorted(maps.Keys(countByCause)) {
		if count := countByCause[cause]; count > 0 {
			texts = append(texts, fmt.Sprintf("%s %d", cause, count))
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "0")
}
