package probe

import (
	"context"
	"net/netip"
	"sync/atomic"

	"nsfr/internal/lab/record"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/udpbatch"
)

// socketBufferSize holds about 8,000 probes, where the kernel's limit allows it.
const socketBufferSize = 4 << 20

// link is the lab's end of one port.
type link struct {
	linkSettings
	// name is "ROUTER/PORT".
	name string
	conn *udpbatch.Conn
	// session is nil if the link has no BFD.
	session *bfd.Session
	isCut   atomic.Bool
}

// socket is the packet endpoint of one or more links.
type socket struct {
	conn *udpbatch.Conn
	// links is keyed by the endpoint of each link's card.
	links map[netip.AddrPort]*link
	// isIdle is set if the receiver's last read found nothing.
	isIdle bool
}

// openSocket binds local until ctx ends.
func openSocket(ctx context.Context, local netip.AddrPort) (*socket, error) {
	conn, err := udpbatch.Listen(local, udpbatch.Options{BufferSize: socketBufferSize, Metadata: true, Polled: true})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return &socket{conn: conn, links: map[netip.AddrPort]*link{}}, nil
}

// addLink adds a link and starts its BFD session on engine.
func (s *socket) addLink(settings linkSettings, engine *bfd.Engine, report func(record.BFDEvent)) (opened *link, err error) {
	opened = &link{linkSettings: settings, name: settings.Router + "/" + settings.Port, conn: s.conn}
	s.links[settings.Packets.Remote] = opened
	if settings.BFD.Disabled {
		return opened, nil
	}
	wasUp := false
	opened.session, err = engine.AddSession(bfd.SessionConfig{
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
	return opened, err
}

func (l *link) setCut(isCut bool) {
	l.isCut.Store(isCut)
	if l.session != nil {
		l.session.SetCut(isCut)
	}
}
