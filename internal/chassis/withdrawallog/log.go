// Package withdrawallog holds the withdrawals that one neighbor was sent and may not have read.
//
// BGP acknowledges no message, so those in flight at the end of a connection are lost, and a neighbor
// with graceful restart keeps their routes. Each hop logs what it has passed on until the next hop must
// have it: the processor until the card has accepted it, and the card until the neighbor has read it.
package withdrawallog

import (
	"slices"
	"unique"

	"nsfr/internal/wire/route"
)

// minSharedSize is the size of NLRI from which the logs of a process share one copy. The members of an
// update group get the same UPDATEs, so the loss of a whole table costs each of them a few kilobytes.
const minSharedSize = 1024

// Log is the NLRI of one family's withdrawals, oldest first. The zero value is empty.
type Log struct {
	// Rotate deletes older, and then moves newer there.
	older, newer []segment
	// start is the number of bytes that Rotate has deleted.
	start uint64
}

// segment has one of its fields.
type segment struct {
	private []byte
	shared  unique.Handle[string]
}

func (s segment) getSize() int {
	if s.private != nil {
		return len(s.private)
	}
	return len(s.shared.Value())
}

// Append copies nlri to the end of the log.
func (l *Log) Append(nlri []byte) {
	switch last := len(l.newer) - 1; {
	case len(nlri) == 0:
	case len(nlri) >= minSharedSize:
		l.newer = append(l.newer, segment{shared: unique.Make(string(nlri))})
	case last >= 0 && l.newer[last].private != nil:
		l.newer[last].private = append(l.newer[last].private, nlri...)
	default:
		l.newer = append(l.newer, segment{private: slices.Clone(nlri)})
	}
}

// MoveFrom appends the content of other, and empties that.
func (l *Log) MoveFrom(other *Log) {
	l.newer = append(append(l.newer, other.older...), other.newer...)
	*other = Log{}
}

// Rotate deletes what was appended before its previous call.
func (l *Log) Rotate() {
	for _, deleted := range l.older {
		l.start += uint64(deleted.getSize())
	}
	l.older, l.newer = l.newer, nil
}

// ReadAfter returns what the log still has after the first offset bytes that were appended to it.
func (l *Log) ReadAfter(offset uint64) (nlri []byte) {
	for _, next := range slices.Concat(l.older, l.newer) {
		if next.private != nil {
			nlri = append(nlri, next.private...)
		} else {
			nlri = append(nlri, next.shared.Value()...)
		}
	}
	return nlri[min(max(offset, l.start)-l.start, uint64(len(nlri))):]
}

// Unread is what a card knows about the withdrawals on a neighbor's earlier connections.
type Unread struct {
	// NLRI holds those that the card has accepted and the neighbor may not have read.
	NLRI [route.FamilyCount][]byte
	// Removed holds the prefixes that left the FIB in earlier epochs after the neighbor's watermark. Their
	// withdrawals may not have reached the card, and the neighbor may never have had them.
	Removed [route.FamilyCount][]byte
	// AcceptedSizes counts the bytes of withdrawn NLRI that the card has accepted on the last of those
	// connections, ConnectionID, from the last processor that wrote to it.
	AcceptedSizes [route.FamilyCount]uint64
	ConnectionID  uint64
}
