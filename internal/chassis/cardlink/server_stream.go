package cardlink

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/platform/tcp"
)

const (
	// streamBufferSize is the size of the buffers at both ends of the FIB stream.
	streamBufferSize = 64 << 10
	// maxUnacknowledgedSize forces an acknowledgement in a stream without pauses.
	maxUnacknowledgedSize = 64 << 10
)

// serverStream is one control connection on a card.
type serverStream struct {
	server *Server
	// connection wraps socket.
	socket, connection net.Conn
	epoch              fabric.Epoch
	reader             *bufio.Reader
	writeMutex         sync.Mutex
	writer             *bufio.Writer
	// synchronized is set once a restore or a rebase has set sequence.
	synchronized bool
	sequence     uint64
	// nextJournal is nil, or leads up to the position of the coming restore or rebase.
	nextJournal *journal
	pauses      pauseTracker
}

func (s *serverStream) run(from fabric.Member) error {
	if err := fabric.ReadJSONFrame(s.connection, frameOpen, &s.epoch); err != nil {
		return err
	}
	if s.epoch.Holder() != from {
		return fmt.Errorf("epoch %s does not belong to %s", s.epoch, from)
	}
	if err := s.server.attach(s.connection, s.epoch, &s.pauses); err != nil {
		return err
	}
	s.pauses.begin(time.Now())
	if err := s.write(frameSummary, binarycodec.Append(nil, s.server.getSummary())); err != nil {
		return err
	}
	done := make(chan struct{})
	defer close(done)
	// Port reports start after any snapshot, which they must not interleave with.
	startPortReports := sync.OnceFunc(func() {
		// The card must notice a half-open connection, because its FIB then ages.
		_ = tcp.SetSilenceTimeout(s.socket, CutOffTimeout) // It fails only on a closed socket.
		go s.sendReports(done)
		go s.reportPauses(done)
	})

	s.reader = bufio.NewReaderSize(s.connection, streamBufferSize)
	var buffer []byte
	for unacknowledgedSize := 0; ; {
		frameType, payload, err := fabric.ReadFrame(s.reader, buffer)
		if err != nil {
			return err
		}
		if err := s.handleFrame(frameType, payload); err != nil {
			return err
		}
		buffer, unacknowledgedSize = payload, unacknowledgedSize+len(payload)
		if s.synchronized && (s.reader.Buffered() == 0 || unacknowledgedSize > maxUnacknowledgedSize) {
			startPortReports()
			unacknowledgedSize = 0
			// Frames that a dead processor sent earlier still apply, so only
			// the next read ends the stream.
			_ = s.write(frameAcknowledgement, binary.BigEndian.AppendUint64(nil, s.sequence))
		}
	}
}

func (s *serverStream) handleFrame(frameType fabric.FrameType, payload []byte) error {
	replica := s.server.options.Replica
	switch {
	case frameType == frameReadSnapshot && !s.synchronized:
		return replica.WriteSnapshot(s.connection)
	case frameType == frameReadJournal && !s.synchronized:
		return s.writeJournal(payload)
	case frameType == frameJournalStart && !s.synchronized:
		s.nextJournal = new(journal)
		return json.Unmarshal(payload, &s.nextJournal.start)
	case frameType == frameRouteBatch && s.nextJournal != nil:
		batch, err := ParseRouteBatch(bytes.Clone(payload))
		if err == nil {
			s.nextJournal.append(batch, maxCardJournalSize)
		}
		return err
	case frameType == frameRetention && s.synchronized:
		return s.applyRetention(payload)
	case frameType == frameRestore || frameType == frameRebase:
		snapshot, err := fib.ReadSnapshot(s.reader)
		if err != nil {
			return err
		}
		return s.synchronize(snapshot.Position, func() error {
			if frameType == frameRestore {
				return replica.Restore(snapshot)
			}
			err := cmp.Or(replica.AdoptRecords(snapshot), replica.ApplyAnnotatedRoutes(snapshot.Routes, snapshot.Annotations))
			if err != nil {
				return err
			}
			replica.Rebase(snapshot.Position, snapshot.Directory)
			if len(snapshot.Expired) > 0 {
				replica.AdoptExpired(snapshot)
			}
			return nil
		})
	case frameType == frameSettings && s.synchronized:
		return s.applySettings(payload)
	case frameType == framePDU && s.synchronized:
		return s.applyPDU(payload)
	case frameType == framePauses:
		var total time.Duration
		err := json.Unmarshal(payload, &total)
		s.pauses.confirm(total)
		return err
	case frameType == frameInputDelay:
		return s.applyInputDelay(payload)
	case (frameType == frameRouteBatch || frameType == frameDirectoryBatch) && s.synchronized:
		return s.applyBatch(frameType, payload)
	default:
		return s.handleUnknownFrame(frameType, payload)
	}
}

// synchronize joins the stream at position, to which move takes the replica.
func (s *serverStream) synchronize(position fib.Position, move func() error) error {
	if position.Epoch != s.epoch {
		return fmt.Errorf("snapshot has epoch %s, expected %s", position.Epoch, s.epoch)
	}
	return s.server.runIfCurrent(s.connection, func() error {
		s.server.journal = nil
		if err := move(); err != nil {
			return err
		}
		s.synchronized, s.sequence, s.server.stream = true, position.Sequence, s
		s.pauses.update(time.Now())
		s.server.sequence.Store(s.sequence)
		s.server.journal, s.nextJournal = s.nextJournal, nil
		s.server.scheduleExpiry()
		s.server.reportAnchors()
		s.server.options.SetSynchronized(true)
		return nil
	})
}

func (s *serverStream) applySettings(payload []byte) error {
	var settings Settings
	if err := json.Unmarshal(payload, &settings); err != nil {
		return fmt.Errorf("decode settings: %w", err)
	}
	return s.server.runIfCurrent(s.connection, func() error {
		s.server.setSettings(&settings, hashSettings(payload))
		return nil
	})
}

// setSettings requires mutex.
func (s *Server) setSettings(settings *Settings, digest uint64) {
	s.settings, s.settingsDigest = settings, digest
	s.options.Replica.SetNeighborPorts(settings.mapNeighborPorts())
	s.options.Replica.SetBasePorts(MapBasePorts(settings.Ports))
	s.options.Configure(*settings)
}

func (s *serverStream) applyInputDelay(payload []byte) error {
	var delay time.Duration
	if err := json.Unmarshal(payload, &delay); err != nil {
		return fmt.Errorf("decode input delay: %w", err)
	}
	return s.server.runIfCurrent(s.connection, func() error {
		s.server.options.Relay.SetInputDelay(delay)
		return nil
	})
}

func (s *serverStream) applyBatch(frameType fabric.FrameType, payload []byte) error {
	sequence, batch, err := decodeBatch(frameType, payload)
	if err != nil {
		return fmt.Errorf("decode FIB batch: %w", err)
	}
	return s.server.runIfCurrent(s.connection, func() error {
		if len(batch.Routes) > 0 {
			s.server.updateExpiry()
		}
		if err := s.server.options.Replica.Apply(fib.Position{Epoch: s.epoch, Sequence: sequence}, batch); err != nil {
			return err
		}
		s.sequence = sequence
		s.server.sequence.Store(sequence)
		s.server.transfer.recordBatch(frameType, payload)
		if frameType == frameRouteBatch && s.server.journal != nil {
			s.server.journal.append(bytes.Clone(payload), maxCardJournalSize)
		}
		if len(batch.Neighbors) > 0 || batch.SelectedRevision != 0 || batch.IsIGPComputed {
			s.server.invalidateExpiry()
		}
		if batch.Anchors != nil {
			s.server.reportAnchors()
		}
		return nil
	})
}

func (s *serverStream) applyRetention(payload []byte) error {
	var retention Retention
	if err := json.Unmarshal(payload, &retention); err != nil {
		return fmt.Errorf("decode retention: %w", err)
	}
	var retained Retained
	err := s.server.runIfCurrent(s.connection, func() error {
		s.server.retainJournal(retention)
		retained = s.server.describeJournal()
		retained.Connections = s.server.options.Relay.Retain(s.epoch, retention.InputOffsets, retention.Unprotected...)
		return nil
	})
	if err == nil {
		_ = s.write(frameRetained, encodeJSON(retained)) // Only the next read ends the stream.
	}
	return err
}

// retainJournal requires mutex.
func (s *Server) retainJournal(retention Retention) {
	// minBulkSize exceeds the batches of a burst between two retentions.
	const minBulkSize = 1 << 20
	freedSize := s.journal.getSize()
	switch {
	case !retention.KeepsJournal:
		s.journal = nil
	case s.journal == nil:
		s.journal = newJournal(s.options.Replica.GetStatus())
	default:
		s.journal.trim(retention.Sequence, 0)
	}
	if freedSize -= s.journal.getSize(); freedSize >= minBulkSize {
		s.releaser.AddGarbage(freedSize)
	}
}

// writeJournal answers frameReadJournal.
func (s *serverStream) writeJournal(payload []byte) error {
	var after uint64
	if err := json.Unmarshal(payload, &after); err != nil {
		return fmt.Errorf("decode journal request: %w", err)
	}
	var batches []RouteBatch
	var snapshot fib.Snapshot
	err := s.server.runIfCurrent(s.connection, func() error {
		isComplete, replica := false, s.server.options.Replica
		if s.server.journal != nil {
			batches, isComplete = s.server.journal.listBetween(after, math.MaxUint64)
		}
		if !isComplete {
			return fmt.Errorf("the batches after sequence %d are not retained", after)
		}
		snapshot = fib.Snapshot{Position: replica.GetStatus().Position, Directory: replica.GetDirectory(), Expired: replica.ListExpired()}
		replica.AddRecords(&snapshot, 0)
		return nil
	})
	if err != nil {
		return err
	}
	err = cmp.Or(writeRouteBatches(s.writer, batches), fabric.WriteFrame(s.writer, frameJournalEnd, nil))
	_, snapshotErr := snapshot.WriteTo(s.writer)
	return cmp.Or(err, snapshotErr, s.writer.Flush())
}

// sendReports sends the port states and the received PDUs.
func (s *serverStream) sendReports(done <-chan struct{}) {
	// This stream may consume a signal that is meant for its successor.
	defer s.server.portsChanged.Notify()
	sendPortStates := func() error { return s.write(framePortStates, binarycodec.Append(nil, *s.server.ports.Load())) }
	for err := sendPortStates(); err == nil; {
		select {
		case <-s.server.portsChanged:
			err = sendPortStates()
		case payload := <-s.server.pdus:
			err = s.write(framePDU, payload)
		case <-done:
			return
		}
	}
}

func (s *serverStream) reportPauses(done <-chan struct{}) {
	for {
		if total, unconfirmed := s.pauses.update(time.Now()); unconfirmed > 0 {
			_ = s.write(framePauses, encodeJSON(total)) // Only the next read ends the stream.
		}
		select {
		case <-time.After(pauseCheckInterval):
		case <-done:
			return
		}
	}
}

func (s *serverStream) write(frameType fabric.FrameType, payload []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return cmp.Or(fabric.BufferFrame(s.writer, frameType, payload), s.writer.Flush())
}
