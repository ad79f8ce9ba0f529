package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
)

const absentValue = "-"

func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print JSON")
}

func isJSONRequested(command *cobra.Command) bool {
	isRequested, _ := command.Flags().GetBool("json") // False for a command without the flag.
	return isRequested
}

// printResult prints result as JSON with --json, and otherwise through printText.
func printResult[Result any](command *cobra.Command, result Result, printText func(*textOutput, Result)) error {
	if isJSONRequested(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	buffer := bufio.NewWriter(command.OutOrStdout())
	output := &textOutput{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), buffer}
	printText(output, result)
	return cmp.Or(output.writer.Flush(), buffer.Flush())
}

// textOutput aligns the columns of consecutive rows and fields.
type textOutput struct {
	writer *tabwriter.Writer
	// unaligned is the destination of writer. It keeps the first error.
	unaligned *bufio.Writer
}

func (o *textOutput) printLine(format string, arguments ...any) {
	fmt.Fprintf(o.writer, format+"\n", arguments...)
}

func (o *textOutput) printRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	o.printLine("%s", strings.Join(texts, "\t"))
}

// printField omits a field without a value.
func (o *textOutput) printField(name, value string) {
	if value != "" {
		o.printRow(name+":", value)
	}
}

func chooseText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func formatAddress(address netip.Addr, ifInvalid string) string {
	return chooseText(address.IsValid(), address.String(), ifInvalid)
}

// formatAddresses lists the first addresses and counts the others.
func formatAddresses(addresses []netip.Addr) string {
	const maximumListedCount = 8
	listed := addresses[:min(len(addresses), maximumListedCount)]
	rest := fmt.Sprintf(" and %d more (--json lists all)", len(addresses)-len(listed))
	return strings.Trim(fmt.Sprint(listed), "[]") + chooseText(len(listed) < len(addresses), rest, "")
}

func formatTimestamp(timestamp time.Time) string {
	return chooseText(timestamp.IsZero(), absentValue, timestamp.Local().Format(time.DateTime))
}

// formatUptime returns the time since start as "01:02:03" or "4d05h06m".
func formatUptime(start time.Time) string {
	if start.IsZero() {
		return "never"
	}
	seconds := max(0, int(time.Since(start).Seconds()))
	if days := seconds / 86400; days > 0 {
		return fmt.Sprintf("%dd%02dh%02dm", days, seconds/3600%24, seconds/60%60)
	}
	return fmt.Sprintf("%02d:%02d:%02d", seconds/3600, seconds/60%60, seconds%60)
}

func formatTimeLeft(deadline time.Time) string {
	return max(0, time.Until(deadline)).Round(time.Second).String()
}
