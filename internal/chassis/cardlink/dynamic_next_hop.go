package cardlink

import (
	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// DefineNextHops appends one batch that defines or frees hops to the stream, without waiting.
func (p *Programmer) DefineNextHops(hops []route.DynamicNextHop) {
	records := make([]fib.Record, len(hops))
	for index, hop := range hops {
		records[index] = fib.EncodeDynamicNextHop(hop)
	}
	p.StoreRecords(records)
}

// GetDynamicNextHops is that of the FIB that the cards are being given.
func (p *Programmer) GetDynamicNextHops() *fib.DynamicNextHops { return p.replica.GetDynamicNextHops() }

// MapBasePorts returns, for each port of an interface, the one that leads to the hosts of its subnets.
func MapBasePorts(ports []Port) map[route.PortID]route.PortID {
	ids, basePorts := map[string]route.PortID{}, map[route.PortID]route.PortID{}
	for index := range ports {
		if port := &ports[index]; port.Name == port.Ethernet.Interface {
			ids[port.Name] = port.ID
		}
	}
	for index := range ports {
		if port := &ports[index]; port.IsEthernet() {
			basePorts[port.ID] = ids[port.Ethernet.Interface]
		}
	}
	return basePorts
}
