package cardlink

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/platform/tcp"
)

// A card's successor gets a snapshot of the FIB, and then the batches that the card has applied since. To the
// processor, the handover is a broken connection, after which the card has its FIB.

// ErrStreamEnded ends a handover during which the card has lost or changed its processor.
var ErrStreamEnded = errors.New("the card does not follow the FIB stream of a processor")

// Batches are frames of the FIB stream.
type Batches struct {
	epoch  fabric.Epoch
	frames []frame
	size   int
}

// GetSize returns their size in bytes.
func (b *Batches) GetSize() int { return b.size }

// ApplyTo skips the batches that replica has.
func (b *Batches) ApplyTo(replica *fib.Replica) error {
	start := replica.GetStatus().Position.Sequence
	for _, next := range b.frames {
		sequence, batch, err := decodeBatch(next.frameType, next.payload)
		if err == nil && sequence > start {
			err = replica.Apply(fib.Position{Epoch: b.epoch, Sequence: sequence}, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Transfer is the server's part of one handover. The server's mutex guards it.
type Transfer struct {
	server  *Server
	stream  *serverStream
	batches Batches
}

// ServerState is the state of a server and its replica.
type ServerState struct {
	batches Batches
	replica fib.ReplicaState
	// settings has the encoding of frameSettings.
	settings       []byte
	settingsDigest uint64
	journal        *journal
	rejectedCount  uint64
}

// BeginTransfer starts to record the batches. End follows it.
func (s *Server) BeginTransfer() (*Transfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stream == nil || s.stream.connection != s.current || s.settings == nil {
		return nil, ErrStreamEnded
	}
	s.transfer = &Transfer{server: s, stream: s.stream, batches: Batches{epoch: s.epoch}}
	return s.transfer, nil
}

// recordBatch accepts a nil receiver.
func (t *Transfer) recordBatch(frameType fabric.FrameType, payload []byte) {
	if t != nil {
		t.batches.frames = append(t.batches.frames, frame{frameType, bytes.Clone(payload)})
		t.batches.size += len(payload)
	}
}

// End stops the recording.
func (t *Transfer) End() {
	t.server.mutex.Lock()
	defer t.server.mutex.Unlock()
	t.server.transfer = nil
}

// TakeBatches returns those since the previous call.
func (t *Transfer) TakeBatches() (Batches, error) {
	t.server.mutex.Lock()
	defer t.server.mutex.Unlock()
	return t.takeBatches()
}

func (t *Transfer) takeBatches() (batches Batches, err error) {
	if t.server.current != t.stream.connection {
		return batches, ErrStreamEnded
	}
	batches, t.batches = t.batches, Batches{epoch: t.batches.epoch}
	return batches, nil
}

// RequestDrain asks the processor to end the fabric connections of these relays without losing a byte, and to resume them.
func (t *Transfer) RequestDrain(ids []ConnectionID) error {
	return t.stream.write(frameDrainRelays, binarycodec.Append(nil, ids))
}

// Freeze blocks the server, and so every change of the replica, until thaw is called.
func (t *Transfer) Freeze() (thaw func()) {
	t.server.mutex.Lock()
	return t.server.mutex.Unlock
}

// Disconnect requires a Freeze that never ends. The processor then connects to the successor, however long the exit takes.
func (t *Transfer) Disconnect() { _ = tcp.Unwrap(t.stream.socket).Close() }

// Export requires Freeze, as does any use of the result.
func (t *Transfer) Export() (ServerState, error) {
	s := t.server
	batches, err := t.takeBatches()
	return ServerState{
		batches: batches, replica: s.options.Replica.Export(), settings: encodeJSON(s.settings), settingsDigest: s.settingsDigest,
		journal: s.journal, rejectedCount: s.rejectedCount.Load(),
	}, err
}

// Import follows SetEpoch, and precedes Serve. The server then has a stream without a connection, until EndInheritedStream.
func (s *Server) Import(state *ServerState) error {
	replica, settings := s.options.Replica, new(Settings)
	if err := json.Unmarshal(state.settings, settings); err != nil {
		return fmt.Errorf("decode settings: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setSettings(settings, state.settingsDigest)
	if err := state.batches.ApplyTo(replica); err != nil {
		return err
	}
	if err := replica.Import(&state.replica); err != nil {
		return err
	}
	s.current, _ = net.Pipe()
	s.attachedEpoch, s.pauses, s.journal = s.epoch, new(pauseTracker), state.journal
	s.isAttached.Store(true)
	s.rejectedCount.Store(state.rejectedCount)
	s.sequence.Store(replica.GetStatus().Position.Sequence)
	s.pauses.update(time.Now())
	s.scheduleExpiry()
	s.reportAnchors()
	s.options.SetSynchronized(true)
	return nil
}

// EndInheritedStream starts the deadlines that run until a processor has connected again.
func (s *Server) EndInheritedStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detach()
}
