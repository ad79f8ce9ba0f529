package dataplane

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// This file is the slow path of Ethernet interfaces: their sockets, and their part of the port table.

// maxFilteredAddressCount bounds the local addresses that a socket's filter compares. The fast path skips the packets to the others.
const maxFilteredAddressCount = 32

var socketFamilies = [route.FamilyCount]int{route.IPv4: unix.AF_INET, route.IPv6: unix.AF_INET6}

// Interface is the Ethernet device of a port of this card. It is the same in all ports of that device.
type Interface struct {
	DeviceIndex int
	MAC         packetsocket.MAC
	MTU         int
	// Addresses holds the router's address in each family that the interface receives. It is the source of ICMP errors.
	Addresses        [route.FamilyCount]netip.Addr
	ReversePathCheck config.ReversePathCheck
}

// ethernetSockets are the sockets of one device, which its ports share.
type ethernetSockets struct {
	sender *packetsocket.Conn
	// A family that the interface has never had is nil in these.
	receivers [route.FamilyCount]*packetsocket.Conn
	ipSenders [route.FamilyCount]*packetsocket.IPSender
	// filtered holds the destinations that each of receivers ignores.
	filtered [route.FamilyCount][]netip.Addr
}

// ethernetLink is what forwarding knows about one device. It never changes once published.
type ethernetLink struct {
	Interface
	ethernetSockets
	// hosts holds the results of ARP and Neighbor Discovery.
	hosts map[route.Prefix]kernelnet.Neighbor
	// A packet counts as received on the port of the peer that has sent it, or else on basePort, which may be nil.
	portsBySender map[senderKey]*localPort
	basePort      *localPort
}

type senderKey uint64

func getSenderKey(mac packetsocket.MAC, family route.Family) (key senderKey) {
	for _, octet := range mac {
		key = key<<8 | senderKey(octet)
	}
	return key<<8 | senderKey(family)
}

func getHostKey(address netip.Addr) route.Prefix {
	return route.PrefixFrom(netip.PrefixFrom(address, address.BitLen()))
}

// SetNeighbors replaces the MAC addresses of the peers and hosts on this card's interfaces.
func (p *Plane) SetNeighbors(neighbors kernelnet.Neighbors) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.neighbors = neighbors
	_ = p.publishTable() // It adds no input, so SetPorts has reported any error.
}

// SetLocalAddresses names the destinations that the kernel receives, and that an interface must not
// forward. It takes effect with the next SetPorts.
func (p *Plane) SetLocalAddresses(addresses map[netip.Addr]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.localAddresses, p.isLocal = slices.SortedFunc(maps.Keys(addresses), netip.Addr.Compare), map[route.Prefix]bool{}
	for address := range addresses {
		p.isLocal[getHostKey(address)] = true
	}
}

// The callers of the following methods hold the plane's mutex.

// openDevices gives the device of each of ownPorts its sockets, or none. Closing is left to closeUnusedDevices.
func (p *Plane) openDevices(ownPorts map[route.PortID]Port) (err error) {
	isDone := map[int]bool{0: true}
	for _, port := range ownPorts {
		index := port.Interface.DeviceIndex
		if isDone[index] {
			continue
		}
		if p.ethernet == nil {
			p.ethernet = newEthernetForwarder()
		}
		sockets := p.devices[index]
		openErr := sockets.open(port.Interface, p.localAddresses)
		p.devices[index], isDone[index] = sockets, true
		if openErr != nil {
			err = errors.Join(err, fmt.Errorf("device %d: %w", index, openErr))
		}
	}
	return err
}

// open opens the sockets that s lacks, and updates their filters.
func (s *ethernetSockets) open(settings Interface, localAddresses []netip.Addr) (err error) {
	if s.sender == nil {
		if s.sender, err = packetsocket.OpenSender(settings.DeviceIndex, SocketBufferSize); err != nil {
			return err
		}
	}
	for _, family := range route.Families {
		if settings.Addresses[family].IsValid() {
			err = errors.Join(err, s.openFamily(settings, family, localAddresses))
		}
	}
	return err
}

func (s *ethernetSockets) openFamily(settings Interface, family route.Family, localAddresses []netip.Addr) (err error) {
	if s.ipSenders[family] == nil {
		if s.ipSenders[family], err = packetsocket.OpenIPSender(settings.DeviceIndex, socketFamilies[family]); err != nil {
			return err
		}
	}
	if s.receivers[family] == nil {
		if s.receivers[family], err = packetsocket.Listen(settings.DeviceIndex, packet.GetEtherType(family), SocketBufferSize); err != nil {
			return err
		}
	}
	filtered := []netip.Addr{settings.Addresses[family]}
	for _, address := range localAddresses {
		if route.FamilyOf(address) == family && address != filtered[0] && len(filtered) < maxFilteredAddressCount {
			filtered = append(filtered, address)
		}
	}
	if !slices.Equal(filtered, s.filtered[family]) {
		portOffset := uint32(packetsocket.HeaderSize + packet.GetDestinationPortOffset(family))
		isNoEcho := socketfilter.MatchFrame(portOffset, 2, bpf.JumpNotEqual, packet.EchoPort)
		if err = s.receivers[family].IgnoreDestinations(filtered, isNoEcho); err == nil {
			s.filtered[family] = filtered
		}
	}
	return err
}

// hasSockets reports whether openDevices has opened every socket that settings needs.
func (p *Plane) hasSockets(settings Interface) bool {
	s := p.devices[settings.DeviceIndex]
	for family, address := range settings.Addresses {
		if address.IsValid() && s.receivers[family] == nil {
			return false
		}
	}
	return s.sender != nil
}

// closeUnusedDevices follows publishTable. It closes in the background, since the kernel takes milliseconds for each socket.
func (p *Plane) closeUnusedDevices(ownPorts map[route.PortID]Port) {
	unused := maps.Clone(p.devices)
	for _, port := range ownPorts {
		delete(unused, port.Interface.DeviceIndex)
	}
	for index, sockets := range unused {
		var closers []io.Closer
		if sockets.sender != nil {
			closers = append(closers, sockets.sender)
		}
		for family := range sockets.receivers {
			if sockets.receivers[family] != nil {
				closers = append(closers, sockets.receivers[family])
			}
			if sockets.ipSenders[family] != nil {
				closers = append(closers, sockets.ipSenders[family])
			}
		}
		delete(p.devices, index)
		go func() { _ = closeAll(closers) }() // They have no output to lose.
	}
}

// attachLinks completes the next hops of the open Ethernet ports in table, and adds their sockets to inputs.
func (p *Plane) attachLinks(table *egressTable, inputs map[int]input) {
	table.ethernet, table.isLocal = p.ethernet, p.isLocal
	links := map[int]*ethernetLink{}
	for _, port := range p.ports {
		hop, index := &table.nextHops[port.ID], port.Interface.DeviceIndex
		if hop.local == nil || hop.local.deviceIndex == 0 {
			continue
		}
		if links[index] == nil {
			links[index] = newEthernetLink(port.Interface, p.devices[index], inputs)
		}
		hop.link = links[index]
		if port.Peers == [route.FamilyCount]netip.Addr{} {
			hop.link.basePort = hop.local
			continue
		}
		for _, family := range route.Families {
			hop.macs[family] = p.getPeerMAC(&port, family)
			hop.isUnresolved[family] = hop.macs[family] == packetsocket.MAC{}
			if key := getSenderKey(hop.macs[family], family); port.Peers[family].IsValid() || hop.link.portsBySender[key] == nil {
				hop.link.portsBySender[key] = hop.local
			}
		}
	}
	for host, neighbor := range p.neighbors {
		if link := links[host.DeviceIndex]; link != nil {
			link.hosts[getHostKey(host.Address)] = neighbor
		}
	}
}

// getPeerMAC returns the zero value while the peer of an Ethernet port is unresolved.
func (p *Plane) getPeerMAC(port *Port, family route.Family) packetsocket.MAC {
	peer := cmp.Or(port.Peers[family], port.Peers[route.FamilyCount-1-family])
	return p.neighbors[kernelnet.Host{DeviceIndex: port.Interface.DeviceIndex, Address: peer}].MAC
}

// newEthernetLink adds the link's sockets to inputs.
func newEthernetLink(settings Interface, sockets ethernetSockets, inputs map[int]input) *ethernetLink {
	link := &ethernetLink{
		Interface: settings, ethernetSockets: sockets,
		hosts: map[route.Prefix]kernelnet.Neighbor{}, portsBySender: map[senderKey]*localPort{},
	}
	link.MTU = min(max(link.MTU, minMTU), MaxPacketSize)
	for _, family := range route.Families {
		if receiver := sockets.receivers[family]; receiver != nil {
			inputs[receiver.GetDescriptor()] = input{link: link, family: family}
		}
	}
	return link
}
