package schedule

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/simulator/model"
	"nsfr/test/simulator/virtual"
)

const (
	handshakeTimeout           = 10 * time.Second
	minDialDelay, maxDialDelay = 20 * time.Millisecond, time.Second
	keepaliveInterval          = 20 * time.Second
	// idleSweepTime is less than the pause that stands in for the End-of-RIB of a neighbor without graceful restart.
	idleSweepTime = 2300 * time.Millisecond
)

// neighbor is a BGP speaker. Its connections have no latency.
type neighbor struct {
	*schedule
	index int
	// These traits do not change.
	isDialer, hasGracefulRestart, hasNotificationBit, sendsEndOfRIB bool

	// paths is the table that it announces.
	paths []model.Path
	// socket is nil unless a connection is open, and connection is nil until it is established.
	socket, connection *virtual.Conn
	settings           model.Settings
	// changeTime is when the last connection was established or lost.
	changeTime model.Time
	// clearTime is when the router was last asked for a graceful clear.
	clearTime model.Time
	// isConfirmed is set once an UPDATE shows that the router has established the connection too.
	isConfirmed     bool
	connectionCount int
	// It neither dials nor answers before returnTime, or while its link is down.
	returnTime model.Time
	isLinkDown bool
	// hasRestarted and hasRebooted are the R bit, and the absence of the F bit, of the next OPEN.
	hasRestarted, hasRebooted bool
	// isMutualRestart is set if both OPENs of the connection have the R bit, and hadMutualRestart if an earlier one's did.
	isMutualRestart, hadMutualRestart bool
	// advanceTime is when the table transfer began, or last grew by paddingBurstSize.
	advanceTime model.Time
	// isRestartKnown is set if the router must have noticed that the neighbor itself ended the last connection.
	isRestartKnown bool
	// closeTime is the last time at which something permitted the router to end the connection.
	closeTime model.Time
	// isHalfEstablished is set if the neighbor has sent the KEEPALIVE of a handshake, and has not read one since.
	isHalfEstablished bool
	// outageTime is when the cards lost their processor, if none can have continued the connection since. Otherwise it is 0.
	outageTime model.Time
	// mayBeIdle is set if the router may refuse the neighbor because of a limit.
	mayBeIdle bool
	// isReadPaused is read without the mutex.
	isReadPaused atomic.Bool
	readDelay    time.Duration
	output
	receiver
}

func (s *schedule) newNeighbor(index int) *neighbor {
	n := &neighbor{
		schedule: s, index: index, paths: make([]model.Path, s.prefixCount),
		isDialer: s.drawChance(0.5), hasGracefulRestart: s.drawChance(0.8), sendsEndOfRIB: s.drawChance(0.9),
	}
	n.hasNotificationBit = n.hasGracefulRestart && s.drawChance(0.6)
	n.routes = make([]receivedRoute, s.prefixCount)
	s.trace("neighbor %d dials %t, graceful restart %t, N bit %t, End-of-RIB %t",
		index, n.isDialer, n.hasGracefulRestart, n.hasNotificationBit, n.sendsEndOfRIB)
	return n
}

func (s *schedule) startNeighbors() {
	density := drawOne(s, 0.3, 0.6, 0.9)
	for _, n := range s.neighbors {
		for prefix := range n.paths {
			if s.drawChance(density) {
				n.paths[prefix] = n.drawPath()
			}
		}
		s.start(n.run)
	}
}

func (n *neighbor) run() {
	local := netip.AddrPortFrom(getNeighborAddress(n.index, 0), bgp.Port)
	connect := func(changeTime model.Time) (any, error) {
		time.Sleep(min(max((n.getTime()-changeTime)/2, minDialDelay), maxDialDelay))
		return n.network.Dial(context.Background(), local.Addr(), n.getRouterEndpoint())
	}
	if !n.isDialer {
		listener, _ := n.network.Listen(local) // The address is its own.
		connect = func(model.Time) (any, error) { return listener.Accept() }
	}
	for {
		if n.isDialer {
			n.waitUntil(time.Hour, n.isPresent)
		}
		var opened any
		var err error
		changeTime := max(n.changeTime, n.returnTime)
		n.runUnlocked(func() { opened, err = connect(changeTime) })
		if err != nil {
			continue
		}
		socket, _ := opened.(*virtual.Conn)
		if n.isPresent() {
			n.serve(socket)
		}
		_ = socket.Close() // It may be closed already.
	}
}

func (n *neighbor) isPresent() bool { return n.getTime() >= n.returnTime && !n.isLinkDown }

func (n *neighbor) appendOpen() []byte {
	families := route.NewFamilySet(route.IPv4, route.IPv6)
	open := bgp.Open{
		AS: n.getAS(), HoldTime: 10 * time.Minute, RouterID: getNeighborAddress(n.index, 0),
		Families: families, FourByteAS: true, RouteRefresh: true,
	}
	if n.hasGracefulRestart {
		open.GracefulRestart = bgp.GracefulRestart{
			Present: true, Restarted: n.hasRestarted, Notification: n.hasNotificationBit, RestartTime: 2 * time.Minute, Families: families,
		}
		if !n.hasRebooted {
			open.GracefulRestart.Forwarding = families
		}
	}
	return open.Append(nil)
}

func (n *neighbor) serve(socket *virtual.Conn) {
	n.socket = socket
	if n.hasRebooted {
		n.model.AllowSweep(n.index, 0)
	}
	_ = socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // The next read reports a failure, also of the write.
	_, _ = socket.Write(n.appendOpen())
	var open bgp.Open
	for n.socket == socket {
		messageType, message, err := n.read(socket)
		switch isEstablished := n.connection != nil; {
		case n.socket != socket:
		case isEstablished && err == nil && messageType == bgp.TypeUpdate:
			n.receiveUpdate(message)
		case isEstablished && (err != nil || messageType == bgp.TypeNotification):
			n.loseConnection(message, err)
		case err != nil || messageType == bgp.TypeNotification:
			n.abortHandshake(message, err)
		case messageType == bgp.TypeOpen && !isEstablished:
			open, _ = bgp.ParseOpen(message) // The check of the settings reports an error.
			_, _ = socket.Write(bgp.AppendKeepalive(nil))
			n.isHalfEstablished = true
		case messageType == bgp.TypeKeepalive && !isEstablished:
			_ = socket.SetReadDeadline(time.Time{})
			n.establish(&open)
		case messageType == bgp.TypeRouteRefresh && isEstablished:
			refresh, _, _ := bgp.ParseRouteRefresh(message) // An invalid one names IPv4.
			n.queue(n.listUpdates(int(refresh.Family))...)
		case messageType != bgp.TypeKeepalive:
			n.report("protocol", "neighbor %d is sent the unexpected message %x", n.index, message)
		}
	}
	if n.connection == nil && open.AS != 0 && n.changeTime < n.getTime() {
		n.allowSecondLoss() // The router may have established this connection.
	}
}

func (n *neighbor) read(socket *virtual.Conn) (messageType bgp.MessageType, message []byte, err error) {
	delay := n.readDelay
	n.runUnlocked(func() {
		socket.WaitUntilReadable(n.isReadPaused.Load)
		if delay > 0 && socket.IsPeerReading() {
			time.Sleep(delay)
		}
		messageType, message, err = bgp.ReadMessage(socket, nil, bgp.MaxMessageLength)
	})
	return messageType, message, err
}

func (n *neighbor) abortHandshake(notification []byte, err error) {
	n.trace("neighbor %d: handshake ends with %s", n.index, describeEnd(notification, err))
	n.socket = nil
}

func describeEnd(notification []byte, err error) string {
	if err != nil {
		return err.Error()
	}
	return bgp.ParseNotification(notification).Error()
}

func (n *neighbor) establish(open *bgp.Open) {
	n.connection, n.changeTime, n.isConfirmed = n.socket, n.getTime(), false
	n.connectionCount++
	n.isHalfEstablished = false
	n.settings = model.Settings{HoldSeconds: int(open.HoldTime.Seconds()), LacksIPv6: !open.Families[route.IPv6]}
	n.trace("neighbor %d: established with %+v, own R %t F %t, router's R %t F %v",
		n.index, n.settings, n.hasRestarted, !n.hasRebooted, open.GracefulRestart.Restarted, open.GracefulRestart.Forwarding)
	n.hadMutualRestart = n.hadMutualRestart || n.isMutualRestart
	n.isMutualRestart = n.hasRestarted && open.GracefulRestart.Restarted
	n.receiveOpen(open)
	if n.hasRebooted && n.isRestartKnown {
		n.count("OPEN without the F bit")
		for family := range model.FamilyCount {
			n.model.Sweep(n.index, family)
		}
	}
	n.advanceTime = n.getTime()
	if n.isHelping && !open.GracefulRestart.Restarted && n.getTime() >= n.model.GetEarliestDeadline(n.index) {
		n.allowFlush() // The card may have opened this session only to send the Cease of the deadline.
	}
	n.hasRestarted, n.hasRebooted, n.outageTime = false, false, 0
	n.model.Connect(n.index, n.settings)
	n.queueTable()
	connection := n.connection
	n.start(func() {
		for n.sleep(keepaliveInterval); n.connection == connection; n.sleep(keepaliveInterval) {
			n.queue(outputItem{data: bgp.AppendKeepalive(nil)})
		}
	})
}

// allowClose permits the router to end the connection, but not to make either side delete routes.
func (n *neighbor) allowClose() { n.closeTime = n.getTime() }

// allowFlush permits the router to reset the session. The neighbor must notice that, so it reads again.
func (n *neighbor) allowFlush() {
	n.model.AllowFlush(n.index)
	n.resumeReading()
}

// allowSecondLoss applies RFC 4724 section 4.2: without the N bit, another loss deletes the stale routes.
func (n *neighbor) allowSecondLoss() {
	if !n.hasNotificationBit {
		n.model.AllowSweep(n.index, 0)
	}
}

// mayBeReset reports whether the router has a reason to reset the session.
func (n *neighbor) mayBeReset() bool {
	return n.model.MayFlush(n.index) || n.model.HasRevision(func(config *model.Config) bool {
		session := &config.Sessions[n.index]
		return !session.IsEnabled() || session.Settings != n.settings
	})
}

// loseConnection handles the router's close or NOTIFICATION.
func (n *neighbor) loseConnection(notification []byte, err error) {
	reason := describeEnd(notification, err)
	n.trace("neighbor %d: the router ends the connection with %s", n.index, reason)
	isGraceful := err != nil || n.hasNotificationBit && bgp.ParseNotification(notification).Code != bgp.HardReset
	switch {
	case n.mayBeReset():
		n.model.AllowFlush(n.index)
	case n.isSettled(n.closeTime):
		n.report("closed-connection", "the router has ended the connection of neighbor %d with %s", n.index, reason)
	case !isGraceful && n.hasGracefulRestart:
		n.report("reset-session", "the router has reset the session of neighbor %d with %s", n.index, reason)
	}
	n.disconnect(false)
	n.retainRoutes(isGraceful && n.hasGracefulRestart, true)
}

// disconnect closes the established connection, and draws the time of the next.
func (n *neighbor) disconnect(isByNeighbor bool) {
	n.allowSecondLoss()
	n.model.Disconnect(n.index, isByNeighbor)
	if n.outageTime != 0 {
		n.model.BoundDeadlines(n.index, n.outageTime)
	}
	_ = n.connection.Close() // It is open.
	n.resumeReading()
	n.socket, n.connection, n.isConfirmed, n.isRestartKnown, n.changeTime = nil, nil, false, false, n.getTime()
	n.output, n.hasEndOfRIB = output{}, [model.FamilyCount]bool{}
	if n.drawMisbehavior() {
		n.returnTime = n.getTime() + n.drawOutage()
		n.trace("neighbor %d: absent until %s", n.index, n.returnTime)
	}
}

func (n *neighbor) drawMisbehavior() bool {
	return !n.isRepairing && (n.drawChance(n.misbehaviorRate/2) || n == n.focus && n.drawChance(n.misbehaviorRate))
}

// drawConnected returns a neighbor with an established connection, or nil.
func (s *schedule) drawConnected() *neighbor {
	return drawMatching(s, s.neighbors, func(n *neighbor) bool { return n.connection != nil })
}

func findPrefixIndex(prefix route.Prefix) int { return slices.Index(prefixes, prefix.NetIP()) }
