package api

import (
	"net/netip"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// BGPSummary lists the sessions of a router.
type BGPSummary struct {
	Name      string     `json:"name"`
	AS        uint32     `json:"as"`
	RouterID  netip.Addr `json:"router_id"`
	Tables    []Table    `json:"tables"`
	Neighbors []Neighbor `json:"neighbors"`
	// HasPendingChanges is set while route changes await selection, the cards or export.
	HasPendingChanges bool            `json:"has_pending_changes,omitempty"`
	Drains            []DrainedTarget `json:"drains,omitempty"`
}

// Table is the size of the RIB in one address family.
type Table struct {
	Family      route.Family `json:"family"`
	PrefixCount int          `json:"prefix_count"`
	PathCount   int          `json:"path_count"`
}

// The states of a session that is up. The others have their RFC 4271 names.
const (
	StateEstablished = "Established"
	StateRestarting  = "Restarting"
)

// ReasonDisabled is the StateReason of a neighbor that the config disables.
const ReasonDisabled = "neighbor is disabled"

// Neighbor is the state of one BGP session.
type Neighbor struct {
	Address     netip.Addr `json:"address"`
	AS          uint32     `json:"as"`
	Description string     `json:"description"`
	Port        string     `json:"port"`
	RouterID    netip.Addr `json:"router_id"`
	State       string     `json:"state"`
	// Card is the slot of the card that owns the connection: that of Port, or a loopback neighbor's anchor.
	Card int `json:"card"`
	// PortDisabled reports that the config keeps the session down.
	PortDisabled bool `json:"port_disabled"`
	// Protected reports whether the standby could continue the session's connection.
	Protected bool `json:"protected"`
	// StateReason says what keeps the session down, such as a BFD hold-down.
	StateReason string `json:"state_reason"`
	// Since is when the session last came up or went down. A graceful restart does not change it.
	Since time.Time `json:"since,omitzero"`
	// ImportPolicy and ExportPolicy are the configured names, empty for none.
	ImportPolicy string `json:"import_policy"`
	ExportPolicy string `json:"export_policy"`
	// PolicyWarning says what a missing policy blocks. The server derives it.
	PolicyWarning string `json:"policy_warning"`
	// LocalAS is set if the router has another AS toward this neighbor. Role is the router's (RFC 9234).
	LocalAS      uint32   `json:"local_as,omitempty"`
	Role         bgp.Role `json:"role,omitzero"`
	NeighborRole bgp.Role `json:"neighbor_role,omitzero"`
	// MaximumPrefixes is the highest limit of Families.
	MaximumPrefixes int `json:"maximum_prefixes"`
	// AttributeBytes is the size that MaximumAttributeBytes limits.
	AttributeBytes        int `json:"attribute_bytes"`
	MaximumAttributeBytes int `json:"maximum_attribute_bytes"`
	HoldTimeSeconds       int `json:"hold_time_seconds"`
	// Capabilities names what both sides announced, such as "route-refresh".
	Capabilities []string `json:"capabilities"`
	// FlapCount counts the times that the session went down, RestartCount its graceful restarts.
	FlapCount    uint64 `json:"flap_count"`
	RestartCount uint64 `json:"restart_count"`
	// LastError says why the last connection ended or failed.
	LastError string `json:"last_error"`
	// MalformedUpdateCount counts the UPDATEs treated as withdrawals (RFC 7606) in this epoch.
	MalformedUpdateCount uint64 `json:"malformed_update_count"`
	LastMalformedCause   string `json:"last_malformed_cause"`
	// RestartRefusal says why the last graceful restart was refused or aborted.
	RestartRefusal string           `json:"restart_refusal"`
	Received       MessageCounts    `json:"received"`
	Sent           MessageCounts    `json:"sent"`
	Families       []NeighborFamily `json:"families"`
}

// IsUp reports whether the session is Established or Restarting.
func (n *Neighbor) IsUp() bool {
	return n.State == StateEstablished || n.State == StateRestarting
}

// MessageCounts counts the BGP messages of one direction.
type MessageCounts struct {
	MessageCount uint64 `json:"message_count"`
	UpdateCount  uint64 `json:"update_count"`
}

// NeighborFamily is the state of one address family of a session.
type NeighborFamily struct {
	Family route.Family `json:"family"`
	// ReceivedCount is the size of the Adj-RIB-In. AcceptedCount excludes rejected routes.
	ReceivedCount   int `json:"received_count"`
	AcceptedCount   int `json:"accepted_count"`
	AdvertisedCount int `json:"advertised_count"`
	StaleCount      int `json:"stale_count"`
	// NearPrefixLimit is set from the warning_percent of MaximumPrefixes on.
	MaximumPrefixes int  `json:"maximum_prefixes"`
	NearPrefixLimit bool `json:"near_prefix_limit"`
	// StaleDeadline is when the stale routes expire. It is zero outside a restart.
	StaleDeadline time.Time `json:"stale_deadline,omitzero"`
	// StaleSecondsLeft is derived from StaleDeadline by the server.
	StaleSecondsLeft float64 `json:"stale_seconds_left"`
	EndOfRIBReceived bool    `json:"end_of_rib_received"`
	EndOfRIBSent     bool    `json:"end_of_rib_sent"`
	// NotNegotiated is set if the neighbor of an established session has not offered the family.
	NotNegotiated bool `json:"not_negotiated,omitempty"`
}

// ClearMode selects how a session is reset.
type ClearMode string

// The clear modes.
const (
	// ClearSoft requests a route refresh and resends the Adj-RIB-Out.
	ClearSoft ClearMode = "soft"
	// ClearGraceful replaces the connection while both sides retain routes.
	ClearGraceful ClearMode = "graceful"
	// ClearHard resets the session and deletes its routes.
	ClearHard ClearMode = "hard"
)

// RouteFilter selects the paths of a table dump. The zero value selects all.
type RouteFilter struct {
	Family   *route.Family
	Neighbor netip.Addr
	BestOnly bool
	// AdvertisedTo selects the routes exported to that neighbor, as it receives them.
	AdvertisedTo netip.Addr
	RouteSearch
}

// Route is a prefix and its paths.
type Route struct {
	Prefix netip.Prefix `json:"prefix"`
	Paths  []Path       `json:"paths"`
}

// Path is one candidate for a prefix.
type Path struct {
	// Neighbor is invalid for a static, discard or locally originated route.
	Neighbor   netip.Addr `json:"neighbor"`
	NeighborAS uint32     `json:"-"`
	NextHop    netip.Addr `json:"next_hop"`
	// Port is a port name, PortDiscard, or empty if the next hop is unreachable.
	Port   string `json:"port"`
	Best   bool   `json:"best"`
	Backup bool   `json:"backup"`
	Stale  bool   `json:"stale"`
	// Multipath is set for each path that shares the traffic, including the best one.
	Multipath bool `json:"multipath,omitempty"`
	// Rejected paths take no part in selection.
	Rejected bool `json:"rejected"`
	// Reason is the decision step at which the best path beat the runner-up or
	// another path lost, or the cause of a rejection. Dumps may leave it empty.
	Reason string `json:"reason,omitempty"`
	// Terms lists those of the import policy that the path matches, or of the export policy for an advertised
	// route. The last one has decided, if it has an action. Dumps omit them.
	Terms []PolicyTerm `json:"terms,omitempty"`
	// RPKI is the validation state, if a cache is configured. RPKIReason explains "invalid". Only lookups and searches have them.
	RPKI       string `json:"rpki,omitempty"`
	RPKIReason string `json:"rpki_reason,omitempty"`
	// WireAttributes are the path attributes in wire form, with four-byte AS
	// numbers and without a next hop. The server derives Attributes.
	WireAttributes []byte `json:"-"`
	Attributes
}

// PortDiscard is the port name of a discard route.
const PortDiscard = "discard"

// Attributes are path attributes in text form. Origin is empty for a FIB entry
// that its source has not yet resent after a switchover.
type Attributes struct {
	Origin          string `json:"origin"`
	ASPath          string `json:"as_path"`
	LocalPreference uint32 `json:"local_preference"`
	// NoLocalPreference is set in a route advertised over eBGP.
	NoLocalPreference bool     `json:"no_local_preference,omitempty"`
	MED               *uint32  `json:"med,omitempty"`
	Communities       []string `json:"communities,omitempty"`
	LargeCommunities  []string `json:"large_communities,omitempty"`
	OriginatorID      string   `json:"originator_id,omitempty"`
	ClusterList       []string `json:"cluster_list,omitempty"`
	AtomicAggregate   bool     `json:"atomic_aggregate,omitempty"`
	Aggregator        string   `json:"aggregator,omitempty"`
	// ExtendedCommunities and OnlyToCustomer are in Other too.
	ExtendedCommunities []string `json:"extended_communities,omitempty"`
	OnlyToCustomer      uint32   `json:"only_to_customer,omitempty"`
	// Other holds each remaining attribute as "type code:hexadecimal value".
	Other []string `json:"other_attributes,omitempty"`
}
