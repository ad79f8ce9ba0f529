package api

import (
	"net/netip"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// CardStatus is the state of a line card.
type CardStatus struct {
	Slot int `json:"slot"`
	// Epoch is the highest epoch that the card has granted.
	Epoch         fabric.Epoch `json:"epoch"`
	ProcessorLive bool         `json:"processor_live"`
	// VotedRevision is the config revision that the card's vote names, or 0 while it learns that.
	VotedRevision uint64 `json:"voted_revision"`
	// Ready is false while the card keeps its ports down. Reason says why.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason"`
	// FIBEpoch and FIBSequence identify the last FIB batch that was applied.
	FIBEpoch        fabric.Epoch `json:"fib_epoch"`
	FIBSequence     uint64       `json:"fib_sequence"`
	IPv4PrefixCount int          `json:"ipv4_prefix_count"`
	IPv6PrefixCount int          `json:"ipv6_prefix_count"`
	// FIBChangeCount counts the entries installed, changed or removed since the card started.
	FIBChangeCount uint64 `json:"fib_change_count"`
	// NextHopChangeCount counts how often the routes of IS-IS have changed on the card.
	NextHopChangeCount uint64 `json:"next_hop_change_count,omitempty"`
	// StaleEpochCount counts the messages rejected for a lower epoch.
	StaleEpochCount uint64 `json:"stale_epoch_count"`
	// ReceivedPacketCount and SentPacketCount count packets on the card's ports.
	ReceivedPacketCount uint64 `json:"received_packet_count"`
	SentPacketCount     uint64 `json:"sent_packet_count"`
	// SocketBufferBytes is the size that the kernel grants a packet socket, and
	// RequestedSocketBufferBytes the size that the card asks for.
	SocketBufferBytes          int `json:"socket_buffer_bytes"`
	RequestedSocketBufferBytes int `json:"requested_socket_buffer_bytes"`
	// PinnedCPU is the only CPU on which the card forwards. It is absent while the forwarding thread may run on several.
	PinnedCPU *int `json:"pinned_cpu,omitempty"`
	// UnreachableCards lists the live cards that do not answer this card's packets,
	// so that traffic to them takes a detour.
	UnreachableCards []int `json:"unreachable_cards"`
	// DropCounts counts dropped packets by cause, such as "no_route".
	DropCounts      map[string]uint64 `json:"drop_counts"`
	Ports           []PortStatus      `json:"ports"`
	BFDSessions     []BFDSession      `json:"bfd_sessions"`
	Deadlines       []GraceDeadline   `json:"deadlines"`
	ISISAdjacencies []ISISAdjacency   `json:"isis_adjacencies,omitempty"`
}

// PortStatus is the state of a port of the answering card.
type PortStatus struct {
	Name                string `json:"name"`
	Up                  bool   `json:"up"`
	ReceivedPacketCount uint64 `json:"received_packet_count"`
	SentPacketCount     uint64 `json:"sent_packet_count"`
	// ReceivedBytes and SentBytes count those packets from their IP header on.
	ReceivedBytes uint64 `json:"received_bytes"`
	SentBytes     uint64 `json:"sent_bytes"`
	// Interface names the Ethernet interface from which the port is derived, if any.
	Interface string `json:"interface,omitempty"`
	// Reason says why the port is down, or why it is down for one family while Up is set.
	Reason string `json:"reason"`
}

// BFDStateUp is the State of a BFD session that is up.
const BFDStateUp = "Up"

// BFDSession is the state of one BFD session of a port.
type BFDSession struct {
	Port string     `json:"port"`
	Card int        `json:"card"`
	Peer netip.Addr `json:"peer"`
	// State and RemoteState are "AdminDown", "Down", "Init" or "Up".
	State               string    `json:"state"`
	RemoteState         string    `json:"remote_state"`
	Since               time.Time `json:"since,omitzero"`
	Diagnostic          string    `json:"diagnostic"`
	LocalDiscriminator  uint32    `json:"local_discriminator"`
	RemoteDiscriminator uint32    `json:"remote_discriminator"`
	TransmitIntervalMs  float64   `json:"transmit_interval_ms"`
	DetectionTimeMs     float64   `json:"detection_time_ms"`
	// RemoteControlPlaneIndependent is the peer's C bit.
	RemoteControlPlaneIndependent bool `json:"remote_control_plane_independent"`
	// DownCount counts the transitions from Up to Down.
	DownCount uint64 `json:"down_count"`
}

// GraceDeadline is the time at which a card removes a neighbor's stale routes.
type GraceDeadline struct {
	Neighbor netip.Addr   `json:"neighbor"`
	Family   route.Family `json:"family"`
	Deadline time.Time    `json:"deadline"`
}

// MultipathPrefix starts the name of a multipath set.
const MultipathPrefix = "multipath:"

// FIBEntry is the forwarding state of one prefix.
type FIBEntry struct {
	Prefix netip.Prefix `json:"prefix"`
	// Port is a port name, PortDiscard or RecursivePortPrefix and a prefix. It is empty for a default route that is only advertised.
	Port string `json:"port"`
	// Backup may also be MultipathPrefix and the comma-separated ports that share the traffic, which include Port.
	Backup string `json:"backup"`
	// Source is the neighbor that announced the route. It is invalid for a local route.
	Source netip.Addr `json:"source"`
	Stale  bool       `json:"stale"`
	// Resolution is the route of a recursive Port. Only the lookup of one destination sets it.
	Resolution *ISISRoute `json:"resolution,omitempty"`
}
