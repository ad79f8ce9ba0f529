package config

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// Defaults of omitted IS-IS settings.
const (
	DefaultISISMetric        = 10
	DefaultISISHelloInterval = 3 * time.Second
	DefaultISISHoldTime      = 30 * time.Second

	minimumHelloInterval = 100 * time.Millisecond
	// minimumISISMTU carries the LSPs of 1,492 bytes that other routers originate.
	minimumISISMTU = 1495
)

// ISIS holds the router-wide settings of IS-IS. The zero value disables it.
type ISIS struct {
	// NET is the area and the system ID, such as 49.0001.0102.5500.0001.00.
	NET string `yaml:"net,omitempty"`
	// Password is the HMAC-MD5 key of all PDUs (RFC 5304).
	Password string `yaml:"password,omitempty"`
	// Overload asks the other routers to send no transit traffic.
	Overload      bool          `yaml:"overload,omitempty"`
	HelloInterval time.Duration `yaml:"hello_interval,omitempty"`
	HoldTime      time.Duration `yaml:"hold_time,omitempty"`
}

// IsEnabled reports whether the router runs IS-IS.
func (i ISIS) IsEnabled() bool { return i.NET != "" }

// GetIdentity returns the parts of a valid NET.
func (i ISIS) GetIdentity() (isis.Area, isis.SystemID) {
	area, system, _ := isis.ParseNET(i.NET) // Validation has reported an error.
	return area, system
}

func (i *ISIS) setDefaults() {
	if i.IsEnabled() {
		i.HoldTime = cmp.Or(i.HoldTime, max(DefaultISISHoldTime, (3*i.HelloInterval+time.Second-1).Truncate(time.Second)))
		i.HelloInterval = cmp.Or(i.HelloInterval, min(DefaultISISHelloInterval, i.HoldTime/3))
	}
}

// Circuit enables IS-IS on a port or an interface.
type Circuit struct {
	Metric uint32 `yaml:"metric,omitempty"`
	// Passive advertises an interface's subnets, and forms no adjacency.
	Passive bool `yaml:"passive,omitempty"`
}

func (c *Circuit) setDefaults() {
	if c != nil {
		c.Metric = cmp.Or(c.Metric, DefaultISISMetric)
	}
}

// selectCircuit returns the settings of the interface's port toward peers. A passive circuit belongs to the base port.
func (i *Interface) selectCircuit(peers Addresses) *Circuit {
	if i.ISIS == nil || i.ISIS.Passive && peers == (Addresses{}) || !i.ISIS.Passive && peers == i.GetPeers() {
		return i.ISIS
	}
	return nil
}

// HasAdjacency reports whether the port sends IS-IS hellos.
func (p *Port) HasAdjacency() bool { return p.ISIS != nil && !p.ISIS.Passive }

// GetFamilies returns the families in which the port has an address.
func (p *Port) GetFamilies() route.FamilySet {
	return route.FamilySet{route.IPv4: p.IPv4.Address.IsValid(), route.IPv6: p.IPv6.Address.IsValid()}
}

// LoopbackName is the value of update_source, and the name of the port of the neighbors that have it.
const LoopbackName = "loopback"

// Loopback holds the router's own addresses, which depend on no link. IS-IS advertises them.
type Loopback struct {
	Addresses `yaml:",inline"`
	// BGPBandwidthMbps paces the sessions between loopbacks, each of which gets an equal share. 0 is unlimited.
	BGPBandwidthMbps float64 `yaml:"bgp_bandwidth_mbps,omitempty"`
}

// ListPrefixes returns the host prefix of each address.
func (l Loopback) ListPrefixes() (prefixes []netip.Prefix) {
	for _, family := range route.Families {
		if address := l.Get(family); address.IsValid() {
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
		}
	}
	return prefixes
}

// IsLoopback reports whether the session runs between loopback addresses, and so depends on no link.
func (p Peering) IsLoopback() bool { return strings.EqualFold(p.UpdateSource, LoopbackName) }

// isDerived reports whether Complete has added the port.
func (p *Port) isDerived() bool { return p.IsEthernet() || p.IsLoopback }

// expandLoopback appends the port of the loopback neighbors to r.Ports. It forwards nothing, and its Card has no meaning.
func (r *Router) expandLoopback() {
	if r.Loopback.Addresses != (Addresses{}) {
		r.Ports = append(slices.Clip(r.Ports), Port{
			Name: LoopbackName, IsLoopback: true, BFD: BFD{Disabled: true}, BGPBandwidthMbps: r.Loopback.BGPBandwidthMbps,
			IPv4: LinkAddress{Address: r.Loopback.IPv4}, IPv6: LinkAddress{Address: r.Loopback.IPv6},
		})
	}
}

// findLoopbackPort returns nil if the router has no loopback address.
func (r *Router) findLoopbackPort() *Port {
	if last := len(r.Ports) - 1; last >= 0 && r.Ports[last].IsLoopback {
		return &r.Ports[last]
	}
	return nil
}

func (v *validator) checkISIS() {
	field, settings := path{"isis"}, v.router.ISIS
	if settings != (ISIS{}) && v.require(settings.IsEnabled(), field.With("net"), "is required, such as 49.0001.0102.5500.0001.00") {
		_, _, err := isis.ParseNET(settings.NET)
		v.require(err == nil, field.With("net"), "%v", err)
		v.require(len(settings.Password) <= maximumTextLength, field.With("password"), "is longer than %d bytes", maximumTextLength)
		v.require(!strings.ContainsFunc(settings.Password, unicode.IsControl), field.With("password"), "contains a control character")
		v.checkSeconds(field.With("hold_time"), settings.HoldTime, time.Second, maximumHoldTime)
		v.require(settings.HelloInterval >= minimumHelloInterval && settings.HelloInterval <= settings.HoldTime/2,
			field.With("hello_interval"),
			"%s is not from %s to half of hold_time, %s", settings.HelloInterval, minimumHelloInterval, settings.HoldTime/2)
	}
	for index, port := range v.router.listConfiguredPorts() {
		if field := (path{"ports", index, "isis"}); v.checkCircuit(field, port.ISIS) {
			v.require(!port.Host, field, "does not apply to the host port")
			v.require(!port.ISIS.Passive, field.With("passive"), "applies only to interfaces, since a port has no subnet")
		}
	}
	for index, current := range v.router.Interfaces {
		if field := (path{"interfaces", index}); v.checkCircuit(field.With("isis"), current.ISIS) && !current.ISIS.Passive {
			v.require(current.MTU == 0 || current.MTU >= minimumISISMTU, field.With("mtu"), "IS-IS needs at least %d", minimumISISMTU)
			for family, prefix := range current.getPrefixes() {
				v.require(!prefix.IsValid() || current.GetPeers().Get(route.Family(family)).IsValid(), field.With("isis"),
					"needs a point-to-point link: give %s a peer, use a /31, /30 or /127, or set passive", prefix)
			}
		}
	}
	v.checkLoopback()
}

// checkCircuit reports whether circuit is set.
func (v *validator) checkCircuit(field path, circuit *Circuit) bool {
	if circuit != nil {
		v.require(v.router.ISIS.IsEnabled(), field, "needs isis.net")
		v.require(circuit.Metric < isis.MaxLinkMetric, field.With("metric"), "%d is not from 1 to %d", circuit.Metric, isis.MaxLinkMetric-1)
	}
	return circuit != nil
}

func (v *validator) checkLoopback() {
	field, loopback := path{LoopbackName}, v.router.Loopback
	if loopback == (Loopback{}) {
		return
	}
	v.require(v.router.ISIS.IsEnabled(), field, "needs isis.net, because IS-IS advertises it")
	v.require(loopback.BGPBandwidthMbps >= 0, field.With("bgp_bandwidth_mbps"), "%g is negative", loopback.BGPBandwidthMbps)
	if loopback.Addresses == (Addresses{}) {
		v.require(false, field, "has bgp_bandwidth_mbps %g and no address", loopback.BGPBandwidthMbps)
		return
	}
	v.require(v.router.FindPort(LoopbackName).IsLoopback, field, "cannot be combined with a port or interface named %q", LoopbackName)
	for _, family := range route.Families {
		if address := loopback.Get(family); address.IsValid() {
			v.checkLoopbackAddress(field.With(family.String()), address, family)
		}
	}
}

// checkLoopbackAddress checks that of this router or of a neighbor.
func (v *validator) checkLoopbackAddress(field path, address netip.Addr, family route.Family) bool {
	isOnSubnet := func(current Interface) bool { return current.getPrefixes()[family].Contains(address) }
	return v.checkUnicast(field, address, family) &&
		v.require(address.IsGlobalUnicast() && address.Zone() == "", field, "%s is not a routable address", address) &&
		v.require(v.portByPeer[address] == nil && !slices.ContainsFunc(v.router.Interfaces, isOnSubnet), field,
			"%s is on a link of this router, so it is not a loopback address", address)
}

// checkLoopbackNeighbor reports whether the neighbor has a port.
func (v *validator) checkLoopbackNeighbor(field path, neighbor *Neighbor) bool {
	family := route.FamilyOf(neighbor.Address)
	local := v.router.Loopback.Get(family)
	v.require(neighbor.AS == v.router.AS, field.With("update_source"), "applies only to iBGP, but the neighbor is in AS %d", neighbor.AS)
	v.require(!*neighbor.TTLSecurity, field.With("ttl_security"), "cannot be combined with update_source")
	return v.require(local.IsValid(), field.With("update_source"), "needs loopback.%s", family) &&
		v.require(local != neighbor.Address, field.With("address"), "%s is the router's own loopback address", local) &&
		v.checkLoopbackAddress(field.With("address"), neighbor.Address, family)
}
