// Package replication keeps a standby processor able to adopt the active processor's
// paths and, with nonstop routing, to continue its BGP connections.
//
//	active (Sender)                          standby (Standby)
//	                                    <-   request
//	start, layout, installed FIB        ->   new tables, and a mirror of the FIB
//	drops, layout, input, route batches ->   applied in this order
//	end of batch                        ->
//	                                    <-   acknowledgement
//	start of a round, prefixes          ->
//	sessions to copy                    ->
//	                                    <-   one further connection for each session's paths
//	                                    <-   acknowledgement
//	end of the round                    ->   selects the loaded paths
//	                                    <-   acknowledgement
//
// The standby postpones the copies that it has not started after copyTimeSlice. A
// batch then precedes them, so the backlog does not grow with the length of a round.
//
// One batch is in flight at a time, so a slow standby gets larger batches and
// never delays the active processor. A session whose backlog grows too large is
// dropped, and copied again later.
//
// A stream that breaks resumes without a copy if the standby returns within
// resumeTimeout. So does a processor that has just been active.
//
// The standby is always behind. The cards retain what it has not acknowledged:
// each connection's input, and the FIB batches. They also keep each connection's
// export watermark. A successor reads all three (takeover.go).
//
// Only a steady session is continued: one that has no stale routes and owes no
// End-of-RIB from a takeover. Its routes then depend on its input alone, and
// applying part of that input twice changes nothing. A copy therefore need not be
// exact, only newer than the offset from which the input follows.
//
// A successor keeps the paths of every other session as stale ones (retained.go), after
// it has applied their retained input too. They are copied again in each Phase. The
// previous paths, and the input that they lack, stay until that copy has replaced them.
package replication

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const (
	frameRequest   fabric.FrameType = iota + 1 // request as JSON
	frameStart                                 // start as JSON
	frameLayout                                // Layout as JSON
	framePorts                                 // []rib.Port as JSON
	frameInstalled                             // cardlink.RouteBatch: part of the first copy of the FIB
	frameRoutes                                // cardlink.RouteBatch
	frameDrop                                  // connection ID, whose paths stay
	frameInput                                 // connection ID, whole BGP messages
	frameBatchEnd                              // position as JSON
	// frameRoundStart is empty, and the prefixes of a rib.Copier follow it.
	frameRoundStart
	// frameAcknowledgement has an acknowledgement as JSON. It also confirms a session's paths.
	frameAcknowledgement
	frameCopy     // []Description as JSON
	frameRoundEnd // empty
	frameFlush    // neighbor address as JSON, whose dropped paths are deleted
)

const (
	connectionIDSize = 8
	streamBufferSize = 256 << 10
)

// request starts a connection of fabric.ServiceReplication.
type request struct {
	Epoch fabric.Epoch
	// Paths asks for that session's part of the current round, instead of the stream.
	Paths cardlink.ConnectionID `json:",omitempty"`
	// FatalNeighbor is set if its UPDATE has just killed the standby's previous process.
	FatalNeighbor netip.Addr `json:",omitzero"`
	// Sessions lists the connections whose routes the standby still has, from an
	// earlier stream or from its own epoch.
	Sessions []cardlink.ConnectionID `json:",omitempty"`
	// Mirror is the position of its mirror, unless that is empty.
	Mirror *position `json:",omitempty"`
}

type start struct {
	// TableBytes is the memory of the active processor's tables.
	TableBytes int
	// KeepsTables is set if the standby's tables stay. It then drops every session
	// but Resumed, whose input follows again from the state in their description.
	KeepsTables bool
	Resumed     []Description
	// Neighbors lists those whose paths stay until their next copy.
	Neighbors []netip.Addr
}

// position is the state of the mirror after a batch.
type position struct {
	Sequence uint64
	// JournalStart is the sequence after which the standby knows which prefixes changed.
	JournalStart uint64
}

type acknowledgement struct {
	// Failures has the reason for each session that the standby has dropped.
	Failures map[cardlink.ConnectionID]string `json:",omitempty"`
	// Postponed lists the sessions of a frameCopy that the standby has not started to load.
	Postponed []cardlink.ConnectionID `json:",omitempty"`
}

// Layout is a config with the IDs that the active processor has given its parts.
type Layout struct {
	Revision uint64
	Text     []byte
	PortIDs  map[string]route.PortID
	Sources  map[netip.Addr]route.SourceID
	// Ports are their states when the layout is sent.
	Ports []rib.Port
}

// Phase is the state of a connection at its copy.
type Phase uint8

const (
	// PhaseSteady is the only one in which a successor continues the connection.
	PhaseSteady Phase = iota
	// PhaseResending is a connection whose neighbor has stale paths.
	PhaseResending
	// PhaseClosed is the last connection of an absent neighbor whose paths are retained.
	PhaseClosed
)

// Description identifies a connection that has been established, and the state of its input.
type Description struct {
	Phase Phase
	// HasUnmarkedStalePaths lists the families whose End-of-RIB a takeover awaited at the
	// copy, which may have no marks for the paths that only that takeover has made stale.
	HasUnmarkedStalePaths route.FamilySet `json:",omitzero"`

	ID         cardlink.ConnectionID
	Neighbor   netip.Addr
	Card       fabric.Member
	Negotiated session.Negotiated
	Input      session.InputState
}

// OpenStream opens the RIB's stream of a connection.
func OpenStream(routes *rib.Neighbor, negotiated session.Negotiated) *rib.Stream {
	return routes.Open(rib.SessionParameters{
		RouterID:       negotiated.Open.RouterID,
		Families:       negotiated.Families,
		FourByteAS:     negotiated.Open.FourByteAS,
		MaxMessageSize: negotiated.MaxMessageLength,
	})
}

// Watermarks holds a connection's export watermark in each family.
type Watermarks = [route.FamilyCount]rib.Watermark

// AppendWatermarks appends the control message that gives watermarks to a card.
func AppendWatermarks(buffer []byte, watermarks Watermarks) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, watermarks) // The type has a fixed size.
	return cardlink.AppendWatermark(buffer, encoded)
}

// decodeWatermarks also returns the lowest sequence in families.
func decodeWatermarks(encoded []byte, families route.FamilySet) (watermarks Watermarks, minSequence uint64, err error) {
	if _, err := binary.Decode(encoded, binary.BigEndian, &watermarks); err != nil {
		return watermarks, 0, fmt.Errorf("decode watermark of %d bytes: %w", len(encoded), err)
	}
	minSequence = ^uint64(0)
	for family, isNegotiated := range families {
		if isNegotiated {
			minSequence = min(minSequence, watermarks[family].Sequence)
		}
	}
	return watermarks, minSequence, nil
}

func splitConnectionID(payload []byte) (cardlink.ConnectionID, []byte, error) {
	if len(payload) < connectionIDSize {
		return 0, nil, fmt.Errorf("frame has %d bytes, expected a connection ID of %d", len(payload), connectionIDSize)
	}
	return cardlink.ConnectionID(binary.BigEndian.Uint64(payload)), payload[connectionIDSize:], nil
}

func appendConnectionID(buffer []byte, id cardlink.ConnectionID) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(id))
}
