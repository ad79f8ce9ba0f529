// Package replication keeps a standby processor able to adopt the active processor's
// paths and, with nonstop routing, to continue its BGP connections.
//
// Each neighbor has one log (Log) across its connections. It holds their input, and a Record
// for every other event that changes the paths. The invariant is:
//
//	the standby's paths + the part of the log that the cards hold = the active processor's paths
//
// The standby is always behind, and the cards keep what it has not acknowledged. The
// neighbor's card retains the input, which it has before any processor. The records
// are in the cards' directory, where each precedes the FIB changes that it causes. A
// successor applies both (takeover.go), and so learns even of a connection that it has
// never seen. The cards also keep the FIB batches, and each connection's export watermark.
//
//	active (Sender)                          standby (Standby)
//	                                    <-   request
//	start, layout, installed FIB        ->   new tables, and a mirror of the FIB
//	flushes, layout, logs, route batches ->  applied in this order
//	end of batch                        ->
//	                                    <-   acknowledgement
//	start of a round, prefixes          ->
//	neighbors to copy                   ->
//	                                    <-   one further connection for each neighbor's paths
//	                                    <-   acknowledgement
//	end of the round                    ->   selects the loaded paths
//	                                    <-   acknowledgement
//
// A standby joins a log with a copy of the paths (round.go), or at once while there are
// none. Applying part of the input twice changes nothing, so a copy need not be exact,
// only newer than the position from which the log follows. The standby postpones the copies
// that it has not started after copyTimeSlice. A batch then precedes them, so the backlog
// does not grow with the length of a round.
//
// One batch is in flight at a time, so a slow standby gets larger batches. A table transfer
// waits for it, within a timeout (backpressure.go). A log whose backlog overflows is dropped,
// and copied again later. A successor that lacks part of a log keeps only the paths that the FIB confirms.
//
// A stream that breaks resumes without a copy if the standby returns within
// resumeTimeout. So does a processor that has just been active.
package replication

import (
	"encoding/binary"
	"fmt"
	"math"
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
	frameLogStart                              // Description as JSON, of a neighbor without paths
	frameRecord                                // numberedRecord as JSON
	frameInput                                 // inputHeader, whole BGP messages
	frameBatchEnd                              // position as JSON
	// frameRoundStart is empty, and the prefixes of a rib.Copier follow it.
	frameRoundStart
	// frameAcknowledgement has an acknowledgement as JSON. It also confirms a neighbor's paths.
	frameAcknowledgement
	frameCopy     // []Description as JSON
	frameRoundEnd // empty
	frameFlush    // LogID as JSON, whose paths are deleted
	framePending  // pendingFrame as JSON
	frameNextHops // []route.DynamicNextHop as JSON, ahead of the routes that name them
)

const streamBufferSize = 256 << 10

// request starts a connection of fabric.ServiceReplication.
type request struct {
	Epoch fabric.Epoch
	// Paths asks for that log's part of the current round, instead of the stream.
	Paths LogID `json:",omitempty"`
	// FatalNeighbor is set if its UPDATE has just killed the standby's previous process.
	FatalNeighbor netip.Addr `json:",omitzero"`
	// Logs lists those that the standby has followed in an earlier stream of Epoch.
	Logs []LogID `json:",omitempty"`
	// Sessions lists the connections whose routes it has from its own epoch.
	Sessions []cardlink.ConnectionID `json:",omitempty"`
	// Mirror is the position of its mirror, unless that is empty.
	Mirror *position `json:",omitempty"`
}

type start struct {
	// TableBytes is the memory of the active processor's tables.
	TableBytes   int
	PrefixCounts [route.FamilyCount]int
	// KeepsTables is set if the standby's tables stay. It then deletes the paths of all but Logs.
	KeepsTables bool
	Logs        []LogID
	// Resumed has the position from which the log follows for those of request.Sessions that stay.
	Resumed []Description
	// AcceptsProgress permits acknowledgements with IsProgress.
	AcceptsProgress bool `json:",omitempty"`
}

// position is the state of the mirror after a batch.
type position struct {
	Sequence uint64
	// JournalStart is the sequence after which the standby knows which prefixes changed.
	JournalStart uint64
	// ExportRevision is the lowest rib.Watermark.Revision that a successor may find.
	ExportRevision uint64 `json:",omitempty"`
}

type acknowledgement struct {
	// IsProgress marks one that answers nothing. It shows that the standby is applying a long batch.
	IsProgress bool `json:",omitempty"`
	// Failures has the reason for each log that the standby no longer follows.
	Failures map[LogID]string `json:",omitempty"`
	// Postponed lists the logs of a frameCopy whose paths the standby has not started to load.
	Postponed []LogID `json:",omitempty"`
}

// numberedRecord is a record with the length of its log up to and including it.
type numberedRecord struct {
	Log         LogID
	RecordCount uint64
	Record
}

// inputHeader is the position of a run of input in its log.
type inputHeader struct {
	log                 LogID
	recordCount, offset uint64
	// isFinal is set if the input has ended the connection.
	isFinal bool
}

const inputHeaderSize = 3*8 + 1

func (h inputHeader) append(buffer []byte) []byte {
	for _, number := range [...]uint64{uint64(h.log), h.recordCount, h.offset} {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	if h.isFinal {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func splitInputHeader(payload []byte) (inputHeader, []byte, error) {
	if len(payload) < inputHeaderSize {
		return inputHeader{}, nil, fmt.Errorf("frame has %d bytes, expected an input header of %d", len(payload), inputHeaderSize)
	}
	getNumber := func(index int) uint64 { return binary.BigEndian.Uint64(payload[8*index:]) }
	return inputHeader{LogID(getNumber(0)), getNumber(1), getNumber(2), payload[inputHeaderSize-1] != 0}, payload[inputHeaderSize:], nil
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

// OpenStream opens the RIB's stream of a connection.
func OpenStream(routes *rib.Neighbor, negotiated session.Negotiated) *rib.Stream {
	if !negotiated.GracefulRestart {
		for _, family := range route.Families {
			routes.ClearAdvertisedStale(family)
		}
	}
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

// decodeWatermarks returns those of status for a reader of the FIB stream of epoch. lowest has the lowest sequence
// and revision in families. An epoch may have reused the sequences of an earlier one, so those count as 0.
func decodeWatermarks(
	status cardlink.RelayStatus, epoch fabric.Epoch, families route.FamilySet,
) (watermarks Watermarks, lowest rib.Watermark, err error) {
	if _, err := binary.Decode(status.Watermark, binary.BigEndian, &watermarks); err != nil {
		return watermarks, lowest, fmt.Errorf("decode watermark of %d bytes: %w", len(status.Watermark), err)
	}
	lowest.Sequence, lowest.Revision = math.MaxUint64, math.MaxUint64
	for family, isNegotiated := range families {
		watermark := &watermarks[family]
		watermark.IsEndOfRIBSent = status.EndOfRIB[family] // The card may have accepted the marker without the next watermark.
		if status.WatermarkEpoch != epoch {
			watermark.Sequence = 0
		}
		if isNegotiated {
			lowest.Sequence, lowest.Revision = min(lowest.Sequence, watermark.Sequence), min(lowest.Revision, watermark.Revision)
		}
	}
	return watermarks, lowest, nil
}
