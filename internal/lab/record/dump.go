package record

import (
	"net/netip"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// DiscardPort is the Port of an Entry that drops packets.
const DiscardPort = "(discard)"

// Dump is the sampled state of one router: the tables of its cards, its Adj-RIBs-In
// and the routes that its emulated neighbors hold. Position n of the sample is prefix
// index Offset+n*Stride. Offset is drawn anew for each dump of a router.
type Dump struct {
	Router string `json:"router"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// SettleTime, unless 0, replaces the 5 s that P3 allows by a stricter limit.
	SettleTime time.Duration `json:"settle_time,omitempty"`
	// AtDeadline marks a dump of the cards alone, taken when the limit of P3 had passed.
	AtDeadline bool `json:"at_deadline,omitempty"`
	// HasBackups is false in records before version 3, whose entries lack Backup.
	HasBackups bool   `json:"has_backups,omitempty"`
	Offset     uint32 `json:"offset,omitempty"`
	Stride     uint32 `json:"stride"`
	// Entries lists the distinct FIB entries. An EntryCode indexes it, and
	// entry 0 means no route.
	Entries []Entry `json:"entries"`
	// Codes is the sample of the first card. It is nil if no card answered.
	Codes     []EntryCode     `json:"codes"`
	Cards     []CardTable     `json:"cards"`
	Neighbors []NeighborTable `json:"neighbors,omitempty"`
	AdjRIBsIn []AdjRIBIn      `json:"adj_ribs_in,omitempty"`
	// Resolutions lists the distinct tables of recursive next hops. It is empty without IS-IS, and before version 4.
	Resolutions []ResolutionTable `json:"resolutions,omitempty"`
}

// EntryCode is an index into Dump.Entries.
type EntryCode uint32

// ResolutionTable holds the recursive next hops that have a path, by their destination in the IGP.
type ResolutionTable map[netip.Prefix]Resolution

// Resolution is the route of a recursive next hop.
type Resolution struct {
	Cost uint32 `json:"cost"`
	// Paths are of equal cost, and ordered by port.
	Paths []api.ForwardingPath `json:"paths"`
}

// GetRecursivePort returns the Port of an Entry that follows the IGP's route to prefix.
func GetRecursivePort(prefix netip.Prefix) string { return api.RecursivePortPrefix + prefix.String() }

// Entry is a FIB entry with its IDs resolved to port names or to results of GetRecursivePort.
type Entry struct {
	Port   string `json:"port,omitempty"`
	Backup string `json:"backup,omitempty"`
	// Source is the neighbor that announced the route. It is invalid for a local route.
	Source netip.Addr `json:"source,omitzero"`
	Stale  bool       `json:"stale,omitempty"`
}

// CardTable is the table of one card.
type CardTable struct {
	Slot     int          `json:"slot"`
	Position fib.Position `json:"position"`
	// Digest, RouteCount and StaleCount cover the whole table.
	Digest     uint32 `json:"digest"`
	RouteCount int    `json:"route_count"`
	StaleCount int    `json:"stale_count,omitempty"`
	// ResolutionIndex selects the card's table in Dump.Resolutions.
	ResolutionIndex int `json:"resolution_index,omitempty"`
	// Differences holds the sample positions at which the card differs from Dump.Codes.
	Differences map[uint32]EntryCode `json:"differences,omitempty"`
	// Foreign holds the routes whose prefix is outside the workload.
	Foreign map[netip.Prefix]EntryCode `json:"foreign,omitempty"`
}

// AdjRIBIn holds the paths that the active processor has from one session.
type AdjRIBIn struct {
	Port string `json:"port"`
	// PathCounts covers the whole table, rejected paths included.
	PathCounts [route.FamilyCount]int `json:"path_counts"`
	// Digests has, for each sample position, the GetPathDigest of the accepted
	// path or 0. It is nil for the sessions that the dump did not select.
	Digests []workload.Digest `json:"digests,omitempty"`
}

// GetPathDigest returns the nonzero value that stands for attributes with digest.
func GetPathDigest(digest workload.Digest) workload.Digest { return max(digest, 1) }

// NeighborTable holds the routes that an emulated neighbor received from its router.
type NeighborTable struct {
	// Neighbor is a topology.Neighbor.Index.
	Neighbor          int   `json:"neighbor"`
	WrongNextHopCount int64 `json:"wrong_next_hop_count,omitempty"`
	// Held has one bit for each sample position.
	Held []byte `json:"held"`
	// Digests[n] belongs to prefix index n*DigestStride+DigestOffset, and is 0 if that route is not held.
	Digests      []workload.Digest                `json:"digests"`
	DigestStride uint32                           `json:"digest_stride"`
	DigestOffset uint32                           `json:"digest_offset,omitempty"`
	Foreign      map[netip.Prefix]workload.Digest `json:"foreign,omitempty"`
}

// Holds reports whether the neighbor holds the route at a sample position.
func (t *NeighborTable) Holds(position uint32) bool {
	return t.Held[position/8]>>(position%8)&1 != 0
}
