package model

import (
	"slices"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// maxSelectionsPerRouter ends the propagation of a prefix that oscillates.
const maxSelectionsPerRouter = 200

// propagation is the exchange of one prefix among all routers.
type propagation struct {
	*Solution
	// received holds the path on each session between routers, by getLinkIndex.
	received []*path
	// queue lists the routers that must select again, each once.
	queue                 []int
	isQueued, hasSelected []bool
	selectionCount        int
}

func (m *Model) propagate(destination Destination, overrides []Override) *Solution {
	routerCount := len(m.routers)
	run := propagation{
		Solution: &Solution{
			model: m, destination: destination, overrides: overrides, prefix: destination.Prefix.NetIP(), family: destination.Prefix.Family,
			selections: make([]selection, routerCount), external: make([][]*path, routerCount),
		},
		received: make([]*path, 2*len(m.network.Topology.Links)),
		isQueued: make([]bool, routerCount), hasSelected: make([]bool, routerCount),
	}
	if !destination.IsForeign() {
		run.importAllFeeds()
	}
	// Routers that start one after another explore far fewer paths than routers that start together.
	for index := range routerCount {
		if !run.hasSelected[index] {
			run.enqueue(index)
			run.drainQueue()
		}
	}
	run.Oscillates = len(run.queue) > 0
	return run.Solution
}

func (p *propagation) drainQueue() {
	for ; len(p.queue) > 0 && p.selectionCount < maxSelectionsPerRouter*len(p.selections); p.selectionCount++ {
		index := p.queue[0]
		p.queue, p.isQueued[index], p.hasSelected[index] = p.queue[1:], false, true
		selected := &p.selections[index]
		previous := selected.advertised
		selected.Route, selected.advertised, selected.isDecidedByCost = p.selectRoute(index)
		if selected.advertised != previous {
			p.advertise(index)
		}
	}
}

func (p *propagation) enqueue(routerIndex int) {
	if !p.isQueued[routerIndex] {
		p.queue, p.isQueued[routerIndex] = append(p.queue, routerIndex), true
	}
}

func (s *Solution) isUp(from *peering, sessionID int) bool {
	return from.families[s.family] && !s.model.DownSessions[s.family].Has(uint32(sessionID))
}

func (p *propagation) getLinkIndex(session *Session) int {
	return session.ID - len(p.model.network.Topology.Neighbors)
}

func (s *Solution) getLinks(routerIndex int) []*Session {
	owner := s.model.network.Topology.Routers[routerIndex]
	return s.model.network.GetSessions(owner)[len(owner.Neighbors):]
}

// importAllFeeds fills in external.
func (p *propagation) importAllFeeds() {
	network := p.model.network
	isUnchanged := slices.Clone(p.model.hasInitialFeeds)
	for _, override := range p.overrides {
		isUnchanged[network.Sessions[override.Neighbor].routerIndex] = false
	}
	var initial *Solution
	if (p.model != network.Initial || len(p.overrides) > 0) && slices.Contains(isUnchanged, true) {
		initial = network.Initial.Solve(p.destination, nil)
	}
	for index, owner := range network.Topology.Routers {
		if initial != nil && isUnchanged[index] {
			p.external[index] = initial.external[index]
		} else {
			p.external[index] = p.importFeeds(owner)
		}
	}
}

// importFeeds returns the paths from a router's emulated neighbors whose rank is at least
// as good as that of the second best. No other can be its best or backup path.
func (s *Solution) importFeeds(owner *topology.Router) (candidates []*path) {
	if len(owner.Neighbors) == 0 {
		return nil
	}
	receiver, firstID, received := s.model.routers[owner.Index], owner.Neighbors[0].Index, newPath()
	for position := range owner.Neighbors {
		if !s.importFeed(receiver, &receiver.peerings[position], firstID+position, received) {
			continue
		}
		index, _ := slices.BinarySearchFunc(candidates, received.getRank(), func(kept *path, added rank) int { return kept.getRank().compare(added) })
		candidates, received = slices.Insert(candidates, index, received), nil
		for last := len(candidates) - 1; last > 1 && candidates[last].getRank() != candidates[1].getRank(); last-- {
			candidates, received = candidates[:last], candidates[last]
		}
		if received == nil {
			received = newPath()
		}
	}
	return candidates
}

// importFeed overwrites received with the path of the emulated neighbor with
// sessionID, and reports whether there is one that the router accepts.
func (s *Solution) importFeed(receiver *router, from *peering, sessionID int, received *path) bool {
	source, variant := &s.model.network.feeds[sessionID], workload.Initial
	for _, override := range s.overrides {
		if int(override.Neighbor) == sessionID {
			variant = override.Variant
		}
	}
	if !source.Announces(s.destination.Index, variant) || !s.isUp(from, sessionID) {
		return false
	}
	source.GetAttributes(s.destination.Index, variant, received.Attributes)
	received.identifier = source.routerID
	if network := s.model.network; network.rejects(s.prefix) || len(received.ASSet) > 0 && !network.AcceptsInvalidRoutes { // RFC 9774
		return false
	}
	return receiver.importPath(from, s.prefix, received)
}

// originated is the path of every locally originated route.
var originated = &path{Attributes: &workload.Attributes{LocalPreference: defaultLocalPreference, HasLocalPreference: true}}

// selectRoute prefers a usable local route to that of the IGP, and that to every BGP path.
func (p *propagation) selectRoute(routerIndex int) (selected Route, advertised *path, isDecidedByCost bool) {
	selector := p.model.routers[routerIndex]
	local, hasLocal := selector.localRoutes[p.destination.Prefix]
	if hasLocal && (local.session == nil || !p.model.DownPorts.Has(uint32(local.session.ID))) {
		if local.isOriginated {
			advertised = originated
		}
		return Route{Port: local.port, Egress: local.session, IsLocal: true}, advertised, false
	}
	if selected, isFound := p.findIGPRoute(routerIndex); isFound {
		return selected, nil, false
	}
	candidates := append(make([]*path, 0, typicalCandidateCount), p.external[routerIndex]...)
	for _, session := range p.getLinks(routerIndex) {
		if received := p.received[p.getLinkIndex(session)]; received != nil {
			candidates = append(candidates, received)
		}
	}
	best, isDecidedByCost := selectBest(candidates, selector.alwaysComparesMED)
	if best == nil {
		return Route{}, nil, false
	}
	return best.getRoute(p.family), best, isDecidedByCost
}

// advertise sends a router's selection to the adjacent routers.
func (p *propagation) advertise(routerIndex int) {
	for _, session := range p.getLinks(routerIndex) {
		stored := &p.received[p.getLinkIndex(session.Reverse)]
		if received := p.transfer(session); received != nil || *stored != nil {
			*stored = received
			p.enqueue(session.Reverse.routerIndex)
		}
	}
}

// transfer returns the usable path that the far end of session gets, or nil.
func (s *Solution) transfer(session *Session) *path {
	sender, receiver := s.model.routers[session.routerIndex], s.model.routers[session.Reverse.routerIndex]
	to, from := &sender.peerings[session.position], &receiver.peerings[session.Reverse.position]
	best := s.selections[session.routerIndex].advertised
	if best == nil || !to.families[s.family] || !s.isUp(from, session.Reverse.ID) {
		return nil
	}
	nextHop, isReachable := s.getNextHop(sender, to, best)
	if !isReachable {
		return nil
	}
	sent := sender.exportPath(to, s.prefix, best)
	if sent == nil || !receiver.importPath(from, s.prefix, sent) {
		return nil
	}
	if nextHop != nil {
		sent.nextHop, sent.cost = nextHop, s.model.IGP.GetCost(session.Reverse.Router, nextHop.owner)
	}
	return sent
}

// getNextHop returns the next hop that sender gives best, or nil for its own end of a link. The IGP has
// only the loopbacks, so the address of any other link is unreachable.
func (s *Solution) getNextHop(sender *router, to *peering, best *path) (nextHop *loopback, isReachable bool) {
	isOwn := to.setsNextHop || best.from == nil
	if to.session.Kind != topology.LoopbackSession {
		return nil, isOwn
	}
	nextHop = best.nextHop
	if isOwn && !isReflected(to, best) {
		nextHop = sender.loopback
	}
	return nextHop, nextHop != nil && s.model.IGP.GetCost(to.session.Reverse.Router, nextHop.owner) < Unreachable
}
