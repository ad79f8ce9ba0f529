//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"nsfr/test/blackbox/wire"
)

func (s *speaker) listenUDP(portNumber uint16) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.link.speakerHost, portNumber)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	return socket
}

// parseProbe returns the inner addresses of a packet from wire.EncodeProbe.
func parseProbe(packet []byte) (source, destination netip.Addr) {
	addresses := packet[16:24]
	if packet[4]>>4 == 6 {
		addresses = packet[12:44]
	}
	source, _ = netip.AddrFromSlice(addresses[:len(addresses)/2])
	destination, _ = netip.AddrFromSlice(addresses[len(addresses)/2:])
	return source, destination
}

// startProbes sends a GRE-in-UDP packet to the port of ingress every 20 ms, with destination in the
// inner header. stopProbes returns the number sent and the number that egress received.
func startProbes(ingress, egress *speaker, destination netip.Addr) (stopProbes func() (sentCount, receivedCount int64)) {
	sender, receiver := ingress.listenUDP(packetPort), egress.listenUDP(packetPort)
	source := ingress.link.peerIPv4
	if destination.Is6() {
		source = ingress.link.peerIPv6
	}
	probe := wire.EncodeProbe(source, destination)
	var sent, received atomic.Int64
	var isStopped atomic.Bool
	go func() {
		for ; !isStopped.Load() && ingress.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			sender.WriteToUDPAddrPort(probe, netip.AddrPortFrom(ingress.link.routerHost, packetPort))
			sent.Add(1)
		}
	}()
	go func() {
		for buffer := make([]byte, len(probe)); ; received.Add(1) {
			if _, err := receiver.Read(buffer); err != nil {
				return
			}
		}
	}()
	return func() (int64, int64) {
		isStopped.Store(true)
		time.Sleep(500 * time.Millisecond)
		return sent.Load(), received.Load()
	}
}
