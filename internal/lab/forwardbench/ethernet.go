package forwardbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/route"
)

// IsolateCommand makes command the root of new user and network namespaces, which an Ethernet run needs.
func IsolateCommand(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
}

// device is one end of a veth pair between the load and a port of a target.
type device struct {
	target    targetKind
	portIndex int
	// isNeighbor is set on the load's end.
	isNeighbor bool
}

func (d device) getOtherEnd() device { return device{d.target, d.portIndex, !d.isNeighbor} }

func (d device) getHostNumber() byte {
	if d.isNeighbor {
		return 2
	}
	return 1
}

func (d device) getLinkNumber() byte { return byte(int(d.target)*portCount + d.portIndex) }

// getIndex is the device's index on a target's end. The kernel chooses that of the other.
func (d device) getIndex() int { return 100 + 2*int(d.getLinkNumber()) + int(d.getHostNumber()) }

func (d device) getName() string { return fmt.Sprint("veth", d.getIndex()) }

func (d device) getMAC() packetsocket.MAC {
	return packetsocket.MAC{2, 0, 0, 0, d.getLinkNumber(), d.getHostNumber()}
}

// getPrefix returns the device's address, in the ranges for benchmarks (RFC 2544, RFC 5180).
func (d device) getPrefix(family route.Family) netip.Prefix {
	if family == route.IPv4 {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, d.getLinkNumber(), d.getHostNumber()}), 30)
	}
	return netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0, 2, 7: d.getLinkNumber(), 15: d.getHostNumber()}), 126)
}

// getHeader returns that of the frames which the device sends.
func (d device) getHeader(etherType uint16) packetsocket.Header {
	return packetsocket.Header{Destination: d.getOtherEnd().getMAC(), Source: d.getMAC(), EtherType: etherType}
}

// getEthernetPort returns the card's port toward the neighbor at index.
func getEthernetPort(index int) config.Port {
	own := device{target: targetCard, portIndex: index}
	getLink := func(family route.Family) config.LinkAddress {
		return config.LinkAddress{Address: own.getPrefix(family).Addr(), Peer: own.getOtherEnd().getPrefix(family).Addr()}
	}
	return config.Port{IPv4: getLink(route.IPv4), IPv6: getLink(route.IPv6), Ethernet: config.Ethernet{
		Interface: own.getName(), Device: own.getName(),
		Prefixes: [route.FamilyCount]netip.Prefix{own.getPrefix(route.IPv4), own.getPrefix(route.IPv6)},
	}}
}

// createNetwork gives each target its devices, and the kernel the routes of the card. The network namespace must be new.
func createNetwork(ctx context.Context, routes *table) error {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer handle.Close()
	links, err := handle.LinkList()
	if err != nil || len(links) != 1 {
		return errors.Join(err, fmt.Errorf("the network namespace has %d devices, expected only the loopback device", len(links)))
	}
	err = handle.LinkSetUp(links[0])
	for name, value := range map[string]string{
		"ipv4/ip_forward": "1", "ipv6/conf/all/forwarding": "1", "ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0",
	} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/"+name, []byte(value), 0))
	}
	for link := 0; err == nil && link < int(targetKindCount)*portCount; link++ {
		err = createLink(handle, device{target: targetKind(link / portCount), portIndex: link % portCount})
	}
	for index := 0; err == nil && index < len(routes.routes); index++ {
		change := routes.routes[index]
		own := device{target: targetKernel, portIndex: int(change.Entry.Port - route.FirstPort)}
		gateway := own.getOtherEnd().getPrefix(change.Prefix.Family).Addr().AsSlice()
		kernelRoute := netlink.Route{Dst: toIPNet(change.Prefix.NetIP()), LinkIndex: own.getIndex(), Gw: gateway, Table: routeTable}
		err = errors.Join(ctx.Err(), handle.RouteAdd(&kernelRoute))
	}
	for _, addressFamily := range addressFamilies {
		// The kernel discards all other transit packets, as on a card's interfaces.
		rule := netlink.NewRule()
		rule.Family, rule.Priority, rule.IifName, rule.Invert, rule.Type = addressFamily, 2, "lo", true, unix.FR_ACT_BLACKHOLE
		err = errors.Join(err, handle.RuleAdd(rule))
	}
	if err != nil {
		return fmt.Errorf("create the devices and routes: %w", err)
	}
	return nil
}

// routeTable holds the kernel's copy of the FIB, which only the packets from the kernel's own ports use.
const routeTable = 100

var addressFamilies = [route.FamilyCount]int{route.IPv4: unix.AF_INET, route.IPv6: unix.AF_INET6}

// createLink creates own and its other end. Neighbor entries are static, because the load answers no ARP.
func createLink(handle *netlink.Handle, own device) error {
	other := own.getOtherEnd()
	ownMAC, otherMAC := own.getMAC(), other.getMAC()
	link := netlink.NewVeth(netlink.LinkAttrs{Name: own.getName(), Index: own.getIndex(), HardwareAddr: ownMAC[:], TxQLen: -1})
	link.PeerName, link.PeerHardwareAddr = other.getName(), otherMAC[:]
	err := errors.Join(handle.LinkAdd(link), handle.LinkSetUp(link))
	peer, peerErr := handle.LinkByName(other.getName())
	if err = errors.Join(err, peerErr); err != nil {
		return err
	}
	err = handle.LinkSetUp(peer)
	for _, family := range route.Families {
		neighbor := netlink.Neigh{LinkIndex: own.getIndex(), State: netlink.NUD_PERMANENT, HardwareAddr: otherMAC[:]}
		neighbor.IP = other.getPrefix(family).Addr().AsSlice()
		err = errors.Join(err, handle.NeighAdd(&neighbor))
		if own.target == targetKernel {
			rule := netlink.NewRule()
			rule.Family, rule.Priority, rule.IifName, rule.Table = addressFamilies[family], 1, own.getName(), routeTable
			address := netlink.Addr{IPNet: toIPNet(own.getPrefix(family)), Flags: unix.IFA_F_NODAD}
			err = errors.Join(err, handle.RuleAdd(rule), handle.AddrAdd(link, &address))
		}
	}
	return err
}

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
