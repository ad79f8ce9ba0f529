package model

import (
	"slices"

	"nsfr/internal/workload"
)

// maxSelectionsPerRouter ends the propagation of a prefix that oscillates.
const maxSelectionsPerRouter = 200

// propagation is the exchange of one prefix among all routers.
type propagation struct {
	*Solution
	destination Destination
	overrides   []Override
	// external holds each router's candidates from emulated neighbors.
	external [][]*path
	// received holds the path on each session between routers, by getLinkIndex.
	received []*path
	// queue lists the routers that must select again, each once.
	queue    []int
	isQueued []bool
}

func (m *Model) propagate(destination Destination, overrides []Override) *Solution {
	routerCount := len(m.routers)
	run := propagation{
		Solution: &Solution{
			model: m, prefix: destination.Prefix.NetIP(), family: destination.Prefix.Family, selections: make([]selection, routerCount),
		},
		destination: destination, overrides: overrides,
		received: make([]*path, 2*len(m.network.Topology.Links)), isQueued: make([]bool, routerCount),
	}
	for index := range routerCount {
		run.external = append(run.external, run.importFeeds(index))
		run.enqueue(index)
	}
	for count := 0; len(run.queue) > 0 && count < maxSelectionsPerRouter*routerCount; count++ {
		index := run.queue[0]
		run.queue, run.isQueued[index] = run.queue[1:], false
		selected := &run.selections[index]
		previous := selected.advertised
		if selected.Route, selected.advertised = run.selectRoute(index); selected.advertised != previous {
			run.advertise(index)
		}
	}
	run.Oscillates = len(run.queue) > 0
	return run.Solution
}

func (p *propagation) enqueue(routerIndex int) {
	if !p.isQueued[routerIndex] {
		p.queue, p.isQueued[routerIndex] = append(p.queue, routerIndex), true
	}
}

func (p *propagation) isUp(from *peering) bool {
	return from.carries(p.family) && !p.model.DownSessions[p.family].Has(uint32(from.session.ID))
}

func (p *propagation) getLinkIndex(session *Session) int {
	return session.ID - len(p.model.network.Topology.Neighbors)
}

func (p *propagation) getLinks(routerIndex int) []*Session {
	owner := p.model.network.Topology.Routers[routerIndex]
	return p.model.network.GetSessions(owner)[len(owner.Neighbors):]
}

// importFeeds returns the paths of the best rank that a router accepts from its
// emulated neighbors. No other of their paths can affect its selection.
func (p *propagation) importFeeds(routerIndex int) (candidates []*path) {
	if p.destination.IsForeign() {
		return nil
	}
	receiver, received := p.model.routers[routerIndex], newPath()
	for _, from := range receiver.peerings {
		if !p.isUp(from) || from.session.feed == nil {
			continue
		}
		variant := p.getVariant(from.session)
		if !from.session.feed.Announces(p.destination.Index, variant) {
			continue
		}
		from.session.feed.GetAttributes(p.destination.Index, variant, &received.Attributes)
		received.identifier = from.session.Neighbor.RouterID
		if !receiver.importPath(from, p.prefix, received) {
			continue
		}
		if len(candidates) > 0 {
			if order := received.getRank().compare(candidates[0].getRank()); order > 0 {
				continue
			} else if order < 0 {
				candidates = candidates[:0]
			}
		}
		candidates, received = append(candidates, received), newPath()
	}
	return candidates
}

func (p *propagation) getVariant(session *Session) workload.Variant {
	for _, override := range p.overrides {
		if int(override.Neighbor) == session.ID {
			return override.Variant
		}
	}
	return workload.Initial
}

// originated is the path of every locally originated route.
var originated = &path{Attributes: workload.Attributes{LocalPreference: defaultLocalPreference, HasLocalPreference: true}}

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
	candidates := slices.Clip(p.external[routerIndex])
	for _, session := range p.getLinks(routerIndex) {
		if received := p.received[p.getLinkIndex(session)]; received != nil {
			candidates = append(candidates, received)
		}
	}
	best := selectBest(candidates, selector.BGP.AlwaysCompareMED)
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
			p.enqueue(session.Reverse.Router.Index)
		}
	}
}

// transfer returns the usable path that the far end of session gets, or nil.
func (p *propagation) transfer(session *Session) *path {
	sender, receiver := p.model.routers[session.Router.Index], p.model.routers[session.Reverse.Router.Index]
	to, from := sender.peerings[session.position], receiver.peerings[session.Reverse.position]
	best := p.selections[session.Router.Index].advertised
	if best == nil || !to.carries(p.family) || !p.isUp(from) {
		return nil
	}
	// There is no IGP, so a next hop beyond the sender is unreachable.
	if to.isInternal && !*to.NextHopSelf && best.from != nil {
		return nil
	}
	if sent := sender.exportPath(to, p.prefix, best); sent != nil && receiver.importPath(from, p.prefix, sent) {
		return sent
	}
	return nil
}
