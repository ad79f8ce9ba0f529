//go:build blackbox

package router

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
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

// modelRoute is an announcement. The zero value is a withdrawal.
type modelRoute struct {
	version    uint32
	pathLength uint8
	class      uint8 // community 65000:class, which the policies match
}

// receivedRoute is the decoded form of a route from the router. The zero value is no route.
type receivedRoute struct {
	isPresent  bool
	source     int8 // index of the modelPeer, or -1 for an originated route
	pathLength uint8
	isTagged   bool
	version    uint32
}

// model holds the input of the router, from which it computes the expected tables.
type model struct {
	router       *router
	prefixes     []netip.Prefix
	indexes      map[netip.Prefix]int
	peers        []*modelPeer
	stableCount  int // the prefixes below this index never change
	paddingCount int // additional communities of each announcement
	version      atomic.Uint32
	originated   map[int]bool

	mutex      sync.Mutex
	violations []string
}

// modelPeer is a speaker that validates its input, and has an output queue and an indexed table in place of the speaker's.
type modelPeer struct {
	*speaker
	model *model
	index int
	entry fields // the neighbor's config, also while it is removed
	// While positive, these stop reading, connecting and writing.
	stallCount, outageCount, writeStallCount atomic.Int32

	// The speaker's Mutex guards the following fields.
	announced             []modelRoute
	output                [][]byte
	wake                  chan struct{}
	received              *bgp.IndexedTable[receivedRoute]
	maxVersions           [][]uint32 // by source and prefix
	stableWithdrawalCount int
	events                []string
}

func newModel(r *router, ipv4Count, ipv6Count int) *model {
	m := &model{router: r, indexes: map[netip.Prefix]int{}, originated: map[int]bool{}}
	m.prefixes = append(generatePrefixes(0, ipv4Count), generateIPv6Prefixes(0, ipv6Count)...)
	for index, prefix := range m.prefixes {
		m.indexes[prefix] = index
	}
	return m
}

func (m *model) addPeer(as uint32, options speakerOptions) *modelPeer {
	options.isOffline = true // The speaker's own connection loop stays idle.
	count := len(m.prefixes)
	p := &modelPeer{
		speaker: m.router.addSpeaker(as, options), model: m, index: len(m.peers), wake: make(chan struct{}, 1),
		announced: make([]modelRoute, count), maxVersions: make([][]uint32, 128),
	}
	numbering := bgp.Numbering{
		Count:     count,
		GetIndex:  func(prefix netip.Prefix) int { return m.indexes[prefix] },
		GetFamily: func(index int) uint16 { return wire.GetFamily(m.prefixes[index]) },
	}
	p.received = bgp.NewIndexedTable[receivedRoute](numbering, func(index int, _ string) {
		if index < m.stableCount {
			p.stableWithdrawalCount++
		}
	})
	p.AdjRIBIn = p.received
	p.entry, m.peers = p.neighbor, append(m.peers, p)
	return p
}

func (m *model) startPeers() {
	m.router.startRouter()
	for _, p := range m.peers {
		go p.connectRepeatedly(m.router.t.Context())
	}
}

func (m *model) reportViolation(format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.violations = append(m.violations, formatTime()+" "+fmt.Sprintf(format, arguments...))
}

func (m *model) takeViolations() (violations []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	violations, m.violations = m.violations, nil
	return violations
}

func formatTime() string { return time.Now().UTC().Format("15:04:05.000") }

func (p *modelPeer) encodeRoutes(route modelRoute, indexes []int) (messages [][]byte) {
	byFamily := map[uint16][]netip.Prefix{}
	for _, index := range indexes {
		prefix := p.model.prefixes[index]
		byFamily[wire.GetFamily(prefix)] = append(byFamily[wire.GetFamily(prefix)], prefix)
	}
	for family, prefixes := range byFamily {
		for chunk := range slices.Chunk(prefixes, 300) {
			if route.version == 0 {
				messages = append(messages, wire.EncodeWithdrawal(family, chunk))
				continue
			}
			path := slices.Repeat([]uint32{65100}, int(route.pathLength))
			if path[len(path)-1] = 1 + route.version%20000; p.as != routerAS {
				path = path[1:]
			}
			attributes := p.buildAttributes(family, path...)
			communities := wire.NetworkOrder.AppendUint32(nil, 65000<<16|uint32(route.class))
			for index := range uint32(p.model.paddingCount) {
				communities = wire.NetworkOrder.AppendUint32(communities, 65001<<16|index)
			}
			identity := wire.NetworkOrder.AppendUint32(wire.NetworkOrder.AppendUint32([]byte{0, 0, 0, 1}, uint32(p.index)), route.version)
			attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: communities}
			attributes[wire.AttributeLargeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: identity}
			messages = append(messages, wire.EncodeAnnouncement(attributes, chunk))
		}
	}
	return messages
}

// setRoutes announces a new version of the prefixes at indexes, or withdraws them if pathLength is 0.
func (p *modelPeer) setRoutes(pathLength, class int, indexes ...int) {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	var route modelRoute
	if pathLength > 0 {
		route = modelRoute{p.model.version.Add(1), uint8(pathLength), uint8(class)}
	}
	for _, index := range indexes {
		p.announced[index] = route
	}
	if p.IsEstablished {
		p.queueMessages(p.encodeRoutes(route, indexes)...)
	}
}

func (p *modelPeer) queueMessages(messages ...[]byte) {
	p.output = append(p.output, messages...)
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// requestRefresh deletes the received routes and sends ROUTE-REFRESH for both families.
func (p *modelPeer) requestRefresh() {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	if p.IsEstablished {
		clear(p.received.Routes)
		p.queueMessages(wire.EncodeRouteRefresh(wire.AFIIPv4), wire.EncodeRouteRefresh(wire.AFIIPv6))
	}
}

func (p *modelPeer) closeSocket() {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	p.CloseConnection()
}

func (p *modelPeer) queueTable() {
	groups := map[modelRoute][]int{}
	for index, route := range p.announced {
		if route.version != 0 {
			groups[route] = append(groups[route], index)
		}
	}
	for route, indexes := range groups {
		p.queueMessages(p.encodeRoutes(route, indexes)...)
	}
}

func (p *modelPeer) connectRepeatedly(ctx context.Context) {
	bgp.RunConnectLoop(ctx, func() {
		if p.outageCount.Load() > 0 {
			return
		}
		options := p.getOptions()
		endpoint := p.buildEndpoint(options)
		endpoint.ReceiveBufferSize = smallReceiveBufferSize
		if socket, err := endpoint.Dial(ctx); err == nil {
			p.serveConnection(ctx, socket, options)
		}
	})
}

func (p *modelPeer) writeOutput(ctx context.Context, socket net.Conn, wake chan struct{}) {
	for ctx.Err() == nil {
		var output [][]byte
		select {
		case <-wake:
		case <-time.After(time.Second):
			output = append(output, wire.EncodeKeepalive())
		}
		for p.writeStallCount.Load() > 0 && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		p.Mutex.Lock()
		if p.Connection == socket {
			output, p.output = append(output, p.output...), nil
		}
		p.Mutex.Unlock()
		socket.Write(slices.Concat(output...))
	}
}

func (p *modelPeer) serveConnection(ctx context.Context, socket net.Conn, options speakerOptions) {
	p.Mutex.Lock()
	p.output, p.wake = nil, make(chan struct{}, 1)
	p.Mutex.Unlock()
	p.RunSession(ctx, bgp.Session{
		Connection: socket, Reader: bufio.NewReaderSize(socket, 16<<10), Open: p.buildOpen(options),
		WaitToRead: func(ctx context.Context) {
			for p.stallCount.Load() > 0 && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
		},
		OnMessage: p.validateMessage,
		OnOpen: func(ctx context.Context, open wire.OpenMessage) {
			if !open.HasForwardingBit {
				p.SweepStaleRoutes("OPEN without the F bit")
			}
			go p.writeOutput(ctx, socket, p.wake)
		},
		OnEstablished: func(context.Context) {
			p.events = append(p.events, formatTime()+" established")
			p.queueTable()
			p.queueMessages(wire.EncodeEndOfRIBs())
		},
		OnAnnouncement: p.storeRoutes,
		OnRouteRefresh: func(family uint16) {
			if family == wire.AFIIPv4 {
				p.queueTable()
			}
		},
		OnDisconnect: func(_ bool, cause error) {
			p.events = append(p.events, fmt.Sprintf("%s closed: %v", formatTime(), cause))
		},
	})
}

func (p *modelPeer) validateMessage(messageType byte, body []byte) {
	switch {
	case wire.HeaderSize+len(body) > wire.StandardMessageSize || messageType == 0 || messageType > wire.MessageRouteRefresh:
		p.model.reportViolation("peer %d received a message of type %d with a body of %d bytes", p.index, messageType, len(body))
	case messageType == wire.MessageOpen && p.IsEstablished:
		p.model.reportViolation("peer %d received an OPEN on an established session", p.index)
	case messageType == wire.MessageNotification:
		p.events = append(p.events, fmt.Sprintf("%s NOTIFICATION %v", formatTime(), body))
		if body[0] != 6 {
			p.model.reportViolation("peer %d received NOTIFICATION %v", p.index, body)
		}
	}
}

func (p *modelPeer) storeRoutes(update wire.UpdateMessage) {
	path, _ := wire.ParseASPath(p.getASSize(), update.Attributes[wire.AttributeASPath].Value)
	route := receivedRoute{isPresent: true, source: -1, pathLength: uint8(len(path))}
	if identity := update.Attributes[wire.AttributeLargeCommunities].Value; len(identity) == 12 {
		route.source, route.version = int8(identity[7]), wire.NetworkOrder.Uint32(identity[8:])
	}
	for community := range slices.Chunk(update.Attributes[wire.AttributeCommunities].Value, 4) {
		route.isTagged = route.isTagged || wire.NetworkOrder.Uint32(community) == routerAS<<16|1
	}
	for _, prefix := range update.Announced {
		index, isKnown := p.model.indexes[prefix]
		if !isKnown || int(route.source) == p.index {
			p.model.reportViolation("peer %d received the unknown or own route %v %+v", p.index, prefix, route)
			continue
		}
		p.received.SetRoute(index, route)
		if route.source < 0 {
			continue
		}
		if p.maxVersions[route.source] == nil {
			p.maxVersions[route.source] = make([]uint32, len(p.announced))
		}
		if maxVersion := &p.maxVersions[route.source][index]; route.version < *maxVersion {
			p.model.reportViolation("peer %d received %v %+v after version %d", p.index, prefix, route, *maxVersion)
		} else {
			*maxVersion = route.version
		}
	}
}

// buildModelPolicies returns the policies that selectBestPaths and computeExport implement.
func buildModelPolicies() fields {
	accept, matchClass := fields{"action": "accept"}, func(class int) fields { return fields{"communities": []string{fmt.Sprintf("65000:%d", class)}} }
	return fields{
		"reject-1":    []fields{{"match": matchClass(1), "action": "reject"}, accept},
		"prefer-2":    []fields{{"match": matchClass(2), "set": fields{"local_preference": 200}}, accept},
		"tag-3":       []fields{{"match": matchClass(3), "set": fields{"add_communities": []string{"64500:1"}}}, accept},
		"reject-list": []fields{{"match": fields{"prefix_list": "listed"}, "action": "reject"}, accept},
	}
}

// listedRange is the content of the prefix list "listed".
var listedRange = netip.MustParsePrefix("10.0.128.0/17")

type bestPath struct {
	peer     *modelPeer
	route    modelRoute
	isTagged bool
}

func (m *model) isRejected(policy any, index int, route modelRoute) bool {
	return policy == "reject" || policy == "reject-1" && route.class == 1 || policy == "reject-list" && listedRange.Contains(m.prefixes[index].Addr())
}

func (p *modelPeer) isConfigured() bool { return p.neighbor != nil && p.port["disabled"] != true }

func (p *modelPeer) hasFamily(index int) bool {
	return len(p.entry["families"].([]string)) == 2 || p.model.prefixes[index].Addr().Is4()
}

func (m *model) selectBestPaths() []bestPath {
	paths, ranks := make([]bestPath, len(m.prefixes)), make([]int, len(m.prefixes))
	for _, p := range m.peers { // The router IDs ascend.
		if !p.isConfigured() {
			continue
		}
		policy := p.entry["import"]
		p.Mutex.Lock()
		for index, route := range p.announced {
			if route.version == 0 || m.isRejected(policy, index, route) || !p.hasFamily(index) {
				continue
			}
			rank := 1000 - 2*int(route.pathLength)
			if policy == "prefer-2" && route.class == 2 {
				rank += 1000
			}
			if p.as == routerAS {
				rank--
			}
			if rank > ranks[index] {
				ranks[index], paths[index] = rank, bestPath{p, route, policy == "tag-3" && route.class == 3}
			}
		}
		p.Mutex.Unlock()
	}
	return paths
}

func (p *modelPeer) computeExport(index int, best bestPath) (expected receivedRoute) {
	policy := p.entry["export"]
	switch {
	case p.model.originated[index]:
		best, expected = bestPath{}, receivedRoute{isPresent: true, source: -1}
	case best.peer == nil || best.peer == p:
		return receivedRoute{}
	case p.as == routerAS && best.peer.as == routerAS && p.entry["route_reflector_client"] != true && best.peer.entry["route_reflector_client"] != true:
		return receivedRoute{}
	default:
		expected = receivedRoute{true, int8(best.peer.index), best.route.pathLength, best.isTagged || policy == "tag-3" && best.route.class == 3, best.route.version}
	}
	if p.as != routerAS {
		expected.pathLength++
	}
	if p.model.isRejected(policy, index, best.route) || !p.hasFamily(index) {
		return receivedRoute{}
	}
	return expected
}

// listPeerDifferences compares what each configured peer has received with the model.
func (m *model) listPeerDifferences(paths []bestPath) (differences []string) {
	for _, p := range m.peers {
		p.Mutex.Lock()
		if hasEndOfRIB := p.IsEstablished && p.HasEndOfRIB[0]; p.IsEstablished != p.isConfigured() || p.IsEstablished && !hasEndOfRIB {
			differences = append(differences, fmt.Sprintf("peer %d: established %t, End-of-RIB %t, configured %t",
				p.index, p.IsEstablished, hasEndOfRIB, p.isConfigured()))
		} else if p.IsEstablished {
			wrongCount, example := 0, ""
			for index, actual := range p.received.Routes {
				if expected := p.computeExport(index, paths[index]); actual != expected {
					if wrongCount++; example == "" {
						example = fmt.Sprintf("%v is %+v (stale %t), expected %+v",
							m.prefixes[index], actual, p.received.IsStale[index], expected)
					}
				}
			}
			if wrongCount > 0 {
				differences = append(differences, fmt.Sprintf("peer %d: %d wrong routes: %s", p.index, wrongCount, example))
			}
		}
		p.Mutex.Unlock()
	}
	return differences
}

// listCardDifferences compares the FIB of the cards in slots with the model.
func (m *model) listCardDifferences(paths []bestPath, slots ...int) (differences []string) {
	var verified []byte
	for _, slot := range slots {
		output, err := m.router.requestAPI(len(processorNames)+slot, 30*time.Second, "/v1/fib", nil)
		if err != nil {
			differences = append(differences, fmt.Sprintf("card %d: %v", slot, err))
			continue
		}
		if verified != nil && bytes.Equal(verified, output) {
			continue
		}
		ports := make([]string, len(m.prefixes))
		for line := range bytes.Lines(output) {
			var entry struct {
				fibEntry
				Stale bool
			}
			json.Unmarshal(line, &entry)
			if entry.Stale {
				entry.Port += " (stale)"
			}
			ports[m.indexes[entry.Prefix]] = entry.Port
		}
		wrongCount, example := 0, ""
		for index, actual := range ports {
			expected := ""
			if m.originated[index] {
				expected = "discard"
			} else if paths[index].peer != nil {
				expected = paths[index].peer.port["name"].(string)
			}
			if actual != expected {
				wrongCount, example = wrongCount+1, fmt.Sprintf("%v has port %q, expected %q", m.prefixes[index], actual, expected)
			}
		}
		if wrongCount > 0 {
			differences = append(differences, fmt.Sprintf("card %d: %d wrong entries: %s", slot, wrongCount, example))
		} else {
			verified = output
		}
	}
	return differences
}

// waitForConvergence returns the differences from the model that remain after timeout.
func (m *model) waitForConvergence(timeout time.Duration, slots ...int) (differences []string) {
	paths := m.selectBestPaths()
	if !pollCondition(timeout, func() bool {
		return len(m.listPeerDifferences(paths)) == 0 && len(m.listCardDifferences(paths, slots...)) == 0
	}) {
		return append(m.listPeerDifferences(paths), m.listCardDifferences(paths, slots...)...)
	}
	return nil
}

// sumPeers adds a counter over all peers.
func (m *model) sumPeers(getCount func(*modelPeer) int) (total int) {
	for _, p := range m.peers {
		p.Mutex.Lock()
		total += getCount(p)
		p.Mutex.Unlock()
	}
	return total
}

func (m *model) countClosedSessions() int {
	return m.sumPeers(func(p *modelPeer) int { return p.DisconnectCount })
}

func listIndexes(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}
