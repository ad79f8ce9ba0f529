package rib

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

// FIB programs the line cards. The RIB never calls Program concurrently, and
// Program must not call back into the RIB.
type FIB interface {
	// Program queues changes, which may be empty, and returns their sequence number. It does not
	// retain the slice, and may block briefly for backpressure.
	Program(changes []route.Change) uint64
	// WaitInstalled returns once the cards hold every change up to sequence.
	// It is called concurrently. After an error the RIB advertises nothing more
	// until it is demoted.
	WaitInstalled(ctx context.Context, sequence uint64) error
}

// Settings are the router-wide BGP settings.
type Settings struct {
	AS uint32
	// ClusterID defaults to RouterID. Both are IPv4 addresses.
	RouterID, ClusterID netip.Addr
	AlwaysCompareMED    bool
	// MaximumPaths is the number of external paths that may share the traffic of a prefix. 0 means 1.
	MaximumPaths int
	// NonstopRouting sends attribute-only changes of a best path through the FIB
	// too, and makes Export write watermarks.
	NonstopRouting bool
}

// Options configure a new RIB.
type Options struct {
	// SetInputDelay, unless nil, is told before each selection pass how long the
	// sessions' input may wait, because passes are far apart. It must not block.
	SetInputDelay func(time.Duration)

	Settings
	FIB FIB
	// Recovering starts every family in recovery mode. Nothing is selected
	// before FinishLoading, and SelectAll ends the mode.
	Recovering bool
	// Standby starts the RIB in the standby role, which Promote ends. FIB is nil,
	// selection programs nothing, and Export is not called.
	Standby bool
	// BuildID identifies the executable. A copy between RIBs with the same one, unless
	// that is empty, also transfers the results of the import policy.
	BuildID string
	// MemoryBytes is the memory that the router may use, or 0 if that is unknown.
	MemoryBytes int64
	// IsMachineShared is set if other routers use the same CPUs. A burst is then exported at longer intervals.
	IsMachineShared bool
}

// Port is a next hop of the FIB: a port of a card, or a destination of the IGP if its ID is recursive.
type Port struct {
	ID   route.PortID
	Name string `json:",omitzero"`
	// Peers holds the address of the link's other end in each family.
	Peers [route.FamilyCount]netip.Addr `json:",omitzero"`
	// Subnets is set if other hosts share the link. It has the router's address and the prefix length in each family.
	// BasePort then leads to those without a port of their own.
	Subnets  [route.FamilyCount]netip.Prefix `json:",omitzero"`
	BasePort route.PortID                    `json:",omitzero"`
	Up       bool
	// IsDisabled is set if the config keeps the port down.
	IsDisabled bool `json:",omitzero"`
	// FailedFamilies lists the families whose BFD session has failed while the port is Up.
	FailedFamilies route.FamilySet `json:",omitzero"`
	// FailedHosts lists, for a base port, the next hops on its link for which the card has no MAC address.
	FailedHosts route.AddressList `json:",omitzero"`
	// Prefix and Cost are those of a destination of the IGP. It is also a local route, unless IsCovered says that
	// only a shorter prefix reaches it.
	Prefix    netip.Prefix `json:",omitzero"`
	Cost      uint32       `json:",omitzero"`
	IsCovered bool         `json:",omitzero"`
}

// LocalRoute is a static, discard or host route. While its port is up, it is
// preferred to every BGP path.
type LocalRoute struct {
	Prefix route.Prefix
	Port   route.PortID
	// Originate announces the prefix in BGP.
	Originate bool
}

// NeighborConfig describes a neighbor. It is internal if AS is the router's.
type NeighborConfig struct {
	Source  route.SourceID
	Address netip.Addr
	AS      uint32
	Port    route.PortID
	// IsLoopback resolves the neighbor's next hops through the IGP, and keeps those of the routes reflected to it.
	IsLoopback bool
	// LocalNextHops holds the router's own address on Port in each family.
	LocalNextHops   [route.FamilyCount]netip.Addr
	ReflectorClient bool
	NextHopSelf     bool
	// EnforceFirstAS rejects an external path that does not start with AS
	// (RFC 4271 section 6.3, RFC 7606 section 7.2).
	EnforceFirstAS bool
	// EnforceLinkNextHop rejects an external path whose next hop is neither the
	// peer of Port nor in its Subnets (RFC 4271 section 6.3).
	EnforceLinkNextHop bool
	// DrainsImport and DrainsExport apply graceful shutdown (RFC 8326) to the routes from the neighbor, and to
	// those that it is sent with this router as their next hop.
	DrainsImport, DrainsExport bool
	// Import and Export must not be nil.
	Import, Export *policy.Policy
	// MaximumPrefixes limits the received routes of each family, not counting
	// stale ones. MaximumAttributeBytes limits the stored size of their distinct
	// attribute sets in both families. With 0, only the shared limits apply.
	MaximumPrefixes       config.PrefixLimits
	MaximumAttributeBytes int
	// OnLimitExceeded, unless nil, is called on a new goroutine after the RIB has
	// deleted the neighbor's routes because of MaximumAttributeBytes or a shared
	// limit. It must reset the session with the *bgp.Notification that cause wraps.
	OnLimitExceeded func(cause error)
	// Logger, unless nil, reports malformed UPDATEs and panics. Reconfigure ignores it.
	Logger *slog.Logger
}

// SessionParameters are the negotiated parameters of one connection.
type SessionParameters struct {
	// RouterID is the neighbor's BGP Identifier.
	RouterID   netip.Addr
	Families   route.FamilySet
	FourByteAS bool
	// MaxMessageSize is the size of the largest UPDATE that the neighbor accepts.
	MaxMessageSize int
}

// encodeIdentifier returns a BGP Identifier as a number, or 0 if it is unset.
func encodeIdentifier(identifier netip.Addr) uint32 {
	if !identifier.Is4() {
		return 0
	}
	bytes := identifier.As4()
	return binary.BigEndian.Uint32(bytes[:])
}

// identity is the part of Settings that import and export depend on.
type identity struct {
	as, routerID, clusterID uint32
}

func (s Settings) getIdentity() identity {
	if !s.ClusterID.IsValid() {
		s.ClusterID = s.RouterID
	}
	return identity{as: s.AS, routerID: encodeIdentifier(s.RouterID), clusterID: encodeIdentifier(s.ClusterID)}
}
