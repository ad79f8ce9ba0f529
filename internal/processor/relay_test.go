package processor

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fabric"
)

func TestRelayWaitsOnlyForItsOwnEpoch(t *testing.T) {
	for counter, isAccepted := range map[uint64]bool{1: false, 2: true, 3: false} {
		synctest.Test(t, func(t *testing.T) {
			var p processor
			time.AfterFunc(2*time.Second, func() { p.active.Store(&active{epoch: fabric.Epoch{Counter: 2}}) })
			if _, err := p.waitForEpoch(fabric.Epoch{Counter: counter}); (err == nil) != isAccepted {
				t.Errorf("a request of epoch %d before the start of epoch 2 has error %v", counter, err)
			}
		})
	}
}
