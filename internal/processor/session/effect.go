package session

import (
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// connectionID names a connection of one Peer. IDs are never reused, so a late
// event of a closed connection cannot affect its successor.
type connectionID uint64

// continuedConnectionID names the connection of Adoption.Continued.
const continuedConnectionID connectionID = 1

// effect is an output of the machine. A Peer performs effects in order.
type effect interface {
	perform(peer *Peer)
}

// Effects on connections.
type (
	dial     struct{ timeout time.Duration }
	sendOpen struct {
		id connectionID
		// open lacks the flags of Handler.GetRestartFlags.
		open bgp.Open
	}
	// startKeepalives sends the KEEPALIVE that confirms the neighbor's OPEN.
	startKeepalives struct {
		id         connectionID
		negotiated Negotiated
	}
	establish struct {
		id         connectionID
		negotiated Negotiated
	}
	requestRefresh struct {
		id     connectionID
		family route.Family
	}
	resendRoutes struct {
		id     connectionID
		family route.Family
	}
	closeConnection struct {
		id connectionID
		// notification may be nil.
		notification *bgp.Notification
		reason       string
	}
)

// Effects on routes, which are calls of the Handler.
type (
	retainStale struct {
		family    route.Family
		deadline  time.Time
		extension time.Duration
	}
	extendStale struct {
		family   route.Family
		deadline time.Time
	}
	reportEndOfRIB struct{ family route.Family }
	sweepStale     struct {
		family route.Family
		reason string
	}
	flush struct {
		family route.Family
		reason string
	}
)

// performEffects announces the sweeps of each connection first, because the processor may die between two of them.
func (p *Peer) performEffects(effects []effect) {
	p.announceSweeps(effects)
	for index, current := range effects {
		current.perform(p)
		if _, isEstablishment := current.(establish); isEstablishment {
			p.announceSweeps(effects[index+1:])
		}
	}
}

// announceSweeps covers effects up to the first establish.
func (p *Peer) announceSweeps(effects []effect) {
	var families route.FamilySet
	for _, current := range effects {
		if _, isEstablishment := current.(establish); isEstablishment {
			break
		}
		if sweep, isSweep := current.(sweepStale); isSweep {
			families[sweep.family] = true
		}
	}
	if families != (route.FamilySet{}) && p.onSweeps != nil {
		p.onSweeps(families)
	}
}

func (e dial) perform(peer *Peer) {
	peer.goroutines.Go(func() { peer.runDialer(e.timeout) })
}

func (e sendOpen) perform(peer *Peer) {
	flags, capability := peer.handler.GetRestartFlags(), &e.open.GracefulRestart
	capability.Restarted = flags.Restarted
	for family, isPreserved := range flags.Forwarding {
		capability.Forwarding[family] = capability.Forwarding[family] || isPreserved
	}
	peer.connections[e.id].send(e.open.Append(nil))
}

func (e startKeepalives) perform(peer *Peer) {
	peer.connections[e.id].confirm(e.negotiated)
}

func (e establish) perform(peer *Peer) {
	restart := e.negotiated.Open.GracefulRestart
	peer.logger.Info("BGP connection established",
		"capabilities", e.negotiated.ListCapabilities(), "neighbor_restarted", restart.Restarted)
	connection := peer.connections[e.id]
	connection.confirmation.Establish(connection.openEndOffset.Load())
	connection.startStream(peer.handler.Establish(e.negotiated, connection.relay))
}

func (e requestRefresh) perform(peer *Peer) {
	peer.connections[e.id].send(bgp.RouteRefresh{Family: e.family}.Append(nil))
}

func (e resendRoutes) perform(peer *Peer) {
	connection := peer.connections[e.id]
	connection.stream.RefreshFor(e.family, connection.refreshCounts[e.family].Load())
}

func (e closeConnection) perform(peer *Peer) {
	connection, log := peer.connections[e.id], peer.logger.Debug
	if connection.stream != nil || e.notification != nil && !e.notification.Code.IsCease() {
		log = peer.logger.Info
	}
	log("BGP connection closed", "reason", e.reason)
	connection.terminate(e.notification)
	delete(peer.connections, e.id)
}

func (e retainStale) perform(peer *Peer) {
	peer.logger.Info("routes retained as stale", "family", e.family, "deadline", e.deadline)
	peer.handler.RetainStale(e.family, e.deadline, e.extension)
}

func (e extendStale) perform(peer *Peer) {
	peer.handler.ExtendStale(e.family, e.deadline)
}

func (e reportEndOfRIB) perform(peer *Peer) {
	peer.handler.ReceiveEndOfRIB(e.family)
}

func (e sweepStale) perform(peer *Peer) {
	peer.logger.Warn("graceful restart aborted", "family", e.family, "reason", e.reason)
	peer.handler.SweepStale(e.family, e.reason)
}

func (e flush) perform(peer *Peer) {
	peer.logger.Warn("BGP session down", "family", e.family, "reason", e.reason)
	peer.handler.Flush(e.family, e.reason)
}
