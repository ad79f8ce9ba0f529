package linecard

import (
	"net/netip"
	"path/filepath"
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/wire/route"
)

// interfacesFileName is the record of package kernelnet in a card's state directory.
const interfacesFileName = "interfaces.json"

// newInterfaceManager returns the manager of the card's Ethernet devices. MAC addresses bypass the control loop.
func (c *card) newInterfaceManager(stateDirectory string) *kernelnet.Manager {
	c.devices.Store(&kernelnet.Links{})
	return kernelnet.NewManager(kernelnet.Options{
		RecordPath: filepath.Join(stateDirectory, interfacesFileName), Logger: c.logger, OnNeighbors: c.plane.SetNeighbors,
		OnFailures: c.wakeup.Notify,
		OnLinks: func(links *kernelnet.Links) {
			c.devices.Store(links)
			c.kernelRoutesDue.Notify()
			c.wakeup.Notify()
		},
	})
}

// listInterfaces returns the interfaces of the card in slot, and those of the other cards. A disabled
// one keeps its addresses, from which its ports signal AdminDown.
func listInterfaces(settings *cardlink.Settings, slot int) (own, others []kernelnet.Interface) {
	for _, port := range settings.Ports {
		if !port.IsEthernet() {
			continue
		}
		interfaces := &others
		if port.Card == slot {
			interfaces = &own
		}
		index := slices.IndexFunc(*interfaces, func(i kernelnet.Interface) bool { return i.Device == port.Ethernet.Device })
		if index < 0 {
			added := kernelnet.Interface{Device: port.Ethernet.Device, MTU: port.Ethernet.MTU}
			added.Addresses = slices.DeleteFunc(port.Ethernet.Prefixes[:], func(prefix netip.Prefix) bool { return !prefix.IsValid() })
			index = len(*interfaces)
			*interfaces = append(*interfaces, added)
		}
		for _, peer := range getPeers(&port) {
			if peer.IsValid() && !port.Disabled {
				(*interfaces)[index].NextHops = append((*interfaces)[index].NextHops, peer)
			}
		}
	}
	return own, others
}

func getPeers(port *cardlink.Port) [route.FamilyCount]netip.Addr {
	return [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Peer, route.IPv6: port.IPv6.Peer}
}

// describeInterface returns the zero value if the device of port is not configured.
func describeInterface(port *cardlink.Port, devices *kernelnet.Links) dataplane.Interface {
	device := devices.Devices[port.Ethernet.Device]
	if device.Index == 0 {
		return dataplane.Interface{}
	}
	return dataplane.Interface{
		DeviceIndex: device.Index, MAC: device.MAC, MTU: device.MTU, ReversePathCheck: port.Ethernet.ReversePathCheck,
		Addresses: [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Address, route.IPv6: port.IPv6.Address},
	}
}

// getLinkFault returns why the kernel cannot carry the packets of port, or "".
func (a *appliedSettings) getLinkFault(port *cardlink.Port) string {
	if !port.IsEthernet() {
		return (*a.links)[port.Name].reason
	}
	if device, isKnown := a.devices.Devices[port.Ethernet.Device]; isKnown {
		return device.Fault
	}
	return "interface " + port.Ethernet.Device + " is not configured yet"
}

// lacksAddress reports whether an Ethernet port's endpoints cannot be bound yet. The manager of the interfaces reports why.
func (c *card) lacksAddress() bool {
	return slices.ContainsFunc(c.ports, func(p *port) bool {
		return slices.ContainsFunc(p.Ethernet.Prefixes[:], func(prefix netip.Prefix) bool {
			return prefix.IsValid() && !c.applied.devices.LocalAddresses[prefix.Addr()]
		})
	})
}
