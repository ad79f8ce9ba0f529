package collector

import (
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

func countForcedCollections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestGarbageIsReleasedOnceAfterBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releaser Releaser
		for index, step := range []struct {
			byteCount  int
			delay      time.Duration
			isReleased bool
		}{
			{MinReleaseSize - 1, time.Minute, false},
			{1, ReleaseDelay * 3 / 4, false},
			{1, ReleaseDelay * 3 / 4, false},
			{1, time.Minute, true},
			{1, time.Minute, false},
		} {
			previousCount := countForcedCollections()
			releaser.AddGarbage(step.byteCount)
			time.Sleep(step.delay)
			synctest.Wait()
			if isReleased := countForcedCollections() > previousCount; isReleased != step.isReleased {
				t.Errorf("step %d: released is %t, expected %t", index, isReleased, step.isReleased)
			}
		}
	})
}
