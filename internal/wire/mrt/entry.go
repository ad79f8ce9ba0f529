// Package mrt reads and writes routing dumps in the MRT format (RFC 6396, and
// RFC 8050 for ADD-PATH).
//
// The reader flattens TABLE_DUMP, TABLE_DUMP_V2 and BGP4MP records into one
// Entry for each unicast route, with attributes validated by package bgp. It
// never skips data silently: whatever it cannot decode is counted by cause in
// Summary.Notes, and a truncated or corrupt record is an error. The writer
// produces TABLE_DUMP_V2.
package mrt

import (
	"net/netip"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Kind tells what an Entry records.
type Kind uint8

// The kinds of entry. A RIB dump holds only RIBRoute.
const (
	RIBRoute Kind = iota
	Announcement
	Withdrawal
	StateChange
)

// Peer is a neighbor of the collector. Only TABLE_DUMP_V2 has its RouterID.
type Peer struct {
	Address  netip.Addr
	AS       uint32
	RouterID netip.Addr
}

// Entry is one route or event.
type Entry struct {
	Kind   Kind
	Time   time.Time
	Peer   Peer
	Prefix route.Prefix
	// PathID is the ADD-PATH identifier, or 0.
	PathID  uint32
	NextHop netip.Addr
	// Attributes is nil unless Kind is RIBRoute or Announcement.
	Attributes *bgp.Attributes
}

// Summary counts the contents of a dump.
type Summary struct {
	RecordCount int `json:"record_count"`
	RouteCount  int `json:"route_count"`
	// IPv4PrefixCount and IPv6PrefixCount count the distinct prefixes of all entries.
	IPv4PrefixCount   int `json:"ipv4_prefix_count"`
	IPv6PrefixCount   int `json:"ipv6_prefix_count"`
	AnnouncementCount int `json:"announcement_count"`
	WithdrawalCount   int `json:"withdrawal_count"`
	StateChangeCount  int `json:"state_change_count"`
	// Notes counts, by description, what was skipped or departs from the format.
	Notes map[string]int `json:"notes"`
}

const headerSize = 12

// The record types.
const (
	typeTableDump   = 12
	typeTableDumpV2 = 13
	typeBGP4MP      = 16
	typeBGP4MPET    = 17
)

// The subtypes of TABLE_DUMP_V2.
const (
	subtypePeerIndexTable = 1
	subtypeRIBIPv4        = 2
	subtypeRIBIPv6        = 4
	subtypeRIBGeneric     = 6
	subtypeRIBIPv4AddPath = 8
	subtypeRIBIPv6AddPath = 10
)

// The flags of a peer in PEER_INDEX_TABLE.
const (
	peerFlagIPv6       = 1
	peerFlagFourByteAS = 2
)

const safiUnicast = 1

var familyByAFI = map[uint16]route.Family{1: route.IPv4, 2: route.IPv6}
