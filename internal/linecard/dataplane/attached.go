package dataplane

import (
	"slices"

	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/route"
)

// SetAttachedHosts replaces the attached next hops of all cards. It keeps hosts.
func (p *Plane) SetAttachedHosts(hosts []route.DynamicNextHop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Equal(hosts, p.attachedHosts) {
		p.attachedHosts = hosts
		_ = p.publishTable() // It adds no input, so SetPorts has reported any error.
	}
}

// attachHosts gives each attached next hop that of its base port, and on this card its MAC address. It follows attachLinks.
func (p *Plane) attachHosts(table *egressTable) {
	for _, host := range p.attachedHosts {
		if int(host.Port) >= len(table.nextHops) {
			continue
		}
		hop := &table.nextHops[host.Port]
		if hop.link != nil {
			hop = new(*hop)
			mac := p.neighbors[kernelnet.Host{DeviceIndex: hop.link.DeviceIndex, Address: host.Address}].MAC
			for _, family := range route.Families {
				hop.macs[family], hop.isUnresolved[family], hop.isAttached = mac, mac == packetsocket.MAC{}, true
			}
		}
		index := int(host.ID - route.FirstDynamicNextHop)
		table.attached = append(table.attached, make([]*nextHop, max(index+1-len(table.attached), 0))...)
		table.attached[index] = hop
	}
}

// findNextHop takes a port or an attached next hop, and never returns nil.
func (t *egressTable) findNextHop(id route.PortID) *nextHop {
	if int(id) < len(t.nextHops) {
		return &t.nextHops[id]
	}
	if index := int(id) - int(route.FirstDynamicNextHop); index >= 0 && index < len(t.attached) && t.attached[index] != nil {
		return t.attached[index]
	}
	return &unusableNextHop
}
