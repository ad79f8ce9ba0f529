package fabric

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"nsfr/internal/config"
)

// Machine is one of the machines of a router with config.Machines. Each runs a supervisor.
type Machine uint8

const (
	// CardMachine follows the machines of the processors, which have the numbers of their slots.
	CardMachine Machine = ProcessorCount
	// MachineCount is the number of machines.
	MachineCount = CardMachine + 1
)

// GetMachine returns the machine of m in a router with config.Machines.
func (m Member) GetMachine() Machine { return min(Machine(m), CardMachine) }

// GetFirstMember returns the member that stands for m on the endpoints of the supervisors.
func (m Machine) GetFirstMember() Member { return Member(m) }

// String returns the key of m in chassis.machines.
func (m Machine) String() string { return config.MachineNames[m] }

// ParseMachine is the inverse of Machine.String. It ignores letter case.
func ParseMachine(name string) (Machine, error) {
	index := slices.Index(config.MachineNames[:], strings.ToLower(name))
	if index < 0 {
		return 0, fmt.Errorf("machine name %q is invalid: expected processor-0, processor-1 or cards", name)
	}
	return Machine(index), nil
}

// GetSupervisorAddress returns the endpoint of the supervisor on machine, whose port follows those of the processes.
func GetSupervisorAddress(chassis config.Chassis, machine Machine) netip.AddrPort {
	return netip.AddrPortFrom(chassis.Machines.ListAddresses()[machine], chassis.Fabric.Port()+uint16(ProcessorCount+chassis.CardCount))
}

// ListenAsSupervisor is Listen for the supervisor on self. Its members are the results of Machine.GetFirstMember.
// Every connection has TLS, and both ends prove that they hold the token, so a service can carry any request or file.
func ListenAsSupervisor(chassis config.Chassis, self Machine, credentials Credentials) (*Endpoint, error) {
	var addresses []netip.AddrPort
	for machine := range MachineCount {
		addresses = append(addresses, GetSupervisorAddress(chassis, machine))
	}
	return listenAt(addresses, self.GetFirstMember(), credentials, true)
}
