//go:build blackbox

package record

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// P3: a processor that is replaced in mid-commit returns as the standby. A switchover
// to it must keep the routes of a session that the commit would have reset, but that has continued.
func TestSwitchbackAfterInterruptedReset(t *testing.T)        { runInterruptedReset(t, true) }
func TestSwitchbackAfterInterruptedResetControl(t *testing.T) { runInterruptedReset(t, false) }

func runInterruptedReset(t *testing.T, resetsSession bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 30*time.Second, 2000)
	r.initialSettings.UsesHeartbeatTimeout = true
	receiver, removed, feed := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	removed.addStableRoutes(0, 1000, 1)
	feed.addStableRoutes(1000, 1000, 1)
	const slowCard = 7
	proxies := []*controlProxy{r.addControlProxy(0, slowCard), r.addControlProxy(1, slowCard)}
	r.startConverged()
	slot := r.findActive()

	// The slow card prolongs both the commit and the takeover by 1 s.
	for _, proxy := range proxies {
		proxy.isInputStalled.Store(true)
	}
	next := r.initialSettings
	next.Neighbors[removed.index].IsRemoved, next.Neighbors[feed.index].HasLongHoldTime = true, resetsSession
	go r.sendRequest(slot, "/v1/config/commit", fields{"text": r.renderConfig(next), "confirm_seconds": 1}, 5*time.Second)
	r.waitUntil(5*time.Second, "the end of the removed session", func() bool { return !removed.isIdle() })
	time.Sleep(100 * time.Millisecond)
	resume := r.pauseMember(slot)
	time.Sleep(1400 * time.Millisecond)
	resume()
	time.Sleep(1100 * time.Millisecond)
	for _, proxy := range proxies {
		proxy.isInputStalled.Store(false)
	}
	r.requireConvergence("the takeover and the rollback")
	r.waitUntil(30*time.Second, "readiness", r.isReady)
	_, disconnects := feed.takeEvents()
	t.Logf("the feed's connection has ended %d times", len(disconnects))

	r.requestSwitchover()
	time.Sleep(8 * time.Second)
	if routeCount, entryCount := receiver.countRoutesFrom(feed.index), r.countFIBEntries(0, feed); routeCount != 1000 || entryCount != 1000 {
		status, _ := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+feed.peerIPv4.String())
		t.Errorf("8 s after the switchover the feed has %d advertised routes and %d FIB entries, expected 1000 each: %+v", routeCount, entryCount, status)
	}
}

// The same without a rollback. The commit lowers maximum_prefixes, and the feed withdraws its excess routes at that time.
func TestSwitchbackAfterInterruptedLimitReset(t *testing.T)        { runInterruptedLimitReset(t, 500) }
func TestSwitchbackAfterInterruptedLimitResetControl(t *testing.T) { runInterruptedLimitReset(t, 5000) }

func runInterruptedLimitReset(t *testing.T, maximumPrefixes int) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 30*time.Second, 2000)
	r.initialSettings.UsesHeartbeatTimeout = true
	receiver, removed, feed := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	removed.addStableRoutes(0, 1000, 1)
	feed.addStableRoutes(1000, 1000, 1)
	proxies := []*controlProxy{r.addControlProxy(0, 7), r.addControlProxy(1, 7)}
	r.startConverged()
	slot := r.findActive()

	proxies[slot].isInputStalled.Store(true) // The slow card prolongs the commit by 1 s.
	next := r.initialSettings
	next.Neighbors[removed.index].IsRemoved = true
	feedAS := fmt.Sprintf(`"as":%d,`, feed.as)
	text := strings.Replace(r.renderConfig(next), feedAS, fmt.Sprintf(`%s"maximum_prefixes":%d,`, feedAS, maximumPrefixes), 1)
	go r.sendRequest(slot, "/v1/config/commit", fields{"text": text}, 5*time.Second)
	r.waitUntil(5*time.Second, "the end of the removed session", func() bool { return !removed.isIdle() })
	for prefixIndex := 1400; prefixIndex < 2000; prefixIndex++ {
		feed.setRoute(prefixIndex, route{})
	}
	time.Sleep(50 * time.Millisecond)
	resume := r.pauseMember(slot)
	time.Sleep(1400 * time.Millisecond)
	resume()
	time.Sleep(time.Second)
	proxies[slot].isInputStalled.Store(false)
	r.waitUntil(30*time.Second, "readiness", r.isReady)
	if _, disconnects := feed.takeEvents(); len(disconnects) > 0 {
		t.Log("the limit has reset the feed")
		return
	}

	r.requestSwitchover()
	time.Sleep(6 * time.Second)
	if routeCount, entryCount := receiver.countRoutesFrom(feed.index), r.countFIBEntries(0, feed); routeCount != 400 || entryCount != 400 {
		t.Errorf("6 s after the switchover the feed has %d advertised routes and %d FIB entries, expected 400 each", routeCount, entryCount)
	}
}

func TestSwitchbackAfterInterruptedResetWithSilenceTimeout(t *testing.T) {
	TestSwitchbackAfterInterruptedReset(t)
}

func TestSwitchbackAfterInterruptedLimitResetWithSilenceTimeout(t *testing.T) {
	TestSwitchbackAfterInterruptedLimitReset(t)
}
