package deployed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/lab/netns"
)

const switchName = "fabric"

// switchMAC is fixed, because a bridge otherwise takes that of a port, and changes it when that port leaves.
var switchMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}

func getSwitchAddress(hostNumber int) netip.Prefix {
	return netip.MustParsePrefix(fmt.Sprintf("192.168.0.%d/24", hostNumber))
}

// addProcessorMachines gives each processor of the edge router a machine of its own. A bridge
// in the namespace of the calling process joins them and the cards' machine, and replaces the management link.
func (n *Network) addProcessorMachines() error {
	edge := n.getEdge()
	for slot := range fabric.ProcessorCount {
		machine, err := n.AddRouter(fmt.Sprint("processor", slot))
		if err != nil {
			return err
		}
		edge.processorMachines = append(edge.processorMachines, machine)
	}
	credentials, err := fabric.GenerateCredentials()
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: switchName, TxQLen: -1, HardwareAddr: switchMAC}}
	err = errors.Join(err, netlink.LinkAdd(bridge), n.Own.SetDeviceState(switchName, true),
		n.Own.AddAddress(switchName, getSwitchAddress(1)))
	var addresses []netip.Addr
	for index, machine := range edge.listMachines() {
		device, address := getSwitchPortName(index), getSwitchAddress(10+index)
		addresses = append(addresses, address.Addr())
		err = errors.Join(err, n.Connect(n.Own, machine.Namespace, device), machine.Namespace.AddAddress(device, address),
			n.SetMachineCutOff(index, false),
			os.WriteFile(filepath.Join(machine.Directory, "credentials.pem"), credentials.EncodeFile(), 0o600))
	}
	edge.settings.Chassis.API = netip.AddrPort{}
	edge.settings.Chassis.Machines = config.Machines{Processor0: addresses[0], Processor1: addresses[1], Cards: addresses[2]}
	return err
}

func getSwitchPortName(machineIndex int) string { return fmt.Sprint(switchName, machineIndex) }

// listMachines returns the machines that run a supervisor of r, with the cards' last.
func (r *router) listMachines() []*netns.Router {
	return append(slices.Clone(r.processorMachines), r.Router)
}

// FindProcessor returns the process ID of the edge router's processor in slot.
func (n *Network) FindProcessor(slot int) (int, error) {
	machines := n.getEdge().listMachines()
	return machines[min(slot, len(machines)-1)].FindProcessor(slot)
}

// SetMachineCutOff makes the bridge drop the packets of the processor in slot, which sees
// no loss of carrier, or forward them again. It needs Options.HasMachines.
func (n *Network) SetMachineCutOff(slot int, isCutOff bool) error {
	return n.Own.ConfigureDevice(getSwitchPortName(slot), func(port netlink.Link) error {
		if isCutOff {
			return netlink.LinkSetNoMaster(port)
		}
		bridge, err := netlink.LinkByName(switchName)
		if err != nil {
			return err
		}
		return netlink.LinkSetMaster(port, bridge)
	})
}
