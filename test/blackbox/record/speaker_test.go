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
)

// route is what a speaker announces for one prefix. A pathLength of 0 means no route.
type route struct {
	version    uint32
	pathLength uint8
}

// receivedRoute is what the router advertises for one prefix.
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

// speaker is a BGP neighbor and a graceful restart helper (RFC 4724, RFC 8538) with all timers.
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

	mutex                           sync.Mutex
	connection                      net.Conn
	isEstablished                   bool
	hasRestartBit, lacksForwarding  bool
	deletesRoutesOnClose            bool
	table                           []route
	dirtyPrefixes                   []bool
	dirtyQueue                      []int
	isWriting, isMarkerSent         bool
	isMarkerReceived                [2]bool
	received                        []receivedRoute
	highestVersions                 [][maxSourceCount]uint32
	staleDeadline                   time.Time
	lastOpen                        openMessage
	establishedTime, lastMarkerTime time.Time
	updateCount                     int
	routeEvents                     []routeEvent
	disconnects                     []disconnectEvent
}

func (s *speaker) getASSize() int {
	if s.noFourByteAS {
		return 2
	}
	return 4
}

// setRoute changes the speaker's route, and queues the UPDATE if the session is established.
func (s *speaker) setRoute(prefixIndex int, next route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table[prefixIndex] = next
	s.router.tracePrefix(prefixIndex, traceEntry{time.Now(), s.index, "sets", receivedRoute{version: next.version, source: uint8(s.index), pathLength: next.pathLength, isPresent: next.pathLength > 0}})
	s.queuePrefix(prefixIndex)
}

func (s *speaker) queuePrefix(prefixIndex int) {
	if s.isEstablished && !s.dirtyPrefixes[prefixIndex] {
		s.dirtyPrefixes[prefixIndex], s.dirtyQueue = true, append(s.dirtyQueue, prefixIndex)
	}
}

// closeSession closes the connection without a NOTIFICATION. With isRestart, the next OPEN has the R bit.
func (s *speaker) closeSession(isRestart, deletesRoutes bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRestartBit = s.hasRestartBit || isRestart
	if deletesRoutes {
		s.deletesRoutesOnClose = s.isEstablished
		s.sweepStale("local reset", familyIPv4, familyIPv6)
	}
	if s.connection != nil {
		s.connection.Close()
	}
}

func (s *speaker) sendMessage(message []byte) {
	s.mutex.Lock()
	connection, isEstablished := s.connection, s.isEstablished
	s.mutex.Unlock()
	if isEstablished {
		connection.Write(message)
	}
}

func (s *speaker) isOnline() bool {
	return s.offlineCount.Load() == 0 && (s.bfd == nil || !s.bfd.hasFailed())
}

func (s *speaker) runConnections(ctx context.Context) {
	if s.isListener {
		listener, err := net.Listen("tcp4", netip.AddrPortFrom(s.speakerHost, bgpPort).String())
		if err != nil {
			panic(err)
		}
		context.AfterFunc(ctx, func() { listener.Close() })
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
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: s.speakerHost.AsSlice()}}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if !s.isOnline() {
			continue
		}
		if connection, err := dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(s.routerHost, bgpPort).String()); err == nil {
			s.setConnection(connection)
			s.runSession(ctx, connection)
		}
	}
}

func (s *speaker) setConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection.(*net.TCPConn).SetReadBuffer(128 << 10)
	if s.connection = connection; s.offlineCount.Load() > 0 {
		connection.Close()
	}
}

func (s *speaker) encodeOpen() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	capabilities := []byte{1, 4, 0, 1, 0, 1, 1, 4, 0, 2, 0, 1, 2, 0}
	if !s.noFourByteAS {
		capabilities = networkOrder.AppendUint32(append(capabilities, 65, 4), s.as)
	}
	if !s.noGracefulRestart {
		flags, familyFlags := uint16(s.restartSeconds), byte(0x80)
		if !s.noNotificationBit {
			flags |= 0x4000
		}
		if s.hasRestartBit {
			flags |= 0x8000
		}
		if s.lacksForwarding {
			familyFlags = 0
		}
		capabilities = append(networkOrder.AppendUint16(append(capabilities, 64, 10), flags), 0, 1, 1, familyFlags, 0, 2, 1, familyFlags)
	}
	body := networkOrder.AppendUint16(networkOrder.AppendUint16([]byte{4}, uint16(s.as)), uint16(s.holdSeconds))
	return encodeMessage(messageOpen, slices.Concat(body, s.peerIPv4.AsSlice(), []byte{byte(len(capabilities) + 2), 2, byte(len(capabilities))}, capabilities))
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	connection.Write(s.encodeOpen())
	reader, retainsRoutes, cause := bufio.NewReaderSize(sessionReader{s, connection}, 64<<10), !s.noGracefulRestart, ""
	var open openMessage
	for cause == "" {
		messageType, body, err := readMessage(reader)
		if err != nil {
			cause = err.Error()
			break
		}
		s.mutex.Lock()
		switch messageType {
		case messageOpen:
			open = parseOpen(body)
			connection.Write(encodeMessage(messageKeepalive, nil))
		case messageUpdate:
			s.applyUpdate(parseUpdate(body, s.getASSize()))
		case messageNotification:
			cause = fmt.Sprintf("NOTIFICATION %v", body[:min(len(body), 4)])
			retainsRoutes = retainsRoutes && !s.noNotificationBit && (body[0] != 6 || body[1] != 9)
		case messageKeepalive:
			if !s.isEstablished {
				s.establishSession(open)
				writer.Go(func() { s.runWriter(ctx, connection) })
			}
		case messageRouteRefresh:
			s.queueTable(int(body[1]) - 1)
		}
		s.mutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endSession(retainsRoutes && !s.deletesRoutesOnClose && s.lastOpen.hasGracefulRestart, cause)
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

func (s *speaker) establishSession(open openMessage) {
	s.router.logEvent("speaker %d established: %+v", s.index, open)
	s.isEstablished, s.lastOpen, s.establishedTime = true, open, time.Now()
	s.dirtyPrefixes, s.dirtyQueue, s.isMarkerSent, s.isMarkerReceived = make([]bool, len(s.received)), nil, false, [2]bool{}
	for family := range 2 {
		if s.queueTable(family); !open.hasForwardingBit[family] {
			s.sweepStale("OPEN without the F bit", family)
		}
	}
}

func (s *speaker) endSession(retainsRoutes bool, cause string) {
	if !s.isEstablished {
		return
	}
	s.router.logEvent("speaker %d disconnected: %s (retains routes: %t)", s.index, cause, retainsRoutes)
	s.isEstablished, s.deletesRoutesOnClose, s.disconnects = false, false, append(s.disconnects, disconnectEvent{time.Now(), cause})
	if s.noNotificationBit {
		s.sweepStale("second restart", familyIPv4, familyIPv6)
	}
	for prefixIndex := range s.received {
		s.received[prefixIndex].isStale = s.received[prefixIndex].isPresent
	}
	if !retainsRoutes {
		s.sweepStale("session reset", familyIPv4, familyIPv6)
		s.staleDeadline = time.Time{}
	} else if s.staleDeadline.IsZero() {
		deadline := time.Now().Add(time.Duration(s.lastOpen.restartSeconds) * time.Second)
		s.staleDeadline = deadline
		time.AfterFunc(time.Until(deadline), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.staleDeadline.Equal(deadline) {
				s.router.logEvent("speaker %d: stale timer expired", s.index)
				s.staleDeadline = time.Time{}
				s.sweepStale("stale timer", familyIPv4, familyIPv6)
			}
		})
	}
}

func (s *speaker) runWriter(ctx context.Context, connection net.Conn) {
	for lastWriteTime := time.Now(); ctx.Err() == nil; {
		messages, prefixCount := s.takeMessages()
		if len(messages) == 0 && time.Since(lastWriteTime) > time.Second {
			messages = encodeMessage(messageKeepalive, nil)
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEstablished || s.sendPauseCount.Load() > 0 {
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
		s.isMarkerSent, s.hasRestartBit, s.lacksForwarding, s.lastMarkerTime = true, false, false, time.Now()
		s.router.logEvent("speaker %d sends End-of-RIB", s.index)
		messages = slices.Concat(messages, encodeWithdrawal(familyIPv4, nil), encodeWithdrawal(familyIPv6, nil))
	}
	s.isWriting = len(messages) > 0
	return messages, prefixCount
}

func (s *speaker) applyUpdate(update updateMessage) {
	s.updateCount++
	now := time.Now()
	if family := update.endOfRIBFamily; family >= 0 {
		s.router.logEvent("speaker %d receives End-of-RIB of family %d", s.index, family)
		s.isMarkerReceived[family] = true
		if s.sweepStale("End-of-RIB", family); s.isMarkerReceived == [2]bool{true, true} {
			s.staleDeadline = time.Time{}
		}
	}
	for _, prefixIndex := range update.withdrawn {
		s.deleteRoute(now, prefixIndex, "withdrawal")
	}
	if len(update.announced) > 0 && !s.isInternal && update.nextHop != s.localIPv4 && update.nextHop != s.localIPv6 {
		s.router.reportViolation("next-hop", "speaker %d received the next hop %v", s.index, update.nextHop)
	}
	for _, prefixIndex := range update.announced {
		plan, previous := &s.router.plans[prefixIndex], s.received[prefixIndex]
		previous.isStale = false
		if position := slices.Index(plan.sources, int(update.route.source)); position >= 0 && s.highestVersions != nil {
			highest := &s.highestVersions[prefixIndex][position]
			if update.route.version < *highest {
				s.router.reportViolation("older-version", "speaker %d received %v for %v after version %d", s.index, update.route, getPrefix(prefixIndex), *highest)
			}
			if update.route.version == *highest && !previous.isPresent && plan.class == classChurning {
				s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, "reappearance", previous, update.route})
			}
			*highest = max(*highest, update.route.version)
		}
		if plan.class == classStable && previous.isPresent && previous != update.route {
			s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, "change", previous, update.route})
		}
		s.received[prefixIndex] = update.route
		s.router.tracePrefix(prefixIndex, traceEntry{now, s.index, "receives", update.route})
	}
}

func (s *speaker) deleteRoute(now time.Time, prefixIndex int, cause string) {
	if previous := s.received[prefixIndex]; previous.isPresent {
		if s.router.plans[prefixIndex].class <= classAnchored {
			s.routeEvents = append(s.routeEvents, routeEvent{now, prefixIndex, cause, previous, receivedRoute{}})
		}
		s.received[prefixIndex] = receivedRoute{}
		s.router.tracePrefix(prefixIndex, traceEntry{now, s.index, cause, receivedRoute{}})
	}
}

func (s *speaker) sweepStale(cause string, families ...int) {
	now := time.Now()
	for prefixIndex := range s.received {
		if s.received[prefixIndex].isStale && slices.Contains(families, getFamily(prefixIndex)) {
			s.deleteRoute(now, prefixIndex, cause)
		}
	}
}

// countRoutesFrom counts the received routes, stale ones included, whose source has sourceIndex.
func (s *speaker) countRoutesFrom(sourceIndex int) (routeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, received := range s.received {
		if received.isPresent && int(received.source) == sourceIndex {
			routeCount++
		}
	}
	return routeCount
}

// isIdle reports whether the session is established and the speaker has sent everything.
func (s *speaker) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isEstablished && s.isMarkerSent && !s.isWriting && len(s.dirtyQueue) == 0
}

// takeEvents returns and clears the speaker's record.
func (s *speaker) takeEvents() (routeEvents []routeEvent, disconnects []disconnectEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	routeEvents, disconnects, s.routeEvents, s.disconnects = s.routeEvents, s.disconnects, nil, nil
	return routeEvents, disconnects
}
