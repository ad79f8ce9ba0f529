package replication

import (
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/processor/session"
)

const (
	// maxLogBacklog is below what a card retains, so that the active processor
	// knows of an overflow first. maxTotalBacklog bounds the sum over all logs.
	maxLogBacklog   = cardlink.MaxRetainedInput * 3 / 4
	maxTotalBacklog = 96 << 20
	// maxEntryCount bounds the records in a neighbor's directory entry. It covers about ten connections.
	maxEntryCount = 100
	// maxSpareSize bounds the capacity of backlog.spareInput.
	maxSpareSize = 16 << 10
)

// backlog is the part of a Log that the standby has not acknowledged. It is
// empty in stateAbsent. Every method in this file requires the sender's mutex.
type backlog struct {
	// acknowledged is the position that entries follow.
	acknowledged Description
	entries      []entry
	// The first sentCount entries are in flight. The feed reads their input without the mutex.
	sentCount int
	// size counts the bytes of input in entries, and unsentSize those that are not in flight.
	size, unsentSize int
	// spareInput is empty. It has the memory of an acknowledged entry, so that a burst allocates none.
	spareInput []byte
}

// entry is a record, a run of input, or the start of a log whose neighbor has no paths.
type entry struct {
	record *Record
	input  []byte
	// isFinal is set for input that has ended the connection. It does not advance the offset.
	isFinal bool
	isStart bool
	// end is the position after the entry.
	end          Description
	creationTime time.Time
}

func (e *entry) getInputOffset() uint64 {
	if e.isFinal {
		return e.end.Input.Offset
	}
	return e.end.Input.Offset - uint64(len(e.input))
}

func (l *Log) appendRecord(record Record) {
	l.head.advance(record)
	l.appendEntry(entry{record: &record})
	l.updateDescribed()
}

func (l *Log) appendInput(messages []byte, state session.InputState) {
	previousOffset := l.head.Input.Offset
	l.head.Input = state
	if len(messages) == 0 {
		return
	}
	// The KEEPALIVEs of the handshake leave a gap before the first input.
	isContiguous := state.Offset-uint64(len(messages)) == previousOffset
	if unsent := l.entries[l.sentCount:]; len(unsent) > 0 && unsent[len(unsent)-1].input != nil && isContiguous {
		last := &unsent[len(unsent)-1]
		last.input, last.end = append(last.input, messages...), l.head
		l.countInput(len(messages))
	} else if l.state != stateAbsent {
		input := append(l.spareInput, messages...)
		l.spareInput = nil
		l.appendEntry(entry{input: input})
	}
}

func (l *Log) appendFinalInput(updates []byte) {
	l.appendEntry(entry{input: slices.Clone(updates), isFinal: true})
}

func (l *Log) appendEntry(added entry) {
	if l.state != stateAbsent {
		added.end, added.creationTime = l.head, time.Now()
		l.entries = append(l.entries, added)
		l.countInput(len(added.input))
	}
}

// countInput follows an addition to the entries, and drops a log if the backlog overflows.
func (l *Log) countInput(size int) {
	const reason = "the standby is too far behind"
	s := l.sender
	l.addSizes(size, size)
	s.signalAddition(size)
	if l.size > maxLogBacklog || len(l.entries) > maxEntryCount {
		l.drop(reason)
	} else if s.backlogSize > maxTotalBacklog {
		s.findLargestBacklog().drop(reason)
	}
}

func (l *Log) addSizes(size, unsentSize int) {
	l.size, l.unsentSize = l.size+size, l.unsentSize+unsentSize
	l.sender.backlogSize += size
	l.sender.unsentSize += unsentSize
}

func (s *Sender) findLargestBacklog() (largest *Log) {
	for _, candidate := range s.logs {
		if largest == nil || candidate.size > largest.size {
			largest = candidate
		}
	}
	return largest
}

func (l *Log) listRecords() (records []Record) {
	for _, queued := range l.entries {
		if queued.record != nil {
			records = append(records, *queued.record)
		}
	}
	return records
}

// takeEntries puts entries in flight, in place of any from a stream that has broken. It stops
// at a record that the cards have not installed, so the standby is never ahead of their directory.
func (l *Log) takeEntries() []entry {
	sentSize := 0
	for l.sentCount = 0; l.sentCount < len(l.entries) && l.entries[l.sentCount].end.RecordCount <= l.installedCount; l.sentCount++ {
		sentSize += len(l.entries[l.sentCount].input)
	}
	l.addSizes(0, l.size-sentSize-l.unsentSize)
	return slices.Clone(l.entries[:l.sentCount])
}

// acknowledge discards the entries in flight, and reports whether Describe has changed.
func (l *Log) acknowledge() (hasChanged bool) {
	if l.sentCount == 0 {
		return false // The log was dropped meanwhile.
	}
	previous := l.acknowledged
	last := &l.entries[l.sentCount-1]
	l.acknowledged = last.end
	if size := cap(last.input); size > cap(l.spareInput) && size <= maxSpareSize {
		l.spareInput = last.input[:0]
	}
	l.addSizes(l.unsentSize-l.size, 0)
	l.entries, l.sentCount = slices.Delete(l.entries, 0, l.sentCount), 0
	if l.acknowledged.RecordCount == previous.RecordCount {
		return false
	}
	l.updateDescribed()
	return true
}

// clearBacklog leaves the records in the directory until its next change, where a successor may still use them.
func (l *Log) clearBacklog() {
	l.addSizes(-l.size, -l.unsentSize)
	l.backlog = backlog{}
}

// listConnections returns each connection in the backlog, oldest first, with the offset from which the standby lacks its input.
func (l *Log) listConnections() (connections []Connection) {
	if l.acknowledged.ID != 0 {
		connections = append(connections, l.acknowledged.Connection)
	}
	for _, queued := range l.entries {
		if queued.record != nil && queued.record.Kind == recordConfirm {
			connections = append(connections, *queued.record.Connection)
		}
	}
	return connections
}

// countUnacknowledgedUpdates covers the current connection.
func (l *Log) countUnacknowledgedUpdates() uint64 {
	if connections := l.listConnections(); len(connections) > 0 {
		return l.head.Input.UpdateCount - connections[len(connections)-1].Input.UpdateCount
	}
	return 0
}
