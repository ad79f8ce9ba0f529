// Package cardlink implements both ends of the protocol between the active
// processor and its line cards.
//
// The processor's Programmer opens one control connection to each card's Server:
//
//	processor                               card
//	open(epoch)                        ->
//	                                   <-   summary(FIB status, port states)
//	read snapshot or journal (one card) ->
//	                                   <-   snapshot, or the batches that a standby lacks
//	the batches that a standby lacks   ->
//	restore(snapshot) or rebase        ->
//	settings, batch, retention, ...    ->
//	                                   <-   acknowledgement(sequence), port states, retained
//
// A connection belongs to one epoch, and the card closes it when that epoch
// ends. Every failure is repaired in the same way: a new connection, then a
// rebase with the batches that the card's digest shows it to lack. A restore is
// for a card whose table is not in the processor's journal.
//
// Each BGP connection is relayed over a fabric connection of its own, which
// starts with the handshake in relay.go.
package cardlink

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/wire/route"
)

const (
	frameOpen    fabric.FrameType = iota + 1 // fabric.Epoch as JSON
	frameSummary                             // summary in binary
	// frameReadSnapshot is empty. The card answers with a bare fib.Snapshot.
	frameReadSnapshot
	// frameRestore is empty, and a bare fib.Snapshot follows it.
	frameRestore
	// frameRebase is empty, and a bare fib.Snapshot follows whose routes are changes.
	frameRebase
	frameSettings        // Settings as JSON
	frameRouteBatch      // RouteBatch
	frameDirectoryBatch  // sequence, fib.Batch in binary
	frameAcknowledgement // sequence
	framePortStates      // []PortState in binary
	frameRelayRequest    // RelayRequest in binary
	frameRelayAnswer     // RelayAnswer in binary
	frameInputDelay      // time.Duration as JSON
	frameRetention       // Retention as JSON
	frameRetained        // Retained as JSON
	// frameReadJournal has a sequence as JSON. The card answers with the later
	// route batches, an empty frameJournalEnd and a bare fib.Snapshot without routes.
	frameReadJournal
	frameJournalEnd
	// frameJournalStart has a sequence as JSON. The later route batches follow, and
	// become the card's journal together with the restore or rebase after them.
	frameJournalStart
	// framePauses has the total duration of the card's pauses as JSON. The processor echoes it.
	framePauses
	framePDU         // port ID and IS-IS PDU, in both directions
	frameDrainRelays // []ConnectionID in binary, from a card
)

const sequenceSize = 8

// Settings is the part of the committed config that cards need. Every card
// receives all ports and neighbors, and serves those of its own slot.
type Settings struct {
	// Revision is that of the config.
	Revision uint64
	// GracePeriod is how long a card keeps routes without a processor. It is
	// zero if neither nonstop routing nor graceful restart is in use.
	GracePeriod time.Duration
	// SuccessorTimeout is how long after the loss of a processor the card keeps its protected
	// connections and their routes for a live successor. It is zero without nonstop routing.
	SuccessorTimeout time.Duration
	Ports            []Port
	Neighbors        []config.Neighbor
	// SettingsHashes has config.Router.HashSessionSettings of each neighbor.
	SettingsHashes map[netip.Addr]uint64
	// InputMbps is config.BGP.CardInputMbps.
	InputMbps float64
	ISIS      config.ISIS     `json:",omitzero"`
	Loopback  config.Loopback `json:",omitzero"`
	Drain     config.Drain    `json:",omitzero"`
}

func (s Settings) mapNeighborPorts() map[netip.Addr]route.PortID {
	ids, ports := map[string]route.PortID{}, map[netip.Addr]route.PortID{}
	for _, port := range s.Ports {
		ids[port.Name] = port.ID
	}
	for _, neighbor := range s.Neighbors {
		ports[neighbor.Address] = ids[neighbor.Port]
		if neighbor.IsLoopback() {
			ports[neighbor.Address] = route.FirstRecursiveNextHop
		}
	}
	return ports
}

// EncodedSettings is the immutable form of Settings that a Programmer sends.
type EncodedSettings struct {
	payload   []byte
	digest    uint64
	portNames map[route.PortID]string
}

// Encode takes about a millisecond for 60 neighbors.
func (s Settings) Encode() EncodedSettings {
	encoded := EncodedSettings{payload: encodeJSON(s), portNames: make(map[route.PortID]string, len(s.Ports))}
	encoded.digest = hashSettings(encoded.payload)
	for _, port := range s.Ports {
		encoded.portNames[port.ID] = port.Name
	}
	return encoded
}

// hashSettings never returns 0.
func hashSettings(payload []byte) uint64 {
	hash := sha256.Sum256(payload)
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// Port is a configured port with the ID by which FIB entries name it.
type Port struct {
	ID route.PortID
	config.Port
}

type summary struct {
	// HasFIB is set once the card has received both a FIB and settings. Before
	// that it does not know the grace period, so its table is worthless.
	HasFIB bool
	// SettingsDigest is hashSettings of the card's settings, or 0.
	SettingsDigest uint64
	GracePeriod    time.Duration
	Status         fib.Status
	NextDeadline   fib.Deadline `json:",omitzero"`
	Loss           lossInterval
	Ports          []PortState
	Retained
}

func encodeDirectoryBatch(sequence uint64, batch fib.Batch) []byte {
	return binarycodec.Append(binary.BigEndian.AppendUint64(nil, sequence), batch)
}

func writeRouteBatches(writer io.Writer, batches []RouteBatch) error {
	for _, batch := range batches {
		if err := fabric.WriteFrame(writer, frameRouteBatch, batch); err != nil {
			return err
		}
	}
	return nil
}

func decodeBatch(frameType fabric.FrameType, payload []byte) (sequence uint64, batch fib.Batch, err error) {
	if frameType == frameRouteBatch {
		routes, err := ParseRouteBatch(payload)
		if err != nil {
			return 0, batch, err
		}
		return routes.GetSequence(), fib.Batch{Routes: routes.GetRoutes(), Annotations: routes.GetAnnotations()}, nil
	}
	if sequence, err = decodeSequence(payload); err == nil {
		batch, err = binarycodec.Decode[fib.Batch](payload[sequenceSize:])
	}
	return sequence, batch, err
}

func decodeSequence(payload []byte) (uint64, error) {
	if len(payload) < sequenceSize {
		return 0, fmt.Errorf("frame has %d bytes, expected a sequence number of %d", len(payload), sequenceSize)
	}
	return binary.BigEndian.Uint64(payload), nil
}

// encodeJSON encodes one of this package's messages, none of which can fail to encode.
func encodeJSON(message any) []byte {
	payload, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return payload
}
