package relay

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// unusedUDPPort is the first port of traceroute.
const unusedUDPPort = 33434

// datagramProbe elicits an ICMP Port Unreachable from a neighbor's host, which shows
// that the link works while a rate limit drops the SYNs. Its absence shows nothing.
type datagramProbe struct {
	neighbor Neighbor
	// conn is nil until the first datagram.
	conn *net.UDPConn
	// isRefused is set after an ICMP error, and isBlocked once this host's own firewall may have sent it.
	isRefused, isBlocked bool
}

// send ignores a failure, which leaves the verdict to the SYNs.
func (p *datagramProbe) send() {
	if transport := p.neighbor.Transport; p.conn == nil {
		local, remote := netip.AddrPortFrom(transport.Local.Addr(), 0), netip.AddrPortFrom(transport.Remote.Addr(), unusedUDPPort)
		conn, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(resolveZone(local)), net.UDPAddrFromAddrPort(resolveZone(remote)))
		if err != nil {
			return
		}
		p.conn = conn
	}
	_, err := p.conn.Write([]byte{0})
	p.isRefused, p.isBlocked = p.isRefused || errors.Is(err, unix.ECONNREFUSED), p.isBlocked || errors.Is(err, unix.EPERM)
}

func (p *datagramProbe) isAnswered() bool {
	if p.conn != nil {
		_ = configureConn(p.conn, func(s socket) error { // It fails only on a closed socket.
			code, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_ERROR)
			p.isRefused = p.isRefused || code == int(unix.ECONNREFUSED)
			return err
		})
	}
	return p.isRefused && !p.isBlocked
}

func (p *datagramProbe) close() {
	if p.conn != nil {
		_ = p.conn.Close()
	}
}
