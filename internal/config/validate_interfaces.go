package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"nsfr/internal/wire/route"
)

// The MTU of an interface has these bounds. The lower ones are those of RFC 791 and RFC 8200.
const (
	MaximumMTU     = 9216
	minimumIPv4MTU = 576
	minimumIPv6MTU = 1280
)

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (c *ReversePathCheck) UnmarshalText(text []byte) error {
	*c = ReversePathCheck(strings.ToLower(string(text)))
	if *c != "" && *c != ReversePathLoose && *c != ReversePathStrict {
		return fmt.Errorf("%q is neither strict nor loose", text)
	}
	return nil
}

// checkInterfaces follows checkPorts, which has filled names and sockets.
func (v *validator) checkInterfaces(names map[string]bool, sockets socketTable) {
	interfaces, errorCount := v.router.Interfaces, v.errors.count
	ownerByDevice := map[string]string{}
	for index := range interfaces {
		field, current := path{"interfaces", index}, &interfaces[index]
		v.checkPortName(field.With("name"), current.Name, names)
		v.require(!strings.Contains(current.Name, "/"), field.With("name"), "%q contains a slash", current.Name)
		v.checkCard(field.With("card"), current.Card)
		if owner, isUsed := ownerByDevice[current.Device]; v.checkDeviceName(field.With("device"), current.Device) {
			v.require(!isUsed, field.With("device"), "%s is already the device of interface %q", current.Device, owner)
			ownerByDevice[current.Device] = current.Name
		}
		v.require(current.IPv4.IsValid() || current.IPv6.IsValid(), field, "needs an ipv4 or ipv6 address, such as 192.0.2.1/24")
		for _, family := range route.Families {
			v.checkSubnet(field, current, family, interfaces[:index])
		}
		minimumMTU := minimumIPv4MTU
		if current.IPv6.IsValid() {
			minimumMTU = minimumIPv6MTU
		}
		v.require(current.MTU == 0 || current.MTU >= minimumMTU && current.MTU <= MaximumMTU, field.With("mtu"),
			"%d is not from %d to %d", current.MTU, minimumMTU, MaximumMTU)
		v.require(current.BFD.Transport == Transport{}, field.With("bfd", "transport"), "applies only to ports")
		v.checkBFDInterval(field, current.BFD)
	}
	if v.errors.count == errorCount {
		v.checkDerivedPorts(names, sockets)
	}
}

func (v *validator) checkDeviceName(field path, name string) bool {
	isInvalid := func(character rune) bool {
		return character == '/' || character == ':' || unicode.IsSpace(character) || unicode.IsControl(character)
	}
	isReserved := slices.Contains([]string{".", "..", "all", "default", "lo"}, name) || v.hostPort != nil && name == v.hostPort.TUN
	return v.require(name != "", field, "is required") &&
		v.require(len(name) <= maximumDeviceNameLength, field, "%q is longer than %d bytes", name, maximumDeviceNameLength) &&
		v.require(!isReserved && !strings.ContainsFunc(name, isInvalid), field, "%q is not the name of an Ethernet device", name)
}

func (v *validator) checkSubnet(interfaceField path, current *Interface, family route.Family, earlier []Interface) {
	field, prefix, peer := interfaceField.With(family.String()), current.getPrefixes()[family], current.Peer.Get(family)
	if peer.IsValid() {
		peerField := interfaceField.With("peer", family.String())
		if v.checkUnicast(peerField, peer, family) {
			v.require(current.hasHost(peer), peerField, "%s is not another host in the interface's %s subnet", peer, family)
		}
	}
	address := prefix.Addr()
	if !prefix.IsValid() || !v.checkUnicast(field, address, family) {
		return
	}
	v.require(prefix.Bits() > 0, field, "%s has prefix length 0", prefix)
	v.require(!route.PrefixFrom(netip.PrefixFrom(address, address.BitLen())).IsMartian(), field, "%s is not a routable address", address)
	v.require(route.IsHostAddress(prefix, address), field, "%s is the network or broadcast address: give the router's own address", prefix)
	v.require(v.portByPeer[address] == nil, field, "%s is also a peer address", address)
	for _, other := range earlier {
		if subnet := other.getPrefixes()[family]; subnet.Overlaps(prefix) {
			v.require(false, field, "%s overlaps %s of interface %q", prefix, subnet, other.Name)
		}
	}
}

// checkDerivedPorts finds the conflicts between the ports of valid interfaces and the configured ones.
func (v *validator) checkDerivedPorts(names map[string]bool, sockets socketTable) {
	ports := v.router.Ports
	if !v.require(len(ports) <= MaximumPortCount, path{"interfaces"},
		"with one port for each interface and each of their peers the router has %d, but the limit is %d", len(ports), MaximumPortCount) {
		return
	}
	for _, port := range ports {
		if !port.IsEthernet() || port.Name == port.Ethernet.Interface {
			continue
		}
		isOwner := func(candidate Interface) bool { return candidate.Name == port.Ethernet.Interface }
		field := path{"interfaces", slices.IndexFunc(v.router.Interfaces, isOwner)}
		v.require(!names[port.Name], field.With("name"), "gives its peer the port name %q, which another port has", port.Name)
		if !port.BFD.Disabled {
			v.checkTransport(field.With("bfd"), port.BFD.Transport, socketOwner{"BFD", port.Card}, sockets)
		}
	}
}

// indexSubnets returns the name of each subnet's interface.
func (r *Router) indexSubnets() map[netip.Prefix]string {
	owners := map[netip.Prefix]string{}
	for _, port := range r.Ports {
		for _, subnet := range port.ListSubnets() {
			owners[subnet] = port.Name
		}
	}
	return owners
}
