//go:build blackbox

package record

import (
	"testing"
	"time"
)

// NSR-12: a stopped standby delays no input that arrives at less than 4 MiB/s, whatever other neighbors have sent earlier.
func TestStoppedStandbyDelaysNoSmallBurst(t *testing.T)        { runSmallBurstBesideBacklog(t, true) }
func TestStoppedStandbyDelaysNoSmallBurstControl(t *testing.T) { runSmallBurstBesideBacklog(t, false) }

func runSmallBurstBesideBacklog(t *testing.T, stopsStandby bool) {
	if !runInNamespace(t) {
		return
	}
	const quietCount, busyCount = 6000, 80_000
	r := newRouter(t, true, 120*time.Second, quietCount+busyCount)
	quiet, busy := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	receiver := r.addSpeaker(speakerOptions{card: 2})
	quiet.addStableRoutes(0, quietCount, 1)
	r.startConverged()
	// The lock suppresses the KEEPALIVE of each second. With the hold time of 90 s, one is due only every 30 s.
	quiet.Mutex.Lock()
	defer quiet.Mutex.Unlock()
	if time.Sleep(time.Second); stopsStandby {
		defer r.pauseMember(1 - r.findActive())()
	}
	busy.prefixesPerSecond.Store(20_000) // That is about 1.3 MB/s.
	for prefixIndex := quietCount; prefixIndex < len(r.plans); prefixIndex++ {
		busy.setRoute(prefixIndex, route{version: uint32(prefixIndex), pathLength: 1})
	}
	r.waitUntil(20*time.Second, "the routes of the busy neighbor", func() bool { return receiver.countRoutesFrom(busy.index) == busyCount })
	for prefixIndex := range quietCount { // The withdrawals have about 180 kB, and take over 0.3 s.
		if quiet.Connection.Write(encodeWithdrawal(getFamily(prefixIndex), []int{prefixIndex})); prefixIndex%1000 == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	delay := measureDelay(10*time.Second, func() bool { return receiver.countRoutesFrom(quiet.index) == 0 })
	if delay > 400*time.Millisecond {
		t.Errorf("the last withdrawal took %v, expected at most 400 ms", delay)
	}
}
