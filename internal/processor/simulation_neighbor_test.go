package processor

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	neighborCount, prefixCount, maxRank = 4, 24, 3 * neighborCount
	firstNeighborAS                     = 64501
)

var simulatedPrefixes = func() (prefixes []route.Prefix) {
	for index := range prefixCount / 2 {
		prefixes = append(prefixes, route.MustParsePrefix(fmt.Sprintf("10.0.%d.0/24", index)), route.MustParsePrefix(fmt.Sprintf("2001:db8:1%02d::/48", index)))
	}
	return prefixes
}()

var hardReset = bgp.NewNotification(bgp.AdministrativeReset).WrapInHardReset().Append(nil)

// receivedRoute is a route that the router has advertised.
type receivedRoute struct {
	source  int
	version uint16
	// revision is that of the config whose export policy was applied.
	revision uint64
	// isStale is set from the end of a connection, and awaitsRefresh from a ROUTE-REFRESH.
	isStale, awaitsRefresh bool
}

// scriptedNeighbor is an eBGP speaker with graceful restart. The mutex of its
// schedule guards it.
type scriptedNeighbor struct {
	*schedule
	index     int
	transport config.Transport

	// connection is nil until the handshake is complete.
	connection      net.Conn
	connectionCount int
	// unsent is the output that is held back. It may start within a message.
	unsent []byte
	// holdsTransfer holds back the table transfer of the next connection.
	holdsTransfer bool
	// isProtected is set while a takeover must keep the connection.
	isProtected bool
	// expectedCease is the NOTIFICATION with which the router must end the connection, or nil.
	expectedCease []byte
	// mayBeRestarting is set from a takeover without protection until the next convergence.
	mayBeRestarting bool
	hasEndOfRIB     route.FamilySet
	received        [prefixCount]receivedRoute
	cursors         [prefixCount]historyCursor
}

func getNeighborAddress(index int, family route.Family) netip.Addr {
	return netip.MustParseAddr(fmt.Sprintf([]string{route.IPv4: "192.0.%d.2", route.IPv6: "2001:db8:%d::2"}[family], index+2))
}

// isDialer alternates on each card.
func isDialer(index int) bool { return index/cardCount%2 == 0 }

// run accepts connections from listener, or dials them, until ctx ends.
func (n *scriptedNeighbor) run(ctx context.Context, listener net.Listener) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: n.transport.Remote.Addr().AsSlice()}}
	connect := listener.Accept
	if isDialer(n.index) {
		connect = func() (net.Conn, error) { return dialer.DialContext(ctx, "tcp", n.transport.Local.String()) }
	}
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		if connection, err := connect(); err == nil {
			stop := context.AfterFunc(ctx, func() { connection.Close() })
			n.serve(connection)
			stop()
			connection.Close()
		}
	}
}

func (n *scriptedNeighbor) serve(connection net.Conn) {
	families := route.NewFamilySet(route.IPv4, route.IPv6)
	open := bgp.Open{
		AS: uint32(firstNeighborAS + n.index), HoldTime: 90 * time.Second, RouterID: getNeighborAddress(n.index, route.IPv4),
		Families: families, FourByteAS: true, RouteRefresh: true,
		GracefulRestart: bgp.GracefulRestart{Present: true, Notification: true, RestartTime: 120 * time.Second, Families: families, Forwarding: families},
	}
	_, err := connection.Write(bgp.AppendKeepalive(open.Append(nil)))
	reader, isEstablished := bufio.NewReader(connection), false
	for err == nil {
		var messageType bgp.MessageType
		var message []byte
		messageType, message, err = bgp.ReadMessage(reader, nil, bgp.MaxMessageLength)
		n.mutex.Lock()
		switch isCurrent := n.connection == connection; {
		case err != nil && isCurrent:
			n.loseConnection(err)
		case messageType == bgp.TypeKeepalive && !isEstablished:
			isEstablished = true
			n.establish(connection)
		case messageType == bgp.TypeUpdate && isCurrent:
			n.receiveUpdate(message)
		case isCurrent && slices.Equal(message, n.expectedCease):
			n.expectedCease, n.received, err = nil, [prefixCount]receivedRoute{}, net.ErrClosed
			n.disconnect()
		case messageType == bgp.TypeOpen && isEstablished, messageType == bgp.TypeNotification && isCurrent:
			n.reportRouteLoss("neighbor %d has received message %x while established", n.index, message)
		}
		n.mutex.Unlock()
	}
}

func (n *scriptedNeighbor) establish(connection net.Conn) {
	n.trace("neighbor established", n.index)
	n.connection, n.connectionCount = connection, n.connectionCount+1
	for prefix := range simulatedPrefixes {
		if n.histories[prefix].getCurrent(n.index).exists() {
			n.queuePath(prefix)
		}
	}
	n.unsent = bgp.AppendEndOfRIB(bgp.AppendEndOfRIB(n.unsent, route.IPv4), route.IPv6)
	if n.holdsTransfer {
		n.flush(0.5)
	} else {
		n.flush(1)
	}
}

func (n *scriptedNeighbor) loseConnection(reason error) {
	if n.trace("router closed a connection", n.index, reason); n.isProtected && n.hasBlockedContinuation() {
		n.trace("relay paused beyond the continuation timeout")
		n.allowRestart()
	} else if n.isProtected {
		n.reportLateness("neighbor %d was reported as protected, and has lost its connection: %v", n.index, reason)
		n.allowRestart()
	}
	n.disconnect()
}

// hasBlockedContinuation reports whether the script keeps the successor from the
// neighbor's relay although its timeout for a continuation has passed.
func (n *scriptedNeighbor) hasBlockedContinuation() bool {
	a, address := n.getActive(), getNeighborAddress(n.index, route.IPv4)
	isContinued := a != nil && a.getNeighbors()[address] != nil && a.getNeighbors()[address].continued != nil
	isContinued = isContinued && a.getNeighbors()[address].continued.LateInput == nil // The takeover has not waited for a late card.
	return !isContinued && time.Since(n.epochEndTime) >= 3*cardlink.ContinuationTimeout &&
		n.fabric.isBlocked(channel{fabric.ServiceRelay, fabric.CardMember(n.index % cardCount)})
}

// allowRestart records that the router may restart the session gracefully.
func (n *scriptedNeighbor) allowRestart() {
	n.interruptHistories(path{isUnknown: true})
	n.mayBeRestarting = true
}

// disconnect starts a graceful restart.
func (n *scriptedNeighbor) disconnect() {
	if n.connection != nil {
		_ = n.connection.Close()
	}
	n.connection, n.unsent, n.isProtected, n.hasEndOfRIB = nil, nil, false, route.FamilySet{}
	for prefix := range n.received {
		n.received[prefix].isStale = n.received[prefix].version != 0
	}
}

// resetHard ends the connection so that both ends delete its routes.
func (n *scriptedNeighbor) resetHard() {
	n.interruptHistories(path{})
	n.unsent = append(n.unsent, hardReset...)
	n.flush(1)
	n.received = [prefixCount]receivedRoute{}
	n.disconnect()
}

// expectHardReset requires that the router ends the connection with code.
func (n *scriptedNeighbor) expectHardReset(code bgp.ErrorCode, data ...byte) {
	n.interruptHistories(path{})
	n.expectedCease = bgp.NewNotification(code, data...).WrapInHardReset().Append(nil)
}

// interruptHistories records that the router may see gap before it has each path again.
func (n *scriptedNeighbor) interruptHistories(gap path) {
	for prefix := range n.histories {
		history := &n.histories[prefix]
		history[n.index] = append(history[n.index], gap, history.getCurrent(n.index))
	}
}

func (n *scriptedNeighbor) setPath(prefix int, next path) {
	n.histories[prefix][n.index] = append(n.histories[prefix][n.index], next)
	n.queuePath(prefix)
}

func (n *scriptedNeighbor) queuePath(prefix int) {
	current, prefixes := n.histories[prefix].getCurrent(n.index), simulatedPrefixes[prefix:prefix+1]
	if !current.exists() {
		n.unsent = bgp.AppendWithdrawals(n.unsent, prefixes, bgp.MaxMessageLength)
		return
	}
	attributes := bgp.Attributes{
		ASPath:      bgp.AppendASSequence(nil, slices.Repeat([]uint32{uint32(firstNeighborAS + n.index)}, current.rank)...),
		Communities: binary.BigEndian.AppendUint16([]byte{0, byte(n.index + 1)}, current.version),
	}
	n.unsent = bgp.AppendAnnouncements(n.unsent, getNeighborAddress(n.index, prefixes[0].Family), attributes.Append(nil, true), prefixes, bgp.MaxMessageLength)
}

func (n *scriptedNeighbor) requestRefresh(family route.Family) {
	n.unsent = bgp.RouteRefresh{Family: family}.Append(n.unsent)
	for prefix, received := range n.received {
		if received.version != 0 && simulatedPrefixes[prefix].Family == family {
			n.received[prefix].awaitsRefresh = true
		}
	}
}

// flush writes that fraction of the unsent bytes. The socket's buffer has room for all of a schedule.
func (n *scriptedNeighbor) flush(fraction float64) {
	size := int(fraction * float64(len(n.unsent)))
	if n.connection == nil {
		n.unsent = nil
	} else if size > 0 {
		_, _ = n.connection.Write(n.unsent[:size]) // The next read reports a failure.
		n.unsent = n.unsent[size:]
	}
}

func (n *scriptedNeighbor) receiveUpdate(message []byte) {
	n.allowRestartsAfterStall()
	if family, isMarker := bgp.ParseEndOfRIB(message); isMarker {
		n.receiveEndOfRIB(family)
		return
	}
	var update bgp.Update
	if err := (&bgp.Parser{FourByteAS: true}).ParseUpdate(message, &update); err != nil {
		n.reportViolation("neighbor %d cannot parse UPDATE %x: %v", n.index, message, err)
		return
	}
	for _, prefix := range n.decodePrefixes(update.Withdrawn) {
		n.withdraw(prefix, false)
	}
	for _, prefix := range n.decodePrefixes(update.Announced) {
		communities := update.Attributes.Communities
		announced := receivedRoute{source: int(communities[1]) - 1, version: binary.BigEndian.Uint16(communities[2:]), revision: uint64(update.Attributes.MED)}
		if history := &n.histories[prefix]; !history.explainAnnouncement(&n.cursors[prefix], announced.source, announced.version, n.neighbors[announced.source].mayBeRestarting) {
			n.reportRouteLoss("neighbor %d is sent the older route %+v for prefix %d after %+v, history %v", n.index, announced, prefix, n.received[prefix], *history)
		}
		n.received[prefix] = announced
	}
}

func (n *scriptedNeighbor) receiveEndOfRIB(family route.Family) {
	if n.hasEndOfRIB[family] {
		n.reportViolation("neighbor %d is sent a second End-of-RIB for %s", n.index, family)
	}
	n.hasEndOfRIB[family] = true
	for prefix, received := range n.received {
		if received.isStale && simulatedPrefixes[prefix].Family == family {
			// A recovery may keep this neighbor's own path installed, and End-of-RIB does not wait for that to end.
			n.withdraw(prefix, n.mayBeRestarting)
		}
	}
}

func (n *scriptedNeighbor) withdraw(prefix int, ignoresUnknown bool) {
	if history := &n.histories[prefix]; n.received[prefix].version != 0 && !history.explainWithdrawal(&n.cursors[prefix], n.index, ignoresUnknown) {
		n.reportRouteLoss("neighbor %d is sent a false withdrawal of prefix %d after %+v, history %v", n.index, prefix, n.received[prefix], *history)
	}
	n.received[prefix] = receivedRoute{}
}

// decodePrefixes returns indexes of simulatedPrefixes.
func (n *scriptedNeighbor) decodePrefixes(sections [2]bgp.Routes) (indexes []int) {
	for _, section := range sections {
		prefixes, err := bgp.DecodePrefixes(nil, section.Family, section.NLRI)
		if err != nil {
			n.reportViolation("neighbor %d cannot decode NLRI %x: %v", n.index, section.NLRI, err)
		}
		for _, prefix := range prefixes {
			indexes = append(indexes, slices.Index(simulatedPrefixes, prefix))
		}
	}
	return indexes
}

// compareWithColdStart returns the first difference from what a new router would send.
func (n *scriptedNeighbor) compareWithColdStart() error {
	if n.expectedCease != nil {
		return fmt.Errorf("neighbor %d has not received the NOTIFICATION %x", n.index, n.expectedCease)
	}
	if n.hasEndOfRIB != route.NewFamilySet(route.IPv4, route.IPv6) {
		return fmt.Errorf("neighbor %d has End-of-RIB %v, expected both families", n.index, n.hasEndOfRIB)
	}
	for prefix, received := range n.received {
		var expected receivedRoute
		if best := n.histories[prefix].findBest(-1); best >= 0 && best != n.index {
			expected = receivedRoute{source: best, version: n.histories[prefix].getCurrent(best).version, revision: n.revision.Load()}
		}
		if received != expected {
			return fmt.Errorf("neighbor %d has %+v for prefix %d, expected %+v", n.index, received, prefix, expected)
		}
	}
	return nil
}
