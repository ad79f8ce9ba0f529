//go:build blackbox

package router

import (
	"os"
	"path/filepath"
	"regexp"
)

var failurePattern = regexp.MustCompile(`panic|fatal error|DATA RACE`)

// reportPanics fails the test for each log file that has a panic or a data race.
func (r *router) reportPanics() {
	r.t.Helper()
	paths, _ := filepath.Glob(r.getStatePath("*", "log*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if match := failurePattern.FindIndex(text); match != nil {
			r.t.Errorf("%s logged:\n%s", filepath.Base(filepath.Dir(path)), text[match[0]:min(len(text), match[0]+2500)])
		}
	}
}

var warningPattern = regexp.MustCompile(`(?m)^.*"level":"(WARN|ERROR)".*$`)

// logWarnings copies the first maxCount warnings of each process to the test's log.
func (r *router) logWarnings(maxCount int) {
	paths, _ := filepath.Glob(r.getStatePath("*", "log*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for _, line := range warningPattern.FindAll(text, maxCount) {
			r.t.Logf("%.400s", line)
		}
	}
}
