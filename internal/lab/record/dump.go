package record

import (
	"net/netip"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/workload"
)

// DiscardPort is the Port of an Entry that drops packets.
const DiscardPort = "(discard)"

// Dump is the sampled state of one router: the tables of its cards and the
// routes that its emulated neighbors hold. Position n of the sample is prefix
// index Offset+n*Stride. Offset is drawn anew for each dump of a router.
type Dump struct {
	Router string `json:"router"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// SettleTime, unless 0, replaces the 5 s that P3 allows by a stricter limit.
	SettleTime time.Duration `json:"settle_time,omitempty"`
	Offset     uint32        `json:"offset,omitempty"`
	Stride     uint32        `json:"stride"`
	// Entries lists the distinct FIB entries. An EntryCode indexes it, and
	// entry 0 means no route.
	Entries []Entry `json:"entries"`
	// Codes is the sample of the first card. It is nil if no card answered.
	Codes     []EntryCode     `json:"codes"`
	Cards     []CardTable     `json:"cards"`
	Neighbors []NeighborTable `json:"neighbors,omitempty"`
}

// EntryCode is an index into Dump.Entries.
type EntryCode uint16

// Entry is a FIB entry with its IDs resolved.
type Entry struct {
	Port string `json:"port,omitempty"`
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
	// Differences holds the sample positions at which the card differs from Dump.Codes.
	Differences map[uint32]EntryCode `json:"differences,omitempty"`
	// Foreign holds the routes whose prefix is outside the workload.
	Foreign map[netip.Prefix]EntryCode `json:"foreign,omitempty"`
}

// NeighborTable holds the routes that an emulated neighbor received from its router.
type NeighborTable struct {
	// Neighbor is a topology.Neighbor.Index.
	Neighbor          int   `json:"neighbor"`
	WrongNextHopCount int64 `json:"wrong_next_hop_count,omitempty"`
	// Held has one bit for each sample position.
	Held []byte `json:"held"`
	// Digests[n] belongs to prefix index n*DigestStride, and is 0 if that route is not held.
	Digests      []workload.Digest                `json:"digests"`
	DigestStride uint32                           `json:"digest_stride"`
	Foreign      map[netip.Prefix]workload.Digest `json:"foreign,omitempty"`
}

// Holds reports whether the neighbor holds the route at a sample position.
func (t *NeighborTable) Holds(position uint32) bool {
	return t.Held[position/8]>>(position%8)&1 != 0
}
