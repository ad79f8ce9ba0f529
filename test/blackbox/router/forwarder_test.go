//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"sync/atomic"

	"nsfr/test/blackbox/wire"
)

// forwarder is a speaker's end of the GRE tunnel. It runs whatever the state of the speaker's BGP and BFD.
type forwarder struct {
	socket *net.UDPConn
	// deliver, unless nil, gets each packet that is not for the router, with its GRE header.
	deliver atomic.Pointer[func(packet []byte)]
}

// startForwarder makes the speaker forward packets for the router's link addresses, as a router with a connected
// route does. A further call returns the same forwarder.
func (s *speaker) startForwarder() *forwarder {
	if s.forwarder != nil {
		return s.forwarder
	}
	f, addresses := &forwarder{socket: s.listenUDP(packetPort)}, s.link
	s.forwarder = f
	go func() {
		for buffer := make([]byte, 128); ; {
			size, err := f.socket.Read(buffer)
			if err != nil {
				return
			}
			if _, destination := parseProbe(buffer); destination == addresses.localIPv4 || destination == addresses.localIPv6 {
				decrementTTL(buffer[greHeaderSize:])
				f.socket.WriteToUDPAddrPort(buffer[:size], netip.AddrPortFrom(addresses.routerHost, packetPort))
			} else if deliver := f.deliver.Load(); deliver != nil {
				(*deliver)(buffer)
			}
		}
	}()
	return f
}

const greHeaderSize = 4

// decrementTTL takes an IPv4 header without options, or an IPv6 header.
func decrementTTL(header []byte) {
	if header[0]>>4 == 6 {
		header[7]--
		return
	}
	header[8]--
	wire.PutIPv4Checksum(header[:20])
}
