package processor

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// link is the state of a port and of its card, as one family sees it.
type link struct {
	cardlink.PortState
	family        route.Family
	card          int
	cardLossCount uint64
	isLoopback    bool
}

// forNeighbor returns the link on which the session with address depends.
func (l link) forNeighbor(address netip.Addr) link {
	l.family = route.FamilyOf(address)
	return l
}

func (l link) getSessionState() session.LinkState {
	switch path := l.Paths[l.family]; {
	case l.Down:
		return session.LinkDown
	case path.BFDFailed && (path.Down || path.PeerIndependent):
		return session.LinkBFDDown
	case path.Down:
		return session.LinkHeldDown
	case path.BFDFailed && path.PeerHeard:
		return session.LinkBFDRestarting
	case path.BFDFailed:
		return session.LinkBFDDownDependent
	default:
		return session.LinkUp
	}
}

// linkReasons holds api.Neighbor.StateReason for each state of the link.
var linkReasons = map[session.LinkState]string{
	session.LinkDown:             "port is down",
	session.LinkBFDDown:          "BFD is down (set bfd.disabled if the neighbor no longer runs it)",
	session.LinkBFDDownDependent: "BFD is down, and the neighbor may be restarting",
	session.LinkBFDRestarting:    "BFD is down, and the neighbor may be restarting",
	session.LinkHeldDown:         "held down after repeated BFD failures",
}

func (n *neighbor) getLinkReason() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.link.isLoopback && n.link.Down {
		return "IS-IS has no route to the neighbor"
	}
	return linkReasons[n.link.getSessionState()]
}

func (n *neighbor) setLink(current link) {
	n.mutex.Lock()
	previous := n.link
	n.link = current
	isReported := current.Name != ""
	if isReported && n.inheritedFailureCount != nil {
		// A failure may have begun and ended while no processor was active.
		previous.Name, previous.Paths[current.family].BFDFailureCount = current.Name, *n.inheritedFailureCount
		n.inheritedFailureCount = nil
	}
	n.mutex.Unlock()
	if current != previous {
		n.peer.SetLink(current.withFailuresSince(previous).getSessionState())
		n.peer.SetLink(current.getSessionState())
	}
	if isReported && (current != previous || current.CountBFDFailures() != n.bfdFailureCount.Load()) {
		n.peer.SetBFDFailureCount(current.Paths[current.family].BFDFailureCount)
	}
	n.bfdFailureCount.Store(current.CountBFDFailures())
}

// waitForBFDFailures keeps a new connection behind the report of the failures that
// preceded it, which takes another fabric connection and would reset it. The report
// never comes if the card or the port is replaced meanwhile.
func (n *neighbor) waitForBFDFailures(ctx context.Context, failureCount uint64) {
	const timeout = 10 * time.Second
	_ = wait.Retry(ctx, timeout, func(context.Context) error { // Either result ends the wait.
		if count := n.bfdFailureCount.Load(); count < failureCount {
			return fmt.Errorf("bfdFailureCount is %d, expected %d", count, failureCount)
		}
		return nil
	})
}

// withFailuresSince returns l as it was during any failure after previous,
// even one that has already ended.
func (l link) withFailuresSince(previous link) link {
	l.Down = l.Down || l.cardLossCount > previous.cardLossCount
	// A port that had not been reported has no count to compare with.
	path := &l.Paths[l.family]
	if l.Name == previous.Name && path.BFDFailureCount > previous.Paths[l.family].BFDFailureCount && !path.BFDFailed {
		path.BFDFailed, path.PeerHeard = true, true
	}
	return l
}

// getLink returns the state of port. One that its card has not reported yet counts as up.
func getLink(cards []cardlink.CardState, port cardlink.Port) link {
	card := cards[port.Card]
	state := link{card: port.Card, cardLossCount: card.LossCount}
	for _, reported := range card.Ports {
		if reported.Name == port.Name {
			state.PortState = reported
		}
	}
	state.Down = state.Down || card.Lost || port.Disabled
	return state
}

// watchCards gives the cards' reports to the sessions until the epoch ends. It
// never waits for the RIB, because new connections wait for it.
func (a *active) watchCards() {
	for a.waitForSignal(a.programmer.CardsChanged()) {
		a.updateLinks()
		a.portsChanged.Notify()
		a.igpInputChanged.Notify()
	}
}

// waitForSignal returns false if the epoch ends first.
func (a *active) waitForSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-a.ctx.Done():
		return false
	}
}

// updateLinks gives each session the current state of its link.
func (a *active) updateLinks() {
	a.linkMutex.Lock()
	defer a.linkMutex.Unlock()
	current, cards := a.topology.Load(), a.programmer.GetCards()
	a.igp.anchors.update()
	for _, configured := range current.config.Neighbors {
		current.neighbors[configured.Address].setLink(a.getNeighborLink(cards, current.layout, &configured))
	}
}

// listRIBPorts returns the current state of each port in the RIB's form. The directory's
// history stands in for a report that a card has yet to send, as for a renamed or moved port.
func (a *active) listRIBPorts(ports map[string]cardlink.Port) []rib.Port {
	cards, getDirectory := a.programmer.GetCards(), sync.OnceValue(a.programmer.GetDirectory)
	states := make([]rib.Port, 0, len(ports))
	for _, port := range ports {
		peers := [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Peer, route.IPv6: port.IPv6.Peer}
		current := getLink(cards, port)
		failed := route.FamilySet{route.IPv4: current.Paths[route.IPv4].Down, route.IPv6: current.Paths[route.IPv6].Down}
		if current.Name == "" && !current.Down {
			failed = getDirectory().Histories[port.ID].GetDownFamilies()
		}
		states = append(states, rib.Port{
			ID: port.ID, Name: port.Name, Peers: peers, Subnets: port.Ethernet.Prefixes, BasePort: ports[port.Ethernet.Interface].ID,
			Up: !current.Down || port.IsLoopback, IsDisabled: port.Disabled, FailedFamilies: failed, FailedHosts: current.FailedHosts,
		})
	}
	slices.SortFunc(states, func(a, b rib.Port) int { return cmp.Compare(a.ID, b.ID) })
	return a.appendRecursiveNextHops(states)
}
