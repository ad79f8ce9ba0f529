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
// gets the neighbor's rib.PendingPrefixes, which apply until the next record of its log.

// maxPendingSize is the size of NLRI from which a batch leaves further neighbors to the next one.
const maxPendingSize = 4 << 20

type pendingFrame struct {
	Log         LogID
	RecordCount uint64
	rib.PendingPrefixes
}

// pendingPart is a log with its frame, whose PendingPrefixes writePending fills.
type pendingPart struct {
	log *Log
	pendingFrame
}

// pendingState tells whether the standby needs the pending prefixes of a Log. Its methods require the sender's mutex.
type pendingState struct {
	// isBehindJournal is set while the watermark on the card precedes the standby's journal.
	isBehindJournal bool
	// If hasPending is set, the standby has those of pendingSequence, as of pendingRecordCount records.
	hasPending                          bool
	pendingRecordCount, pendingSequence uint64
}

func (l *Log) setBehindJournal(isBehind bool) {
	l.isBehindJournal = isBehind
	if isBehind && l.needsPendingPrefixes() {
		// The session is unprotected until the next batch. These end the pause after a batch, and an idle feed's wait.
		l.sender.batchNeeded.Notify()
		l.sender.changed.Notify()
	}
}

// getPendingSequence returns 0 unless the standby has pending prefixes that are still valid.
func (l *Log) getPendingSequence() uint64 {
	if l.pendingRecordCount != l.head.RecordCount {
		return 0
	}
	return l.pendingSequence
}

func (l *Log) needsPendingPrefixes() bool {
	switch {
	case l.state < stateLoaded || l.acknowledged.RecordCount != l.head.RecordCount || l.applyingCount > 0:
		return false
	case l.head.IsEstablished:
		return l.isBehindJournal && l.mayContinue() && l.getPendingSequence() < l.sender.mirrored.JournalStart
	default:
		return !l.hasPending || l.pendingRecordCount != l.head.RecordCount
	}
}

func (l *Log) acknowledgePending(sent pendingFrame) {
	l.hasPending, l.pendingRecordCount, l.pendingSequence = true, sent.RecordCount, sent.Sequence
}

// writePending returns those of parts that need no further frame.
func (f *feed) writePending(parts []pendingPart) (finished []pendingPart, err error) {
	size := 0
	for _, part := range parts {
		if size >= maxPendingSize || err != nil {
			break
		}
		part.PendingPrefixes = part.log.routes.CopyPendingPrefixes()
		f.mutex.Lock()
		isCurrent, isEstablished := part.log.head.RecordCount == part.RecordCount, part.log.head.IsEstablished
		f.mutex.Unlock()
		if !isCurrent {
			continue
		}
		if isEstablished || part.IsAbsent != (route.FamilySet{}) {
			err = fabric.WriteJSONFrame(f.writer, framePending, part.pendingFrame)
		}
		size += len(part.NLRI[route.IPv4]) + len(part.NLRI[route.IPv6])
		clear(part.NLRI[:])
		finished = append(finished, part)
	}
	return finished, err
}

func (f *follower) receivePending(payload []byte) error {
	var received pendingFrame
	if err := json.Unmarshal(payload, &received); err != nil {
		return fmt.Errorf("decode the pending prefixes: %w", err)
	}
	if removed := f.findRemoved(received.Log, received.RecordCount); removed != nil {
		removed.pendingSequence = received.Sequence // Only the Cease is pending.
		return nil
	}
	held := f.findFollowed(received.Log, received.RecordCount)
	if held == nil {
		return nil
	}
	if err := held.Routes.LoadPendingPrefixes(received.PendingPrefixes); err != nil {
		f.recordFailure(received.Log, err)
		return nil
	}
	held.pendingSequence = received.Sequence
	return nil
}
