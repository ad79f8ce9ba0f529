package replication

import (
	"fmt"
	"net"
	"net/netip"
	"sync"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// HeldNeighbor is a standby's paths of one neighbor, which reflect its log up to Description.
type HeldNeighbor struct {
	Description
	Routes *rib.Neighbor
	// Stream is nil unless the connection is established.
	Stream *rib.Stream
	// isDamaged is set if the paths match no position in the log, as after a copy that has failed.
	isDamaged bool
	// pendingSequence is 0, or that of the rib.PendingPrefixes that Stream has.
	pendingSequence uint64
	// spare is nil, or an unused connection to the card, which saves a successor the handshake.
	spare net.Conn
	// resendBuffer is nil, or resident memory for the relay of a successor.
	resendBuffer []byte
	// tasks has the follower's goroutine that uses the other fields, if there is one.
	tasks sync.WaitGroup
}

// hold replaces what the state has of the neighbor of description, but not its paths.
func (s *State) hold(description Description, routes *rib.Neighbor) *HeldNeighbor {
	s.release(description.Neighbor)
	held := &HeldNeighbor{Description: description, Routes: routes}
	s.neighbors[held.Neighbor], s.logs[held.Log] = held, held
	return held
}

// release forgets a neighbor, and returns nil or what the state had of it.
func (s *State) release(neighbor netip.Addr) *HeldNeighbor {
	held := s.neighbors[neighbor]
	if held != nil {
		held.tasks.Wait()
		held.closeStream()
		delete(s.neighbors, neighbor)
		delete(s.logs, held.Log)
	}
	return held
}

// flush forgets a neighbor, and deletes its paths.
func (s *State) flush(neighbor netip.Addr) {
	if held := s.release(neighbor); held != nil {
		flushFamilies(held.Routes)
	}
}

func flushFamilies(routes *rib.Neighbor) {
	for _, family := range route.Families {
		routes.Flush(family)
	}
}

// openStream starts the stream of the last established connection.
func (h *HeldNeighbor) openStream() {
	h.Stream, h.pendingSequence = OpenStream(h.Routes, h.LastNegotiated), 0
	for family, count := range h.Input.RefreshCounts {
		if count > 0 {
			h.Stream.RefreshFor(route.Family(family), count)
		}
	}
}

func (h *HeldNeighbor) closeStream() {
	h.closeSpare()
	if h.Stream != nil {
		h.Stream.Close()
		h.Stream = nil
	}
}

func (h *HeldNeighbor) closeSpare() {
	if h.spare != nil {
		_ = tcp.Unwrap(h.spare).Close()
		h.spare = nil
	}
}

// applyRecord applies the next record of the log.
func (h *HeldNeighbor) applyRecord(record Record) {
	h.advance(record)
	switch record.Kind {
	case recordEstablish:
		h.openStream()
	case recordClose:
		h.closeStream()
	default:
		record.applyTo(h.Routes)
	}
}

// applyConnectionRecord is applyRecord for a neighbor that a commit has removed, and which thus has no paths.
func (h *HeldNeighbor) applyConnectionRecord(record Record) {
	if record.Kind == recordEstablish || record.Kind == recordClose {
		h.applyRecord(record)
	} else {
		h.advance(record)
	}
}

// applyInput applies the input from offset, except for a part that it has had from an earlier stream.
func (h *HeldNeighbor) applyInput(offset uint64, input []byte, importer session.Importer) error {
	h.Input.Offset = max(h.Input.Offset, offset)
	input = input[min(h.Input.Offset-offset, uint64(len(input))):]
	if h.Input.Replay(input, importer) < len(input) {
		return fmt.Errorf("the message at offset %d ends the connection", h.Input.Offset)
	}
	return nil
}

// replacedImport is a stream with another Import.
type replacedImport struct {
	session.Importer
	importUpdates func(updates []byte) error
}

func (r replacedImport) Import(updates []byte) error { return r.importUpdates(updates) }
