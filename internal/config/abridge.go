package config

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/platform/yamlfile"
)

// The YAML library needs microseconds and hundreds of bytes for each list item, and nearly all of a large config is prefix
// ranges. So each run of them is cut from the text and parsed directly, and the library gets one marker in its place.
//
// The scanner does not know YAML. The result counts only if the library finds every marker as an item of a prefix list, and
// only if nothing else is wrong. Otherwise the whole text is parsed, which also gives each error its line.

const (
	minRunLength = 4
	// minAbridgedSize is the size from which a text is worth a scan.
	minAbridgedSize = 16 << 10
	// markerStemSize is the number of random bytes in a marker's address. The others are the index of its run.
	markerStemSize = 12
)

// listRun is a sequence of list items.
type listRun struct {
	ranges PrefixList
	// text is the source from the first item to the last, with the commas, or the line breaks and dashes, between them.
	text string
}

// abridgedText is a config in which a quoted host route stands for each of runs.
type abridgedText struct {
	text []byte
	runs []listRun
	// stem starts the address of each marker, and stemText its text.
	stem     [markerStemSize]byte
	stemText []byte
}

// newAbridgedText returns text without any run.
func newAbridgedText(text []byte) *abridgedText {
	a := &abridgedText{text: text, stemText: []byte{'"'}}
	rand.Read(a.stem[:])
	for group := range slices.Chunk(a.stem[:], 2) {
		a.stemText = fmt.Appendf(a.stemText, "%x:", group)
	}
	return a
}

// addRun returns the quoted marker of run.
func (a *abridgedText) addRun(run listRun) []byte {
	index := len(a.runs)
	a.runs = append(a.runs, run)
	return fmt.Appendf(slices.Clip(a.stemText), `%04x:%04x/128"`, index>>16, index&0xffff)
}

// abridgeText returns nil if text is short or has too few runs.
func abridgeText(text []byte) *abridgedText {
	if len(text) < minAbridgedSize || len(text) > yamlfile.MaximumSize {
		return nil
	}
	a, copiedSize, source := newAbridgedText(nil), 0, string(text)
	// All runs share one array, which never grows.
	available := make(PrefixList, 0, min(bytes.Count(text, []byte("/")), yamlfile.MaximumEntryCount))
	for position := 0; ; {
		offset := bytes.IndexAny(text[position:], "\n[,")
		if offset < 0 {
			break
		}
		position += offset
		ranges, start, end := scanRun(source, position, available)
		if len(ranges) < minRunLength {
			position++
			continue
		}
		a.text = append(append(a.text, text[copiedSize:start]...), a.addRun(listRun{slices.Clip(ranges), source[start:end]})...)
		position, copiedSize, available = end, end, ranges[len(ranges):]
	}
	a.text = append(a.text, text[copiedSize:]...)
	if len(a.text) > len(text)*3/4 || !a.areMarkersListItems() {
		return nil
	}
	return a
}

func (a *abridgedText) areMarkersListItems() bool {
	document, err := yamlfile.Parse("", a.text)
	if err != nil {
		return false
	}
	lists, _ := document.Find(path{"prefix_lists"})
	if lists == nil {
		return false
	}
	markerCount := 0
	for _, list := range yamlfile.IterateEntries(lists) {
		for _, item := range list.Content {
			isMarker := item.Style == yaml.DoubleQuotedStyle && bytes.HasPrefix([]byte(item.Value), a.stemText[1:])
			if isMarker && list.Kind == yaml.SequenceNode {
				markerCount++
			}
		}
	}
	return markerCount == len(a.runs)
}

// scanRun appends the items that follow text[position] to the empty list buffer. Those after a line break
// are in block style, and the others in flow style.
func scanRun(text string, position int, buffer PrefixList) (ranges PrefixList, start, end int) {
	ranges = buffer
	isBlock, indentation := text[position] == '\n', 0
	for {
		itemStart := skipSpace(text, position+1, !isBlock)
		if isBlock {
			if !strings.HasPrefix(text[itemStart:], "- ") || len(ranges) > 0 && itemStart-position != indentation {
				return ranges, start, end
			}
			indentation, itemStart = itemStart-position, skipSpace(text, itemStart+1, false)
		}
		parsed, itemEnd := scanItem(text, itemStart, isBlock)
		position = skipSpace(text, itemEnd, !isBlock)
		if strings.HasPrefix(text[position:], "\r\n") {
			position++
		}
		if itemEnd == itemStart || position == len(text) || !isItemEnd(text[position], isBlock) {
			return ranges, start, end
		}
		if len(ranges) == 0 {
			start = itemStart
		}
		ranges, end = append(ranges, parsed), itemEnd
		if text[position] == ']' {
			return ranges, start, end
		}
	}
}

func isItemEnd(character byte, isBlock bool) bool {
	if isBlock {
		return character == '\n'
	}
	return character == ',' || character == ']'
}

func skipSpace(text string, position int, skipsLineBreaks bool) int {
	for position < len(text) && (text[position] == ' ' || skipsLineBreaks && (text[position] == '\n' || text[position] == '\r')) {
		position++
	}
	return position
}

// isRangeCharacter holds for those of a prefix range, none of which has a meaning in YAML there.
var isRangeCharacter = func() (set [256]bool) {
	for _, character := range "0123456789abcdefABCDEF.:/ glGL" {
		set[character] = true
	}
	return set
}()

// scanItem returns start as end unless a prefix range, plain or in quotes, is there.
func scanItem(text string, start int, isBlock bool) (parsed PrefixRange, end int) {
	if start == len(text) || text[start] == ':' && !isBlock {
		return parsed, start
	}
	contentStart, isQuoted := start, text[start] == '"' || text[start] == '\''
	if isQuoted {
		contentStart++
	}
	end = contentStart
	for end < len(text) && isRangeCharacter[text[end]] {
		end++
	}
	content, isUnclosed := text[contentStart:end], isQuoted && (end == len(text) || text[end] != text[start])
	if isUnclosed || !strings.Contains(content, "/") || parsed.parse(content) != nil {
		return parsed, start
	}
	if isQuoted {
		end++
	}
	return parsed, end
}

// expandLists replaces the markers in lists.
func (a *abridgedText) expandLists(lists map[string]PrefixList) {
	for name, list := range lists {
		var parts []PrefixList
		for index := range list {
			parts = append(parts, a.expandRange(list[index:index+1]))
		}
		if len(parts) == 1 {
			lists[name] = slices.Clip(parts[0])
		} else if len(parts) > 1 {
			lists[name] = slices.Concat(parts...)
		}
	}
}

// expandRange takes one range, and returns it unless it is a marker.
func (a *abridgedText) expandRange(single PrefixList) PrefixList {
	address := single[0].Prefix.Addr().As16()
	if [markerStemSize]byte(address[:]) != a.stem {
		return single
	}
	return a.runs[binary.BigEndian.Uint32(address[markerStemSize:])].ranges
}

// expandText replaces the markers in a text that the YAML library has written.
func (a *abridgedText) expandText(text []byte) (expanded []byte) {
	const indexSize, markerEndSize = len("0000:0000"), len(`0000:0000/128"`)
	const typicalItemSize = len("\n    - 198.51.100.0/24 le 24")
	size := len(text)
	for _, run := range a.runs {
		size += typicalItemSize * len(run.ranges)
	}
	expanded = make([]byte, 0, size)
	for {
		before, after, isFound := bytes.Cut(text, a.stemText)
		expanded = append(expanded, before...)
		if !isFound {
			return expanded
		}
		separator, lineStart := []byte(", "), before[max(bytes.LastIndexByte(before, '\n'), 0):]
		if bytes.HasPrefix(lineStart, []byte("\n")) && string(bytes.TrimSpace(lineStart)) == "-" {
			separator = lineStart
		}
		index, _ := strconv.ParseUint(string(bytes.ReplaceAll(after[:indexSize], []byte(":"), nil)), 16, 32) // addRun has written it.
		expanded, text = a.runs[index].appendItems(expanded, separator), after[markerEndSize:]
	}
}

// appendItems keeps the spelling of each item.
func (r *listRun) appendItems(buffer, separator []byte) []byte {
	start := len(buffer)
	appendItem := func(item []byte) {
		if len(buffer) > start {
			buffer = append(buffer, separator...)
		}
		if item[0] == ':' {
			buffer = append(append(append(buffer, '"'), item...), '"')
		} else {
			buffer = append(buffer, item...)
		}
	}
	var formatted []byte
	for index := 0; r.text == "" && index < len(r.ranges); index++ {
		formatted = r.ranges[index].appendText(formatted[:0])
		appendItem(formatted)
	}
	for field := range strings.FieldsFuncSeq(r.text, func(character rune) bool { return character == ',' || character == '\n' }) {
		if item := strings.Trim(field, "- \r"); item != "" {
			appendItem([]byte(item))
		}
	}
	return buffer
}

// getMaxRunSize returns an upper bound of the size that expandText gives the runs.
func (a *abridgedText) getMaxRunSize() (size int) {
	const maxAddedSize = len("\n        - \"\"")
	for _, run := range a.runs {
		size += len(run.text) + maxAddedSize*len(run.ranges)
	}
	return size
}

// rewriteText returns the result of rewrite for text, but runs it on the abridged text if that succeeds.
// rewrite returns its argument itself if it changes nothing, and must not depend on the items of a prefix list.
func rewriteText(text []byte, rewrite func([]byte) ([]byte, error)) ([]byte, error) {
	if a := abridgeText(text); a != nil {
		switch rewritten, err := rewrite(a.text); {
		case err != nil:
		case bytes.Equal(rewritten, a.text):
			return text, nil
		default:
			return a.expandText(rewritten), nil
		}
	}
	return rewrite(text)
}
