package cardlink

import "nsfr/internal/wire/route"

// PortState is a card's report on one of its own ports.
type PortState struct {
	Name string
	// Down is set while the port is disabled, has no link, or its card is out of service.
	Down bool
	// Paths holds what BFD knows about each family.
	Paths [route.FamilyCount]PathState
	// FailedSessions lists the families whose own BFD session has failed.
	FailedSessions route.FamilySet `json:",omitzero"`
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
