package monitoring

import (
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/bmp"
	"nsfr/internal/wire/route"
)

const statisticsInterval = time.Minute

// feed is what one connection has told its station. It has no socket and reads no clock.
type feed struct {
	router Router
	views  []config.RouteView
	// peers has the neighbors whose last message is a Peer Up, and tables has their tables.
	peers  map[netip.Addr]*peer
	tables []*table
	// nextTable is the index at which the next turn begins.
	nextTable      int
	statisticsTime time.Time

	sessions []Session
	buffers  rib.MonitorBuffers
	updates  []byte
}

// peer is one connection of a neighbor.
type peer struct {
	session Session
	// isListed is the working memory of appendPeerChanges.
	isListed bool
	// isRevoked is set if one of its monitors is. The next turn then starts the peer again.
	isRevoked bool
}

// table is one view of one family of a peer.
type table struct {
	peer         *peer
	family       route.Family
	isPostPolicy bool
	monitor      *rib.Monitor
	marker       markerState
	pendingCount int
}

// markerState is the progress of a table's End-of-RIB, which follows the neighbor's own and the routes before that.
type markerState int

const (
	markerAwaitsNeighbor markerState = iota
	markerAwaitsRoutes
	markerSent
)

type feedProgress struct {
	peerCount int
	// pendingCount is at least the number of routes that are still to send, and 0 only if the turn has sent all.
	pendingCount int
	// revokedPeers has those that the next turn starts again.
	revokedPeers []netip.Addr
}

func newFeed(router Router, views []config.RouteView) *feed {
	return &feed{router: router, views: views, peers: map[netip.Addr]*peer{}}
}

func (f *feed) close() {
	for _, t := range f.tables {
		t.monitor.Close()
	}
}

// appendTurn appends the changes of the sessions, and then one batch of each table in turn until messages has writeSize bytes.
func (f *feed) appendTurn(messages []byte, now time.Time) ([]byte, feedProgress) {
	messages = f.appendPeerChanges(messages, now)
	unvisitedCount := len(f.tables)
	for ; unvisitedCount > 0 && len(messages) < writeSize; unvisitedCount-- {
		f.nextTable %= len(f.tables)
		messages = f.appendBatch(messages, f.tables[f.nextTable], now)
		f.nextTable++
	}
	if f.statisticsTime.IsZero() {
		f.statisticsTime = now
	} else if now.Sub(f.statisticsTime) >= statisticsInterval {
		messages, f.statisticsTime = f.appendStatistics(messages, now), now
	}
	progress := feedProgress{peerCount: len(f.peers), pendingCount: unvisitedCount}
	for _, t := range f.tables {
		progress.pendingCount += t.pendingCount
	}
	for address, known := range f.peers {
		if known.isRevoked {
			progress.pendingCount, progress.revokedPeers = progress.pendingCount+1, append(progress.revokedPeers, address)
		}
	}
	return messages, progress
}

func (f *feed) appendPeerChanges(messages []byte, now time.Time) []byte {
	f.sessions = f.router.ListSessions(f.sessions[:0])
	for index := range f.sessions {
		session := &f.sessions[index]
		known := f.peers[session.Peer.Address]
		if known != nil && (known.session.ConnectionID != session.ConnectionID || known.session.Routes != session.Routes) {
			messages, known = f.removePeer(messages, known, session.DownReason, session.Notification, now), nil
		} else if known != nil && known.isRevoked {
			// Of the reasons in RFC 7854 section 4.9, only this one does not say that the session has ended.
			messages, known = f.removePeer(messages, known, bmp.DownDeconfigured, nil, now), nil
		}
		if known == nil && session.ConnectionID != 0 {
			messages, known = f.addPeer(messages, session)
		}
		if known != nil {
			known.session.IsComplete, known.isListed = session.IsComplete, true
		}
	}
	for _, known := range f.peers {
		if !known.isListed {
			messages = f.removePeer(messages, known, bmp.DownDeconfigured, nil, now)
		}
		known.isListed = false
	}
	return messages
}

// addPeer returns no peer if the connection has ended meanwhile.
func (f *feed) addPeer(messages []byte, session *Session) ([]byte, *peer) {
	connection, isEstablished := f.router.DescribeConnection(session)
	if !isEstablished {
		return messages, nil
	}
	added := &peer{session: *session}
	f.peers[session.Peer.Address] = added
	for _, family := range route.Families {
		for _, view := range f.views {
			if isPostPolicy := view == config.PostPolicy; session.Families[family] {
				monitor := session.Routes.NewMonitor(family, isPostPolicy)
				f.tables = append(f.tables, &table{peer: added, family: family, isPostPolicy: isPostPolicy, monitor: monitor})
			}
		}
	}
	return session.Peer.AppendPeerUp(messages, connection), added
}

// removePeer forgets what was sent, because Peer Down withdraws all of it (RFC 7854 section 4.9).
func (f *feed) removePeer(messages []byte, removed *peer, reason bmp.DownReason, notification []byte, now time.Time) []byte {
	delete(f.peers, removed.session.Peer.Address)
	f.tables = slices.DeleteFunc(f.tables, func(t *table) bool {
		if t.peer == removed {
			t.monitor.Close()
		}
		return t.peer == removed
	})
	header := removed.session.Peer
	header.Time = now
	return header.AppendPeerDown(messages, reason, notification)
}

func (f *feed) appendBatch(messages []byte, t *table, now time.Time) []byte {
	if t.marker == markerAwaitsNeighbor && t.peer.session.IsComplete[t.family] {
		t.monitor.SetBarrier()
		t.marker = markerAwaitsRoutes
	}
	var progress rib.MonitorProgress
	f.updates, progress = t.monitor.AppendUpdates(f.updates[:0], &f.buffers)
	t.pendingCount, t.peer.isRevoked = progress.PendingCount, t.peer.isRevoked || progress.IsRevoked
	if t.marker == markerAwaitsRoutes && !progress.HasBacklog && !progress.IsRevoked {
		f.updates, t.marker = bgp.AppendEndOfRIB(f.updates, t.family), markerSent
	}
	header := t.peer.session.Peer
	header.IsPostPolicy, header.Time = t.isPostPolicy, now
	for updates := f.updates; len(updates) > 0; {
		length := bgp.GetMessageLength(updates)
		messages, updates = header.AppendRouteMonitoring(messages, updates[:length]), updates[length:]
	}
	return messages
}

func (f *feed) appendStatistics(messages []byte, now time.Time) []byte {
	for _, known := range f.peers {
		counters := known.session.Routes.GetCounters()
		statistics := bmp.Statistics{MalformedUpdateCount: uint32(counters.MalformedUpdates)}
		for _, family := range counters.Families {
			statistics.ReceivedCount += uint64(family.Received)
		}
		header := known.session.Peer
		header.Time = now
		messages = header.AppendStatistics(messages, statistics)
	}
	return messages
}
