package replication

import (
	"context"
	"time"

	"nsfr/internal/platform/wait"
)

// A standby that followed the first table transfers would repeat their import on cores that are all busy, and a copy afterwards
// costs a quarter of that. Its stream therefore ends, and it returns with new tables: prefix IDs that it took
// from FIB batches would be in address order, which slows every later copy and selection (journal/cold-start.md).
const (
	// coldStartDuration bounds the time after a cold start for which the standby waits.
	coldStartDuration = time.Minute
	// maxTransferTail bounds the wait for the transfers that no longer saturate the cores. During a copy, the cards and
	// the active processor would each retain up to maxLogBacklog of every such transfer.
	maxTransferTail = time.Second
	// minLargeTransferSize is the input of about 30,000 routes.
	minLargeTransferSize  = 512 << 10
	coldStartPollInterval = 20 * time.Millisecond
)

// coldStart is guarded by the sender's mutex.
type coldStart struct {
	// isImportSaturated is nil unless the standby may still be postponed, or is.
	isImportSaturated func() bool
	deadline          time.Time
	isPostponed       bool
}

func (c *coldStart) isSaturated() bool {
	return c.isImportSaturated != nil && time.Now().Before(c.deadline) && c.isImportSaturated()
}

// BeginColdStart states that the epoch has begun without a FIB. It precedes the first connection.
func (s *Sender) BeginColdStart(isImportSaturated func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coldStart = coldStart{isImportSaturated: isImportSaturated, deadline: time.Now().Add(coldStartDuration)}
}

// postponeStandby precedes an import. It ends the stream at most once, and not after
// a neighbor has finished a large table. It requires the sender's mutex.
func (l *Log) postponeStandby() {
	s := l.sender
	if s.coldStart.isPostponed || l.head.Input.Offset < minLargeTransferSize || !s.coldStart.isSaturated() {
		return
	}
	for _, other := range s.logs {
		if other.head.Input.Offset >= minLargeTransferSize && other.head.Input.EndOfRIB == other.head.Negotiated.Families {
			s.coldStart = coldStart{}
			return
		}
	}
	s.logger.Info("the standby waits for the first table transfers")
	s.coldStart.isPostponed = true
	s.cancelFeed()
}

// hasLargeTransfer requires the sender's mutex.
func (s *Sender) hasLargeTransfer() bool {
	for _, l := range s.logs {
		if l.head.IsEstablished && l.head.Input.Offset >= minLargeTransferSize && l.head.Input.EndOfRIB != l.head.Negotiated.Families {
			return true
		}
	}
	return false
}

// waitForColdStart precedes a feed. After a postponement the standby keeps no tables.
func (s *Sender) waitForColdStart(ctx context.Context) error {
	for saturationTime := time.Now(); ; {
		s.mutex.Lock()
		isPostponed, mustWait := s.coldStart.isPostponed, s.coldStart.isSaturated()
		if mustWait {
			saturationTime = time.Now()
		} else {
			mustWait = time.Since(saturationTime) < maxTransferTail && time.Now().Before(s.coldStart.deadline) && s.hasLargeTransfer()
		}
		if isPostponed && !mustWait {
			s.coldStart = coldStart{}
		}
		s.mutex.Unlock()
		if !isPostponed {
			return nil
		}
		if s.forgetAbsentStandby(); !mustWait {
			return nil
		}
		if err := wait.Sleep(ctx, coldStartPollInterval); err != nil {
			return err
		}
	}
}
