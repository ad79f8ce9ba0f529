package cardlink

// PortState is a card's report on one of its own ports.
type PortState struct {
	Name string
	// Down is set while the card does not forward to the port.
	Down bool
	// BFDFailed is set from a BFD path failure until BFD is Up again.
	BFDFailed bool
	// BFDFailureCount counts path failures, so that none is missed between reports.
	BFDFailureCount uint64
	// PeerIndependent is the C bit of the peer's BFD packets.
	PeerIndependent bool
}
