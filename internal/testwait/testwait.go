// Package testwait lets a test wait for a condition that another goroutine or
// process brings about.
package testwait

import (
	"testing"
	"time"
)

const (
	defaultTimeout = 30 * time.Second
	maxInterval    = 50 * time.Millisecond
)

// Until is Within with a timeout that only a hang exceeds.
func Until(t testing.TB, description string, condition func() bool) {
	t.Helper()
	Within(t, defaultTimeout, description, condition)
}

// Within polls condition until it holds, and fails the test after timeout.
func Within(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; !condition(); interval = min(2*interval, maxInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
		time.Sleep(interval)
	}
}
