// Package manual reads the examples from the Markdown pages of the manual. Its tests check that every config and command
// that a page shows is valid and, with the build tag interop, run the tutorial and the runbooks on routers.
//
// A page marks its examples by the language of a fenced code block:
//
//   - "sh" has one command on each line.
//   - "console" has commands after "$ ", each followed by its output. See [MatchOutput].
//   - Any other block whose first line is "# NAME.EXTENSION" or "! NAME.EXTENSION" is a file that the reader saves.
package manual

import (
	"os"
	"regexp"
	"strings"
)

// Kind says what the reader does with an Example.
type Kind int

const (
	// Command is a line that the reader types.
	Command Kind = iota
	// Block is a code block without commands.
	Block
	// Span is code inside a sentence or a table.
	Span
)

// Example is one piece of code on a page.
type Example struct {
	Kind       Kind
	LineNumber int
	Text       string
	// BlockLineNumber is the same for the commands of one block.
	BlockLineNumber int
	// Language and FileName belong to a Block, and may be empty.
	Language, FileName string
	// Output is what a "console" block shows after a Command.
	Output []string
}

var (
	fileNamePattern = regexp.MustCompile(`^[#!] ([\w-]+\.\w+)\n`)
	spanPattern     = regexp.MustCompile("`([^`]+)`")
)

// ReadExamples returns the examples of the page at path, in their order.
func ReadExamples(path string) ([]Example, error) {
	markdown, err := os.ReadFile(path)
	return ParseExamples(string(markdown)), err
}

// ParseExamples returns the examples in markdown, in their order.
func ParseExamples(markdown string) (examples []Example) {
	lines := strings.Split(markdown, "\n")
	for index := 0; index < len(lines); index++ {
		indentation, language, isFence := strings.Cut(lines[index], "```")
		if !isFence || strings.TrimSpace(indentation) != "" {
			for _, match := range spanPattern.FindAllStringSubmatch(lines[index], -1) {
				examples = append(examples, Example{Kind: Span, LineNumber: index + 1, Text: match[1]})
			}
			continue
		}
		firstLineNumber := index + 2
		var body []string
		for index++; index < len(lines) && strings.TrimSpace(lines[index]) != "```"; index++ {
			body = append(body, strings.TrimPrefix(lines[index], indentation))
		}
		examples = append(examples, parseBlock(language, firstLineNumber, body)...)
	}
	return examples
}

func parseBlock(language string, firstLineNumber int, lines []string) (examples []Example) {
	if language != "sh" && language != "console" {
		block := Example{Kind: Block, LineNumber: firstLineNumber, Language: language, Text: strings.Join(lines, "\n") + "\n"}
		if match := fileNamePattern.FindStringSubmatch(block.Text); match != nil {
			block.FileName = match[1]
		}
		return []Example{block}
	}
	for index, line := range lines {
		text, hasPrompt := strings.CutPrefix(line, "$ ")
		switch last := len(examples) - 1; {
		case last >= 0 && strings.HasSuffix(examples[last].Text, `\`):
			examples[last].Text = strings.TrimSuffix(examples[last].Text, `\`) + line
		case hasPrompt || language == "sh" && line != "":
			command := Example{Kind: Command, LineNumber: firstLineNumber + index, BlockLineNumber: firstLineNumber, Text: text}
			examples = append(examples, command)
		case last >= 0 && language == "console":
			examples[last].Output = append(examples[last].Output, line)
		}
	}
	return examples
}

var (
	// timePattern matches a time of day, a date or a duration.
	timePattern    = regexp.MustCompile(`\b(\d+:\d\d:\d\d|\d{4}-\d\d-\d\d|(\d[\d.]*(h|ms|m|s))+)\b`)
	versionPattern = regexp.MustCompile(`^\d+\.\d+\.\d+(\+\w+)?$`)
)

// normalizeOutput removes what differs between two runs: times, versions, the widths of columns and empty lines.
func normalizeOutput(output string) string {
	var result strings.Builder
	for line := range strings.Lines(timePattern.ReplaceAllString(output, "TIME")) {
		fields := strings.Fields(line)
		for index, field := range fields {
			fields[index] = versionPattern.ReplaceAllString(field, "VERSION")
		}
		if len(fields) > 0 {
			result.WriteString(strings.Join(fields, " ") + "\n")
		}
	}
	return result.String()
}

// MatchOutput reports whether output is what a page shows. A line "..." in shown stands for any number of lines, and "..."
// within a line for any text on that line. Times, versions and spacing may differ. If shown is empty, any output matches.
func MatchOutput(shown []string, output string) bool {
	var pattern strings.Builder
	for line := range strings.Lines(normalizeOutput(strings.Join(shown, "\n"))) {
		if line == "...\n" {
			pattern.WriteString(`(.*\n)*`)
		} else {
			pattern.WriteString(strings.ReplaceAll(regexp.QuoteMeta(line), `\.\.\.`, ".*"))
		}
	}
	return len(shown) == 0 || regexp.MustCompile("^"+pattern.String()+"$").MatchString(normalizeOutput(output))
}
