package linecard

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/wire/route"
)

// kernelRepairInterval is how soon the routes return that the kernel has deleted with a device or an address.
const kernelRepairInterval = 5 * time.Second

// maintainKernelRoutes gives the kernel the loopback addresses and the routes of IS-IS, through which the router's own
// sockets reach other routers. The cards share the kernel, and the live one in the lowest slot acts for all.
// A router without IS-IS on an interface leaves the kernel alone.
func (c *card) maintainKernelRoutes(ctx context.Context) {
	var repair <-chan time.Time
	var addresses []netip.Prefix
	var wasNeeded bool
	var loggedError string
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.replica.NextHopsChanged():
		case <-c.kernelRoutesDue:
		case <-repair:
		}
		settings := c.settings.Load()
		isNeeded := settings != nil && hasISISInterface(settings)
		repair = nil
		if !isNeeded && !wasNeeded {
			continue
		}
		previous := addresses
		addresses, wasNeeded = listKernelAddresses(settings), isNeeded
		if isNeeded {
			repair = time.After(kernelRepairInterval)
		}
		if !c.isLowestLiveCard() {
			continue
		}
		err := errors.Join(
			kernelnet.ReplaceLoopbackAddresses(previous, addresses),
			kernelnet.SetRoutes(listKernelRoutes(settings, c.replica.ListNextHops())),
		)
		if err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			c.logger.Error("cannot give the kernel the routes of IS-IS", "error", err)
		}
	}
}

// clearKernelAfter removes what maintainKernelRoutes has added, if shutdown is closed. Every card
// does, since each may have been the last to act. A card that stops alone leaves that to the others.
func (c *card) clearKernelAfter(shutdown <-chan struct{}) {
	select {
	case <-shutdown:
	default:
		return
	}
	if settings := c.settings.Load(); settings != nil && hasISISInterface(settings) {
		err := errors.Join(kernelnet.SetRoutes(nil), kernelnet.ReplaceLoopbackAddresses(settings.Loopback.ListPrefixes(), nil))
		if err != nil {
			c.logger.Warn("cannot remove the routes of IS-IS and the loopback addresses from the kernel", "error", err)
		}
	}
}

func hasISISInterface(settings *cardlink.Settings) bool {
	return slices.ContainsFunc(settings.Ports, func(port cardlink.Port) bool { return port.IsEthernet() && port.ISIS != nil })
}

// addLoopbackAddresses lets an anchor listen without waiting for the one in the lowest slot.
func (c *card) addLoopbackAddresses(settings *cardlink.Settings) {
	if c.applied.isAnchor(c.slot) && hasISISInterface(settings) {
		_ = kernelnet.ReplaceLoopbackAddresses(nil, settings.Loopback.ListPrefixes()) // maintainKernelRoutes reports an error.
	}
}

// removeLoopbackAddresses removes those of previous that current lacks. Every card does, since
// addLoopbackAddresses may have added them after the card in the lowest slot had removed them.
func removeLoopbackAddresses(previous, current *cardlink.Settings) {
	remaining := listKernelAddresses(current)
	isRemaining := func(prefix netip.Prefix) bool { return slices.Contains(remaining, prefix) }
	removed := slices.DeleteFunc(listKernelAddresses(previous), isRemaining)
	_ = kernelnet.ReplaceLoopbackAddresses(removed, nil) // maintainKernelRoutes reports an error.
}

// listKernelAddresses returns the loopback addresses that the kernel needs for settings, which may be nil.
func listKernelAddresses(settings *cardlink.Settings) []netip.Prefix {
	if settings == nil || !hasISISInterface(settings) {
		return nil
	}
	return settings.Loopback.ListPrefixes()
}

func (c *card) isLowestLiveCard() bool {
	view := c.view.Load()
	for slot := range c.slot {
		if view.Reachable.Contains(fabric.CardMember(slot)) {
			return false
		}
	}
	return !view.CutOff
}

// listKernelRoutes omits the paths over GRE ports, which the kernel does not know.
func listKernelRoutes(settings *cardlink.Settings, hops []fib.NextHop) (routes []kernelnet.Route) {
	ports := map[route.PortID]*cardlink.Port{}
	for index := range settings.Ports {
		if port := &settings.Ports[index]; port.IsEthernet() && port.HasAdjacency() {
			ports[port.ID] = port
		}
	}
	for _, hop := range hops {
		expected := kernelnet.Route{Prefix: hop.Prefix}
		for _, path := range hop.Paths {
			if port := ports[path.Port]; port != nil && !hop.IsWithdrawn {
				peer := port.GetLinkAddress(route.FamilyOf(hop.Prefix.Addr())).Peer
				expected.NextHops = append(expected.NextHops, kernelnet.NextHop{Device: port.Ethernet.Device, Address: peer})
			}
		}
		routes = append(routes, expected)
	}
	return routes
}
