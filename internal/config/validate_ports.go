package config

import (
	"net/netip"
	"strconv"
	"time"

	"nsfr/internal/wire/route"
)

const (
	minimumBFDInterval      = 10 * time.Millisecond
	maximumBFDInterval      = time.Minute
	maximumDeviceNameLength = 15
)

func (v *validator) checkPorts() {
	ports := v.router.Ports
	names := make(map[string]bool, len(ports))
	sockets := newSocketTable()
	for index := range ports {
		field, port := path{"ports", index}, &ports[index]
		if port.isDerived() {
			continue
		}
		v.checkPortName(field.With("name"), port.Name, names)
		v.checkCard(field.With("card"), port.Card)
		v.require(port.BGPBandwidthMbps >= 0, field.With("bgp_bandwidth_mbps"), "%g is negative", port.BGPBandwidthMbps)
		v.checkHostSettings(field, port)
		if v.checkLinkAddresses(field, port) {
			v.checkPortProtocols(field, port, sockets)
		}
	}
	v.checkInterfaces(names, sockets)
}

// checkPortName adds name to names.
func (v *validator) checkPortName(field path, name string, names map[string]bool) {
	if v.require(name != "", field, "is required") {
		v.require(!names[name], field, "%q is already the name of a port", name)
		v.require(name != "discard", field, "%q is reserved for discard routes", name)
		v.checkText(field, name)
	}
	names[name] = true
}

func (v *validator) checkCard(field path, slot int) {
	v.require(slot >= 0 && slot < v.router.Chassis.CardCount, field, "%d is not from 0 to %d", slot, v.router.Chassis.CardCount-1)
}

func (v *validator) checkBFDInterval(ownerField path, bfd BFD) {
	v.require(bfd.Disabled || bfd.Interval >= minimumBFDInterval && bfd.Interval <= maximumBFDInterval, ownerField.With("bfd", "interval"),
		"%s is not from %s to %s", bfd.Interval, minimumBFDInterval, maximumBFDInterval)
}

func (v *validator) checkHostSettings(field path, port *Port) {
	if port.Host && v.require(v.hostPort == nil, field.With("host"), "a router has at most one host port") {
		v.hostPort = port
	}
	if port.TUN != "" {
		v.require(port.Host, field.With("tun"), "needs host: true")
		v.require(port.Transport == Transport{}, field.With("transport"), "cannot be combined with tun")
		v.require(len(port.TUN) <= maximumDeviceNameLength, field.With("tun"),
			"%q is longer than %d bytes", port.TUN, maximumDeviceNameLength)
	}
}

func (v *validator) checkLinkAddresses(field path, port *Port) bool {
	errorCount := v.errors.count
	v.require(port.Host || port.IPv4 != LinkAddress{} || port.IPv6 != LinkAddress{}, field, "needs ipv4 or ipv6 link addresses")
	for _, family := range route.Families {
		link, field := port.GetLinkAddress(family), field.With(family.String())
		if link != (LinkAddress{}) &&
			v.checkUnicast(field.With("address"), link.Address, family) && v.checkUnicast(field.With("peer"), link.Peer, family) {
			owner := v.portByPeer[link.Peer]
			v.require(owner == port, field.With("peer"), "%s is already the peer of port %q", link.Peer, owner.Name)
			v.require(v.portByPeer[link.Address] == nil, field.With("address"), "%s is also a peer address", link.Address)
		}
	}
	return v.errors.count == errorCount
}

func (v *validator) checkUnicast(field path, address netip.Addr, family route.Family) bool {
	isUnicast := !address.IsUnspecified() && !address.IsMulticast() && !address.Is4In6()
	return v.require(address.IsValid(), field, "is required") &&
		v.require(isUnicast && route.FamilyOf(address) == family, field, "%s is not an %s unicast address", address, family)
}

func (v *validator) checkPortProtocols(field path, port *Port, sockets socketTable) {
	if port.TUN == "" {
		v.checkTransport(field.With("transport"), port.Transport, socketOwner{"packets", port.Card}, sockets)
	}
	if bfd := port.BFD; !bfd.Disabled {
		v.checkBFDInterval(field, bfd)
		v.checkTransport(field.With("bfd", "transport"), bfd.Transport, socketOwner{"BFD", port.Card}, sockets)
	}
}

// socketOwner is the user of a local endpoint. Only equal owners can share one.
type socketOwner struct {
	protocol string
	card     int
}

const anyCard = -1

// getBGPOwner keeps the endpoints of loopback neighbors, on which any card may listen, apart from those of one card.
func getBGPOwner(port *Port) socketOwner {
	if port.IsLoopback {
		return socketOwner{"loopback neighbors", anyCard}
	}
	return socketOwner{"BGP", port.Card}
}

func (o socketOwner) String() string {
	if o.card == anyCard {
		return o.protocol
	}
	return o.protocol + " on card " + strconv.Itoa(o.card)
}

// socketTable holds the UDP or the TCP transports seen so far.
type socketTable struct {
	owners     map[netip.AddrPort]socketOwner
	transports map[Transport]bool
}

func newSocketTable() socketTable {
	return socketTable{owners: map[netip.AddrPort]socketOwner{}, transports: map[Transport]bool{}}
}

func (v *validator) checkTransport(field path, transport Transport, owner socketOwner, sockets socketTable) {
	local, remote := transport.Local, transport.Remote
	if !v.checkEndpoint(field.With("local"), local) || !v.checkEndpoint(field.With("remote"), remote) {
		return
	}
	v.checkUnicast(field.With("remote"), remote.Addr(), route.FamilyOf(local.Addr()))
	if address := remote.Addr(); address.Is6() && address.IsLinkLocalUnicast() && (address.Zone() == "" || address.Zone() != local.Addr().Zone()) {
		v.refuse(field, "link-local addresses need one interface as their zone, such as fe80::1%%eth0, but local is %s and remote is %s", local, remote)
	}
	if previous, inUse := sockets.owners[local]; v.require(!inUse || previous == owner, field.With("local"),
		"%s is already used for %s", local, previous) {
		v.require(!sockets.transports[transport], field, "the pair of local %s and remote %s is already in use", local, remote)
		sockets.owners[local], sockets.transports[transport] = owner, true
	}
}
