package testutil

import (
	"testing"
	"time"
)

const (
	defaultTimeout = 30 * time.Second
	maxInterval    = 50 * time.Millisecond
)

// WaitUntil is WaitWithin with a timeout that only a hang exceeds.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	WaitWithin(t, defaultTimeout, description, condition)
}

// WaitWithin polls condition until it holds, and fails the test after timeout.
func WaitWithin(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; !condition(); interval = min(2*interval, maxInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
		time.Sleep(interval)
	}
}
