// Package linkstate tells, from the kernel's interfaces, addresses and routes,
// whether a link can carry packets, and when to ask again.
package linkstate

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Subscription reports changes of the interfaces, the addresses, and whatever a route lookup depends on.
type Subscription struct {
	file *os.File
}

// Subscribe returns a subscription to the changes from now on.
func Subscribe() (*Subscription, error) {
	file, err := OpenEventSocket(
		unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE,
		unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
		unix.RTNLGRP_NEXTHOP, // The kernel deletes the IPv4 routes of a nexthop object without RTM_DELROUTE.
	)
	if err != nil {
		return nil, err
	}
	return &Subscription{file}, nil
}

// OpenEventSocket returns a netlink socket that receives the messages of groups, such as unix.RTNLGRP_LINK.
func OpenEventSocket(groups ...int) (*os.File, error) {
	var mask uint32
	for _, group := range groups {
		mask |= 1 << (group - 1)
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	if err := unix.Bind(socket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: mask}); err != nil {
		return nil, fmt.Errorf("subscribe to link changes: %w", errors.Join(err, unix.Close(socket)))
	}
	return os.NewFile(uintptr(socket), "netlink"), nil
}

// Serve calls notify after each change, or after an overflow of the socket, until Close.
func (s *Subscription) Serve(notify func()) {
	var truncated [1]byte // The content of a message does not matter.
	for {
		if _, err := s.file.Read(truncated[:]); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
		notify()
	}
}

// Close ends Serve.
func (s *Subscription) Close() error { return s.file.Close() }

// Snapshot holds the interfaces and addresses of one moment.
type Snapshot struct {
	interfaces map[int]*netlink.LinkAttrs
	// owners holds the indexes of the interfaces that have each address.
	owners map[netip.Addr][]int
}

// TakeSnapshot reads the interfaces and addresses. It can wait for a lock of the kernel.
func TakeSnapshot() (Snapshot, error) {
	links, linkErr := netlink.LinkList()
	addresses, addressErr := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err := errors.Join(linkErr, addressErr); err != nil {
		return Snapshot{}, fmt.Errorf("list interfaces and addresses: %w", err)
	}
	s := Snapshot{map[int]*netlink.LinkAttrs{}, map[netip.Addr][]int{}}
	for _, link := range links {
		s.interfaces[link.Attrs().Index] = link.Attrs()
	}
	for _, address := range addresses {
		key, _ := netip.AddrFromSlice(address.IP)
		s.owners[key.Unmap()] = append(s.owners[key.Unmap()], address.LinkIndex)
	}
	return s, nil
}

// CheckDevice returns the index of the interface name, or 0, and why it is
// administratively down, or "".
func (s Snapshot) CheckDevice(name string) (index int, reason string) {
	for _, attributes := range s.interfaces {
		if attributes.Name == name && attributes.RawFlags&unix.IFF_UP == 0 {
			return attributes.Index, s.checkCarrier(attributes.Index)
		} else if attributes.Name == name {
			return attributes.Index, ""
		}
	}
	return 0, fmt.Sprintf("interface %s does not exist", name)
}

// CheckPath returns why packets from local cannot reach remote, or "". It checks the
// interface of local too, since a default route outlasts the link's own.
func (s Snapshot) CheckPath(local, remote netip.Addr) (reason string) {
	var options netlink.RouteGetOptions
	if zone := local.Zone(); zone != "" {
		if options.OifIndex, reason = s.CheckDevice(zone); reason != "" {
			return reason
		}
	}
	if !local.IsUnspecified() && !local.IsLoopback() {
		options.SrcAddr = local.AsSlice()
		owners := s.owners[local.WithZone("")]
		// Several links can have the same link-local address.
		if options.OifIndex != 0 && !slices.Contains(owners, options.OifIndex) {
			owners = nil
		}
		if len(owners) == 0 {
			return fmt.Sprintf("no interface has the address %s", local)
		}
		if !slices.ContainsFunc(owners, func(index int) bool { return s.checkCarrier(index) == "" }) {
			return s.checkCarrier(owners[0])
		}
	}
	routes, err := netlink.RouteGetWithOptions(remote.AsSlice(), &options)
	// These are the results of no route, and of the types unreachable, prohibit and blackhole.
	if errno, _ := errors.AsType[unix.Errno](err); slices.Contains([]unix.Errno{unix.ENETUNREACH, unix.EHOSTUNREACH, unix.EACCES, unix.EINVAL}, errno) {
		return fmt.Sprintf("no route to %s", remote)
	}
	if len(routes) == 0 {
		return "" // The query has failed, which says nothing about the link.
	}
	return s.checkCarrier(routes[0].LinkIndex)
}

// checkCarrier accepts an interface that is newer than the snapshot.
func (s Snapshot) checkCarrier(index int) (reason string) { return CheckCarrier(s.interfaces[index]) }

// CheckCarrier returns why an interface cannot carry packets, or "". It accepts nil.
func CheckCarrier(attributes *netlink.LinkAttrs) (reason string) {
	switch {
	case attributes == nil:
		return ""
	case attributes.RawFlags&unix.IFF_UP == 0:
		return fmt.Sprintf("interface %s is down", attributes.Name)
	case attributes.RawFlags&unix.IFF_LOWER_UP == 0:
		return fmt.Sprintf("interface %s has no carrier", attributes.Name)
	case attributes.RawFlags&unix.IFF_RUNNING == 0:
		return fmt.Sprintf("interface %s is %s", attributes.Name, attributes.OperState)
	default:
		return ""
	}
}
