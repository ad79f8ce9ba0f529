package replication

import (
	"time"

	"nsfr/internal/platform/wait"
)

// A table transfer would overflow the backlog of a standby that imports no faster than the active
// processor. So an import waits while the input that is not yet in flight exceeds a high-water mark.
const (
	// highWaterMark applies to the sum over all logs. The batch in flight and the next one together stay below maxLogBacklog.
	highWaterMark = 4 << 20
	// criticalLogBacklog replaces it behind a larger batch, such as the first one of a standby that resumes.
	criticalLogBacklog = maxLogBacklog - 2<<20
	// minThrottledSize exempts the neighbors that add little to highWaterMark.
	minThrottledSize = 16 << 10
	// backpressureTimeout is the age of the unsent input from which no import waits. A slow or stopped
	// standby thus delays only input that arrives faster than highWaterMark in this time. The batch in
	// flight, which has one read of each transfer, extends it at minStandbyRate in bytes per second.
	backpressureTimeout, maxBackpressureTimeout = time.Second, 3 * time.Second
	minStandbyRate                              = 16 << 20
	// Copies and commits delay the batches for longer. A transfer that has filled half of its backlog waits
	// for roundBackpressureTimeout instead, because an overflow would leave its session unprotected until End-of-RIB.
	// That ends maxBackpressureTimeout after the standby's last progress, so a stopped standby costs no more than otherwise.
	roundBackpressureTimeout = 15 * time.Second
)

// A commit can rewrite the FIB faster than a busy standby mirrors it, and no session is protected once the cards'
// journals overflow. Its work therefore waits while the standby lacks more than maxJournalUse of them, and makes progress.
const maxJournalUse, journalPollInterval = 0.5, 5 * time.Millisecond

// waitForMirror precedes each step of a commit's work. getJournalUse is Programmer.GetCardJournalUse.
func (s *Sender) waitForMirror(getJournalUse func(after uint64) float64) {
	for {
		s.mutex.Lock()
		isFollowing, sequence := s.isConnected && s.hasMirror && time.Since(s.progressTime) < maxBackpressureTimeout, s.mirrored.Sequence
		s.mutex.Unlock()
		if !isFollowing || getJournalUse(sequence) <= maxJournalUse {
			return
		}
		s.batchNeeded.Notify()
		if wait.Sleep(s.ctx, journalPollInterval) != nil {
			return
		}
	}
}

// WaitForStandby precedes the import of size bytes. It returns early if cancelled is closed,
// and at the result of getDeadline unless that is zero.
func (l *Log) WaitForStandby(size int, cancelled <-chan struct{}, getDeadline func() time.Time) {
	s := l.sender
	for {
		s.mutex.Lock()
		l.isImportingBulk = size >= bulkInputSize
		l.postponeStandby()
		timeout, batchTaken := l.getBackpressureTimeout(), s.batchTaken
		s.mutex.Unlock()
		if timeout <= 0 {
			return
		}
		if deadline := getDeadline(); !deadline.IsZero() {
			if timeout = min(timeout, time.Until(deadline)); timeout <= 0 {
				return
			}
		}
		s.batchNeeded.Notify()
		select {
		case <-batchTaken:
		case <-time.After(timeout):
		case <-cancelled:
			return
		}
	}
}

// getBackpressureTimeout returns how long an import must still wait. It requires the sender's mutex.
func (l *Log) getBackpressureTimeout() time.Duration {
	s := l.sender
	if !s.isConnected || s.unsentSize < highWaterMark && l.size < criticalLogBacklog || l.unsentSize < minThrottledSize {
		return 0
	}
	age := time.Since(l.entries[l.sentCount].creationTime)
	extension := time.Duration(s.backlogSize-s.unsentSize) * time.Second / minStandbyRate
	timeout := min(backpressureTimeout+extension, maxBackpressureTimeout) - age
	if l.size >= maxLogBacklog/2 {
		return max(timeout, min(roundBackpressureTimeout-age, maxBackpressureTimeout-time.Since(s.progressTime)))
	}
	return timeout
}

// wakeImports makes each call of WaitForStandby check its condition. It requires the sender's mutex.
func (s *Sender) wakeImports() {
	close(s.batchTaken)
	s.batchTaken = make(chan struct{})
}
