package config

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
)

const (
	minimumHoldTime       = 3 * time.Second
	maximumHoldTime       = 65535 * time.Second
	maximumPasswordLength = 80 // TCP_MD5SIG_MAXKEYLEN
)

func (v *validator) checkNeighbors() {
	for _, name := range slices.Sorted(maps.Keys(v.router.PeerGroups)) {
		v.checkPeering(path{"peer_groups", name}, v.router.PeerGroups[name], Peering{})
	}
	neighbors := v.router.Neighbors
	addresses := make(map[string]bool, len(neighbors))
	sockets := newSocketTable()
	for index := range neighbors {
		field, neighbor := path{"neighbors", index}, &neighbors[index]
		address, port := neighbor.Address.String(), v.portByPeer[neighbor.Address]
		if neighbor.IsLoopback() {
			port = v.router.findLoopbackPort()
		}
		if v.require(neighbor.Address.IsValid(), field.With("address"), "is required") &&
			v.require(!addresses[address], field.With("address"), "%s is already a neighbor", address) &&
			(!neighbor.IsLoopback() || v.checkLoopbackNeighbor(field, neighbor)) &&
			v.require(port != nil, field.With("address"), notAPeerFormat, address) &&
			v.require(!port.Host, field.With("address"), "%s is on the host port, which carries no BGP session", address) {
			v.checkTransport(field.With("transport"), neighbor.Transport, getBGPOwner(port), sockets)
			v.checkFamilies(field.With("families"), neighbor, port)
		}
		addresses[address] = true
		v.checkNeighborSettings(field, neighbor)
	}
}

func (v *validator) checkFamilies(field path, neighbor *Neighbor, port *Port) {
	for index, family := range neighbor.Families {
		v.require(slices.Index(neighbor.Families, family) == index, field, "%s is listed twice", family)
		v.require(port.GetLinkAddress(family).Address.IsValid(), field, "port %q has no %s address to use as next hop", port.Name, family)
	}
}

func (v *validator) checkNeighborSettings(field path, neighbor *Neighbor) {
	v.checkText(field.With("description"), neighbor.Description)
	group, isDefined := v.router.PeerGroups[neighbor.PeerGroup]
	if v.require(isDefined || neighbor.PeerGroup == "", field.With("peer_group"), "peer group %q is not defined", neighbor.PeerGroup) {
		v.checkAS(field.With("as"), neighbor.AS)
	}
	v.require(!*neighbor.RouteReflectorClient || neighbor.AS == v.router.AS, field.With("route_reflector_client"),
		"applies only to iBGP, but the neighbor is in AS %d", neighbor.AS)
	v.checkPeering(field, neighbor.Peering, group)
}

// checkPeering skips the values inherited from group, whose errors are reported there.
func (v *validator) checkPeering(field path, peering, group Peering) {
	if peering.Import != group.Import {
		v.checkChainNames(field.With("import"), peering.Import)
	}
	if peering.Export != group.Export {
		v.checkChainNames(field.With("export"), peering.Export)
	}
	if peering.HoldTime != group.HoldTime && *peering.HoldTime != 0 {
		v.checkSeconds(field.With("hold_time"), *peering.HoldTime, minimumHoldTime, maximumHoldTime)
	}
	if peering.MaximumPrefixes != group.MaximumPrefixes {
		v.checkPrefixLimits(field.With("maximum_prefixes"), peering.MaximumPrefixes)
	}
	if peering.MaximumAttributeBytes != group.MaximumAttributeBytes {
		v.require(peering.MaximumAttributeBytes >= 0, field.With("maximum_attribute_bytes"), "%d is negative", peering.MaximumAttributeBytes)
	}
	if peering.UpdateSource != group.UpdateSource {
		v.require(peering.IsLoopback(), field.With("update_source"), "%q is not %s", peering.UpdateSource, LoopbackName)
	}
	if peering.Password != group.Password {
		v.require(len(peering.Password) <= maximumPasswordLength, field.With("password"), "is longer than %d bytes", maximumPasswordLength)
		if strings.ContainsFunc(peering.Password, unicode.IsControl) {
			v.refuse(field.With("password"), "contains a line break or another control character")
		}
	}
}

// GetPolicyWarning says what a missing policy blocks on an eBGP session of a
// router in localAS. It returns "" if nothing is blocked.
func (p Peering) GetPolicyWarning(localAS uint32) string {
	switch {
	case p.AS == localAS || p.Import != "" && p.Export != "":
		return ""
	case p.Export != "":
		return "no import policy, so eBGP accepts no route (RFC 8212)"
	case p.Import != "":
		return "no export policy, so eBGP advertises no route (RFC 8212)"
	default:
		return "no import or export policy, so eBGP accepts and advertises no route (RFC 8212)"
	}
}
