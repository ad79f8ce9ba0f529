package runner

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/lab/record"
)

func TestFaultShortensTheWaitForTheNextSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var router Router
		var fault record.Fault
		checkWait := func(state string, minimum, maximum time.Duration) {
			start := time.Now()
			err := router.waitForNextSample(t.Context(), faultStatusInterval, time.After(time.Minute))
			if elapsed := time.Since(start); err != nil || elapsed < minimum || elapsed > maximum {
				t.Errorf("%s: the wait took %v with error %v, expected %v to %v", state, elapsed, err, minimum, maximum)
			}
		}
		checkWait("no fault", time.Minute, time.Minute)
		time.AfterFunc(time.Second, func() { router.effects.add(&fault) })
		checkWait("new fault", time.Second, time.Second+faultStatusInterval)
		checkWait("lasting fault", faultStatusInterval, faultStatusInterval)
		router.effects.remove(&fault)
		checkWait("recent fault", faultStatusInterval, faultStatusInterval)
		time.Sleep(faultWatchPeriod)
		checkWait("old fault", time.Minute, time.Minute)
	})
}
