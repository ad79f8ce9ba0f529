package redundancy_test

import (
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/redundancy"
)

func TestConfirmedCommitWaitsForThePreparationIfItsTimeoutAllows(t *testing.T) {
	for confirmTimeout, isExpected := range map[time.Duration]bool{time.Minute: true, 3 * time.Second: false} {
		var preparedRevision atomic.Uint64
		router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
			options.PrepareConfig = func(config configstore.Config) {
				time.Sleep(1500 * time.Millisecond)
				preparedRevision.Store(config.Revision)
			}
		})
		result := router.commit(0, configstore.Request{Text: []byte("one"), ConfirmTimeout: confirmTimeout})
		if isPrepared := preparedRevision.Load() == result.Revision; isPrepared != isExpected {
			t.Errorf("with ConfirmTimeout %v, the standby has prepared the revision: %t, expected %t", confirmTimeout, isPrepared, isExpected)
		}
	}
}

func TestStandbyPreparesAConfirmedCommitBeforeItsTimeoutRuns(t *testing.T) {
	const confirmTimeout = 3 * time.Second
	var preparationEndTime atomic.Pointer[time.Time]
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.PrepareConfig = func(config configstore.Config) {
			if string(config.Text) == "one" && preparationEndTime.Load() == nil {
				time.Sleep(time.Second)
				preparationEndTime.Store(new(time.Now()))
			}
		}
	})
	result := router.commit(0, configstore.Request{Text: []byte("one"), ConfirmTimeout: confirmTimeout})
	if endTime := preparationEndTime.Load(); endTime == nil || result.Time.Before(endTime.Add(-time.Millisecond)) {
		t.Errorf("the revision has time %v, expected one after the end of the preparation at %v", result.Time, endTime)
	}
}
