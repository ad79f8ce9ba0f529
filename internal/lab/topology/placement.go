package topology

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"nsfr/internal/config"
)

// Port numbers on loopback addresses. They lie below every usual ephemeral range, and
// differ from the standard ports, which another daemon may bind as a wildcard.
const (
	bgpPort    = 16179
	bfdPort    = 16184
	packetPort = 16154
	fabricPort = 16200
	apiPort    = 16300
	// fabricProxyPort is the first of one port for each ordered pair of processes.
	fabricProxyPort = 12000
)

// loopbackAddressCount is the number of usable addresses in a lab's /16.
const loopbackAddressCount = 1<<16 - 2

// DefaultPorts is the default of Placement.Ports.
var DefaultPorts = PortRange{First: 10000, Last: 15999}

// Placement gives a topology its socket addresses.
type Placement struct {
	// LoopbackNetwork is N in 127.N.0.0/16.
	LoopbackNetwork uint8 `json:"loopback_network"`
	// Hosts has the IPv4 address of each machine. One machine needs none.
	Hosts []netip.Addr `json:"hosts,omitempty"`
	// Ports are the TCP and UDP ports that the lab may use on each host
	// address. The first is reserved for the lab processes themselves.
	Ports PortRange `json:"ports,omitzero"`
	// SharesUDPEndpoints gives the n-th emulated neighbors of all cards of a router
	// the same BFD and packet endpoints, so that one system call serves them all.
	// Records of release 0.1.0 lack it.
	SharesUDPEndpoints bool `json:"shares_udp_endpoints,omitempty"`
}

// GetExamplePlacement returns a placement for checking file without running it.
func GetExamplePlacement(file *File) Placement {
	placement := Placement{LoopbackNetwork: 1, Ports: PortRange{First: 1024, Last: math.MaxUint16}}
	for machine := range file.GetMachineCount() {
		placement.Hosts = append(placement.Hosts, addOffset([4]byte{127, 2}, machine+1))
	}
	return placement
}

// PortRange is an inclusive range of port numbers, written "10000-15999".
type PortRange struct {
	First, Last uint16
}

// MarshalText implements encoding.TextMarshaler.
func (r PortRange) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", r.First, r.Last), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *PortRange) UnmarshalText(text []byte) error {
	firstText, lastText, _ := strings.Cut(string(text), "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return fmt.Errorf("port range %q is not FIRST-LAST with 1 <= FIRST <= LAST <= 65535", text)
	}
	*r = PortRange{First: uint16(first), Last: uint16(last)}
	return nil
}

// allocator assigns addresses and ports in the order of the calls. It counts
// past its limits, so that checkLimits can say how many a topology needs.
type allocator struct {
	placement Placement
	// loopbackCounts and hostPortCounts are indexed by machine.
	loopbackCounts, hostPortCounts []int
	linkCount                      int
}

func newAllocator(placement Placement, machineCount int) *allocator {
	return &allocator{
		placement:      placement,
		loopbackCounts: make([]int, machineCount),
		hostPortCounts: make([]int, machineCount),
	}
}

func (a *allocator) allocateLoopback(machine int) netip.Addr {
	a.loopbackCounts[machine]++
	return addOffset([4]byte{127, a.placement.LoopbackNetwork}, a.loopbackCounts[machine])
}

func (a *allocator) allocateHostPort(machine int) netip.AddrPort {
	a.hostPortCounts[machine]++
	return netip.AddrPortFrom(a.placement.Hosts[machine], a.placement.Ports.First+uint16(a.hostPortCounts[machine]))
}

func (a *allocator) allocateHostEndpoints(machine int) endpoints {
	return endpoints{bgp: a.allocateHostPort(machine), bfd: a.allocateHostPort(machine), packets: a.allocateHostPort(machine)}
}

// allocateLink returns the next hops of a new link, seen from its first end.
func (a *allocator) allocateLink(hasIPv6 bool) (ipv4, ipv6 config.LinkAddress) {
	first := addOffset([4]byte{100, 64}, 4*a.linkCount+1)
	a.linkCount++
	ipv4 = config.LinkAddress{Address: first, Peer: first.Next()}
	if hasIPv6 {
		bytes := [16]byte{0: 0xfd, 15: 1}
		binary.BigEndian.PutUint32(bytes[4:], uint32(a.linkCount))
		first = netip.AddrFrom16(bytes)
		ipv6 = config.LinkAddress{Address: first, Peer: first.Next()}
	}
	return ipv4, ipv6
}

func (a *allocator) checkLimits() error {
	ports := a.placement.Ports
	for machine, count := range a.loopbackCounts {
		if count > loopbackAddressCount {
			return fmt.Errorf("machine %d needs %d loopback addresses, and a lab has %d: use more machines",
				machine, count, loopbackAddressCount)
		}
		if count := a.hostPortCounts[machine]; count > int(ports.Last-ports.First) {
			return fmt.Errorf("machine %d needs %d ports for its links to other machines, and the range %d-%d has %d",
				machine, count+1, ports.First, ports.Last, ports.Last-ports.First+1)
		}
	}
	return nil
}

func addOffset(base [4]byte, offset int) netip.Addr {
	binary.BigEndian.PutUint32(base[:], binary.BigEndian.Uint32(base[:])+uint32(offset))
	return netip.AddrFrom4(base)
}

// endpoints are the three sockets of one end of a link.
type endpoints struct {
	bgp, bfd, packets netip.AddrPort
}

func getLoopbackEndpoints(address netip.Addr) endpoints {
	return endpoints{
		bgp:     netip.AddrPortFrom(address, bgpPort),
		bfd:     netip.AddrPortFrom(address, bfdPort),
		packets: netip.AddrPortFrom(address, packetPort),
	}
}

func reverseAddress(address config.LinkAddress) config.LinkAddress {
	return config.LinkAddress{Address: address.Peer, Peer: address.Address}
}
