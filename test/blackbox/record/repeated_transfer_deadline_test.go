//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// NSR-2, GR-7: a neighbor retains the router's routes, and reads the table in two thirds of the grace period.
// A takeover that was ready must not make that transfer miss the deadline. A planned one may be refused.
func TestSwitchoverDuringTransferToHelper(t *testing.T) {
	runTakeoverDuringTransferToHelper(t, (*router).requestSwitchover)
}
func TestSwitchoverDuringTransferToHelperControl(t *testing.T) {
	runTakeoverDuringTransferToHelper(t, func(*router) {})
}
func TestCrashDuringTransferToHelper(t *testing.T) {
	runTakeoverDuringTransferToHelper(t, (*router).killActive)
}

// The control kills the standby instead.
func TestCrashDuringTransferToHelperControl(t *testing.T) {
	runTakeoverDuringTransferToHelper(t, func(r *router) { r.signalMember(1-r.findActive(), syscall.SIGKILL) })
}

func runTakeoverDuringTransferToHelper(t *testing.T, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount, bytesPerPrefix = 400_000, 22
	r := newRouter(t, true, time.Duration(getIntegerVariable("RECORD_GRACE_SECONDS", 18))*time.Second, prefixCount)
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, prefixCount, 1)
	helper := r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	helper.readBytesPerSecond.Store(int64(prefixCount * bytesPerPrefix / (r.gracePeriod.Seconds() * 2 / 3)))
	if output, err := r.runCommand("clear", "bgp", helper.peerIPv4.String(), "graceful"); err != nil {
		t.Fatal(output)
	}
	startTime := time.Now()
	time.Sleep(r.gracePeriod / 2)
	if status := r.getRedundancy(); !status.Ready {
		t.Logf("the router is not ready: %s", status.Reason)
		return
	}
	replaceActive(r)
	pollCondition(r.gracePeriod, func() bool {
		helper.Mutex.Lock()
		defer helper.Mutex.Unlock()
		return helper.HasEndOfRIB == [2]bool{true, true}
	})
	delay := time.Since(startTime).Round(time.Millisecond)
	if t.Logf("End-of-RIB after %v", delay); delay > r.gracePeriod {
		t.Errorf("End-of-RIB arrived %v after the graceful clear, expected at most the grace period of %v", delay, r.gracePeriod)
	}
	r.assertNoRouteEvents(helper)
}
