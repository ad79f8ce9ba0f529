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
	destination Destination
	// unusedPath receives the next route of an emulated neighbor.
	unusedPath *path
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
			model: m, prefix: destination.Prefix.NetIP(), family: destination.Prefix.Family,
			selections: make([]selection, routerCount), external: make([][]*path, routerCount),
		},
		destination: destination, unusedPath: newPath(),
		received: make([]*path, 2*len(m.network.Topology.Links)),
		isQueued: make([]bool, routerCount), hasSelected: make([]bool, routerCount),
	}
	if !destination.IsForeign() {
		run.importAllFeeds(overrides)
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
		if selected.Route, selected.advertised = p.selectRoute(index); selected.advertised != previous {
			p.advertise(index)
		}
	}
}

func (p *propagation) enqueue(routerIndex int) {
	if !p.isQueued[routerIndex] {
		p.queue, p.isQueued[routerIndex] = append(p.queue, routerIndex), true
	}
}

func (p *propagation) isUp(from *peering, sessionID int) bool {
	return from.families[p.family] && !p.model.DownSessions[p.family].Has(uint32(sessionID))
}

func (p *propagation) getLinkIndex(session *Session) int {
	return session.ID - len(p.model.network.Topology.Neighbors)
}

func (p *propagation) getLinks(routerIndex int) []*Session {
	owner := p.model.network.Topology.Routers[routerIndex]
	return p.model.network.GetSessions(owner)[len(owner.Neighbors):]
}

// importAllFeeds fills in external.
func (p *propagation) importAllFeeds(overrides []Override) {
	network := p.model.network
	isUnchanged := slices.Clone(p.model.hasInitialFeeds)
	variants := make([]workload.Variant, len(network.feeds))
	for _, override := range overrides {
		variants[override.Neighbor], isUnchanged[network.Sessions[override.Neighbor].routerIndex] = override.Variant, false
	}
	var initial *Solution
	if (p.model != network.Initial || len(overrides) > 0) && slices.Contains(isUnchanged, true) {
		initial = network.Initial.Solve(p.destination, nil)
	}
	for index, owner := range network.Topology.Routers {
		if initial != nil && isUnchanged[index] {
			p.external[index] = initial.external[index]
		} else if len(owner.Neighbors) > 0 {
			p.external[index] = p.importFeeds(owner, variants)
		}
	}
}

// importFeeds returns the paths of the best rank that a router accepts from its
// emulated neighbors. No other of their paths can affect its selection.
func (p *propagation) importFeeds(owner *topology.Router, variants []workload.Variant) (candidates []*path) {
	receiver, firstID := p.model.routers[owner.Index], owner.Neighbors[0].Index
	for position := range owner.Neighbors {
		id, from := firstID+position, &receiver.peerings[position]
		source, received := &p.model.network.feeds[id], p.unusedPath
		if !source.Announces(p.destination.Index, variants[id]) || !p.isUp(from, id) {
			continue
		}
		source.GetAttributes(p.destination.Index, variants[id], received.Attributes)
		received.identifier = source.routerID
		if !receiver.importPath(from, p.prefix, received) {
			continue
		}
		if len(candidates) == 0 || received.getRank() == candidates[0].getRank() {
			candidates, p.unusedPath = append(candidates, received), newPath()
		} else if received.getRank().compare(candidates[0].getRank()) < 0 {
			p.unusedPath = candidates[0]
			candidates = append(candidates[:0], received)
		}
	}
	return candidates
}

// originated is the path of every locally originated route.
var originated = &path{Attributes: &workload.Attributes{LocalPreference: defaultLocalPreference, HasLocalPreference: true}}

// selectRoute prefers a usable local route to every BGP path.
func (p *propagation) selectRoute(routerIndex int) (selected Route, advertised *path) {
	selector := p.model.routers[routerIndex]
	local, hasLocal := selector.localRoutes[p.destination.Prefix]
	if hasLocal && (local.session == nil || !p.model.DownPorts.Has(uint32(local.session.ID))) {
		if local.isOriginated {
			advertised = originated
		}
		return Route{Port: local.port, Egress: local.session, IsLocal: true}, advertised
	}
	candidates := append(make([]*path, 0, typicalCandidateCount), p.external[routerIndex]...)
	for _, session := range p.getLinks(routerIndex) {
		if received := p.received[p.getLinkIndex(session)]; received != nil {
			candidates = append(candidates, received)
		}
	}
	best := selectBest(candidates, selector.alwaysComparesMED)
	if best == nil {
		return Route{}, nil
	}
	return Route{Port: best.from.session.Port, Egress: best.from.session}, best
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
func (p *propagation) transfer(session *Session) *path {
	sender, receiver := p.model.routers[session.routerIndex], p.model.routers[session.Reverse.routerIndex]
	to, from := &sender.peerings[session.position], &receiver.peerings[session.Reverse.position]
	best := p.selections[session.routerIndex].advertised
	if best == nil || !to.families[p.family] || !p.isUp(from, session.Reverse.ID) {
		return nil
	}
	// There is no IGP, so a next hop beyond the sender is unreachable.
	if !to.setsNextHop && best.from != nil {
		return nil
	}
	if sent := sender.exportPath(to, p.prefix, best); sent != nil && receiver.importPath(from, p.prefix, sent) {
		return sent
	}
	return nil
}
