package cardlink

import (
	"slices"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// PortState is a card's report on one of its own ports.
type PortState struct {
	Name string
	// Down is set while the port is disabled, has no link, or its card is out of service.
	Down bool
	// Paths holds what BFD knows about each family.
	Paths [route.FamilyCount]PathState
	// History goes into the directory.
	History   fib.PortHistory `json:",omitzero"`
	Adjacency isis.Adjacency  `json:",omitzero"`
	// FailedHosts has, for a base port, the peers and attached next hops that do not answer ARP or Neighbor Discovery.
	FailedHosts route.AddressList `json:",omitzero"`
}

// PathState is the state of the BFD session that protects one family of a port.
type PathState struct {
	// Down is set while the card does not forward this family because of BFD. Without
	// BFDFailed, BFD is Up again and the card holds an unstable link down.
	Down bool `json:",omitzero"`
	// BFDFailed is set from a BFD path failure until BFD is Up again.
	BFDFailed bool `json:",omitzero"`
	// PeerHeard is set while BFDFailed is, if the peer's BFD packets arrive.
	PeerHeard bool `json:",omitzero"`
	// BFDFailureCount counts path failures, so that none is missed between reports.
	BFDFailureCount uint64 `json:",omitzero"`
	// PeerIndependent is the C bit of the peer's BFD packets. It is also set during a
	// failure that the peer has detected itself.
	PeerIndependent bool `json:",omitzero"`
}

// CountBFDFailures returns the sum over both families.
func (s PortState) CountBFDFailures() uint64 {
	return s.Paths[route.IPv4].BFDFailureCount + s.Paths[route.IPv6].BFDFailureCount
}

// publishHistories appends the changed histories of ports to the stream. The caller holds mutex.
func (p *Programmer) publishHistories(ports []PortState) {
	reported := make(map[string]fib.PortHistory, len(ports))
	for _, port := range ports {
		reported[port.Name] = port.History
	}
	changes := map[route.PortID]fib.PortHistory{}
	p.replica.VisitDirectory(func(directory *fib.Directory) {
		for id, name := range directory.Ports {
			if history, isReported := reported[name]; isReported && !history.IsEquivalent(directory.Histories[id]) {
				changes[id] = history
			}
		}
	})
	if len(changes) > 0 {
		p.sendDirectoryBatch(fib.Batch{Histories: changes})
	}
}

// RestoreHistories starts the directory of a FIB that no card has kept. It precedes
// Configure with the same settings, because a card reads a port's history when it gets the port.
func (p *Programmer) RestoreHistories(settings EncodedSettings, histories map[string]fib.PortHistory) {
	batch := fib.Batch{Ports: settings.portNames, Histories: map[route.PortID]fib.PortHistory{}}
	for id, name := range settings.portNames {
		batch.Histories[id] = histories[name]
	}
	p.appendDirectoryBatch(batch)
}

// assumePorts returns reported, unless that is empty, as it is until a restarted card has applied
// its settings. The ports whose links have failed are down meanwhile. The caller holds mutex.
func (p *Programmer) assumePorts(reported []PortState) (assumed []PortState) {
	if len(reported) > 0 {
		return reported
	}
	directory := p.replica.GetDirectory()
	for id, history := range directory.Histories {
		if slices.ContainsFunc(history[:], func(path fib.PathHistory) bool { return path.HasFailed || path.IsLinkDown }) {
			assumed = append(assumed, PortState{Name: directory.Ports[id], Down: true})
		}
	}
	return assumed
}
