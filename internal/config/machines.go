package config

import (
	"net/netip"
	"strings"
)

// MachineNames are the keys of chassis.machines, in the order of Machines.ListAddresses.
var MachineNames = [...]string{"processor-0", "processor-1", "cards"}

// Machines gives each processor a machine of its own, and the cards a third. The zero value is one machine for all.
type Machines struct {
	Processor0 netip.Addr `yaml:"processor_0,omitempty"`
	Processor1 netip.Addr `yaml:"processor_1,omitempty"`
	Cards      netip.Addr `yaml:"cards,omitempty"`
}

// ListAddresses returns the address of each of MachineNames.
func (m Machines) ListAddresses() [len(MachineNames)]netip.Addr {
	return [...]netip.Addr{m.Processor0, m.Processor1, m.Cards}
}

// HasMachines reports whether the router runs on three machines.
func (c *Chassis) HasMachines() bool { return c.Machines != Machines{} }

// GetProcessEndpoint returns the endpoint of the process with processIndex, where first is Fabric or API.
func (c *Chassis) GetProcessEndpoint(first netip.AddrPort, processIndex int) netip.AddrPort {
	address := first.Addr()
	if c.HasMachines() {
		address = c.Machines.ListAddresses()[min(processIndex, processorCount)]
	}
	return netip.AddrPortFrom(address, first.Port()+uint16(processIndex))
}

// checkMachines replaces the checks of the addresses in Fabric and API, of which only the ports apply.
func (v *validator) checkMachines(chassis *Chassis) {
	addresses := chassis.Machines.ListAddresses()
	for index, address := range addresses {
		field := path{"chassis", "machines", strings.ReplaceAll(MachineNames[index], "-", "_")} // A key may have either.
		if !v.require(address.IsValid(), field, "is required: chassis.machines names processor-0, processor-1 and cards") {
			continue
		}
		v.require(!address.IsUnspecified() && !address.IsMulticast() && !address.Is4In6() && address.Zone() == "", field,
			"%s is not a unicast address without a zone", address)
		for other, previous := range addresses[:index] {
			v.require(address != previous, field, "%s is also the address of %s", address, MachineNames[other])
			v.require(!previous.IsValid() || address.Is4() == previous.Is4() && address.IsLoopback() == previous.IsLoopback(), field,
				"%s cannot reach %s, the address of %s", address, previous, MachineNames[other])
		}
	}
	// The supervisors listen on the port after those of the processes.
	portCount := processorCount + chassis.CardCount + 1
	endpoints := [...]netip.AddrPort{chassis.Fabric, chassis.API}
	for index, name := range [...]string{"fabric", "api"} {
		field, endpoint := path{"chassis", name}, endpoints[index]
		v.checkEndpointRange(field, endpoint, portCount)
		v.require(endpoint.Addr().IsUnspecified() || endpoint.Addr().String() == "127.0.0.1", field,
			"chassis.machines supplies the addresses, so write only the port, as in 0.0.0.0:%d", endpoint.Port())
	}
	distance := int(chassis.Fabric.Port()) - int(chassis.API.Port())
	v.require(max(distance, -distance) >= portCount, path{"chassis", "api"},
		"the %d ports from %d overlap those of the fabric from %d", portCount, chassis.API.Port(), chassis.Fabric.Port())
}
