package replication

import (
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
				a.log.WaitForStandby(readSize, nil)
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
			a.log.WaitForStandby(readSize, nil)
			a.input.Offset += readSize
			a.log.RecordInput(make([]byte, readSize), a.input)
		}
		if waited := time.Since(startTime); waited != roundBackpressureTimeout {
			t.Errorf("the import has waited %s, expected %s", waited, roundBackpressureTimeout)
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
