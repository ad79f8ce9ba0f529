package dataplane

import (
	"fmt"
	"maps"
	"net/netip"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/tun"

	"nsfr/internal/packet"
	"nsfr/internal/udpbatch"
)

// localPort is an open port of this card. Either socket or device is set.
type localPort struct {
	Port
	socket *portSocket
	device tun.Device

	isDown                   atomic.Bool
	receivedCount, sentCount atomic.Uint64
}

// portSocket is a local GRE-in-UDP endpoint that one or more ports share.
type portSocket struct {
	conn *udpbatch.Conn
	// ports is keyed by getPortKey. The map is replaced, never modified.
	ports atomic.Pointer[map[netip.AddrPort]*localPort]
}

// getPortKey identifies the neighbor at remote. On the standard port number the
// UDP source port is flow entropy (RFC 8086 section 3.2.1), so only the address counts.
func (s *portSocket) getPortKey(remote netip.AddrPort) netip.AddrPort {
	if s.conn.LocalAddress().Port() == packet.GREPort {
		return netip.AddrPortFrom(remote.Addr(), 0)
	}
	return remote
}

// The callers of the following methods hold the plane's mutex.

func (p *Plane) openPort(settings Port) (err error) {
	port := &localPort{Port: settings}
	if settings.TUN != "" {
		err = p.attachDevice(port)
	} else {
		err = p.attachSocket(port)
	}
	if err == nil {
		p.localPorts[port.ID] = port
	}
	return err
}

func (p *Plane) attachSocket(port *localPort) (err error) {
	if port.socket, err = p.openSocket(port.Transport.Local); err != nil {
		return err
	}
	ports, key := maps.Clone(*port.socket.ports.Load()), port.socket.getPortKey(port.Transport.Remote)
	if other := ports[key]; other != nil {
		return fmt.Errorf("endpoint %s cannot tell the packets of %s from those of %s",
			port.Transport.Local, port.Transport.Remote, other.Transport.Remote)
	}
	ports[key] = port
	port.socket.ports.Store(&ports)
	return nil
}

// openSocket returns the socket at local, and binds it if no port has yet.
func (p *Plane) openSocket(local netip.AddrPort) (*portSocket, error) {
	if socket := p.sockets[local]; socket != nil {
		return socket, nil
	}
	conn, err := udpbatch.Listen(local, udpbatch.Options{BufferSize: SocketBufferSize})
	if err != nil {
		return nil, err
	}
	socket := &portSocket{conn: conn}
	socket.ports.Store(&map[netip.AddrPort]*localPort{})
	p.sockets[local] = socket
	p.forwarders.Go(func() { newForwarder(p, BatchSize).serveSocket(socket) })
	return socket, nil
}

// closePort ignores the errors of Close, since no data can be lost by them.
func (p *Plane) closePort(port *localPort) {
	delete(p.localPorts, port.ID)
	port.isDown.Store(true) // The published egress table still refers to the port.
	if port.device != nil {
		_ = port.device.Close()
		return
	}
	ports := maps.Clone(*port.socket.ports.Load())
	delete(ports, port.socket.getPortKey(port.Transport.Remote))
	port.socket.ports.Store(&ports)
	if len(ports) == 0 {
		_ = port.socket.conn.Close()
		delete(p.sockets, port.Transport.Local)
	}
}
