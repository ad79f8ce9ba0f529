package replication

import (
	"context"
	"errors"
	"time"
)

const (
	// The time between two small batches bounds the input that a successor must still
	// apply. It grows with their round trip, so that a busy machine handles fewer.
	minBatchInterval, maxBatchInterval, roundTripsPerInterval = 25 * time.Millisecond, 400 * time.Millisecond, 10
	largeBatchSize                                            = 1 << 20
	// Input and routes of less than minPromptSize bytes wait for lightBatchInterval after the last batch. A successor
	// applies them in about 1 ms, whereas each batch costs both processors several wakeups and the standby a selection pass.
	minPromptSize      = 16 << 10
	lightBatchInterval = 200 * time.Millisecond
	// candidateInterval is how often the logs that the standby lacks are examined.
	candidateInterval = 100 * time.Millisecond
	// copyRetryInterval replaces all of these while a session is unprotected only because its copy has to follow a batch.
	copyRetryInterval = 5 * time.Millisecond
)

// waitForWork returns when the batch after previous is due. previous started at startTime, and the next
// one starts at least minInterval later, unless batchNeeded is signaled.
func (f *feed) waitForWork(ctx context.Context, startTime time.Time, minInterval time.Duration, previous batch) error {
	if previous.lacksLog && f.expectsCopy() {
		_, err := f.waitForSignals(ctx, time.Now().Add(copyRetryInterval), f.batchNeeded, nil, nil)
		return err
	}
	if _, err := f.waitForSignals(ctx, startTime.Add(minInterval), f.batchNeeded, nil, nil); err != nil {
		return err
	}
	// An empty batch now and then shows that the standby is still there.
	deadline := time.Now().Add(resumeTimeout)
	if previous.lacksLog {
		deadline = time.Now().Add(candidateInterval)
	}
	for {
		switch size, hasWork := f.measureUnsent(); {
		case size >= minPromptSize, hasWork && (previous.lacksLog || previous.awaitsCards):
			return nil
		case hasWork:
			deadline = startTime.Add(lightBatchInterval)
		}
		if isDue, err := f.waitForSignals(ctx, deadline, f.changed, f.inputAdded, f.programmer.Advanced()); isDue || err != nil {
			return err
		}
	}
}

// measureUnsent returns the size of the input and the routes of the next batch, and whether that would advance the standby.
func (f *feed) measureUnsent() (size int, hasWork bool) {
	routes, through, isComplete := f.programmer.ReadJournal(f.sent.Sequence)
	if !isComplete {
		return minPromptSize, true
	}
	for _, routeBatch := range routes {
		size += len(routeBatch)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return size + f.unsentSize, f.unsentSize > 0 || through > f.sent.Sequence
}

// waitForSignals reports true at deadline or after a signal of due. It fails as soon as the stream ends. Until
// the feed does, the sessions count as protected, even by a standby that has replaced a dead one.
func (f *feed) waitForSignals(ctx context.Context, deadline time.Time, due, inputAdded, advanced <-chan struct{}) (isDue bool, err error) {
	select {
	case _, isOpen := <-f.acknowledgements:
		if isOpen {
			return false, errors.New("the standby has acknowledged a batch that was not sent")
		}
		return false, f.readError
	case <-inputAdded:
	case <-advanced:
	case <-ctx.Done():
	case <-due:
		isDue = true
	case <-time.After(time.Until(deadline)):
		isDue = true
	}
	return isDue, ctx.Err()
}

// signalAddition follows the addition of size bytes of input, or of an entry without any. It requires the sender's mutex.
func (s *Sender) signalAddition(size int) {
	switch {
	case size == 0:
		s.changed.Notify()
	case s.unsentSize == size || s.unsentSize >= minPromptSize:
		s.inputAdded.Notify()
	}
}
