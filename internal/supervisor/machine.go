package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

// findLocalMachine returns the machine that name selects or, without a name, the one whose address this host has.
// A router without config.Machines runs as fabric.CardMachine, which then has the processors too.
func findLocalMachine(chassis config.Chassis, name string) (fabric.Machine, error) {
	switch {
	case !chassis.HasMachines() && name != "":
		return 0, fmt.Errorf("--machine %s needs chassis.machines, and the router has none", name)
	case !chassis.HasMachines():
		return fabric.CardMachine, nil
	case name != "":
		return fabric.ParseMachine(name)
	}
	var local []fabric.Machine
	addresses := chassis.Machines.ListAddresses()
	for machine := range fabric.MachineCount {
		if socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addresses[machine], 0))); err == nil {
			local = append(local, machine)
			socket.Close()
		}
	}
	switch len(local) {
	case 0:
		return 0, fmt.Errorf("chassis.machines: this machine has none of the addresses %v", addresses)
	case 1:
		return local[0], nil
	default:
		return 0, fmt.Errorf("chassis.machines: this machine has the addresses of %v: select one with --machine", local)
	}
}

// isLocal reports whether the supervisor on machine runs member.
func isLocal(chassis config.Chassis, machine fabric.Machine, member fabric.Member) bool {
	return !chassis.HasMachines() || member.GetMachine() == machine
}

// filterLocalDirectories omits the directories that have come with a copy of another machine's state.
func filterLocalDirectories(chassis config.Chassis, machine fabric.Machine, directories []processDirectory) []processDirectory {
	return slices.DeleteFunc(slices.Clone(directories), func(d processDirectory) bool { return !isLocal(chassis, machine, d.member) })
}

// getFirstCredentials returns the credentials for a new state directory. One of several machines never generates
// them, because it cannot tell the router's first start from the loss of its own disk.
func getFirstCredentials(options Options) (fabric.Credentials, error) {
	if !options.Chassis.HasMachines() {
		return fabric.GenerateCredentials()
	}
	credentials, err := fabric.ReadCredentialsFile(options.CredentialsPath)
	if errors.Is(err, fs.ErrNotExist) {
		return credentials, fmt.Errorf("chassis.machines needs the same %s on each machine: write it with `nsfr credentials create` "+
			"for a new router, or with `nsfr credentials export` on a machine of an existing one", options.CredentialsPath)
	}
	return credentials, err
}

// localMachine is this supervisor's part of the router. selectHistory sets it.
type localMachine struct {
	self fabric.Machine
	// peers is nil in a router on one machine.
	peers *peers
}

// selectHistory is the function of that name for a router on any number of machines. It waits for the others until ctx ends.
func (m *localMachine) selectHistory(
	ctx context.Context, options Options, files StartupFiles, directories []processDirectory, isNewRequested bool,
) (selection historySelection, err error) {
	if m.self, err = findLocalMachine(files.Chassis, options.MachineName); err != nil {
		return selection, err
	}
	if !files.Chassis.HasMachines() {
		return selectHistory(options, files, directories, isNewRequested)
	}
	directories = filterLocalDirectories(files.Chassis, m.self, directories)
	if selection, err = selectHistory(options, files, directories, false); err != nil {
		return selection, err
	}
	if m.peers, err = openPeers(options, files, m.self, selection); err != nil {
		return selection, err
	}
	if slices.ContainsFunc(directories, processDirectory.hasProcess) {
		m.peers.setRunningHistory(selection.id) // An earlier supervisor has agreed on it.
		return selection, nil
	}
	return m.peers.agreeOnHistory(ctx, selection)
}

func (m *localMachine) close() {
	if m.peers != nil {
		m.peers.endpoint.Close()
	}
}
