package jobs

import (
	"regexp"
	"strings"
)

const maxExcerptLineCount, maxExcerptLineLength = 3, 260

// causePattern matches a violated verdict with its first evidence, the end of a scenario, a failed Go test with the
// message before or after it, a panic and a failed seed.
var causePattern = regexp.MustCompile(
	`(?m)^(\S+ +VIOLATED.*\n.*|FAIL \S+: .*|.*_test\.go:\d+: .*\n *--- FAIL.*|\s*--- FAIL.*\n.*|panic: .*|seed \d+.*)$`)

// getExcerpt returns a few lines of a failed job's output that name the cause, or else its last lines.
func getExcerpt(output []byte) string {
	lines := causePattern.FindAllString(string(output), maxExcerptLineCount)
	if len(lines) == 0 {
		lines = strings.Split(strings.TrimSpace(string(output)), "\n")
		lines = lines[max(0, len(lines)-maxExcerptLineCount):]
	}
	var excerpt strings.Builder
	for _, line := range lines {
		characters := []rune(strings.Join(strings.Fields(line), " "))
		if excess := len(characters) - maxExcerptLineLength; excess > 0 { // Evidence ends with the measured stalls.
			characters = append(append(characters[:maxExcerptLineLength*2/3], '…'), characters[maxExcerptLineLength*2/3+excess+1:]...)
		}
		excerpt.WriteString("\n    " + string(characters))
	}
	return excerpt.String()
}
