package relay

import (
	"net"
	"net/netip"
	"strconv"
)

// resolveZone replaces the interface name of a link-local endpoint by its current index. Package
// net caches the index for a minute, also after the interface has been created again.
func resolveZone(endpoint netip.AddrPort) netip.AddrPort {
	if endpoint.Addr().Zone() == "" {
		return endpoint
	}
	device, err := net.InterfaceByName(endpoint.Addr().Zone())
	if err != nil {
		return endpoint // The bind fails, with an error that names the interface.
	}
	return netip.AddrPortFrom(endpoint.Addr().WithZone(strconv.Itoa(device.Index)), endpoint.Port())
}
