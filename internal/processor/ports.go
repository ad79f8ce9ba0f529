package processor

import (
	"net/netip"

	"nsfr/internal/cardlink"
	"nsfr/internal/rib"
	"nsfr/internal/route"
	"nsfr/internal/session"
)

// link is the state of a port and of its card.
type link struct {
	cardlink.PortState
	card          int
	cardLossCount uint64
}

func (l link) getSessionState() session.LinkState {
	switch {
	case l.BFDFailed && l.PeerIndependent:
		return session.LinkBFDDown
	case l.Down:
		return session.LinkDown
	case l.BFDFailed:
		return session.LinkBFDDownDependent
	default:
		return session.LinkUp
	}
}

// withFailuresSince returns l as it was during any failure after previous,
// even one that has already ended.
func (l link) withFailuresSince(previous link) link {
	l.Down = l.Down || l.cardLossCount > previous.cardLossCount
	// A port that had not been reported has no count to compare with.
	l.BFDFailed = l.BFDFailed || l.Name == previous.Name && l.BFDFailureCount > previous.BFDFailureCount
	return l
}

// watchCards applies the cards' reports until the epoch ends.
func (a *active) watchCards() {
	for {
		select {
		case <-a.programmer.CardsChanged():
		case <-a.ctx.Done():
			return
		}
		a.mutex.Lock()
		current := a.topology.Load()
		current.updateLinks(a.updateRIBPorts(current))
		a.mutex.Unlock()
	}
}

// updateRIBPorts gives the RIB the current state of each port, and returns the
// links by port name. A port that its card has not reported yet counts as up.
func (a *active) updateRIBPorts(current *topology) map[string]link {
	cards := a.programmer.GetCards()
	links := make(map[string]link, len(current.ports))
	ports := make([]rib.Port, 0, len(current.ports))
	for _, port := range current.config.Ports {
		card := cards[port.Card]
		state := link{card: port.Card, cardLossCount: card.LossCount}
		for _, reported := range card.Ports {
			if reported.Name == port.Name {
				state.PortState = reported
			}
		}
		state.Down = state.Down || card.Lost || port.Disabled
		links[port.Name] = state
		peers := [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Peer, route.IPv6: port.IPv6.Peer}
		ports = append(ports, rib.Port{ID: current.ports[port.Name].ID, Peers: peers, Up: !state.Down})
	}
	a.rib.SetPorts(ports)
	return links
}

func (t *topology) updateLinks(links map[string]link) {
	for _, configured := range t.config.Neighbors {
		t.neighbors[configured.Address].setLink(links[configured.Port])
	}
}
