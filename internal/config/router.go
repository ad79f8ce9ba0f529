// Package config defines, parses and validates the configuration of a router.
//
// A Router that this package returns is complete: defaults are filled in, peer groups
// are merged into their neighbors, and Ports ends with the ports of the interfaces and the loopback.
package config

import (
	"net/netip"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// BytesPerMegabit converts the bandwidth settings.
const BytesPerMegabit = 1e6 / 8

// Router is the whole configuration of one router.
type Router struct {
	Name        string                `yaml:"name,omitempty"`
	AS          uint32                `yaml:"as"`
	RouterID    netip.Addr            `yaml:"router_id"`
	Chassis     Chassis               `yaml:"chassis,omitempty"`
	Management  Management            `yaml:"management,omitempty"`
	BMP         BMP                   `yaml:"bmp,omitempty"`
	BGP         BGP                   `yaml:"bgp,omitempty"`
	Loopback    Loopback              `yaml:"loopback,omitempty"`
	ISIS        ISIS                  `yaml:"isis,omitempty"`
	RPKI        RPKI                  `yaml:"rpki,omitempty"`
	Ports       []Port                `yaml:"ports,omitempty"`
	Interfaces  []Interface           `yaml:"interfaces,omitempty"`
	PeerGroups  map[string]Peering    `yaml:"peer_groups,omitempty"`
	Neighbors   []Neighbor            `yaml:"neighbors,omitempty"`
	Routes      []Route               `yaml:"routes,omitempty"`
	PrefixLists map[string]PrefixList `yaml:"prefix_lists,omitempty"`
	ASLists     map[string]ASList     `yaml:"as_lists,omitempty"`
	Policies    map[string]Policy     `yaml:"policies,omitempty"`
	Drain       Drain                 `yaml:"drain,omitempty"`

	// refusals is the result of CheckNew.
	refusals error
	// written is the result of copyWrittenSettings, or nil if the config is not from a text.
	written *Router
}

// Chassis describes the router's processes. A commit cannot change it.
type Chassis struct {
	// StateDirectory holds one subdirectory for each process. A relative path
	// starts at the directory of the config file.
	StateDirectory string `yaml:"state_directory,omitempty"`
	CardCount      int    `yaml:"card_count,omitempty"`
	// Fabric is the endpoint of processor 0. Processor 1 and the cards listen
	// on the following port numbers, on TCP and UDP.
	Fabric netip.AddrPort `yaml:"fabric,omitempty"`
	// FabricPaths replace the endpoint at which one process reaches another.
	FabricPaths []FabricPath `yaml:"fabric_paths,omitempty"`
	// API is the HTTP endpoint of processor 0, numbered like Fabric.
	API netip.AddrPort `yaml:"api,omitempty"`
	// Machines, if set, replaces the addresses of Fabric and API.
	Machines Machines `json:",omitzero" yaml:"machines,omitempty"`
}

// FabricPath makes process From send its fabric traffic for process To to Via.
// Processes are named "processor-0", "card-3" and so on.
type FabricPath struct {
	From string         `yaml:"from"`
	To   string         `yaml:"to"`
	Via  netip.AddrPort `yaml:"via"`
}

// BGP holds the router-wide BGP settings.
type BGP struct {
	ClusterID        netip.Addr `yaml:"cluster_id,omitempty"`
	AlwaysCompareMED bool       `yaml:"always_compare_med,omitempty"`
	// MaximumPaths is the number of equal eBGP paths that share the traffic of a prefix. 0 means 1.
	MaximumPaths int `json:",omitzero" yaml:"maximum_paths,omitempty"`
	// TotalBandwidthMbps bounds the sum over the ports that have a BGPBandwidthMbps. 0 is unlimited.
	TotalBandwidthMbps float64 `yaml:"total_bandwidth_mbps,omitempty"`
	// CardInputMbps bounds what each card receives on those ports. 0 is unlimited.
	CardInputMbps   float64       `yaml:"card_input_mbps,omitempty"`
	GracefulRestart *bool         `yaml:"graceful_restart,omitempty"`
	GracePeriod     time.Duration `yaml:"grace_period,omitempty"`
	NonstopRouting  *bool         `yaml:"nonstop_routing,omitempty"`
	// SilenceTimeout is the time after which a silent processor is replaced, while that is hitless. 0 lets the processor choose.
	SilenceTimeout time.Duration `json:",omitzero" yaml:"silence_timeout,omitempty"`
}

// HasNonstopRouting reports whether sessions keep their connections through a
// switchover. Without it, they restart gracefully.
func (b BGP) HasNonstopRouting() bool {
	return b.NonstopRouting == nil || *b.NonstopRouting
}

// Port is a point-to-point link on a line card, or a part of an Interface.
type Port struct {
	Name     string      `yaml:"name"`
	Card     int         `yaml:"card"`
	Disabled bool        `yaml:"disabled,omitempty"`
	IPv4     LinkAddress `yaml:"ipv4,omitempty"`
	IPv6     LinkAddress `yaml:"ipv6,omitempty"`
	// Host marks the port that receives packets for locally originated
	// prefixes. It runs no BFD. A router has at most one.
	Host bool `yaml:"host,omitempty"`
	// TUN names a TUN device that replaces GRE-in-UDP on the host port.
	TUN string `yaml:"tun,omitempty"`
	// Transport carries the port's GRE-in-UDP packets.
	Transport Transport `yaml:"transport,omitempty"`
	BFD       BFD       `yaml:"bfd,omitempty"`
	// BGPBandwidthMbps paces the BGP bytes that the port sends. 0 is unlimited.
	BGPBandwidthMbps float64  `yaml:"bgp_bandwidth_mbps,omitempty"`
	ISIS             *Circuit `json:",omitzero" yaml:"isis,omitempty"`
	// IsLoopback is set on the port that is derived from Router.Loopback.
	IsLoopback bool `json:",omitzero" yaml:"-"`
	// Ethernet is set on a port that is derived from an interface. It replaces Transport.
	Ethernet Ethernet `json:",omitzero" yaml:"-"`
}

// GetLinkAddress returns the port's addresses in family. They are invalid if
// the port does not carry that family.
func (p *Port) GetLinkAddress(family route.Family) LinkAddress {
	if family == route.IPv4 {
		return p.IPv4
	}
	return p.IPv6
}

// LinkAddress holds the BGP next hops of the two ends of a link. Complete moves
// the zone of a link-local address to the default transports.
type LinkAddress struct {
	Address netip.Addr `yaml:"address,omitempty"`
	Peer    netip.Addr `yaml:"peer,omitempty"`
}

// Transport is a pair of socket endpoints. It defaults to the link addresses
// with the protocol's standard port number. Ports of one card may share Local.
type Transport struct {
	Local  netip.AddrPort `yaml:"local,omitempty"`
	Remote netip.AddrPort `yaml:"remote,omitempty"`
}

// BFD configures the liveness check of a port.
type BFD struct {
	Disabled   bool          `yaml:"disabled,omitempty"`
	Interval   time.Duration `yaml:"interval,omitempty"`
	Multiplier uint8         `yaml:"multiplier,omitempty"`
	Transport  Transport     `yaml:"transport,omitempty"`
}

// Neighbor is a BGP session. Its Address is the peer address of a port, or the loopback address of another router.
type Neighbor struct {
	Address     netip.Addr `yaml:"address"`
	Description string     `yaml:"description,omitempty"`
	PeerGroup   string     `yaml:"peer_group,omitempty"`
	Transport   Transport  `yaml:"transport,omitempty"`
	Peering     `yaml:",inline"`
	// Disabled keeps the session down. Its Cease carries ShutdownMessage (RFC 9003).
	Disabled        bool   `json:",omitzero" yaml:"disabled,omitempty"`
	ShutdownMessage string `json:",omitzero" yaml:"shutdown_message,omitempty"`
	// Port is derived: the name of the port whose peer is Address.
	Port string `yaml:"-"`
}

// Peering holds the settings that a neighbor can inherit from its peer group.
// In a complete Router no pointer field of a neighbor is nil, except those that IsEnabled reads.
type Peering struct {
	AS       uint32         `yaml:"as,omitempty"`
	Families []route.Family `yaml:"families,omitempty,flow"`
	// Import and Export name policies, or the built-in "accept" or "reject".
	// Without one, eBGP passes nothing (RFC 8212) and iBGP passes everything.
	Import PolicyChain `yaml:"import,omitempty,flow"`
	Export PolicyChain `yaml:"export,omitempty,flow"`
	// PrefixList and ASList name the lists for which NeighborList stands.
	PrefixList string `json:",omitzero" yaml:"prefix_list,omitempty"`
	ASList     string `json:",omitzero" yaml:"as_list,omitempty"`
	// DefaultOriginate sends a default route in each family, whatever the export policy says.
	DefaultOriginate *bool `json:",omitzero" yaml:"default_originate,omitempty"`
	RemovePrivateAS  *bool `json:",omitzero" yaml:"remove_private_as,omitempty"`
	// LocalAS, unless 0, replaces the router's AS in everything that an external neighbor is sent.
	LocalAS uint32 `json:",omitzero" yaml:"local_as,omitempty"`
	// Role is what this router is to the neighbor (RFC 9234). RequireRole refuses a neighbor that announces none.
	Role        bgp.Role `json:",omitzero" yaml:"role,omitempty"`
	RequireRole *bool    `json:",omitzero" yaml:"require_role,omitempty"`

	HoldTime             *time.Duration `yaml:"hold_time,omitempty"`
	GracefulRestart      *bool          `yaml:"graceful_restart,omitempty"`
	Passive              *bool          `yaml:"passive,omitempty"`
	RouteReflectorClient *bool          `yaml:"route_reflector_client,omitempty"`
	NextHopSelf          *bool          `yaml:"next_hop_self,omitempty"`
	TTLSecurity          *bool          `yaml:"ttl_security,omitempty"`
	// EnforceFirstAS rejects an eBGP route whose AS_PATH does not start with AS.
	// It suits every neighbor but a route server.
	EnforceFirstAS *bool `yaml:"enforce_first_as,omitempty"`
	// EnforceLinkNextHop rejects an eBGP route whose next hop is not on the neighbor's
	// own link. A route server whose clients are behind other ports needs false.
	EnforceLinkNextHop *bool `yaml:"enforce_link_next_hop,omitempty"`
	// MaximumPrefixes limits the received prefixes of each family.
	MaximumPrefixes PrefixLimits `yaml:"maximum_prefixes,omitempty,flow"`
	// MaximumAttributeBytes limits the summed size of the distinct attribute sets
	// of the received routes.
	MaximumAttributeBytes int `yaml:"maximum_attribute_bytes,omitempty"`
	// UpdateSource is LoopbackName for an iBGP session between loopback addresses, and otherwise empty.
	UpdateSource string `json:",omitzero" yaml:"update_source,omitempty"`
	// Password is the TCP MD5 key (RFC 2385).
	Password string `yaml:"password,omitempty"`
}

// Route is a static route (NextHop) or a discard route (Discard). With neither, it
// is the subnet of an interface, or else a prefix behind the host port.
type Route struct {
	Prefix  netip.Prefix `yaml:"prefix"`
	NextHop netip.Addr   `yaml:"next_hop,omitempty"`
	Discard bool         `yaml:"discard,omitempty"`
	// Originate announces the prefix in BGP.
	Originate bool `yaml:"originate,omitempty"`
}
