//go:build blackbox

package record

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The Hard Reset of an acknowledged commit that lowers maximum_prefixes must survive a takeover.
func TestLimitResetBeforeTakeover(t *testing.T) { runLimitResetBeforeTakeover(t, 0) }
func TestLimitResetBeforeTakeoverControl(t *testing.T) {
	runLimitResetBeforeTakeover(t, 400*time.Millisecond)
}

func runLimitResetBeforeTakeover(t *testing.T, takeoverDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 2000)
	source, feed := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 1000, 1)
	feed.addStableRoutes(1000, 1000, 1)
	r.startConverged()
	feedAS := fmt.Sprintf(`"as":%d,`, feed.as)
	text := r.renderConfig(r.initialSettings)
	commit := func(text string) {
		if status, body, err := r.sendRequest(r.findActive(), "/v1/config/commit", fields{"text": text}, 5*time.Second); status != 200 {
			t.Fatalf("commit: status %d: %s %v", status, body, err)
		}
	}
	for attempt := range 20 {
		slot := r.findActive()
		commit(strings.Replace(text, feedAS, feedAS+`"maximum_prefixes":500,`, 1))
		time.Sleep(takeoverDelay + time.Duration(attempt%5)*time.Millisecond)
		if attempt%4 != 3 {
			r.signalMember(slot, syscall.SIGKILL)
		} else {
			r.sendRequest(slot, "/v1/switchover", fields{}, 5*time.Second)
		}
		if !pollCondition(5*time.Second, func() bool { return feed.countRoutesFrom(source.index) == 0 }) {
			_, disconnects := feed.takeEvents()
			status, _ := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+feed.peerIPv4.String())
			t.Fatalf("attempt %d: the neighbor retains its routes 5 s after the takeover; disconnects %v, status %+v", attempt, disconnects, status)
		}
		if !pollCondition(10*time.Second, r.isReady) {
			status, _ := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+feed.peerIPv4.String())
			t.Fatalf("attempt %d: not ready 10 s after the takeover: %s; %d routes of the reset neighbor are advertised and %d installed, expected 0; status %+v",
				attempt, r.getRedundancy().Reason, source.countRoutesFrom(feed.index), r.countFIBEntries(0, feed), status)
		}
		commit(text)
		r.sendRequest(r.findActive(), "/v1/bgp/neighbors/"+feed.peerIPv4.String()+"/clear", fields{"mode": "hard"}, 5*time.Second)
		r.requireConvergence("the reconnection")
		r.waitUntil(30*time.Second, "readiness", r.isReady)
		feed.takeEvents()
	}
}

// A crash in the middle of that reset must leave no route of the neighbor, and no pending recovery.
func TestCrashInLimitReset(t *testing.T)        { runCrashInLimitReset(t, 0) }
func TestCrashInLimitResetControl(t *testing.T) { runCrashInLimitReset(t, 400*time.Millisecond) }

func runCrashInLimitReset(t *testing.T, crashDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 2000)
	receiver, feed := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 2})
	receiver.addStableRoutes(0, 1000, 1)
	feed.addStableRoutes(1000, 1000, 1)
	r.startConverged()
	text, feedAS := r.renderConfig(r.initialSettings), fmt.Sprintf(`"as":%d,`, feed.as)
	for attempt := range 60 {
		slot := r.findActive()
		r.sendRequest(slot, "/v1/config/commit", fields{"text": strings.Replace(text, feedAS, feedAS+`"maximum_prefixes":500,`, 1)}, 5*time.Second)
		time.Sleep(crashDelay + time.Duration(attempt%10)*300*time.Microsecond)
		r.signalMember(slot, syscall.SIGKILL)
		if !pollCondition(10*time.Second, func() bool { return r.isReady() && receiver.countRoutesFrom(feed.index) == 0 }) {
			t.Fatalf("attempt %d: 10 s after the crash %d routes of the reset neighbor are advertised, expected 0; readiness: %q", attempt, receiver.countRoutesFrom(feed.index), r.getRedundancy().Reason)
		}
		r.sendRequest(r.findActive(), "/v1/config/commit", fields{"text": text}, 5*time.Second)
		r.sendRequest(r.findActive(), "/v1/bgp/neighbors/"+feed.peerIPv4.String()+"/clear", fields{"mode": "hard"}, 5*time.Second)
		r.requireConvergence("the reconnection")
		r.waitUntil(30*time.Second, "readiness", r.isReady)
	}
}
