package linecard

import (
	"net/netip"
	"sync/atomic"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/wire/route"
)

// listForwardingPorts returns the enabled ports of all cards, except those of the card in slot that lack their device.
func listForwardingPorts(settings *cardlink.Settings, ownPorts []*port, slot int, devices *kernelnet.Links) []dataplane.Port {
	pathFailed := map[string][route.FamilyCount]*atomic.Bool{}
	for _, port := range ownPorts {
		pathFailed[port.Name] = port.getFailureFlags()
	}
	var ports []dataplane.Port
	for _, port := range settings.Ports {
		forwarding := dataplane.Port{
			ID: port.ID, Card: port.Card, Transport: port.Transport, TUN: port.TUN,
			Peers: getPeers(&port), PathFailed: pathFailed[port.Name],
		}
		isOwnInterface := port.IsEthernet() && port.Card == slot
		if isOwnInterface {
			forwarding.Interface = describeInterface(&port, devices)
		}
		if !port.Disabled && !port.IsLoopback && (!isOwnInterface || forwarding.Interface.DeviceIndex != 0) {
			ports = append(ports, forwarding)
		}
	}
	return ports
}

// listRelayNeighbors returns the neighbors on the enabled ports of the card in slot whose devices exist, and all
// loopback neighbors. An IPv4 and an IPv6 neighbor on one port get half of its bandwidth each.
func (a *appliedSettings) listRelayNeighbors(settings *cardlink.Settings, slot int) []relay.Neighbor {
	neighborsByPort := map[string][]config.Neighbor{}
	for _, neighbor := range settings.Neighbors {
		neighborsByPort[neighbor.Port] = append(neighborsByPort[neighbor.Port], neighbor)
	}
	var neighbors []relay.Neighbor
	for _, port := range settings.Ports {
		if port.Card != slot && !port.IsLoopback || port.Disabled {
			continue
		}
		for _, neighbor := range neighborsByPort[port.Name] {
			described := relay.Neighbor{
				Address:        neighbor.Address,
				Transport:      neighbor.Transport,
				SettingsHash:   settings.SettingsHashes[neighbor.Address],
				Password:       neighbor.Password,
				TTLSecurity:    neighbor.TTLSecurity != nil && *neighbor.TTLSecurity,
				BytesPerSecond: port.GetSessionBytesPerSecond(len(neighborsByPort[port.Name])),
				IsLoopback:     port.IsLoopback,
			}
			if anchor, isAnchored := a.findAnchor(neighbor.Address); isAnchored && port.IsLoopback {
				described.Anchor = fabric.CardMember(anchor)
			}
			if port.IsEthernet() && neighbor.Transport.Remote.Addr().WithZone("") == neighbor.Address {
				described.DeviceIndex = a.devices.Devices[port.Ethernet.Device].Index
				if described.DeviceIndex == 0 {
					continue
				}
			}
			neighbors = append(neighbors, described)
		}
	}
	return neighbors
}

// countBFDFailures returns the count of each neighbor's port, unless it is 0.
func countBFDFailures(settings *cardlink.Settings, states []cardlink.PortState) map[netip.Addr]uint64 {
	countsByPort, counts := map[string]uint64{}, map[netip.Addr]uint64{}
	for _, state := range states {
		countsByPort[state.Name] = state.CountBFDFailures()
	}
	for _, neighbor := range settings.Neighbors {
		if count := countsByPort[neighbor.Port]; count > 0 {
			counts[neighbor.Address] = count
		}
	}
	return counts
}
