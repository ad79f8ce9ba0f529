package replication

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// coldActive is a processor after a cold start, whose import is saturated and whose standby follows a connection.
type coldActive struct {
	*testActive
	isSaturated atomic.Bool
	feedContext context.Context
}

func startColdActive(t *testing.T) *coldActive {
	a := &coldActive{testActive: newTestActive(t.Context(), t)}
	a.isSaturated.Store(true)
	a.feed.BeginColdStart(a.isSaturated.Load)
	a.feedContext, a.feed.cancelFeed = context.WithCancel(t.Context())
	a.connect()
	a.receive(encodeRandomUpdate(rand.New(rand.NewPCG(1, 1))))
	return a
}

func (a *coldActive) importBytes(size int) {
	a.input.Offset += uint64(size)
	a.log.RecordInput(make([]byte, size), a.input)
	a.log.WaitForStandby(bulkInputSize, nil, getNoDeadline)
}

func TestStandbyReturnsWithNewTablesAfterASaturatedColdStart(t *testing.T) {
	for _, c := range []struct{ saturationTime, transferTime, expected time.Duration }{
		{time.Second, time.Second / 2, time.Second},
		{time.Second, time.Second + maxTransferTail/2, time.Second + maxTransferTail/2},
		{time.Second, 2 * coldStartDuration, time.Second + maxTransferTail},
		{coldStartDuration - maxTransferTail/2, 2 * coldStartDuration, coldStartDuration},
		{2 * coldStartDuration, 2 * coldStartDuration, coldStartDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, startTime := startColdActive(t), time.Now()
			if a.importBytes(minLargeTransferSize); a.feedContext.Err() == nil {
				t.Fatal("the feed continues, expected its end")
			}
			a.feed.hasMirror = true
			a.feed.awaitStandby()
			// The events fall between two polls.
			defer time.AfterFunc(c.saturationTime+time.Millisecond, func() { a.isSaturated.Store(false) }).Stop()
			ended := a.input
			ended.EndOfRIB = testNegotiated.Families
			defer time.AfterFunc(c.transferTime+time.Millisecond, func() { a.log.RecordInput(nil, ended) }).Stop()
			err := a.feed.waitForColdStart(t.Context())
			if waited := time.Since(startTime); err != nil || waited < c.expected || waited > c.expected+coldStartPollInterval {
				t.Errorf("the standby has waited %s with error %v, expected %s", waited, err, c.expected)
			}
			if a.feed.connectStandby(request{Mirror: &position{}}).KeepsTables || a.log.state != stateAbsent {
				t.Errorf("the standby keeps its tables or the log, whose state is %d", a.log.state)
			}
			a.isSaturated.Store(true)
			a.feedContext, a.feed.cancelFeed = context.WithCancel(t.Context())
			if a.importBytes(minLargeTransferSize); a.feedContext.Err() != nil {
				t.Error("a second saturation has ended the feed")
			}
		})
	}
}

func TestOtherTransfersStayProtected(t *testing.T) {
	for name, transfer := range map[string]func(a *coldActive){
		"a small table": func(a *coldActive) { a.importBytes(minLargeTransferSize / 2) },
		"free cores": func(a *coldActive) {
			a.isSaturated.Store(false)
			a.importBytes(minLargeTransferSize)
		},
		"after End-of-RIB": func(a *coldActive) {
			a.input.EndOfRIB = testNegotiated.Families
			a.importBytes(minLargeTransferSize)
		},
		"after the cold start": func(a *coldActive) {
			time.Sleep(coldStartDuration)
			a.importBytes(minLargeTransferSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := startColdActive(t)
				if transfer(a); a.feedContext.Err() != nil || a.log.state != stateHeld {
					t.Errorf("the feed has error %v and the log state %d, expected none and stateHeld", a.feedContext.Err(), a.log.state)
				}
			})
		})
	}
}
