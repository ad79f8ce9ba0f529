package topology

import (
	"net/netip"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
)

// File is the compact form of a topology. docs/lab.md describes
// each field.
type File struct {
	Name            string        `yaml:"name,omitempty"`
	MachineCount    int           `yaml:"machine_count,omitempty"`
	GracePeriod     time.Duration `yaml:"grace_period,omitempty"`
	GracefulRestart *bool         `yaml:"graceful_restart,omitempty"`
	NonstopRouting  *bool         `yaml:"nonstop_routing,omitempty"`
	// SilenceTimeout applies to every router.
	SilenceTimeout time.Duration `yaml:"silence_timeout,omitempty"`
	// AlwaysCompareMED applies to every router.
	AlwaysCompareMED bool `yaml:"always_compare_med,omitempty"`
	// MachineLinkMbps paces BGP on each link between two machines.
	MachineLinkMbps float64 `yaml:"machine_link_mbps,omitempty"`
	// RouterTotalMbps bounds the sum over the paced links of each router.
	RouterTotalMbps float64 `yaml:"router_total_mbps,omitempty"`
	// CardInputMbps bounds what each card receives on its paced links.
	CardInputMbps float64       `yaml:"card_input_mbps,omitempty"`
	Workload      workload.Spec `yaml:"workload,omitempty"`
	// PrefixLists and Policies are copied to every router.
	PrefixLists map[string]config.PrefixList `yaml:"prefix_lists,omitempty"`
	Policies    map[string]config.Policy     `yaml:"policies,omitempty"`
	Routers     []RouterSpec                 `yaml:"routers"`
	Links       []LinkSpec                   `yaml:"links,omitempty"`
	Sessions    []SessionSpec                `yaml:"sessions,omitempty"`
}

// RouterSpec describes one router and its emulated neighbors.
type RouterSpec struct {
	Name string `yaml:"name"`
	Role string `yaml:"role,omitempty"`
	// AS defaults to 64512 plus the router's index.
	AS              uint32          `yaml:"as,omitempty"`
	Machine         int             `yaml:"machine,omitempty"`
	CardCount       int             `yaml:"card_count,omitempty"`
	GracefulRestart *bool           `yaml:"graceful_restart,omitempty"`
	NonstopRouting  *bool           `yaml:"nonstop_routing,omitempty"`
	Neighbors       []NeighborGroup `yaml:"neighbors,omitempty"`
	Routes          []RouteSpec     `yaml:"routes,omitempty"`
	BMP             config.BMP      `yaml:"bmp,omitempty"`
	// Proxied sends all fabric traffic through the lab, so that faults can cut it.
	Proxied bool `yaml:"proxied,omitempty"`
	// PipedLog sends the logs of all processes through one pipe, so that a fault can block it.
	PipedLog bool `yaml:"piped_log,omitempty"`
}

// NeighborGroup describes Count emulated neighbors, named NAME-0, NAME-1 and so on.
type NeighborGroup struct {
	// Name defaults to "peer", and Count to 1.
	Name  string `yaml:"name,omitempty"`
	Count int    `yaml:"count,omitempty"`
	// Card pins the group to one card. By default ports go round robin.
	Card     *int              `yaml:"card,omitempty"`
	Feed     Feed              `yaml:"feed,omitempty,flow"`
	Behavior workload.Behavior `yaml:"behavior,omitempty,flow"`
	// Peering configures the router's side. Import and Export default to
	// "accept", and AS to a different number for each neighbor.
	config.Peering `yaml:",inline"`
	DisableBFD     bool `yaml:"disable_bfd,omitempty"`
}

// Feed describes the routes of each neighbor of a group. The zero Feed is a full table.
type Feed struct {
	// Fraction is the share of the table in a partial feed.
	Fraction float64        `yaml:"fraction,omitempty"`
	Empty    bool           `yaml:"empty,omitempty"`
	Style    workload.Style `yaml:"style,omitempty"`
	// Preference tells churn which local preference the import policy sets.
	Preference uint32 `yaml:"preference,omitempty"`
}

// RouteSpec is a static route (Port), a discard route (Discard) or a prefix
// behind the host port (neither).
type RouteSpec struct {
	Prefix    netip.Prefix `yaml:"prefix"`
	Port      string       `yaml:"port,omitempty"`
	Discard   bool         `yaml:"discard,omitempty"`
	Originate bool         `yaml:"originate,omitempty"`
}

// SessionSpec describes a BGP session between two routers. In File.Sessions, it is iBGP between their loopbacks.
type SessionSpec struct {
	Between []string `yaml:"between,flow"`
	// Reflector names the end whose route-reflector client the other end is.
	Reflector string `yaml:"reflector,omitempty"`
	// Peering configures each end, by router name.
	Peering map[string]config.Peering `yaml:"peering,omitempty"`
}

// LinkSpec describes a link between two routers, with BFD and either one BGP session or IS-IS.
type LinkSpec struct {
	SessionSpec `yaml:",inline"`
	// Metric, unless 0, makes the link run IS-IS instead of BGP.
	Metric        uint32  `yaml:"metric,omitempty"`
	BandwidthMbps float64 `yaml:"bandwidth_mbps,omitempty"`
	// Proxied sends the link's traffic through the lab, so that faults can cut it.
	Proxied bool `yaml:"proxied,omitempty"`
}
