package replication

import (
	"encoding/json"
	"fmt"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// A standby derives what a neighbor holds from its own routes and from its journal. That is not enough for a
// neighbor that has yet to read a change from before the journal, or that is absent. The standby then
// gets the neighbor's rib.OwedPrefixes, which apply until the next record of its log.

// maxOwedSize is the size of NLRI from which a batch leaves further neighbors to the next one.
const maxOwedSize = 4 << 20

type owedFrame struct {
	Log         LogID
	RecordCount uint64
	rib.OwedPrefixes
}

// owedPart is a log with its frame, whose OwedPrefixes writeOwed fills.
type owedPart struct {
	log *Log
	owedFrame
}

// owedState tells whether the standby needs the owed prefixes of a Log. Its methods require the sender's mutex.
type owedState struct {
	// isBehindJournal is set while the watermark on the card precedes the standby's journal.
	isBehindJournal bool
	// If hasOwed is set, the standby has those of owedSequence, as of owedRecordCount records.
	hasOwed                       bool
	owedRecordCount, owedSequence uint64
}

func (l *Log) setBehindJournal(isBehind bool) {
	l.isBehindJournal = isBehind
	if isBehind && l.needsOwedPrefixes() {
		l.sender.changed.Notify()
	}
}

// getOwedSequence returns 0 unless the standby has owed prefixes that are still valid.
func (l *Log) getOwedSequence() uint64 {
	if l.owedRecordCount != l.head.RecordCount {
		return 0
	}
	return l.owedSequence
}

func (l *Log) needsOwedPrefixes() bool {
	switch {
	case l.state < stateLoaded || l.acknowledged.RecordCount != l.head.RecordCount || l.applyingCount > 0:
		return false
	case l.head.IsEstablished:
		return l.isBehindJournal && l.mayContinue() && l.getOwedSequence() < l.sender.mirrored.JournalStart
	default:
		return !l.hasOwed || l.owedRecordCount != l.head.RecordCount
	}
}

func (l *Log) acknowledgeOwed(sent owedFrame) {
	l.hasOwed, l.owedRecordCount, l.owedSequence = true, sent.RecordCount, sent.Sequence
}

// writeOwed returns those of parts that need no further frame.
func (f *feed) writeOwed(parts []owedPart) (finished []owedPart, err error) {
	size := 0
	for _, part := range parts {
		if size >= maxOwedSize || err != nil {
			break
		}
		part.OwedPrefixes = part.log.routes.CopyOwedPrefixes()
		f.mutex.Lock()
		isCurrent, isEstablished := part.log.head.RecordCount == part.RecordCount, part.log.head.IsEstablished
		f.mutex.Unlock()
		if !isCurrent {
			continue
		}
		if isEstablished || part.IsAbsent != (route.FamilySet{}) {
			err = fabric.WriteJSONFrame(f.writer, frameOwed, part.owedFrame)
		}
		size += len(part.NLRI[route.IPv4]) + len(part.NLRI[route.IPv6])
		clear(part.NLRI[:])
		finished = append(finished, part)
	}
	return finished, err
}

func (f *follower) receiveOwed(payload []byte) error {
	var received owedFrame
	if err := json.Unmarshal(payload, &received); err != nil {
		return fmt.Errorf("decode the owed prefixes: %w", err)
	}
	if removed := f.findRemoved(received.Log, received.RecordCount); removed != nil {
		removed.owedSequence = received.Sequence // It is owed only the Cease.
		return nil
	}
	held := f.findFollowed(received.Log, received.RecordCount)
	if held == nil {
		return nil
	}
	if err := held.Routes.LoadOwedPrefixes(received.OwedPrefixes); err != nil {
		f.recordFailure(received.Log, err)
		return nil
	}
	held.owedSequence = received.Sequence
	return nil
}
