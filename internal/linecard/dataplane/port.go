package dataplane

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// sourcePortCount is the number of UDP source ports over which a port spreads its
// flows. Each needs a socket.
const sourcePortCount = 16

// localPort is an open port of this card. It has a GRE socket, a TUN device or an Ethernet device.
type localPort struct {
	id        route.PortID
	transport config.Transport
	tun       string
	socket    *portSocket
	// senders is empty unless the neighbor has the standard port number, on which it
	// ignores the source port. Otherwise socket sends. The ports of one local address share them.
	senders []*udpbatch.Conn
	device  device
	// deviceIndex is that of the Ethernet device, whose sockets are in Plane.devices.
	deviceIndex int

	isDown         [route.FamilyCount]atomic.Bool
	received, sent trafficCounter
	// echoDiscriminator is random, and not 0.
	echoDiscriminator uint32
	echoes            [route.FamilyCount]echoRecord
}

// selectSender gives each flow one source port (RFC 8086 section 3.2.1).
func (p *localPort) selectSender(inner packet.Packet) *udpbatch.Conn {
	if len(p.senders) == 0 {
		return p.socket.conn
	}
	return p.senders[inner.HashFlow()%sourcePortCount]
}

// openSenders requires the plane's mutex, as do findSenders and listUnshared.
func (p *Plane) openSenders(port *localPort) error {
	if port.transport.Remote.Port() != packet.GREPort {
		return nil
	}
	for port.senders = p.findSenders(port.transport.Local.Addr()); len(port.senders) < sourcePortCount; {
		sender, err := udpbatch.ListenOnDynamicPort(port.transport.Local.Addr(),
			udpbatch.Options{BufferSize: SocketBufferSize, Polled: true, Filter: socketfilter.DropAll})
		if err != nil {
			return err
		}
		port.senders = append(port.senders, sender)
	}
	return nil
}

// findSenders returns the senders of the open ports at address, or nil.
func (p *Plane) findSenders(address netip.Addr) []*udpbatch.Conn {
	for _, port := range p.localPorts {
		if len(port.senders) > 0 && port.transport.Local.Addr() == address {
			return port.senders
		}
	}
	return nil
}

// listUnshared returns the device or the senders of a port that is not in localPorts, unless others use them.
func (p *Plane) listUnshared(port *localPort) (closers []io.Closer) {
	if port.tun != "" {
		return []io.Closer{&port.device}
	}
	if p.findSenders(port.transport.Local.Addr()) == nil {
		for _, sender := range port.senders {
			closers = append(closers, sender)
		}
	}
	return closers
}

func closeAll(closers []io.Closer) (err error) {
	for _, closer := range closers {
		err = errors.Join(err, closer.Close())
	}
	return err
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

// getSource returns the neighbor's endpoint as a received datagram has it.
func (p *localPort) getSource() netip.AddrPort {
	return netip.AddrPortFrom(p.transport.Remote.Addr().WithZone(""), p.transport.Remote.Port())
}

// The callers of the following methods hold the plane's mutex.

func (p *Plane) openPort(settings Port) (err error) {
	port := &localPort{id: settings.ID, transport: settings.Transport, tun: settings.TUN, deviceIndex: settings.Interface.DeviceIndex}
	port.echoDiscriminator = rand.Uint32() | 1
	if port.deviceIndex != 0 {
		if !p.hasSockets(settings.Interface) {
			return nil // openDevices has reported why.
		}
	} else if port.tun != "" {
		port.device, err = openDevice(port.tun, !p.deletedDevices[port.tun])
	} else if err = p.attachSocket(port); err != nil {
		err = errors.Join(err, closeAll(p.listUnshared(port)))
	}
	if err == nil {
		p.localPorts[settings.ID] = port
		delete(p.deletedDevices, port.tun)
	}
	return err
}

func (p *Plane) attachSocket(port *localPort) (err error) {
	if err = p.openSenders(port); err != nil {
		return err
	}
	if port.socket, err = p.openSocket(port.transport.Local); err != nil {
		return err
	}
	key := port.socket.getPortKey(port.getSource())
	if other := port.socket.ports[key]; other != nil {
		return fmt.Errorf("endpoint %s cannot tell the packets of %s from those of %s",
			port.transport.Local, port.transport.Remote, other.transport.Remote)
	}
	port.socket.ports[key] = port
	return nil
}

// openSocket returns the socket at local, and binds it if no port has yet.
func (p *Plane) openSocket(local netip.AddrPort) (*portSocket, error) {
	if p.sockets[local] == nil {
		conn, err := udpbatch.Listen(local, udpbatch.Options{BufferSize: SocketBufferSize, Polled: true, ReceivesTrafficClass: true})
		if err != nil {
			return nil, err
		}
		p.sockets[local] = &portSocket{conn: conn, ports: map[netip.AddrPort]*localPort{}}
	}
	return p.sockets[local], nil
}

func (p *Plane) canRetain(port *localPort, settings Port) bool {
	return settings.Transport == port.transport && settings.TUN == port.tun && settings.Interface.DeviceIndex == port.deviceIndex &&
		(port.deviceIndex == 0 || p.hasSockets(settings.Interface))
}

// closePorts closes the ports that differ from retained, once forwarding has stopped using them.
func (p *Plane) closePorts(retained map[route.PortID]Port) (err error) {
	var unused []io.Closer
	for id, port := range p.localPorts {
		if port.tun != "" && port.device.isDeleted() {
			p.deletedDevices[port.tun] = true
		} else if settings, isRetained := retained[id]; isRetained && p.canRetain(port, settings) {
			continue
		}
		delete(p.localPorts, id)
		if port.deviceIndex != 0 {
			continue
		}
		if unused = append(unused, p.listUnshared(port)...); port.socket == nil {
			continue
		}
		if delete(port.socket.ports, port.socket.getPortKey(port.getSource())); len(port.socket.ports) == 0 {
			delete(p.sockets, port.transport.Local)
			unused = append(unused, port.socket.conn)
		}
	}
	if len(unused) > 0 {
		err = p.publishTable()
	}
	return errors.Join(err, closeAll(unused))
}
