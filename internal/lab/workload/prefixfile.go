package workload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"nsfr/internal/platform/decompress"
	"nsfr/internal/wire/route"
)

// maxPreambleLineCount bounds the search for a header.
const maxPreambleLineCount = 100

// ReadPrefixFile returns the distinct prefixes of a plain, gzip or bzip2 text
// file in address order.
//
// A line starts with "address/length" or "address,length". Columns are
// separated by white space, commas or semicolons, and further ones are ignored.
// So are blank lines and comments that start with '#' or ';'. A header, which
// may follow a title, can name other columns for the prefix and its length.
func ReadPrefixFile(path string) ([]route.Prefix, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("prefix file: %w", err)
	}
	defer file.Close()
	content, err := decompress.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	text := transform.NewReader(content, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	prefixes, lineNumber, err := scanPrefixes(bufio.NewScanner(text))
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	slices.SortFunc(prefixes, route.Prefix.Compare)
	return slices.Compact(prefixes), nil
}

// scanPrefixes returns the prefixes in file order, or the line number of the first error.
func scanPrefixes(scanner *bufio.Scanner) (prefixes []route.Prefix, lineNumber int, err error) {
	var layout *columnLayout
	// titleErr belongs to the first line that is no prefix, and is dropped if a header precedes every prefix.
	var titleErr error
	var titleLineNumber int
	scanner.Split(splitLines)
	for lineNumber = 1; scanner.Scan(); lineNumber++ {
		prefix, isBlank, err := parseLine(scanner.Text(), layout)
		isPreamble := len(prefixes) == 0 && layout == nil && lineNumber <= maxPreambleLineCount
		switch {
		case isBlank:
		case err != nil && isPreamble:
			if layout = parseHeader(scanner.Text()); layout != nil {
				titleErr = nil
			} else if titleErr == nil {
				titleErr, titleLineNumber = err, lineNumber
				if !strings.ContainsAny(scanner.Text(), ".:") {
					titleErr = fmt.Errorf("%w, and no header names a column %q", err, prefixColumnNames[0])
				}
			}
		case titleErr != nil:
			return nil, titleLineNumber, titleErr
		case err != nil:
			// A read error cuts the last line short, and is the real cause.
			return nil, lineNumber, errors.Join(scanner.Err(), err)
		case len(prefixes) == MaxPrefixCount:
			return nil, lineNumber, fmt.Errorf("the file exceeds the limit of %d prefixes", MaxPrefixCount)
		default:
			prefixes = append(prefixes, prefix)
		}
	}
	if titleErr != nil {
		return nil, titleLineNumber, errors.Join(scanner.Err(), titleErr)
	}
	return prefixes, lineNumber, scanner.Err()
}

// parseLine takes a nil layout if the file has no header.
func parseLine(line string, layout *columnLayout) (prefix route.Prefix, isBlank bool, err error) {
	columns := splitColumns(line)
	if layout != nil && !layout.isDefault() {
		columns, err = layout.selectColumns(line)
	}
	if err != nil || len(columns) == 0 {
		return prefix, err == nil, err
	}
	prefix, err = parsePrefixColumns(columns)
	return prefix, false, err
}

// splitLines is bufio.ScanLines, except that a lone CR also ends a line.
func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}

var cellSeparators = strings.NewReplacer(";", ",", "\t", ",", `"`, " ")

func splitColumns(line string) (columns []string) {
	line, _, _ = strings.Cut(strings.TrimSpace(line), "#")
	if strings.HasPrefix(line, ";") {
		return nil
	}
	for cell := range strings.SplitSeq(cellSeparators.Replace(line), ",") {
		fields := strings.Fields(cell)
		if len(fields) == 0 && len(columns) > 0 {
			// An empty length cell must not turn the next cell into the length.
			fields = []string{""}
		}
		columns = append(columns, fields...)
	}
	return columns
}

func parsePrefixColumns(columns []string) (route.Prefix, error) {
	text := columns[0]
	if _, err := netip.ParseAddr(text); err == nil && len(columns) > 1 {
		// Data tools write a column of integers with gaps as floating-point numbers.
		text += "/" + strings.TrimSuffix(columns[1], ".0")
	}
	prefix, err := netip.ParsePrefix(text)
	switch {
	case err != nil || prefix.Addr().Is4In6():
		return route.Prefix{}, fmt.Errorf("%.60q is not a prefix such as 192.0.2.0/24 or 2001:db8::/32", text)
	case prefix != prefix.Masked():
		return route.Prefix{}, fmt.Errorf("prefix %s has host bits set; its network is %s", prefix, prefix.Masked())
	}
	for _, column := range columns[1:] {
		if !strings.Contains(column, "/") {
			continue
		}
		if second, err := netip.ParsePrefix(column); err == nil {
			return route.Prefix{}, fmt.Errorf("the line has a second prefix, %s; put each prefix on its own line", second)
		}
	}
	return route.PrefixFrom(prefix), nil
}
