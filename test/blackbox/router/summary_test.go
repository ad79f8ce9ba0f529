//go:build blackbox

package router

import (
	"net/netip"
	"strings"
	"time"
)

type bgpSummary struct {
	HasPendingChanges bool `json:"has_pending_changes"`
	Tables            []struct {
		PrefixCount int `json:"prefix_count"`
		PathCount   int `json:"path_count"`
	}
	Neighbors []summaryNeighbor
}

func (r *router) getSummary() bgpSummary {
	r.t.Helper()
	return queryJSON[bgpSummary](r, "show", "bgp", "summary")[0]
}

func (r *router) countPaths() (pathCount int) {
	for _, table := range r.getSummary().Tables {
		pathCount += table.PathCount
	}
	return pathCount
}

func (r *router) waitForPathCount(timeout time.Duration, expected int) {
	r.t.Helper()
	if !pollCondition(timeout, func() bool { return r.countPaths() == expected }) {
		r.t.Fatalf("the RIB has %d paths after %v, expected %d\n%s", r.countPaths(), timeout, expected, r.describeCommand("show", "bgp", "summary"))
	}
}

// waitUntilIdle returns after a second in which the router had no pending change and no receiver got an UPDATE.
func (r *router) waitUntilIdle(receivers ...*speaker) {
	r.t.Helper()
	previousCount, idleSince := -1, time.Now()
	waitUntil(r.t, 2*time.Minute, "an idle router", func() bool {
		updateCount := 0
		for _, s := range receivers {
			updateCount += s.countUpdates()
		}
		if updateCount != previousCount || r.getSummary().HasPendingChanges {
			previousCount, idleSince = updateCount, time.Now()
		}
		return time.Since(idleSince) > time.Second
	})
}

// hasGoroutineIn reports whether the goroutine profile of a process names function.
func (r *router) hasGoroutineIn(processIndex int, function string) bool {
	return strings.Contains(r.readAPI(processIndex, "/debug/pprof/goroutine?debug=1"), function)
}

// readAPI returns the body of a response, or "" after an error.
func (r *router) readAPI(processIndex int, path string) string {
	body, _ := r.requestAPI(processIndex, readinessTimeout, path, nil)
	return string(body)
}

type summaryNeighbor struct {
	Address        netip.Addr
	State          string
	StateReason    string `json:"state_reason"`
	Protected      bool
	Since          time.Time
	FlapCount      int    `json:"flap_count"`
	RestartCount   int    `json:"restart_count"`
	LastError      string `json:"last_error"`
	AttributeBytes int    `json:"attribute_bytes"`
	Families       []summaryFamily
}

type summaryFamily struct {
	Family           string
	ReceivedCount    int     `json:"received_count"`
	AcceptedCount    int     `json:"accepted_count"`
	AdvertisedCount  int     `json:"advertised_count"`
	StaleCount       int     `json:"stale_count"`
	EndOfRIBReceived bool    `json:"end_of_rib_received"`
	EndOfRIBSent     bool    `json:"end_of_rib_sent"`
	StaleSecondsLeft float64 `json:"stale_seconds_left"`
}
