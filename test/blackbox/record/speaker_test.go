//go:build blackbox

package record

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/test/blackbox/bgp"
	"nsfr/test/blackbox/wire"
)

// route is what a speaker announces for one prefix. A pathLength of 0 means no route.
type route struct {
	version    uint32
	pathLength uint8
}

// receivedRoute is what the router advertises for one prefix. Only getReceivedRoute sets isStale.
type receivedRoute struct {
	version                       uint32
	source, pathLength, exportTag uint8
	isPresent, isStale            bool
}

func (r receivedRoute) String() string {
	if !r.isPresent {
		return "no route"
	}
	return fmt.Sprintf("{source %d version %d length %d tag %d stale %t}", r.source, r.version, r.pathLength, r.exportTag, r.isStale)
}

// routeEvent records a deletion, or a change of a prefix without churn.
type routeEvent struct {
	time           time.Time
	prefixIndex    int
	cause          string
	previous, next receivedRoute
}

type disconnectEvent struct {
	time  time.Time
	cause string
}

type speakerOptions struct {
	isInternal, isReflectorClient        bool
	noGracefulRestart, noNotificationBit bool
	noFourByteAS, hasBFD, isListener     bool
	holdSeconds, card                    int
	restartSeconds                       int
	extraBFDMultiplier                   byte
}

// speaker is a neighbor with a hold timer and a stale timer, which records what it receives.
type speaker struct {
	speakerOptions
	router                                   *router
	index                                    int
	as                                       uint32
	routerHost, speakerHost                  netip.Addr
	localIPv4, peerIPv4, localIPv6, peerIPv6 netip.Addr
	bfd                                      *bfdPeer
	packetSocket                             *net.UDPConn

	offlineCount       atomic.Int32 // no connection is made while it is positive
	readPauseCount     atomic.Int32
	sendPauseCount     atomic.Int32 // no UPDATE is sent while it is positive
	markerPauseCount   atomic.Int32 // no End-of-RIB is sent while it is positive
	readBytesPerSecond atomic.Int64
	prefixesPerSecond  atomic.Int64

	bgp.Speaker                    // Its Mutex also guards the following fields.
	hasRestartBit, lacksForwarding bool
	deletesRoutesOnClose           bool
	table                          []route
	dirtyPrefixes                  []bool
	dirtyQueue                     []int
	isWriting, isMarkerSent        bool
	received                       *bgp.IndexedTable[receivedRoute]
	highestVersions                [][maxSourceCount]uint32
	staleDeadline                  time.Time
	routeEvents                    []routeEvent
	disconnects                    []disconnectEvent
}

func (s *speaker) createTables(prefixCount int) {
	numbering := bgp.Numbering{
		Count: prefixCount, GetIndex: getReceivedPrefixIndex,
		GetFamily: func(prefixIndex int) uint16 { return getAFI(getFamily(prefixIndex)) },
	}
	s.table, s.received = make([]route, prefixCount), bgp.NewIndexedTable[receivedRoute](numbering, s.recordDeletion)
	s.AdjRIBIn = s.received
}

// getReceivedRoute needs the Mutex.
func (s *speaker) getReceivedRoute(prefixIndex int) receivedRoute {
	received := s.received.Routes[prefixIndex]
	received.isStale = s.received.IsStale[prefixIndex]
	return received
}

func (s *speaker) getASSize() int {
	if s.noFourByteAS {
		return 2
	}
	return 4
}

// setRoute changes the speaker's route, and queues the UPDATE if the session is established.
func (s *speaker) setRoute(prefixIndex int, next route) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.table[prefixIndex] = next
	s.router.tracePrefix(prefixIndex, traceEntry{time.Now(), s.index, "sets", receivedRoute{version: next.version, source: uint8(s.index), pathLength: next.pathLength, isPresent: next.pathLength > 0}})
	s.queuePrefix(prefixIndex)
}

func (s *speaker) queuePrefix(prefixIndex int) {
	if s.IsEstablished && !s.dirtyPrefixes[prefixIndex] {
		s.dirtyPrefixes[prefixIndex], s.dirtyQueue = true, append(s.dirtyQueue, prefixIndex)
	}
}

// closeSession closes the connection without a NOTIFICATION. With isRestart, the next OPEN has the R bit.
func (s *speaker) closeSession(isRestart, deletesRoutes bool) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.hasRestartBit = s.hasRestartBit || isRestart
	if deletesRoutes {
		s.deletesRoutesOnClose = s.IsEstablished
		s.SweepStaleRoutes("local reset")
	}
	s.CloseConnection()
}

func (s *speaker) sendMessage(message []byte) { s.SendMessage(message) }

func (s *speaker) isOnline() bool {
	return s.offlineCount.Load() == 0 && (s.bfd == nil || !s.bfd.hasFailed())
}

func (s *speaker) runConnections(ctx context.Context) {
	endpoint := bgp.Endpoint{SpeakerHost: s.speakerHost, RouterHost: s.routerHost, PortNumber: bgpPort}
	if s.isListener {
		listener, err := endpoint.Listen(ctx)
		if err != nil {
			panic(err)
		}
		var session sync.WaitGroup
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if !s.isOnline() {
				connection.Close()
				continue
			}
			s.closeSession(false, false)
			session.Wait()
			s.setConnection(connection)
			session.Go(func() { s.runSession(ctx, connection) })
		}
	}
	bgp.RunConnectLoop(ctx, func() {
		if !s.isOnline() {
			return
		}
		if connection, err := endpoint.Dial(ctx); err == nil {
			s.setConnection(connection)
			s.runSession(ctx, connection)
		}
	})
}

func (s *speaker) setConnection(connection net.Conn) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	connection.(*net.TCPConn).SetReadBuffer(128 << 10)
	if s.Connection = connection; s.offlineCount.Load() > 0 {
		connection.Close()
	}
}

func (s *speaker) buildOpen() wire.OpenOptions {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return wire.OpenOptions{
		AS: s.as, RouterID: s.peerIPv4,
		HoldTime: time.Duration(s.holdSeconds) * time.Second, RestartTime: time.Duration(s.restartSeconds) * time.Second,
		NoFourByteAS: s.noFourByteAS, NoGracefulRestart: s.noGracefulRestart, NoNotificationBit: s.noNotificationBit,
		HasRestartBit: s.hasRestartBit, NoForwardingBit: s.lacksForwarding,
	}
}

// sessionReader applies the speaker's read pause, read rate and hold timer.
type sessionReader struct {
	speaker    *speaker
	connection net.Conn
}

func (r sessionReader) Read(buffer []byte) (int, error) {
	for r.speaker.readPauseCount.Load() > 0 && r.speaker.router.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	bytesPerSecond := r.speaker.readBytesPerSecond.Load()
	if bytesPerSecond > 0 {
		buffer = buffer[:min(len(buffer), int(bytesPerSecond/20))]
	}
	r.connection.SetReadDeadline(time.Now().Add(time.Duration(r.speaker.holdSeconds) * time.Second))
	byteCount, err := r.connection.Read(buffer)
	if bytesPerSecond > 0 {
		time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	}
	return byteCount, err
}

func (s *speaker) runSession(ctx context.Context, connection net.Conn) {
	var writer sync.WaitGroup
	defer writer.Wait()
	s.RunSession(ctx, bgp.Session{
		Connection: connection, Reader: bufio.NewReaderSize(sessionReader{s, connection}, 64<<10), Open: s.buildOpen(),
		ClosesOnNotification: true,
		OnEstablished: func(ctx context.Context) {
			s.establishSession()
			writer.Go(func() { s.runWriter(ctx, connection) })
		},
		OnUpdate:       s.recordEndOfRIB,
		OnAnnouncement: s.storeRoutes,
		OnRouteRefresh: func(afi uint16) { s.queueTable(int(afi) - wire.AFIIPv4) },
		OnDisconnect:   s.endSession,
	})
}

func (s *speaker) queueTable(family int) {
	for prefixIndex := range s.iterateRoutes {
		if getFamily(prefixIndex) == family {
			s.queuePrefix(prefixIndex)
		}
	}
}

func (s *speaker) iterateRoutes(yield func(prefixIndex int, announced route) bool) {
	for prefixIndex, announced := range s.table {
		if announced.pathLength > 0 && !yield(prefixIndex, announced) {
			return
		}
	}
}

func (s *speaker) establishSession() {
	open := s.EstablishedOpen
	hasForwardingBits := [2]bool{open.HasForwardingBit, open.HasIPv6ForwardingBit}
	s.router.logEvent("speaker %d established: graceful restart %t, R bit %t, F bits %v, Restart Time %d s",
		s.index, open.HasGracefulRestart, open.HasRestartBit, hasForwardingBits, open.RestartSeconds)
	s.dirtyPrefixes, s.dirtyQueue, s.isMarkerSent = make([]bool, len(s.table)), nil, false
	for family, hasForwardingBit := range hasForwardingBits {
		s.queueTable(family)
		if !hasForwardingBit {
			s.received.SweepFamily(getAFI(family), "OPEN without the F bit")
		}
	}
}

func (s *speaker) endSession(retainsRoutes bool, cause error) {
	retainsRoutes = retainsRoutes && !s.deletesRoutesOnClose && s.EstablishedOpen.HasGracefulRestart
	s.router.logEvent("speaker %d disconnected: %v (retains routes: %t)", s.index, cause, retainsRoutes)
	s.deletesRoutesOnClose, s.disconnects = false, append(s.disconnects, disconnectEvent{time.Now(), cause.Error()})
	if !retainsRoutes {
		s.SweepStaleRoutes("session reset")
		s.staleDeadline = time.Time{}
	} else if s.staleDeadline.IsZero() {
		deadline := time.Now().Add(time.Duration(s.EstablishedOpen.RestartSeconds) * time.Second)
		s.staleDeadline = deadline
		time.AfterFunc(time.Until(deadline), func() {
			s.Mutex.Lock()
			defer s.Mutex.Unlock()
			if s.staleDeadline.Equal(deadline) {
				s.router.logEvent("speaker %d: stale timer expired", s.index)
				s.staleDeadline = time.Time{}
				s.SweepStaleRoutes("stale timer")
			}
		})
	}
}

func (s *speaker) runWriter(ctx context.Context, connection net.Conn) {
	for lastWriteTime := time.Now(); ctx.Err() == nil; {
		messages, prefixCount := s.takeMessages()
		if len(messages) == 0 && time.Since(lastWriteTime) > time.Second {
			messages = wire.EncodeKeepalive()
		}
		if len(messages) == 0 {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		if _, err := connection.Write(messages); err != nil {
			return
		}
		if lastWriteTime = time.Now(); s.prefixesPerSecond.Load() > 0 {
			time.Sleep(time.Duration(prefixCount) * time.Second / time.Duration(max(s.prefixesPerSecond.Load(), int64(prefixCount), 1)))
		}
	}
}

// takeMessages encodes the head of the queue. End-of-RIB follows once the queue has been empty.
func (s *speaker) takeMessages() (messages []byte, prefixCount int) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if !s.IsEstablished || s.sendPauseCount.Load() > 0 {
		return nil, 0
	}
	type groupKey struct {
		route
		family int
	}
	if prefixCount = min(len(s.dirtyQueue), 400); s.prefixesPerSecond.Load() > 0 {
		prefixCount = min(prefixCount, int(s.prefixesPerSecond.Load()/10+1))
	}
	groups := map[groupKey][]int{}
	for _, prefixIndex := range s.dirtyQueue[:prefixCount] {
		key := groupKey{s.table[prefixIndex], getFamily(prefixIndex)}
		groups[key] = append(groups[key], prefixIndex)
		s.dirtyPrefixes[prefixIndex] = false
	}
	s.dirtyQueue = s.dirtyQueue[prefixCount:]
	for key, prefixIndexes := range groups {
		if key.pathLength == 0 {
			messages = append(messages, encodeWithdrawal(key.family, prefixIndexes)...)
		} else {
			messages = append(messages, s.encodeAnnouncement(key.route, prefixIndexes)...)
		}
	}
	if len(s.dirtyQueue) == 0 && !s.isMarkerSent && s.markerPauseCount.Load() == 0 {
		s.isMarkerSent, s.hasRestartBit, s.lacksForwarding = true, false, false
		s.router.logEvent("speaker %d sends End-of-RIB", s.index)
		messages = append(messages, wire.EncodeEndOfRIBs()...)
	}
	s.isWriting = len(messages) > 0
	return messages, prefixCount
}

func (s *speaker) recordEndOfRIB(update wire.UpdateMessage) {
	if update.EndOfRIBFamily == 0 {
		return
	}
	s.router.logEvent("speaker %d receives End-of-RIB of family %d", s.index, update.EndOfRIBFamily-wire.AFIIPv4)
	if s.HasEndOfRIB == [2]bool{true, true} {
		s.staleDeadline = time.Time{}
	}
}

func (s *speaker) storeRoutes(update wire.UpdateMessage) {
	now := time.Now()
	next, nextHop := decodeRoute(update.Attributes, s.getASSize())
	if !s.isInternal && nextHop != s.localIPv4 && nextHop != s.localIPv6 {
		s.router.reportViolation("next-hop", "speaker %d received the next hop %v", s.index, nextHop)
	}
	for _, prefix := range update.Announced {
		prefixIndex := getReceivedPrefixIndex(prefix)
		plan, previous := &s.router.plans[prefixIndex], s.received.Routes[prefixIndex]
		if position := slices.Index(plan.sources, int(next.source)); position >= 0 && s.highestVersions != nil {
			highest := &s.highestVersions[prefixIndex][position]
			if next.version < *highest {
				s.router.reportViolation("older-version", "speaker %d received %v for %v after version %d", s.index, next, prefix, *highest)
			}
			if next.version == *highest && !previous.isPresent && plan.class == classChurning {
				s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, "reappearance", previous, next})
			}
			*highest = max(*highest, next.version)
		}
		if plan.class == classStable && previous.isPresent && previous != next {
			s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, "change", previous, next})
		}
		s.received.SetRoute(prefixIndex, next)
		s.router.tracePrefix(prefixIndex, traceEntry{now, s.index, "receives", next})
	}
}

func (s *speaker) recordDeletion(prefixIndex int, cause string) {
	now := time.Now()
	if s.router.plans[prefixIndex].class <= classAnchored {
		s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, cause, s.getReceivedRoute(prefixIndex), receivedRoute{}})
	}
	s.router.tracePrefix(prefixIndex, traceEntry{now, s.index, cause, receivedRoute{}})
}

// countRoutesFrom counts the received routes, stale ones included, whose source has sourceIndex.
func (s *speaker) countRoutesFrom(sourceIndex int) (routeCount int) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	for _, received := range s.received.Routes {
		if received.isPresent && int(received.source) == sourceIndex {
			routeCount++
		}
	}
	return routeCount
}

// isIdle reports whether the session is established and the speaker has sent everything.
func (s *speaker) isIdle() bool {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.IsEstablished && s.isMarkerSent && !s.isWriting && len(s.dirtyQueue) == 0
}

// takeEvents returns and clears the speaker's record.
func (s *speaker) takeEvents() (routeEvents []routeEvent, disconnects []disconnectEvent) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	routeEvents, disconnects, s.routeEvents, s.disconnects = s.routeEvents, s.disconnects, nil, nil
	return routeEvents, disconnects
}
