package workload

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
)

// The names that a header may give to the columns, most specific first, in lower case and without separators.
var (
	prefixColumnNames = []string{"prefix", "ipprefix", "cidr", "network", "address", "ipaddress"}
	lengthColumnNames = []string{"length", "prefixlength", "prefixlen", "masklength", "masklen"}
	nameSeparators    = strings.NewReplacer(" ", "", "_", "", "-", "")
)

// columnLayout is what the header of a prefix file says about its lines.
type columnLayout struct {
	// separator is ' ' for any white space.
	separator rune
	// lengthIndex counts only in a line whose prefix has no length.
	prefixIndex, lengthIndex int
}

// parseHeader returns nil unless line names a prefix column.
func parseHeader(line string) *columnLayout {
	layout := &columnLayout{separator: ' '}
	if index := strings.IndexAny(strings.TrimSpace(line), ",;\t"); index >= 0 {
		layout.separator = rune(strings.TrimSpace(line)[index])
	}
	names, _ := layout.splitCells(strings.ToLower(line)) // A malformed line has no names.
	for index, name := range names {
		names[index] = nameSeparators.Replace(name)
	}
	if layout.prefixIndex = findColumn(names, prefixColumnNames); layout.prefixIndex < 0 {
		return nil
	}
	if layout.lengthIndex = findColumn(names, lengthColumnNames); layout.lengthIndex < 0 {
		layout.lengthIndex = layout.prefixIndex + 1
	}
	return layout
}

func findColumn(names, candidates []string) int {
	for _, candidate := range candidates {
		if index := slices.Index(names, candidate); index >= 0 {
			return index
		}
	}
	return -1
}

// isDefault reports whether the lines are those of a file without a header.
func (l *columnLayout) isDefault() bool {
	return l.prefixIndex == 0 && l.lengthIndex == 1
}

func (l *columnLayout) splitCells(line string) ([]string, error) {
	if l.separator == ' ' {
		return strings.Fields(strings.ReplaceAll(line, `"`, "")), nil
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes, reader.TrimLeadingSpace = l.separator, true, l.separator != '\t'
	cells, err := reader.Read()
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	return cells, err
}

// selectColumns returns the prefix and the length column of line, or nothing for a blank line or a comment.
func (l *columnLayout) selectColumns(line string) ([]string, error) {
	// With semicolons as separators, a line that starts with one has an empty first cell.
	if text := strings.TrimSpace(line); strings.Trim(text, ",; \t\"") == "" || text[0] == '#' || text[0] == ';' && l.separator != ';' {
		return nil, nil
	}
	cells, err := l.splitCells(line)
	switch {
	case err != nil:
		return nil, err
	case len(cells) <= l.prefixIndex:
		return nil, fmt.Errorf("the line ends before column %d, which has the prefix", l.prefixIndex+1)
	case len(cells) <= l.lengthIndex:
		return []string{cells[l.prefixIndex]}, nil
	}
	return []string{cells[l.prefixIndex], cells[l.lengthIndex]}, nil
}
