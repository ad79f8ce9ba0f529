package replication

import "time"

// A table transfer would overflow the backlog of a standby that imports no faster than the active
// processor. So an import waits while the input that is not yet in flight exceeds a high-water mark.
const (
	// The batch in flight and the next one together stay below maxLogBacklog and maxTotalBacklog.
	logHighWaterMark, totalHighWaterMark = 4 << 20, 16 << 20
	// minThrottledSize exempts the neighbors that add little to totalHighWaterMark.
	minThrottledSize = 64 << 10
	// backpressureTimeout is the age of the unsent input from which no import waits. A slow or dead
	// standby thus delays only input that arrives faster than a high-water mark in this time.
	backpressureTimeout = time.Second
)

// WaitForStandby precedes the import of size bytes. It returns early if cancelled is closed.
func (l *Log) WaitForStandby(size int, cancelled <-chan struct{}) {
	s := l.sender
	for {
		s.mutex.Lock()
		l.isImportingBulk = size >= bulkInputSize
		timeout, batchTaken := l.getBackpressureTimeout(), s.batchTaken
		s.mutex.Unlock()
		if timeout <= 0 {
			return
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
	if !s.isConnected || l.unsentSize < logHighWaterMark && (s.unsentSize < totalHighWaterMark || l.unsentSize < minThrottledSize) {
		return 0
	}
	return backpressureTimeout - time.Since(l.entries[l.sentCount].creationTime)
}
