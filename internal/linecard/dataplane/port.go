package dataplane

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync/atomic"

	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// localPort is an open port of this card. It has a device if socket is nil.
type localPort struct {
	Port
	socket *portSocket
	device device

	isDown                   atomic.Bool
	receivedCount, sentCount atomic.Uint64
}

func (p *localPort) isUsable() bool {
	return !p.isDown.Load() && (p.PathFailed == nil || !p.PathFailed.Load())
}

// portSocket is a local GRE-in-UDP endpoint that one or more ports share.
type portSocket struct {
	conn *udpbatch.Conn
	// ports is keyed by getPortKey.
	ports map[netip.AddrPort]*localPort
}

// getPortKey identifies the neighbor at remote. On the standard port number the
// UDP source port is flow entropy (RFC 8086 section 3.2.1), so only the address counts.
func (s *portSocket) getPortKey(remote netip.AddrPort) netip.AddrPort {
	if s.conn.LocalAddress().Port() == packet.GREPort {
		return netip.AddrPortFrom(remote.Addr(), 0)
	}
	return remote
}

// listenPolled binds a socket that only the fast path's loop watches.
func listenPolled(local netip.AddrPort) (*udpbatch.Conn, error) {
	return udpbatch.Listen(local, udpbatch.Options{BufferSize: SocketBufferSize, Polled: true})
}

// The callers of the following methods hold the plane's mutex.

func (p *Plane) openPort(settings Port) (err error) {
	port := &localPort{Port: settings}
	if settings.TUN != "" {
		port.device, err = openDevice(settings.TUN)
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
	key := port.socket.getPortKey(port.Transport.Remote)
	if other := port.socket.ports[key]; other != nil {
		return fmt.Errorf("endpoint %s cannot tell the packets of %s from those of %s",
			port.Transport.Local, port.Transport.Remote, other.Transport.Remote)
	}
	port.socket.ports[key] = port
	return nil
}

// openSocket returns the socket at local, and binds it if no port has yet.
func (p *Plane) openSocket(local netip.AddrPort) (*portSocket, error) {
	if p.sockets[local] == nil {
		conn, err := listenPolled(local)
		if err != nil {
			return nil, err
		}
		p.sockets[local] = &portSocket{conn: conn, ports: map[netip.AddrPort]*localPort{}}
	}
	return p.sockets[local], nil
}

// closePorts closes the ports that differ from retained, once forwarding has stopped using them.
func (p *Plane) closePorts(retained map[route.PortID]Port) (err error) {
	var unused []io.Closer
	for id, port := range p.localPorts {
		if retained[id] == port.Port {
			continue
		}
		if delete(p.localPorts, id); port.socket == nil {
			unused = append(unused, port.device)
			continue
		}
		if delete(port.socket.ports, port.socket.getPortKey(port.Transport.Remote)); len(port.socket.ports) == 0 {
			delete(p.sockets, port.Transport.Local)
			unused = append(unused, port.socket.conn)
		}
	}
	if len(unused) > 0 {
		err = p.publishTable()
	}
	for _, closer := range unused {
		err = errors.Join(err, closer.Close())
	}
	return err
}
