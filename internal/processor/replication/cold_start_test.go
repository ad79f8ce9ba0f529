package replication

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// startColdActive returns a processor after a cold start, whose standby follows an established connection.
func startColdActive(t *testing.T, isSaturated *bool) *testActive {
	a := newTestActive(t.Context(), t)
	a.log.Remove()
	a.log = a.log.sender.AddLog(LogOptions{
		Neighbor: testAddress, Routes: a.routes, Publish: a.publish, IsImportSaturated: func() bool { return *isSaturated },
	})
	a.log.SetRouteState(RoutesRecovered)
	a.connect()
	a.receive(encodeRandomUpdate(rand.New(rand.NewPCG(1, 1))))
	return a
}

// exceedHighWaterMark returns how long the import has waited for the standby.
func (a *testActive) exceedHighWaterMark() time.Duration {
	startTime := time.Now()
	a.input.Offset += highWaterMark
	a.log.RecordInput(make([]byte, highWaterMark), a.input)
	a.log.WaitForStandby(bulkInputSize, nil)
	a.log.RecordInput(nil, a.input)
	return time.Since(startTime)
}

func TestSaturatedColdStartIsCopiedAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isSaturated := true
		a := startColdActive(t, &isSaturated)
		if waited := a.exceedHighWaterMark(); waited != 0 || a.log.explainCopy() == "" {
			t.Fatalf("the import has waited %s with the reason %q, expected no wait and a reason", waited, a.log.explainCopy())
		}
		a.input.EndOfRIB = testNegotiated.Families
		a.log.RecordInput(nil, a.input)
		for _, expectedCount := range []int{0, 1} {
			a.takeBatch(t, a.sequence) // It has the flush.
			if count := len(a.takeBatch(t, a.sequence).candidates); count != expectedCount {
				t.Errorf("with isSaturated %t the batch has %d candidates, expected %d", isSaturated, count, expectedCount)
			}
			isSaturated = false
		}
	})
}

func TestOtherTransfersStayProtected(t *testing.T) {
	for name, prepare := range map[string]func(a *testActive, isSaturated *bool){
		"free cores":           func(_ *testActive, isSaturated *bool) { *isSaturated = false },
		"after End-of-RIB":     func(a *testActive, _ *bool) { a.input.EndOfRIB = testNegotiated.Families },
		"after the cold start": func(*testActive, *bool) { time.Sleep(coldStartDuration) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				isSaturated := true
				a := startColdActive(t, &isSaturated)
				a.takeBatch(t, a.sequence)
				prepare(a, &isSaturated)
				if waited := a.exceedHighWaterMark(); waited == 0 || a.log.state != stateHeld {
					t.Errorf("the import has waited %s and left the state %d, expected a wait and stateHeld", waited, a.log.state)
				}
			})
		})
	}
}
