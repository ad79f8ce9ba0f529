package replication

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestTransferWaitsForRoundInsteadOfOverflowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize, roundDuration = 1 << 20, 2 * maxBackpressureTimeout
		a := startCopyableActive(t)
		if err := a.feed.startRound(a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)); err != nil {
			t.Fatal(err)
		}
		defer a.feed.closeRound()
		a.feed.finishCopy(a.log.head.Log)
		importInput := func(size int) (waited time.Duration) {
			startTime := time.Now()
			for range size / readSize {
				a.log.WaitForStandby(readSize, nil, getNoDeadline)
				a.input.Offset += readSize
				a.log.RecordInput(make([]byte, readSize), a.input)
			}
			return time.Since(startTime)
		}
		for delay := time.Second; delay <= roundDuration; delay += time.Second {
			time.AfterFunc(delay, func() { a.feed.finishCopy(a.log.head.Log + 1) })
		}
		time.AfterFunc(roundDuration, func() { _ = a.feed.takeLogs(&batch{through: a.sequence}) })
		if waited := importInput(maxLogBacklog/2 + highWaterMark); waited != roundDuration || a.log.state != stateLoaded {
			t.Errorf("the import has waited %s and left the state %d, expected %s and no drop", waited, a.log.state, roundDuration)
		}
		if waited := importInput(maxLogBacklog); waited != maxBackpressureTimeout || a.log.state != stateAbsent {
			t.Errorf("a stall has cost %s and left the state %d, expected %s and a drop", waited, a.log.state, maxBackpressureTimeout)
		}
	})
}

func TestProgressOfARoundDelaysATransferOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize = 1 << 20
		a := startCopyableActive(t)
		if err := a.feed.startRound(a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)); err != nil {
			t.Fatal(err)
		}
		defer a.feed.closeRound()
		a.feed.finishCopy(a.log.head.Log)
		for delay := time.Second; delay <= 2*roundBackpressureTimeout; delay += time.Second {
			defer time.AfterFunc(delay, func() { a.feed.finishCopy(a.log.head.Log + 1) }).Stop()
		}
		startTime := time.Now()
		for range maxLogBacklog / readSize {
			a.log.WaitForStandby(readSize, nil, getNoDeadline)
			a.input.Offset += readSize
			a.log.RecordInput(make([]byte, readSize), a.input)
		}
		if waited := time.Since(startTime); waited != roundBackpressureTimeout {
			t.Errorf("the import has waited %s, expected %s", waited, roundBackpressureTimeout)
		}
	})
}

func TestTransferWaitsForALongBatchWhileTheStandbyReportsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize, batchDuration = 1 << 20, 3 * maxBackpressureTimeout
		a := newTestActive(t.Context(), t)
		a.connect()
		activeEnd, standbyEnd := net.Pipe()
		defer standbyEnd.Close()
		a.feed.connection = activeEnd
		go a.feed.readAcknowledgements(t.Context())
		standby := follower{connection: standbyEnd}
		go func() {
			for range batchDuration / progressInterval {
				_ = standby.acknowledge(acknowledgement{IsProgress: true})
				time.Sleep(progressInterval)
			}
		}()
		time.AfterFunc(batchDuration, func() { _ = a.feed.takeLogs(&batch{through: a.sequence}) })
		startTime := time.Now()
		for range (maxLogBacklog/2 + highWaterMark) / readSize {
			a.log.WaitForStandby(readSize, nil, getNoDeadline)
			a.input.Offset += readSize
			a.log.RecordInput(make([]byte, readSize), a.input)
		}
		if waited := time.Since(startTime); waited != batchDuration || a.log.state != stateHeld {
			t.Errorf("the import has waited %s and left the state %d, expected %s and no drop", waited, a.log.state, batchDuration)
		}
	})
}

// The neighbor resets its session during the copy, and has a new one before the standby reports the failure.
func TestFailureOfAnAbandonedCopyKeepsTheNextConnectionProtected(t *testing.T) {
	a := startCopyableActive(t)
	defer a.feed.closeRound()
	logs, descriptions := a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)
	if err := a.feed.startRound(logs, descriptions); err != nil {
		t.Fatal(err)
	}
	a.disconnect()
	a.apply(RecordFlush)
	a.connect()
	a.feed.acknowledgements = make(chan acknowledgement, 1)
	a.feed.acknowledgements <- acknowledgement{Failures: map[LogID]string{a.log.head.Log: "EOF"}}
	if _, err := a.feed.copyPaths(logs, descriptions); err != nil || a.log.state != stateHeld {
		t.Errorf("copyPaths returns %v and leaves the state %d, expected no error and %d", err, a.log.state, stateHeld)
	}
}

func TestCommitWaitsForTheMirrorOnlyWhileTheStandbyMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestActive(t.Context(), t).log.sender
		acknowledge := func(sequence uint64) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.hasMirror, s.mirrored.Sequence, s.progressTime = true, sequence, time.Now()
		}
		// Each FIB batch takes a tenth of a card's journal.
		assertWait := func(lastSequence uint64, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			s.waitForMirror(func(after uint64) float64 { return float64(lastSequence-after) / 10 })
			if waited := time.Since(startTime); waited < expected || waited > expected+journalPollInterval {
				t.Errorf("after batch %d the commit has waited %s, expected %s", lastSequence, waited, expected)
			}
		}
		assertWait(10, 0) // A standby without a mirror protects nothing yet.
		acknowledge(0)
		assertWait(5, 0)
		for sequence := range uint64(5) {
			time.AfterFunc(time.Duration(sequence+1)*time.Second, func() { acknowledge(sequence + 1) })
		}
		assertWait(10, 5*time.Second)
		acknowledge(5)
		assertWait(20, maxBackpressureTimeout)
		assertWait(30, 0)
	})
}

func TestOverflowBeforeTheFirstBatchDelaysNoCopy(t *testing.T) {
	a := newTestActive(t.Context(), t)
	a.connect()
	a.receive(encodeRandomUpdate(rand.New(rand.NewPCG(1, 1))))
	a.log.WaitForStandby(maxLogBacklog, nil, getNoDeadline)
	a.input.Offset += maxLogBacklog
	a.log.RecordInput(make([]byte, maxLogBacklog), a.input)
	if count := len(a.takeBatch(t, a.sequence).candidates); count != 1 {
		t.Errorf("the first batch has %d candidates, expected the log that has overflowed", count)
	}
}

func TestTransferDoesNotOverflowBehindALargeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize = 1 << 20
		a := newTestActive(t.Context(), t)
		a.connect()
		a.feed.progressTime = time.Now()
		a.input.Offset += criticalLogBacklog
		a.log.RecordInput(make([]byte, criticalLogBacklog), a.input)
		a.takeBatch(t, a.sequence)
		time.AfterFunc(time.Second, func() {
			a.feed.mutex.Lock()
			defer a.feed.mutex.Unlock()
			a.log.acknowledge()
			a.feed.wakeImports()
		})
		for range highWaterMark / readSize {
			a.log.WaitForStandby(readSize, nil, getNoDeadline)
			a.input.Offset += readSize
			a.log.RecordInput(make([]byte, readSize), a.input)
		}
		if a.log.state != stateHeld {
			t.Errorf("the log has the state %d, expected %d", a.log.state, stateHeld)
		}
	})
}

func TestRoundStaysOpenForALogWithAnUninstalledRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := startCopyableActive(t)
		defer a.feed.closeRound()
		if err := a.feed.startRound(a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)); err != nil {
			t.Fatal(err)
		}
		a.feed.acknowledgements = make(chan acknowledgement, 2)
		advanceRound := func(installedSequence uint64) {
			a.feed.acknowledgements <- acknowledgement{}
			if err := a.feed.advanceRound(a.takeBatch(t, installedSequence).candidates); err != nil {
				t.Fatal(err)
			}
		}
		a.apply(RecordSweepStale)
		if advanceRound(a.sequence - 1); a.feed.round == nil {
			t.Fatal("the round has ended without the log")
		}
		time.Sleep(maxRoundExtension)
		a.feed.acknowledgements <- acknowledgement{}
		if advanceRound(a.sequence - 1); a.feed.round != nil {
			t.Errorf("the round is open after %s", maxRoundExtension)
		}
	})
}

func getNoDeadline() (none time.Time) { return none }
