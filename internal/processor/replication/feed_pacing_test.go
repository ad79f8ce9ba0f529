package replication

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
)

// countBatches returns the number of batches for updatesPerSecond during duration, and the size of the largest one's input.
func countBatches(t *testing.T, endpoint *fabric.Endpoint, updatesPerSecond int, duration time.Duration) (batchCount, maxSize int) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	a, random := newTestActive(t.Context(), t), rand.New(rand.NewPCG(1, 0))
	a.feed.programmer = cardlink.NewProgrammer(ctx, endpoint, fabric.Epoch{Counter: 1}, slog.New(slog.DiscardHandler))
	a.takeBatch(t, a.sequence)
	a.connect()
	sequence, finished := a.sequence, make(chan struct{})
	go func() {
		defer close(finished)
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for range updatesPerSecond / 1000 {
				a.receive(encodeRandomUpdate(random))
			}
		}
	}()
	for err := error(nil); err == nil; batchCount++ {
		startTime, next := time.Now(), a.takeBatch(t, sequence)
		a.feed.mutex.Lock()
		maxSize = max(maxSize, a.log.size-a.log.unsentSize)
		a.log.acknowledge()
		a.feed.mutex.Unlock()
		err = a.feed.waitForWork(ctx, startTime, minBatchInterval, next)
	}
	<-finished
	return batchCount, maxSize
}

func TestBatchCountFollowsTheInputSize(t *testing.T) {
	const duration, maxUpdateSize, startBatchCount = 2 * time.Second, 64, 3
	endpoint := fabrictest.ListenAll(t, 0)[0]
	for updatesPerSecond, interval := range map[int]time.Duration{1000: lightBatchInterval, 30_000: minBatchInterval} {
		synctest.Test(t, func(t *testing.T) {
			batchCount, maxSize := countBatches(t, endpoint, updatesPerSecond, duration)
			if expected := int(duration / interval); batchCount < expected || batchCount > expected+startBatchCount {
				t.Errorf("%d UPDATEs a second take %d batches, expected %d to %d", updatesPerSecond, batchCount, expected,
					expected+startBatchCount)
			}
			if limit := max(minPromptSize, updatesPerSecond*maxUpdateSize/int(time.Second/minBatchInterval)); maxSize > limit {
				t.Errorf("%d UPDATEs a second give a batch of %d bytes, expected at most %d", updatesPerSecond, maxSize, limit)
			}
		})
	}
}

func TestCopyThatARecordHasDelayedWaitsForNoBatchInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, startTime := startCopyableActive(t), time.Now()
		a.apply(RecordSweepStale)
		previous := a.takeBatch(t, a.sequence-1)
		err := a.feed.waitForWork(t.Context(), startTime, maxBatchInterval, previous)
		if waited := time.Since(startTime); err != nil || len(previous.candidates) > 0 || waited != copyRetryInterval {
			t.Errorf("after a batch with %d candidates, waitForWork returns %v after %s, expected none and %s",
				len(previous.candidates), err, waited, copyRetryInterval)
		}
	})
}

func TestLoggedInputReusesTheMemoryOfAcknowledgedInput(t *testing.T) {
	const updateCount = 100
	a, update := newTestActive(t.Context(), t), encodeRandomUpdate(rand.New(rand.NewPCG(1, 0)))
	a.takeBatch(t, a.sequence)
	a.connect()
	a.takeBatch(t, a.sequence)
	a.log.acknowledge()
	allocationCount := testing.AllocsPerRun(10, func() {
		for range updateCount {
			a.input.Offset += uint64(len(update))
			a.log.RecordInput(update, a.input)
		}
		if entries := a.log.takeEntries(); len(entries) != 1 || len(entries[0].input) != updateCount*len(update) {
			t.Fatalf("the log has %d entries, expected one with %d UPDATEs", len(entries), updateCount)
		}
		a.log.acknowledge()
	})
	if allocationCount > 1 { // That is the result of takeEntries.
		t.Errorf("a batch of %d UPDATEs allocates %v times, expected once", updateCount, allocationCount)
	}
}

func TestNeighborBehindTheJournalWakesAnIdleFeed(t *testing.T) {
	endpoint := fabrictest.ListenAll(t, 0)[0]
	synctest.Test(t, func(t *testing.T) {
		a := newTestActive(t.Context(), t)
		a.feed.programmer = cardlink.NewProgrammer(t.Context(), endpoint, fabric.Epoch{Counter: 1}, slog.New(slog.DiscardHandler))
		a.takeBatch(t, a.sequence)
		a.connect()
		last := a.takeBatch(t, a.sequence)
		a.log.acknowledge()
		a.feed.isNonstop, a.feed.mirrored.JournalStart, last.lacksLog = true, 1, false
		select {
		case <-a.feed.changed:
		default:
		}
		time.AfterFunc(time.Second, func() {
			a.feed.mutex.Lock()
			defer a.feed.mutex.Unlock()
			a.log.setBehindJournal(true)
		})
		startTime := time.Now()
		if err := a.feed.waitForWork(t.Context(), startTime, minBatchInterval, last); err != nil || time.Since(startTime) != time.Second {
			t.Errorf("the feed has waited %s and returned %v, expected 1s and no error", time.Since(startTime), err)
		}
	})
}

func TestRecordThatIsAcknowledgedBeforeItsEndWakesAnIdleFeed(t *testing.T) {
	a := newTestActive(t.Context(), t)
	a.takeBatch(t, a.sequence)
	a.connect()
	a.disconnect()
	a.log.Apply(Record{Kind: RecordPublishStaleMarks}, func() {
		a.publish()
		a.takeBatch(t, a.sequence)
		a.log.acknowledge()
		<-a.feed.changed
	})
	if !a.log.needsPendingPrefixes() || len(a.feed.changed) == 0 {
		t.Errorf("needsPendingPrefixes is %t with %d signals, expected true and 1", a.log.needsPendingPrefixes(), len(a.feed.changed))
	}
}
