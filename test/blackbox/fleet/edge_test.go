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

	"nsfr/test/blackbox/bgp"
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

	bgp.Speaker // Its Mutex also guards the following fields.
	received    *bgp.MapTable[string]
	events      []routeEvent
}

func (n *network) addEdge(r *router) *edge {
	a, b := n.newPortPair()
	e := &edge{
		name: fmt.Sprint("edge", len(n.edges)), as: uint32(65100 + len(n.edges)), port: b,
		table: map[netip.Prefix]edgeRoute{},
	}
	e.received = bgp.NewMapTable(func(prefix netip.Prefix, route string) { e.recordChange(prefix, route, "") })
	e.AdjRIBIn = e.received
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
	for index, nextHop := range []netip.Addr{e.port.ipv4, e.port.ipv6} {
		family := uint16(wire.AFIIPv4 + index)
		selected := slices.DeleteFunc(slices.Clone(prefixes), func(prefix netip.Prefix) bool { return wire.GetFamily(prefix) != family })
		for chunk := range slices.Chunk(selected, 300) {
			if route.pathLength == 0 {
				messages = append(messages, wire.EncodeWithdrawal(family, chunk)...)
				continue
			}
			attributes := wire.BuildAttributes(nextHop, false, wire.EncodeASPath(4, slices.Repeat([]uint32{e.as}, route.pathLength)...))
			community := []byte{0, 1, byte(route.version >> 8), byte(route.version)}
			attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: community}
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
	var batch []byte // whole messages, because a KEEPALIVE can be sent between two writes
	for route, prefixes := range groups {
		if batch = append(batch, e.encodeRoutes(route, prefixes)...); len(batch) >= 1<<15 {
			connection.Write(batch)
			batch = batch[:0]
		}
	}
	if _, err := connection.Write(append(batch, wire.EncodeEndOfRIBs()...)); err == nil {
		e.output = connection
	}
}

// closeConnection closes the connection without a NOTIFICATION.
func (e *edge) closeConnection() {
	e.Mutex.Lock()
	defer e.Mutex.Unlock()
	e.CloseConnection()
}

func (e *edge) runConnectLoop(ctx context.Context) {
	bgp.RunConnectLoop(ctx, func() {
		if e.isOffline.Load() {
			return
		}
		endpoint := bgp.Endpoint{SpeakerHost: e.port.host, RouterHost: e.port.peer.host, PortNumber: bgpPort}
		if connection, err := endpoint.Dial(ctx); err == nil {
			e.runSession(ctx, connection)
		}
	})
}

// isNewerVersion reports whether current has the AS path of previous and a higher version.
func isNewerVersion(previous, current string) bool {
	previousPath, previousVersion, _ := strings.Cut(previous, "|")
	path, version, _ := strings.Cut(current, "|")
	return path == previousPath && (len(version) > len(previousVersion) || len(version) == len(previousVersion) && version > previousVersion)
}

// recordChange needs the Mutex.
func (e *edge) recordChange(prefix netip.Prefix, previous, current string) {
	if previous != current && isStablePrefix(prefix) && !isNewerVersion(previous, current) {
		e.events = append(e.events, routeEvent{time.Now(), prefix, previous, current})
	}
}

func (e *edge) storeRoutes(update wire.UpdateMessage) {
	path, _ := wire.ParseASPath(4, update.Attributes[wire.AttributeASPath].Value)
	route := formatPath(path) + "|"
	if value := update.Attributes[wire.AttributeCommunities].Value; len(value) >= 4 {
		route += fmt.Sprint("1:", wire.NetworkOrder.Uint16(value[2:]))
	}
	for _, prefix := range update.Announced {
		e.recordChange(prefix, e.received.Routes[prefix], route)
		e.received.SetRoute(prefix, route)
	}
}

func (e *edge) takeEvents() (events []routeEvent) {
	e.Mutex.Lock()
	defer e.Mutex.Unlock()
	events, e.events = e.events, nil
	return events
}

func (e *edge) runSession(ctx context.Context, connection net.Conn) {
	e.RunSession(ctx, bgp.Session{
		Connection: connection, Reader: bufio.NewReaderSize(connection, 1<<16),
		Open: wire.OpenOptions{AS: e.as, RouterID: e.port.ipv4, HoldTime: 90 * time.Second, RestartTime: 300 * time.Second},
		OnMessage: func(messageType byte, body []byte) {
			if messageType == wire.MessageNotification && wire.IsHardReset(body) {
				e.SweepStaleRoutes("Hard Reset") // also before the session is established
			}
		},
		OnOpen: func(ctx context.Context, _ wire.OpenMessage) {
			go bgp.SendKeepalives(ctx, connection, 10*time.Second)
			go e.sendTable(connection, time.Duration(e.tableDelay.Load()))
		},
		OnEstablished: func(context.Context) {
			if !e.EstablishedOpen.HasForwardingBit {
				e.SweepStaleRoutes("OPEN without the F bit")
			}
		},
		OnAnnouncement: e.storeRoutes,
		OnRouteRefresh: func(uint16) { go e.sendTable(connection, 0) },
	})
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
