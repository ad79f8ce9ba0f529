package probe

import (
	"context"
	"sync/atomic"

	"nsfr/internal/bfd"
	"nsfr/internal/record"
	"nsfr/internal/udpbatch"
)

// socketBufferSize holds about 8,000 probes, where the kernel's limit allows it.
const socketBufferSize = 4 << 20

// link is the lab's end of one port.
type link struct {
	linkSettings
	conn *udpbatch.Conn
	// session is nil if the link has no BFD.
	session *bfd.Session
	isCut   atomic.Bool
}

// openLink binds the packet socket until ctx ends, and starts BFD on engine.
func openLink(ctx context.Context, settings linkSettings, engine *bfd.Engine, report func(record.BFDEvent)) (*link, error) {
	conn, err := udpbatch.Listen(settings.Packets.Local, udpbatch.Options{BufferSize: socketBufferSize, Metadata: true, Polled: true})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	opened := &link{linkSettings: settings, conn: conn}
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
