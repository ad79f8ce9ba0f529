package processor

import (
	"slices"

	"nsfr/internal/chassis/redundancy"
)

// addTrialConnections adds the neighbors of which replication knows nothing yet. A switchover
// would close their trial connections, and so end the BFD sessions that those have started.
func (p *processor) addTrialConnections(protection redundancy.Protection) redundancy.Protection {
	a := p.active.Load()
	if a == nil || !protection.Enabled {
		return protection
	}
	for address, neighbor := range a.getNeighbors() {
		if neighbor.peer.GetStatus().IsOnTrial {
			protection.Unprotected = append(protection.Unprotected, redundancy.UnprotectedSession{Neighbor: address, Reason: "its trial connection waits for the port"})
		}
	}
	slices.SortFunc(protection.Unprotected, func(a, b redundancy.UnprotectedSession) int { return a.Neighbor.Compare(b.Neighbor) })
	return protection
}
