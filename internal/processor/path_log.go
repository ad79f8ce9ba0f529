package processor

import (
	"net"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// startLog follows the takeover's own changes of the paths, and precedes the session. retained may be nil.
func (n *neighbor) startLog(retained *retainedNeighbor) {
	options := replication.LogOptions{
		Neighbor: n.address, Routes: n.routes, Continued: n.continued, Publish: func() { n.publishEntry(func(*fib.Neighbor) {}) },
	}
	if retained != nil && retained.Routes == n.routes {
		options.Retained = &retained.Retained
	}
	n.log = n.active.replication.AddLog(options)
	n.replicated.Log = n.log.Describe()
	n.reportRouteState()
	switch continued := n.continued; {
	case continued != nil:
		n.adopted.Continued = &session.Continuation{
			Socket: continued.Relay, Negotiated: continued.Negotiated, Input: continued.Input,
			NeedsKeepalive: continued.NeedsKeepalive, Confirmation: n.log.GetConfirmation(),
			IsEndOfRIBSent: listEndOfRIBSent(continued.Watermarks), InputAge: continued.GetInputAge(),
		}
	case retained != nil && retained.Handshake != nil:
		n.adopted.Continued = &session.Continuation{
			Socket: retained.Handshake, Negotiated: retained.Negotiated, Input: retained.Input, IsHandshake: true,
		}
	}
}

// confirmConnection is session.Options.Confirm.
func (n *neighbor) confirmConnection(negotiated session.Negotiated, socket net.Conn, inputOffset uint64) session.Confirmation {
	relay, _ := socket.(*cardlink.RelayConn)
	return n.log.Confirm(replication.Connection{
		ID: relay.Status.ID, Card: relay.GetCard(), Negotiated: negotiated, Input: session.InputState{Offset: inputOffset},
	})
}

// changePaths applies a record to the paths of family. change may be nil, and otherwise reaches the cards together with the record.
func (n *neighbor) changePaths(kind replication.RecordKind, family route.Family, change directoryChange) {
	if change == nil {
		change = func(*fib.NeighborFamily) {}
	}
	n.log.Apply(replication.Record{Kind: kind, Family: family}, func() { n.publish(family, change) })
}

// reportRouteState tells the log how far the takeover has got with the neighbor. It requires n.mutex once the session runs.
func (n *neighbor) reportRouteState() {
	result := replication.RoutesRecovered
	for family, state := range n.replicated.Families {
		switch {
		case !n.finished[family] && !n.hasAdoptedPaths[family]:
			result = replication.RoutesIncomplete
		case !n.finished[family] || !state.RecoveryDeadline.IsZero():
			result = min(result, replication.RoutesAdopted)
		}
	}
	n.log.SetRouteState(result)
}

// prepareContinuations precedes the promotion. It finishes the restart of each continued neighbor
// whose End-of-RIB or deadline has come, and closes the handshakes that the config or a hold-down forbids.
func (a *active) prepareContinuations(current *layout, inherited inheritance) {
	for address, continued := range inherited.continued {
		entry := inherited.snapshot.Directory.Neighbors[current.sources[address]]
		for _, family := range route.Families {
			switch state := entry.Families[family]; {
			case continued.Routes.GetCounters().Families[family].Stale == 0:
			case !isRestartRunning(continued, family, state) || entry.Swept[family] && state.HasStaleMarks:
				continued.Routes.SweepStale(family)
			case state.HasStaleMarks:
				continued.Routes.PublishStaleMarks(family)
			}
		}
	}
	for address, retained := range inherited.retained {
		if retained.Handshake == nil {
			continue
		}
		configured := current.config.FindNeighbor(address)
		isHeldDown := time.Now().Before(inherited.snapshot.Directory.Neighbors[current.sources[address]].HoldDownDeadline.Time)
		if configured == nil || isHeldDown || retained.Negotiated.SettingsHash != current.config.HashSessionSettings(configured) {
			_ = retained.Handshake.Close() // The first Retain of the epoch resets the connection.
			retained.Handshake = nil
		}
	}
}

// isRestartRunning reports whether a continued neighbor may still resend stale routes. state is from the cards' directory.
func isRestartRunning(continued *replication.Continued, family route.Family, state fib.NeighborFamily) bool {
	return !continued.Input.EndOfRIB[family] && time.Now().Before(state.GetNextDeadline())
}

// continueRestart keeps the deadline in previous, from the cards' directory, for a continued neighbor that is resending its table.
// If an earlier takeover has made the paths stale, its recovery deadline becomes that of a restart of the neighbor.
func (n *neighbor) continueRestart(family route.Family, previous fib.NeighborFamily) {
	hasStalePaths := n.routes.GetCounters().Families[family].Stale > 0
	if !hasStalePaths && (previous.StaleDeadline.IsZero() || !isRestartRunning(n.continued, family, previous)) {
		return
	}
	state := &n.replicated.Families[family]
	state.StaleDeadline.Time, state.HasStaleMarks = previous.GetNextDeadline(), previous.HasStaleMarks
	n.adopted.StaleDeadlines[family], n.adoptedAllStale[family] = state.StaleDeadline.Time, true
}
