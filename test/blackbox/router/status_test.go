//go:build blackbox

package router

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// activeStatus is the response of /v1/redundancy.
type activeStatus struct {
	redundancyStatus
	Role, Reason   string
	ConfigRevision int                                 `json:"config_revision"`
	Unprotected    []struct{ Neighbor, Reason string } `json:"unprotected_sessions"`
}

// findActive returns the status of the active processor, or the zero value if none answers.
func (r *router) findActive() (status activeStatus) {
	for slot := range processorNames {
		var candidate activeStatus
		output, err := r.requestAPI(slot, time.Second, "/v1/redundancy", nil)
		if err == nil && json.Unmarshal(output, &candidate) == nil && candidate.Role == "active" && candidate.Epoch.Counter > status.Epoch.Counter {
			status = candidate
		}
	}
	return status
}

// listLogLines returns the lines of all process logs that contain any of patterns.
func (r *router) listLogLines(patterns ...string) (lines []string) {
	paths, _ := filepath.Glob(r.getStatePath("*", "log"))
	for _, path := range append(paths, r.getStatePath("log")) {
		text, _ := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			for _, pattern := range patterns {
				if strings.Contains(line, pattern) {
					lines = append(lines, strings.TrimSpace(line))
					break
				}
			}
		}
	}
	return lines
}
