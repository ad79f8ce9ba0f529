package linecard

import (
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/wire/route"
)

// appliedHosts holds the inputs of the last applyAttachedHosts.
type appliedHosts struct {
	settings *cardlink.Settings
	nextHops *fib.DynamicNextHops
}

// applyAttachedHosts gives the kernel the card's interfaces with the hosts to resolve, and forwarding the FIB's attached next hops.
func (c *card) applyAttachedHosts(settings *cardlink.Settings) {
	current := appliedHosts{settings, c.replica.GetDynamicNextHops()}
	if settings == nil || current == c.applied.hosts {
		return
	}
	c.applied.hosts = current
	own, others := listInterfaces(settings, c.slot)
	basePorts := map[route.PortID]*cardlink.Port{}
	for index := range settings.Ports {
		if port := &settings.Ports[index]; port.Name == port.Ethernet.Interface && !port.Disabled {
			basePorts[port.ID] = port
		}
	}
	var hosts []route.DynamicNextHop
	for _, host := range current.nextHops.List() {
		// A definition can outlast the subnet for which it was made.
		port := basePorts[host.Port]
		if port == nil || !route.IsAttachedAddress(port.Ethernet.Prefixes[route.FamilyOf(host.Address)], host.Address) {
			continue
		}
		hosts = append(hosts, host)
		if index := slices.IndexFunc(own, func(i kernelnet.Interface) bool { return i.Device == port.Ethernet.Device }); index >= 0 {
			own[index].NextHops = append(own[index].NextHops, host.Address)
		}
	}
	if len(own) > 0 && c.onEthernet != nil {
		c.onEthernet()
	}
	c.interfaces.SetInterfaces(own, others)
	c.plane.SetAttachedHosts(hosts)
}

// listFailedHosts returns none unless p is a base port. The successor in a handover first repeats the inherited report.
func (c *card) listFailedHosts(p *port) route.AddressList {
	if p.Name != p.Ethernet.Interface {
		return ""
	}
	addresses, isKnown := c.interfaces.GetFailedNextHops(c.applied.devices.Devices[p.Ethernet.Device].Index)
	if !isKnown {
		if index := slices.IndexFunc(c.portStates, func(state cardlink.PortState) bool { return state.Name == p.Name }); index >= 0 {
			return c.portStates[index].FailedHosts
		}
	}
	return route.NewAddressList(addresses)
}
