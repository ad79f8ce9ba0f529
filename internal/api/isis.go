package api

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// ISISAdjacency is the IS-IS state of one port, as its card knows it.
type ISISAdjacency struct {
	Port string `json:"port"`
	Card int    `json:"card"`
	// State is "Down", "Initializing" or "Up". It began at Since, for Reason.
	State  string    `json:"state"`
	Since  time.Time `json:"since,omitzero"`
	Reason string    `json:"reason"`
	// SystemID is that of the neighbor, and empty while State is "Down".
	SystemID string `json:"system_id"`
	Metric   uint32 `json:"metric"`
	// AwaitsBFD keeps the adjacency out of the topology. HeldDown gives it the highest usable metric.
	AwaitsBFD       bool    `json:"awaits_bfd"`
	HeldDown        bool    `json:"held_down"`
	HoldSecondsLeft float64 `json:"hold_seconds_left"`
	// UpCount counts the transitions to "Up" since the card started.
	UpCount uint64 `json:"up_count"`
	// DropCounts counts the PDUs that the card has discarded, by cause. LastDrop explains the latest hello among them.
	DropCounts map[string]uint64 `json:"drop_counts"`
	LastDrop   string            `json:"last_drop"`
}

// ISISDatabase is the link-state database. Its counts are those of LSPs in the current epoch.
type ISISDatabase struct {
	SystemID string `json:"system_id"`
	// OverloadReason is "", "configured", "startup" or "database full".
	OverloadReason     string `json:"overload_reason"`
	ReceivedCount      uint64 `json:"received_count"`
	SentCount          uint64 `json:"sent_count"`
	RetransmittedCount uint64 `json:"retransmitted_count"`
	OriginatedCount    uint64 `json:"originated_count"`
	// SupersededCount counts own LSPs that arrived in a newer version. It keeps growing if another router has the same system ID.
	SupersededCount uint64 `json:"superseded_count"`
	// UpCircuitCount counts the links whose adjacency is up. It is nil if the processor does not say.
	UpCircuitCount *int `json:"up_circuit_count,omitempty"`
	// DropCounts counts the LSPs and SNPs that the processor has discarded, by cause.
	DropCounts map[string]uint64 `json:"drop_counts"`
	LSPs       []LSP             `json:"lsps"`
}

// LSP is one fragment of a router's link-state PDUs.
type LSP struct {
	ID       string `json:"id"`
	Hostname string `json:"hostname"`
	Sequence uint32 `json:"sequence"`
	Checksum uint16 `json:"checksum"`
	// LifetimeSeconds is 0 for a purge.
	LifetimeSeconds int           `json:"lifetime_seconds"`
	Overload        bool          `json:"overload"`
	Neighbors       []LSPNeighbor `json:"neighbors"`
	Prefixes        []LSPPrefix   `json:"prefixes"`
}

// LSPNeighbor is a link that an LSP advertises.
type LSPNeighbor struct {
	ID       string `json:"id"`
	Hostname string `json:"hostname"`
	Metric   uint32 `json:"metric"`
}

// LSPPrefix is a prefix that an LSP advertises.
type LSPPrefix struct {
	Prefix netip.Prefix `json:"prefix"`
	Metric uint32       `json:"metric"`
}

// ISISRoute is a destination of IS-IS.
type ISISRoute struct {
	Prefix netip.Prefix     `json:"prefix"`
	Metric uint32           `json:"metric"`
	Paths  []ForwardingPath `json:"paths"`
}

// ForwardingPath is one of the equal-cost ports toward a destination of IS-IS, with its loop-free alternate or "".
type ForwardingPath struct {
	Port   string `json:"port"`
	Backup string `json:"backup"`
}

// DescribeNextHop replaces the port IDs in hop with portNames.
func DescribeNextHop(hop fib.NextHop, portNames map[route.PortID]string) ISISRoute {
	described := ISISRoute{Prefix: hop.Prefix, Metric: hop.Cost}
	for _, path := range hop.Paths {
		described.Paths = append(described.Paths, ForwardingPath{Port: portNames[path.Port], Backup: portNames[path.Backup]})
	}
	return described
}

// RecursivePortPrefix and a prefix stand for a port name if a route leads to that destination of IS-IS.
const RecursivePortPrefix = "isis:"

// GetISISDatabase returns the link-state database, ordered by LSP ID.
func (c *Client) GetISISDatabase(ctx context.Context) (ISISDatabase, error) {
	return queryActive[ISISDatabase](ctx, c, "/v1/isis/database")
}

// GetOwnLSPs is GetISISDatabase without the LSPs of other routers, so its size does not grow with the network.
func (c *Client) GetOwnLSPs(ctx context.Context) (ISISDatabase, error) {
	return queryActive[ISISDatabase](ctx, c, "/v1/isis/database/own")
}

func (h *processorHandler) getOwnLSPs(ctx context.Context) (ISISDatabase, error) {
	database, err := h.backend.GetISISDatabase(ctx)
	database.LSPs = slices.DeleteFunc(database.LSPs, func(lsp LSP) bool { return !strings.HasPrefix(lsp.ID, database.SystemID) })
	return database, err
}

// ListISISRoutes returns the routes of IS-IS, ordered by prefix.
func (c *Client) ListISISRoutes(ctx context.Context) ([]ISISRoute, error) {
	return queryActive[[]ISISRoute](ctx, c, "/v1/isis/routes")
}
