package forwardbench

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

// portCount is the number of ports of the card, and of outputs of the relay.
const portCount = 8

// The port numbers of a run, all on one loopback address.
const (
	fabricPortNumber        = 28000
	apiPortNumber           = 28010
	cardPortNumber          = 28020
	relayPortNumber         = 28021
	firstNeighborPortNumber = 28030
)

// layout holds the addresses, secrets and files that the processes of a run share.
type layout struct {
	Chassis     config.Chassis
	Credentials fabric.Credentials
	IsEthernet  bool
}

// newLayout draws a loopback address, so that runs can overlap.
func newLayout(stateDirectory string) (layout, error) {
	address := netip.AddrFrom4([4]byte{127, 255, rand.N[byte](255), 1 + rand.N[byte](254)})
	credentials, err := fabric.GenerateCredentials()
	return layout{Credentials: credentials, Chassis: config.Chassis{
		StateDirectory: stateDirectory, CardCount: 1,
		Fabric: netip.AddrPortFrom(address, fabricPortNumber), API: netip.AddrPortFrom(address, apiPortNumber),
	}}, err
}

func (l layout) createStateDirectory(member fabric.Member) (string, error) {
	directory := filepath.Join(l.Chassis.StateDirectory, member.String())
	return directory, os.Mkdir(directory, 0o700)
}

func (l layout) getTargetEndpoint(isRelay bool) netip.AddrPort {
	if isRelay {
		return netip.AddrPortFrom(l.Chassis.Fabric.Addr(), relayPortNumber)
	}
	return netip.AddrPortFrom(l.Chassis.Fabric.Addr(), cardPortNumber)
}

func (l layout) getNeighborEndpoint(index int) netip.AddrPort {
	return netip.AddrPortFrom(l.Chassis.Fabric.Addr(), uint16(firstNeighborPortNumber+index))
}

func getPortID(index int) route.PortID {
	return route.FirstPort + route.PortID(index)
}

func (l layout) getSettings() cardlink.Settings {
	settings := cardlink.Settings{GracePeriod: time.Minute}
	for index := range portCount {
		port := config.Port{Transport: config.Transport{Local: l.getTargetEndpoint(false), Remote: l.getNeighborEndpoint(index)}}
		if l.IsEthernet {
			port = getEthernetPort(index)
		}
		port.Name, port.BFD.Disabled = fmt.Sprint("port-", index), true
		settings.Ports = append(settings.Ports, cardlink.Port{ID: getPortID(index), Port: port})
	}
	return settings
}
