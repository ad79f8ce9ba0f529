// Package cardlink implements both ends of the protocol between the active
// processor and its line cards.
//
// The processor's Programmer opens one control connection to each card's Server:
//
//	processor                               card
//	open(epoch)                        ->
//	                                   <-   summary(FIB status, port states)
//	read snapshot (one card)           ->
//	                                   <-   snapshot
//	restore(snapshot) or rebase        ->
//	settings, batch, batch, ...        ->
//	                                   <-   acknowledgement(sequence), port states
//
// A connection belongs to one epoch, and the card closes it when that epoch
// ends. Every failure is repaired in the same way: a new connection, then a
// restore, or only a rebase if the card's digest shows the right routes.
//
// Each BGP connection is relayed over a fabric connection of its own, which
// starts with the handshake in relay.go.
package cardlink

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

const (
	frameOpen    fabric.FrameType = iota + 1 // fabric.Epoch as JSON
	frameSummary                             // summary as JSON
	// frameReadSnapshot is empty. The card answers with a bare fib.Snapshot.
	frameReadSnapshot
	// frameRestore is empty, and a bare fib.Snapshot follows it.
	frameRestore
	frameRebase          // fib.Snapshot without routes, as JSON
	frameSettings        // Settings as JSON
	frameRouteBatch      // sequence, fib.Changes
	frameDirectoryBatch  // sequence, fib.Batch as JSON
	frameAcknowledgement // sequence
	framePortStates      // []PortState as JSON
	frameRelayRequest    // RelayRequest as JSON
	frameRelayAnswer     // error text as JSON, empty on success
	frameInputDelay      // time.Duration as JSON
)

const sequenceSize = 8

// Settings is the part of the committed config that cards need. Every card
// receives all ports and neighbors, and serves those of its own slot.
type Settings struct {
	// GracePeriod is how long a card keeps routes without a processor. It is
	// zero if graceful restart is off for every neighbor.
	GracePeriod time.Duration
	Ports       []Port
	Neighbors   []config.Neighbor
	// InputMbps is config.BGP.CardInputMbps.
	InputMbps float64
}

// Port is a configured port with the ID by which FIB entries name it.
type Port struct {
	ID route.PortID
	config.Port
}

type summary struct {
	// HasFIB is set once the card has received both a FIB and settings. Before
	// that it does not know the grace period, so its table is worthless.
	HasFIB       bool
	Status       fib.Status
	NextDeadline fib.Deadline `json:",omitzero"`
	Ports        []PortState
	// AcceptsInputDelay is false for a card of release 0.2.0 or earlier, which rejects that frame.
	AcceptsInputDelay bool
}

func encodeBatch(sequence uint64, batch fib.Batch) (fabric.FrameType, []byte) {
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, sequenceSize+len(batch.Routes)), sequence)
	if len(batch.Routes) > 0 {
		return frameRouteBatch, append(payload, batch.Routes...)
	}
	return frameDirectoryBatch, append(payload, encodeJSON(batch)...)
}

func decodeBatch(frameType fabric.FrameType, payload []byte) (sequence uint64, batch fib.Batch, err error) {
	if sequence, err = decodeSequence(payload); err != nil {
		return 0, batch, err
	}
	if frameType == frameRouteBatch {
		return sequence, fib.Batch{Routes: payload[sequenceSize:]}, nil
	}
	err = json.Unmarshal(payload[sequenceSize:], &batch)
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
