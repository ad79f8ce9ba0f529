package config

import "net/netip"

// Diff is the effect of replacing one config with another.
type Diff struct {
	Changes []Change `json:"changes"`
	Resets  []Reset  `json:"resets"`
}

// Change is one setting that differs. Before or After is empty where it is absent.
type Change struct {
	Path   string `json:"path"`
	Before string `json:"before"`
	After  string `json:"after"`
}

// Reset names a session that a change of config takes down.
type Reset struct {
	Neighbor netip.Addr `json:"neighbor"`
	Reason   string     `json:"reason"`
}
