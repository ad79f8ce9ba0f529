//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: without its processor's help, a card ends exactly the routes that a reconnected neighbor has not resent.
func TestCardSparesResentRoutes(t *testing.T) { runPartialResend(t, (*router).forceTakeover) }
func TestCardSparesResentRoutesWithoutTables(t *testing.T) {
	runPartialResend(t, (*router).forceTakeoverWithoutTables)
}

func runPartialResend(t *testing.T, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const resentCount = 300
	r := newRouter(t, false, 6*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{})
	source.addStableRoutes(0, 1000, 1)
	proxies := []*controlProxy{r.addControlProxy(0, 1), r.addControlProxy(1, 1)}
	r.startConverged()
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	replaceActive(r)
	time.Sleep(time.Until(deadline) - 2*time.Second)
	for prefixIndex := range resentCount {
		source.sendMessage(source.encodeAnnouncement(route{version: 1, pathLength: 1}, []int{prefixIndex}))
	}
	time.Sleep(time.Until(deadline) - 500*time.Millisecond)
	proxies[r.findActive()].isInputStalled.Store(true)
	for _, delay := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
		time.Sleep(time.Until(deadline) + delay)
		if entryCount := r.countFIBEntries(1, source); entryCount != resentCount {
			t.Errorf("card 1 has %d routes %v after the deadline, expected the %d resent ones", entryCount, delay, resentCount)
		}
	}
}
