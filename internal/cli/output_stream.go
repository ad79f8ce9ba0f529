package cli

import (
	"bufio"
	"fmt"
	"runtime/debug"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

// streamGarbagePercent is GOGC. A stream retains nothing, so the default would
// collect after every 4 MiB.
const streamGarbagePercent = 800

// printStream prints each item that walk yields as it arrives: as one line of
// JSON with --json, and otherwise through appendText, below header.
func printStream[Item any](command *cobra.Command, header []byte, appendText func([]byte, Item) []byte, walk func(visit func(Item) error) error) error {
	debug.SetGCPercent(streamGarbagePercent)
	buffer := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	encodeLine := api.NewLineEncoder(buffer)
	visit := func(item Item) error { return encodeLine(item) }
	if !isJSONRequested(command) {
		fmt.Fprintf(buffer, "%s", header)
		visit = func(item Item) error {
			_, err := buffer.Write(appendText(buffer.AvailableBuffer(), item))
			return err
		}
	}
	if err := walk(visit); err != nil {
		return err
	}
	return buffer.Flush()
}

// columnWidths lays out a streamed table, which cannot wait for its widest cell.
// A negative width aligns to the right.
type columnWidths []int

func (widths columnWidths) appendRow(text []byte, cells ...string) []byte {
	for index, cell := range cells {
		length := utf8.RuneCountInString(cell)
		text = append(appendSpaces(text, -widths[index]-length), cell...)
		text = append(appendSpaces(text, widths[index]-length), ' ')
	}
	return append(text[:len(text)-1], '\n')
}

func appendSpaces(text []byte, count int) []byte {
	for range count {
		text = append(text, ' ')
	}
	return text
}
