//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// A processor that has been active before exports a resent prefix at once, like a new process.
func TestResentPrefixAfterSwitchback(t *testing.T) {
	runSwitchbackRecovery(t, (*router).requestSwitchover)
}
func TestResentPrefixAfterSwitchbackControl(t *testing.T) {
	runSwitchbackRecovery(t, (*router).forceTakeover)
}

func runSwitchbackRecovery(t *testing.T, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 200)
	source, absent, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 100, 1)
	absent.addStableRoutes(100, 100, 1)
	resumeSource, resumeAbsent := source.goOffline(true), absent.goOffline(true)
	r.startConverged()
	replaceActive(r)
	time.Sleep(time.Second)
	r.waitUntil(20*time.Second, "readiness", r.isReady)

	// Two sessions come up just before the crash, so the standby has none of their paths.
	slot := r.findActive()
	resumeStandby := r.pauseMember(1 - slot)
	resumeSource()
	resumeAbsent()
	r.waitUntil(time.Second, "the routes of both sessions", func() bool {
		return receiver.countRoutesFrom(source.index)+receiver.countRoutesFrom(absent.index) == 200
	})
	absent.offlineCount.Add(1)
	r.signalMember(slot, syscall.SIGKILL)
	resumeStandby()
	time.Sleep(2 * time.Second)
	r.waitUntil(5*time.Second, "the table of the source", source.isIdle)

	changed := route{version: 1000, pathLength: 2}
	source.setRoute(0, changed)
	if !pollCondition(5*time.Second, func() bool {
		receiver.Mutex.Lock()
		defer receiver.Mutex.Unlock()
		return receiver.received.Routes[0].version == changed.version
	}) {
		t.Error("the receiver lacks a changed route 5 s after its source sent it")
	}
}
