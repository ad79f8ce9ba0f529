package linecard

import (
	"testing"
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/monotonic"
)

// measureHold lets BFD fail failureCount times, a second apart, and returns how long
// the path stays down after the last return of BFD.
func measureHold(t *testing.T, damper *pathDamper, now *monotonic.Time, failureCount int, isLocalFault bool) time.Duration {
	t.Helper()
	var up pathEvent
	for range failureCount {
		damper.update(pathEvent{
			status: bfd.Status{State: bfd.Down, Failed: true, RemoteControlPlaneIndependent: true}, hasNewFailure: true, isLocalFault: isLocalFault,
		}, *now)
		if !damper.isDown {
			t.Fatal("a failure has not taken the path down")
		}
		*now = now.Add(time.Second)
		up.status = bfd.Status{State: bfd.Up, ChangedAt: *now, RemoteControlPlaneIndependent: true}
		damper.update(up, *now)
	}
	for next := *now; next != 0; next = damper.update(up, *now) {
		*now = next
	}
	if damper.isDown {
		t.Fatal("the path stays down without a deadline")
	}
	return now.Sub(up.status.ChangedAt)
}

func TestHoldTimeGrowsIsBoundedAndDecays(t *testing.T) {
	var damper pathDamper
	now := monotonic.Time(1)
	for index, step := range []struct {
		upTime       time.Duration
		failureCount int
		isLocalFault bool
		expected     time.Duration
	}{
		{0, 1, true, 0},
		{0, 1, false, 0},
		{time.Second, 90, false, 8 * time.Second},
		{time.Second, 1, true, 0},
		{time.Second, 1, false, 16 * time.Second},
		{stableTime - 1, 1, false, 32 * time.Second},
		{time.Second, 1, false, time.Minute},
		{time.Second, 1, false, time.Minute},
		{stableTime, 1, false, 0},
		{time.Second, 1, false, 8 * time.Second},
	} {
		now = now.Add(step.upTime)
		if actual := measureHold(t, &damper, &now, step.failureCount, step.isLocalFault); actual != step.expected {
			t.Errorf("step %d: the hold lasts %s, expected %s", index, actual, step.expected)
		}
	}
}

func TestPlannedFailureEarnsNoHold(t *testing.T) {
	damper, now := pathDamper{returnTime: 1}, monotonic.Time(time.Second)
	stopped := bfd.Status{State: bfd.Down, Failed: true, IsFailurePlanned: true, RemoteControlPlaneIndependent: true}
	damper.update(pathEvent{status: stopped, hasNewFailure: true}, now)
	if !damper.isDown {
		t.Error("the path to a stopped neighbor is in use")
	}
	damper.update(pathEvent{status: bfd.Status{State: bfd.Up, ChangedAt: now}}, now)
	if damper.isDown {
		t.Error("the path is held down after a planned failure")
	}
}

func TestShortFailureWithoutCBitCountsOnlyIfItEndsTheSession(t *testing.T) {
	for _, endsSession := range []bool{false, true} {
		damper, now, hasSession := pathDamper{returnTime: 1}, monotonic.Time(time.Second), true
		event := pathEvent{status: bfd.Status{State: bfd.Up, ChangedAt: now}, hasNewFailure: true, hasBGPSession: func() bool { return hasSession }}
		for next := now; next != 0 && !damper.isDown; event.hasNewFailure, hasSession = false, !endsSession {
			next = damper.update(event, next)
		}
		if damper.isDown != endsSession {
			t.Errorf("the session ends: %t, and the path is held down: %t", endsSession, damper.isDown)
		}
	}
}
