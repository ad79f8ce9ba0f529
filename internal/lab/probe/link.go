package probe

import (
	"context"
	"net/netip"
	"sync/atomic"

	"nsfr/internal/lab/record"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/route"
)

// socketBufferSize holds about 8,000 probes, where the kernel's limit allows it.
const socketBufferSize = 4 << 20

// link is the lab's end of one port.
type link struct {
	LinkSettings
	// name is "ROUTER/PORT".
	name string
	// conn is the socket of a GRE-in-UDP link, and plainConns those of an Ethernet link.
	conn       *udpbatch.Conn
	plainConns [route.FamilyCount]*udpbatch.Conn
	// session is nil if the link has no BFD.
	session *bfd.Session
	isCut   atomic.Bool
}

// socket is the packet endpoint of one or more links.
type socket struct {
	conn *udpbatch.Conn
	// links is keyed by the endpoint of each link's card.
	links map[netip.AddrPort]*link
	// plainLink, if not nil, is the Ethernet link of a socket that carries probes without encapsulation.
	plainLink *link
	// isIdle is set if the receiver's last read found nothing.
	isIdle bool
}

// openSocket binds local until ctx ends.
func openSocket(ctx context.Context, local netip.AddrPort, deviceIndex int) (*socket, error) {
	options := udpbatch.Options{BufferSize: socketBufferSize, Metadata: true, Polled: true, DeviceIndex: deviceIndex}
	conn, err := udpbatch.Listen(local, options)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return &socket{conn: conn, links: map[netip.AddrPort]*link{}}, nil
}

// socketKey is the local endpoint and the device of a socket.
type socketKey struct {
	local       netip.AddrPort
	deviceIndex int
}

// socketSet holds the sockets of all links.
type socketSet map[socketKey]*socket

func (s socketSet) open(ctx context.Context, key socketKey) (opened *socket, err error) {
	if s[key] == nil {
		s[key], err = openSocket(ctx, key.local, key.deviceIndex)
	}
	return s[key], err
}

// addLink opens the sockets that the link does not share with another.
func (s socketSet) addLink(ctx context.Context, settings LinkSettings) (*link, error) {
	added := &link{LinkSettings: settings, name: settings.Router + "/" + settings.Port}
	if settings.DeviceIndex == 0 {
		shared, err := s.open(ctx, socketKey{local: settings.Packets.Local})
		if err != nil {
			return nil, err
		}
		added.conn, shared.links[settings.Packets.Remote] = shared.conn, added
		return added, nil
	}
	for family, address := range [route.FamilyCount]netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		own, err := s.open(ctx, socketKey{netip.AddrPortFrom(address, discardPortNumber), settings.DeviceIndex})
		if err != nil {
			return nil, err
		}
		added.plainConns[family], own.plainLink = own.conn, added
	}
	return added, nil
}

// startBFD starts the link's BFD session on engine, unless it has none.
func (l *link) startBFD(engine *bfd.Engine, report func(record.BFDEvent)) (err error) {
	settings := l.LinkSettings
	if settings.BFD.Disabled {
		return nil
	}
	wasUp := false
	l.session, err = engine.AddSession(bfd.SessionConfig{
		Local: settings.BFD.Transport.Local, Remote: settings.BFD.Transport.Remote,
		Parameters: bfd.Parameters{Interval: settings.BFD.Interval, Multiplier: settings.BFD.Multiplier, ControlPlaneIndependent: true},
		OnChange: func(status bfd.Status) {
			event := record.BFDEvent{Neighbor: settings.Neighbor, Time: record.Now(), Up: status.State == bfd.Up, Failed: status.Failed}
			if !event.Up {
				event.Reason = status.Diagnostic.String()
			}
			if event.Up != wasUp {
				report(event)
			}
			wasUp = event.Up
		},
	})
	return err
}

func (l *link) setCut(isCut bool) {
	l.isCut.Store(isCut)
	if l.session != nil {
		l.session.SetCut(isCut)
	}
}
