//go:build blackbox

package fleet

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/test/blackbox/wire"
)

// edgeRoute is an announcement of an edge. Its AS path has pathLength copies of the edge's AS, and its community is 1:version.
type edgeRoute struct{ pathLength, version int }

// routeEvent is a change of a stable prefix at an edge. An empty route means none.
type routeEvent struct {
	time              time.Time
	prefix            netip.Prefix
	previous, current string
}

// edge is a dual-stack eBGP speaker without BFD, and a graceful restart helper without a restart timer.
type edge struct {
	name      string
	as        uint32
	port      *port
	isOffline atomic.Bool
	// tableDelay is the time from the establishment of a session to the table transfer.
	tableDelay atomic.Int64
	// changeCount counts the version changes of stable prefixes.
	changeCount int

	sendMutex sync.Mutex
	table     map[netip.Prefix]edgeRoute
	output    net.Conn // nil until the table has been sent

	mutex         sync.Mutex
	connection    net.Conn
	received      map[netip.Prefix]string
	stalePrefixes map[netip.Prefix]bool
	events        []routeEvent
	endOfRIBTime  time.Time
	sessionCount  int
}

func (n *network) addEdge(r *router) *edge {
	a, b := n.newPortPair()
	e := &edge{
		name: fmt.Sprint("edge", len(n.edges)), as: uint32(65100 + len(n.edges)), port: b,
		table: map[netip.Prefix]edgeRoute{}, received: map[netip.Prefix]string{}, stalePrefixes: map[netip.Prefix]bool{},
	}
	b.edge = e
	r.attachPort(a, e.name, e.as)
	a.config["bfd"], a.neighbor["passive"] = fields{"disabled": true}, true
	n.edges = append(n.edges, e)
	return e
}

// generatePrefixes returns count prefixes of a group, every fourth one IPv6. The groups below 100 are stable.
func generatePrefixes(group byte, count int) (prefixes []netip.Prefix) {
	for index := range count {
		if index%4 == 3 {
			prefixes = append(prefixes, netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, group, byte(index >> 16), byte(index >> 8), byte(index)}), 64))
		} else {
			prefixes = append(prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{10 + byte(index>>16), group, byte(index >> 8), byte(index)}), 32))
		}
	}
	return prefixes
}

func isStablePrefix(prefix netip.Prefix) bool {
	if prefix.Addr().Is4() {
		return prefix.Addr().As4()[1] < 100
	}
	return prefix.Addr().As16()[4] < 100
}

func formatPath(path []uint32) string { return strings.Trim(fmt.Sprint(path), "[]") }

// encodeRoutes encodes withdrawals if route is zero.
func (e *edge) encodeRoutes(route edgeRoute, prefixes []netip.Prefix) (messages []byte) {
	for _, family := range []uint16{wire.AFIIPv4, wire.AFIIPv6} {
		selected := slices.DeleteFunc(slices.Clone(prefixes), func(prefix netip.Prefix) bool { return wire.GetFamily(prefix) != family })
		for chunk := range slices.Chunk(selected, 300) {
			if route.pathLength == 0 {
				messages = append(messages, wire.EncodeWithdrawal(family, chunk)...)
				continue
			}
			attributes := wire.AttributeSet{
				wire.AttributeOrigin:      {Flags: wire.FlagTransitive, Value: []byte{0}},
				wire.AttributeASPath:      {Flags: wire.FlagTransitive, Value: wire.EncodeASPath(4, slices.Repeat([]uint32{e.as}, route.pathLength)...)},
				wire.AttributeCommunities: {Flags: wire.FlagOptional | wire.FlagTransitive, Value: []byte{0, 1, byte(route.version >> 8), byte(route.version)}},
			}
			if family == wire.AFIIPv4 {
				attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: e.port.ipv4.AsSlice()}
			} else {
				attributes[wire.AttributeMPReach] = wire.Attribute{Flags: wire.FlagOptional, Value: e.port.ipv6.AsSlice()}
			}
			messages = append(messages, wire.EncodeAnnouncement(attributes, chunk)...)
		}
	}
	return messages
}

// setRoutes announces the prefixes, or withdraws them if route is zero.
func (e *edge) setRoutes(route edgeRoute, prefixes ...netip.Prefix) {
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	for _, prefix := range prefixes {
		if route.pathLength == 0 {
			delete(e.table, prefix)
		} else {
			e.table[prefix] = route
		}
	}
	if e.output != nil {
		e.output.Write(e.encodeRoutes(route, prefixes))
	}
}

func (e *edge) sendTable(connection net.Conn, delay time.Duration) {
	time.Sleep(delay)
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	groups := map[edgeRoute][]netip.Prefix{}
	for prefix, route := range e.table {
		groups[route] = append(groups[route], prefix)
	}
	writer := bufio.NewWriterSize(connection, 1<<15)
	for route, prefixes := range groups {
		writer.Write(e.encodeRoutes(route, prefixes))
	}
	writer.Write(slices.Concat(wire.EncodeWithdrawal(wire.AFIIPv4, nil), wire.EncodeWithdrawal(wire.AFIIPv6, nil)))
	if writer.Flush() == nil {
		e.output = connection
	}
}

// closeConnection closes the connection without a NOTIFICATION.
func (e *edge) closeConnection() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection != nil {
		e.connection.Close()
	}
}

func (e *edge) runConnectLoop(ctx context.Context) {
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: e.port.host.AsSlice()}}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if e.isOffline.Load() {
			continue
		}
		if connection, err := dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(e.port.peer.host, bgpPort).String()); err == nil {
			e.runSession(ctx, connection)
		}
	}
}

func (e *edge) encodeOpen() []byte {
	capabilities := []byte{wire.CapabilityMultiprotocol, 4, 0, wire.AFIIPv4, 0, wire.SAFIUnicast, wire.CapabilityMultiprotocol, 4, 0, wire.AFIIPv6, 0, wire.SAFIUnicast, wire.CapabilityRouteRefresh, 0}
	capabilities = wire.NetworkOrder.AppendUint32(append(capabilities, wire.CapabilityFourByteAS, 4), e.as)
	capabilities = wire.NetworkOrder.AppendUint16(append(capabilities, wire.CapabilityGracefulRestart, 10), 0x4000|300)
	capabilities = append(capabilities, 0, wire.AFIIPv4, wire.SAFIUnicast, 0x80, 0, wire.AFIIPv6, wire.SAFIUnicast, 0x80)
	body := wire.NetworkOrder.AppendUint16(wire.NetworkOrder.AppendUint16([]byte{4}, uint16(e.as)), 90)
	body = append(append(body, e.port.ipv4.AsSlice()...), byte(len(capabilities)+2), 2, byte(len(capabilities)))
	return wire.EncodeMessage(wire.MessageOpen, append(body, capabilities...))
}

// isNewerVersion reports whether current has the AS path of previous and a higher version.
func isNewerVersion(previous, current string) bool {
	previousPath, previousVersion, _ := strings.Cut(previous, "|")
	path, version, _ := strings.Cut(current, "|")
	return path == previousPath && (len(version) > len(previousVersion) || len(version) == len(previousVersion) && version > previousVersion)
}

// storeRoute needs the mutex.
func (e *edge) storeRoute(prefix netip.Prefix, route string) {
	if previous := e.received[prefix]; previous != route && isStablePrefix(prefix) && !isNewerVersion(previous, route) {
		e.events = append(e.events, routeEvent{time.Now(), prefix, previous, route})
	}
	if delete(e.stalePrefixes, prefix); route == "" {
		delete(e.received, prefix)
	} else {
		e.received[prefix] = route
	}
}

func (e *edge) sweepFamilies(families ...uint16) {
	for prefix := range e.stalePrefixes {
		if slices.Contains(families, wire.GetFamily(prefix)) {
			e.storeRoute(prefix, "")
		}
	}
}

func (e *edge) takeEvents() (events []routeEvent) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	events, e.events = e.events, nil
	return events
}

func (e *edge) runSession(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	e.mutex.Lock()
	e.connection = connection
	e.mutex.Unlock()
	connection.Write(e.encodeOpen())
	isEstablished, isHardReset, hasForwardingBit := false, false, false
	for reader := bufio.NewReaderSize(connection, 1<<16); ; {
		messageType, body, err := wire.ReadMessage(reader)
		if err != nil {
			break
		}
		e.mutex.Lock()
		switch messageType {
		case wire.MessageOpen:
			hasForwardingBit = wire.ParseOpen(body).HasForwardingBit
			go func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Second) {
					e.sendMutex.Lock()
					connection.Write(wire.EncodeMessage(wire.MessageKeepalive, nil))
					e.sendMutex.Unlock()
					if !e.markConfirmed(connection) {
						go e.sendTable(connection, time.Duration(e.tableDelay.Load()))
					}
				}
			}()
		case wire.MessageKeepalive:
			if !isEstablished {
				if e.sessionCount++; !hasForwardingBit {
					e.sweepFamilies(wire.AFIIPv4, wire.AFIIPv6)
				}
			}
			isEstablished = true
		case wire.MessageUpdate:
			update := wire.ParseUpdate(body)
			if update.EndOfRIBFamily != 0 {
				e.endOfRIBTime = time.Now()
				e.sweepFamilies(update.EndOfRIBFamily)
			}
			for _, prefix := range update.Withdrawn {
				e.storeRoute(prefix, "")
			}
			if len(update.Announced) > 0 {
				path, _ := wire.ParseASPath(4, update.Attributes[wire.AttributeASPath].Value)
				route := formatPath(path) + "|"
				if value := update.Attributes[wire.AttributeCommunities].Value; len(value) >= 4 {
					route += fmt.Sprint("1:", wire.NetworkOrder.Uint16(value[2:]))
				}
				for _, prefix := range update.Announced {
					e.storeRoute(prefix, route)
				}
			}
		case wire.MessageNotification:
			isHardReset = body[0] == 6 && body[1] == 9
		case wire.MessageRouteRefresh:
			go e.sendTable(connection, 0)
		}
		e.mutex.Unlock()
	}
	confirmedConnections.Delete(connection)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isEstablished {
		for prefix := range e.received {
			e.stalePrefixes[prefix] = true
		}
	}
	if isHardReset {
		e.sweepFamilies(wire.AFIIPv4, wire.AFIIPv6)
	}
}

// confirmedConnections holds the connections on which an edge has sent a KEEPALIVE.
var confirmedConnections sync.Map

func (e *edge) markConfirmed(connection net.Conn) (wasConfirmed bool) {
	_, wasConfirmed = confirmedConnections.LoadOrStore(connection, true)
	return wasConfirmed
}

// describeEvents returns "" if no stable prefix has changed at any edge since the last call.
func (n *network) describeEvents() (text string) {
	for _, e := range n.edges {
		type summary struct {
			count int
			first routeEvent
		}
		var keys []string
		summaries := map[string]*summary{}
		for _, event := range e.takeEvents() {
			key := fmt.Sprintf("%q -> %q", event.previous, event.current)
			if summaries[key] == nil {
				keys, summaries[key] = append(keys, key), &summary{first: event}
			}
			summaries[key].count++
		}
		for _, key := range keys[:min(len(keys), 8)] {
			s := summaries[key]
			text += fmt.Sprintf("\n  %s at %s: %d x %s, first %v at %s", e.name, e.port.peer.router.name, s.count, key, s.first.prefix, s.first.time.Format("15:04:05.000"))
		}
	}
	return text
}
