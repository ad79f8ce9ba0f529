package kernelnet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// routeProtocol marks the routes that SetRoutes owns. iproute2 shows it as "isis".
	routeProtocol = unix.RTPROT_ISIS
	// routeMetric ranks them after the subnets of the devices and an operator's own routes.
	routeMetric = 2048
)

// Route lets the router's own sockets, such as those of iBGP sessions, reach a remote prefix.
type Route struct {
	Prefix netip.Prefix
	// NextHops share the connections. Each is on the subnet of its device, or link-local.
	NextHops []NextHop
}

// NextHop is a router on the link of a device.
type NextHop struct {
	Device  string
	Address netip.Addr
}

// SetRoutes makes routes the only ones that it has put in the kernel's main table, in this or an earlier process.
// It replaces a changed route in one step and leaves an unchanged one alone. It omits the next hops whose device
// is absent or down. The kernel deletes routes with their device or address, so the caller repeats the call.
func SetRoutes(routes []Route) error {
	links, linkErr := dump(netlink.LinkList)
	existing, err := dump(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Protocol: routeProtocol}, netlink.RT_FILTER_PROTOCOL)
	})
	if err = errors.Join(linkErr, err); err != nil {
		return fmt.Errorf("list devices and routes: %w", err)
	}
	indexes, obsolete := map[string]int{}, map[netip.Prefix][]Host{}
	for _, link := range links {
		if link.Attrs().RawFlags&unix.IFF_UP != 0 {
			indexes[link.Attrs().Name] = link.Attrs().Index
		}
	}
	for _, installed := range existing {
		if installed.Priority == routeMetric && installed.Dst != nil {
			obsolete[toPrefix(installed.Dst)] = listGateways(&installed)
		}
	}
	for _, expected := range routes {
		route := newRoute(expected.Prefix)
		for _, hop := range expected.NextHops {
			if index := indexes[hop.Device]; index != 0 {
				route.MultiPath = append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: index, Gw: hop.Address.AsSlice()})
			}
		}
		if len(route.MultiPath) == 0 {
			continue
		}
		if !slices.Equal(listGateways(route), obsolete[expected.Prefix]) {
			err = cmp.Or(err, describeRouteError("install", expected.Prefix, netlink.RouteReplace(route)))
		}
		delete(obsolete, expected.Prefix)
	}
	for prefix := range obsolete {
		err = cmp.Or(err, describeRouteError("delete", prefix, netlink.RouteDel(newRoute(prefix))))
	}
	return err
}

func newRoute(prefix netip.Prefix) *netlink.Route {
	return &netlink.Route{Dst: toIPNet(prefix), Protocol: routeProtocol, Priority: routeMetric}
}

// listGateways returns the next hops of route, sorted.
func listGateways(route *netlink.Route) (gateways []Host) {
	if len(route.MultiPath) == 0 {
		return []Host{{route.LinkIndex, toAddress(route.Gw)}}
	}
	for _, hop := range route.MultiPath {
		gateways = append(gateways, Host{hop.LinkIndex, toAddress(hop.Gw)})
	}
	slices.SortFunc(gateways, func(a, b Host) int { return cmp.Or(a.DeviceIndex-b.DeviceIndex, a.Address.Compare(b.Address)) })
	return gateways
}

func describeRouteError(action string, prefix netip.Prefix, err error) error {
	if err == nil || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return fmt.Errorf("%s the kernel route to %s: %w", action, prefix, err)
}
