package processor

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// neighbor joins one session to its routes and to its entry in the cards'
// directory. It is the session's Handler.
type neighbor struct {
	active  *active
	address netip.Addr
	source  route.SourceID
	routes  *rib.Neighbor
	peer    *session.Peer
	// log gets every change of the paths in routes, once the session has started.
	log *replication.Log
	// adopted is the session's state at the end of the previous epoch.
	adopted session.Adoption
	// continued is nil unless its connection was continued.
	continued *replication.Continued
	// inheritedLimit is the previous processor's fib.Neighbor.MaximumPrefixes. The directory keeps it until enforceUnresolvedLimits.
	inheritedLimit config.PrefixLimits
	// importTime is the inherited SuspectDeadline.
	importTime time.Time
	// adoptedAllStale lists the families in which the neighbor was restarting then without
	// stale marks, or has restarted since, so that all of its unresolved entries are stale.
	adoptedAllStale route.FamilySet
	// outdatedHash is 0, or the settings hash of the connections that the last commit resets.
	outdatedHash atomic.Uint64
	// lacksRestartBit is set if the OPEN of the last connection came from an earlier processor, and had no R bit.
	lacksRestartBit atomic.Bool
	// hasInheritedOpen is set once a card has offered such a connection.
	hasInheritedOpen atomic.Bool
	// hasAdoptedPaths lists the families whose paths the takeover has kept as stale ones.
	hasAdoptedPaths route.FamilySet
	// sweeps is nil, or is closed when the last goroutine of finishSweep ends.
	sweeps [route.FamilyCount]chan struct{}
	// waitingStreams holds the last stream whose End-of-RIB has waited for late input.
	waitingStreams [route.FamilyCount]atomic.Pointer[rib.Stream]
	// open is the OPEN of the current settings, without the R and F bits.
	open atomic.Pointer[bgp.Open]
	// bfdFailureCount counts the failures of the last link that peer was given.
	bfdFailureCount atomic.Uint64

	mutex sync.Mutex
	link  link
	// inheritedFailureCount is the previous processor's BFDFailureCount, until the port's first report.
	inheritedFailureCount *uint64
	// replicated is the entry that the cards hold. It is zero after remove.
	replicated fib.Neighbor
	// These three belong to the latest established connection.
	connectionID cardlink.ConnectionID
	stream       *rib.Stream
	negotiated   session.Negotiated
	// finished lists the families that have no unresolved entries left.
	finished route.FamilySet
	// restartCounts tells a pending publication of stale marks that it is outdated.
	restartCounts [route.FamilyCount]uint64
}

// newNeighbor returns a neighbor without a session. The directory, not the
// checkpoint, tells which families were up.
func (a *active) newNeighbor(current *layout, configured *config.Neighbor, link link, inherited inheritance) *neighbor {
	n := &neighbor{
		active: a, address: configured.Address, source: current.sources[configured.Address], routes: a.tables.routes[configured.Address],
		link: link.forNeighbor(configured.Address), continued: inherited.continued[configured.Address], replicated: inherited.getRestartingEntry(current, configured),
	}
	n.inheritSessionState(inherited.snapshot.Directory.Neighbors[n.source])
	n.inheritedLimit = configured.MaximumPrefixes
	if previous := inherited.snapshot.Directory.Neighbors[n.source]; previous.Address == n.address {
		n.inheritedLimit = previous.MaximumPrefixes
	}
	n.replicated.MaximumPrefixes = n.inheritedLimit
	n.importTime = n.replicated.SuspectDeadline.Time
	n.adopted.Checkpoint, n.adopted.HoldDownDeadline = inherited.checkpoint[n.address].Checkpoint, n.replicated.HoldDownDeadline.Time
	for _, family := range route.Families {
		switch state := &n.replicated.Families[family]; {
		case state.Up:
			n.adopted.Up[family] = true
			n.routes.MarkAdvertisedStale(family)
			n.routes.ExpectPaths(family, inherited.checkpoint[n.address].PathCounts[family])
			n.adopted.StaleDeadlines[family], n.adopted.StaleExtensions[family] = state.StaleDeadline.Time, state.StaleExtension
			n.adoptedAllStale[family] = !state.StaleDeadline.IsZero() && !state.HasStaleMarks
			n.adopted.HasStaleMarks[family] = state.HasStaleMarks
			// The takeover enforces the earlier deadline of another family.
			if state.RecoveryDeadline.After(n.adopted.RecoveryDeadline) {
				n.adopted.RecoveryDeadline = state.RecoveryDeadline.Time
			}
		case n.continued != nil:
			state.Up, n.finished[family] = n.continued.Negotiated.Families[family], true
			n.replicated.ConnectionID, n.replicated.SettingsHash = uint64(n.continued.ID), n.continued.Negotiated.SettingsHash
			n.replicated.HasReturned = true // Establish then needs no directory batch of its own.
			n.continueRestart(family, inherited.snapshot.Directory.Neighbors[n.source].Families[family])
		default:
			n.routes.Flush(family)
			n.finished[family] = true
		}
	}
	n.adoptRetained(inherited.retained[n.address])
	n.resumeSweeps(inherited.snapshot.Directory.Neighbors[n.source].Swept)
	n.startLog(inherited.retained[n.address])
	return n
}

// createSession sets n.peer. Its start requires that the cards' directory has been sent n.replicated.
func (n *neighbor) createSession(current compiledConfig) {
	a := n.active
	n.peer = session.NewPeer(session.Options{
		Config:         n.adoptConfig(current),
		Handler:        n,
		Dial:           n.dial,
		Inspect:        n.inspectConnection,
		CountRoutes:    n.countRoutes,
		Link:           n.link.getSessionState(),
		Adopted:        n.adopted,
		Confirm:        n.confirmConnection,
		SaveState:      n.publishSessionState,
		AnnounceSweeps: n.announceSweeps,
		IsFenced:       func() bool { return a.ctx.Err() != nil },
		Logger:         a.logger.With("neighbor", n.address),
	})
}

func (n *neighbor) countRoutes() (counts session.RouteCounts) {
	for _, family := range n.routes.GetCounters().Families {
		counts.Received += family.Received
		counts.Stale += family.Stale + family.Unresolved
	}
	return counts
}

// adoptConfig returns the session's settings in current, and updates n.open.
func (n *neighbor) adoptConfig(current compiledConfig) session.Config {
	configured := current.FindNeighbor(n.address)
	settings := session.NewConfig(current.Router, configured, current.HashSessionSettings(configured))
	n.open.Store(new(settings.BuildOpen()))
	return settings
}

func (n *neighbor) dial(ctx context.Context) (net.Conn, error) {
	card, untilMove := n.getCard()
	ctx, cancel := joinContexts(ctx, untilMove)
	defer cancel()
	relay, err := cardlink.DialRelay(ctx, n.active.endpoint, card, cardlink.RelayRequest{Epoch: n.active.epoch, Neighbor: n.address})
	if err != nil {
		return nil, err
	}
	n.closeAfterMove(relay)
	n.waitForAnchor(ctx)
	n.waitForBFDFailures(ctx, relay.Status.BFDFailureCount)
	return relay, nil
}

// prepareCommit makes the routes of a session that the commit ends go in the same step as its other
// changes. It returns the function that applies the commit to the session, after the tables and the cards.
func (n *neighbor) prepareCommit(previous, current *layout) (reconfigure func()) {
	configured := current.config.FindNeighbor(n.address)
	resetReason := config.GetResetReason(previous.config.Router, current.config.Router, n.address)
	limitError := n.routes.CheckMaximumPrefixes(configured.MaximumPrefixes)
	var outdatedHash uint64
	if hash := previous.config.HashSessionSettings(previous.config.FindNeighbor(n.address)); resetReason != "" &&
		hash != current.config.HashSessionSettings(configured) {
		outdatedHash = hash
	}
	n.outdatedHash.Store(outdatedHash)
	if (resetReason != "" || limitError != nil) && !current.equals(previous) { // The tables skip an equal layout.
		n.routes.PrepareReset()
	}
	return func() {
		n.peer.Reconfigure(n.adoptConfig(current.config), resetReason)
		if err := cmp.Or(limitError, n.routes.CheckMaximumPrefixes(configured.MaximumPrefixes)); err != nil {
			n.peer.FailAndWait(err) // A successor does not check the routes against a limit that the directory shows as applied.
		}
		n.publishEntry(func(entry *fib.Neighbor) { entry.MaximumPrefixes = configured.MaximumPrefixes })
	}
}

// releaseSource removes the neighbor from the cards' directory.
func (n *neighbor) releaseSource() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replicated = fib.Neighbor{}
	n.log.Remove()
	n.active.programmer.UpdateNeighbors(fib.NeighborUpdate{Source: n.source})
}
