package processor

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/processor/monitoring"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bmp"
	"nsfr/internal/wire/route"
)

// unmarkedTransferTime stands in for the End-of-RIB of a neighbor without graceful restart, which may never send one.
const unmarkedTransferTime = 10 * time.Second

// monitoredRouter is the monitoring.Router of one epoch.
type monitoredRouter struct {
	active *active
}

func (r monitoredRouter) GetName() string {
	current := r.active.topology.Load().config
	return cmp.Or(current.Name, current.RouterID.String())
}

func (r monitoredRouter) Settled() <-chan struct{} { return r.active.settled }

func (r monitoredRouter) ListSessions(sessions []monitoring.Session) []monitoring.Session {
	current := r.active.topology.Load()
	for index := range current.config.Neighbors {
		configured := &current.config.Neighbors[index]
		n := current.neighbors[configured.Address]
		// The ID changes before the status shows its connection, and after the status has shown the end of the previous one.
		idBefore, status := n.getConnectionID(), n.peer.GetStatus()
		open := &status.Negotiated.Open
		described := monitoring.Session{
			Peer:   bmp.Peer{Address: n.address, AS: open.AS, RouterID: open.RouterID, Time: status.Since},
			Routes: n.routes, Families: status.Negotiated.Families,
		}
		described.DownReason, described.Notification = describeEnding(status.LastEnding)
		if status.State == session.StateEstablished && idBefore == n.getConnectionID() {
			described.ConnectionID = uint64(idBefore)
		}
		for _, family := range route.Families {
			described.IsComplete[family] = status.Families[family].EndOfRIBReceived ||
				!open.GracefulRestart.Present && time.Since(status.Since) > unmarkedTransferTime
		}
		sessions = append(sessions, described)
	}
	return sessions
}

func describeEnding(ending session.Ending) (reason bmp.DownReason, notification []byte) {
	switch {
	case ending.Sent != nil:
		return bmp.DownLocalNotification, ending.Sent.Append(nil)
	case ending.Received != nil:
		return bmp.DownRemoteNotification, ending.Received.Append(nil)
	case ending.IsLocal:
		return bmp.DownLocalClose, nil
	default:
		return bmp.DownRemoteClose, nil
	}
}

// DescribeConnection encodes both OPENs from what was negotiated, which a successor has too.
func (r monitoredRouter) DescribeConnection(described *monitoring.Session) (bmp.Connection, bool) {
	current := r.active.topology.Load()
	n, configured := current.neighbors[described.Peer.Address], current.config.FindNeighbor(described.Peer.Address)
	if n == nil || n.routes != described.Routes {
		return bmp.Connection{}, false
	}
	n.mutex.Lock()
	id, received := n.connectionID, n.negotiated.Open
	n.mutex.Unlock()
	if uint64(id) != described.ConnectionID || received.RouterID != described.Peer.RouterID {
		return bmp.Connection{}, false
	}
	// The monitored routes have four-byte AS numbers, and some stations take that size from the OPENs instead of the A flag.
	received.FourByteAS = true
	local, port := configured.Transport.Local, current.ports[configured.Port]
	if address := port.GetLinkAddress(route.FamilyOf(n.address)).Address; address.IsValid() {
		local = netip.AddrPortFrom(address, local.Port())
	}
	return bmp.Connection{
		Local: local, RemotePort: configured.Transport.Remote.Port(),
		SentOpen: n.open.Load().Append(nil), ReceivedOpen: received.Append(nil),
	}, true
}

func (p *processor) ListBMPStations(context.Context) ([]api.BMPStation, error) {
	active, err := p.getActive()
	if err != nil {
		return nil, err
	}
	return active.reporter.ListStations(), nil
}
