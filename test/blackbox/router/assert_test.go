//go:build blackbox

package router

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// pollCondition reports whether condition became true within timeout.
func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	if !pollCondition(timeout, condition) {
		t.Fatalf("timeout of %v while waiting for %s", timeout, description)
	}
}

func waitForValue[T comparable](t *testing.T, description string, getValue func() T, expected T) {
	t.Helper()
	if !pollCondition(defaultTimeout, func() bool { return getValue() == expected }) {
		t.Fatalf("%s is %v after %v, expected %v", description, getValue(), defaultTimeout, expected)
	}
}

func assertEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", description, actual, expected)
	}
}

func (s *speaker) waitForRoute(prefix netip.Prefix) {
	s.t.Helper()
	waitUntil(s.t, defaultTimeout, "an announcement of "+prefix.String(), func() bool { return s.getRoute(prefix) != nil })
}

func (s *speaker) waitForWithdrawal(prefix netip.Prefix) {
	s.t.Helper()
	waitUntil(s.t, defaultTimeout, "a withdrawal of "+prefix.String(), func() bool { return s.getRoute(prefix) == nil })
}

// requireFirstSession ends the test if the speaker's first session has ended or has received a NOTIFICATION.
func (s *speaker) requireFirstSession() {
	s.t.Helper()
	notifications := readState(s, func(state *speakerState) [][]byte { return slices.Clone(state.notifications) })
	if disconnectCount := s.countDisconnects(); disconnectCount > 0 || len(notifications) > 0 {
		s.t.Fatalf("the neighbor on %s has %d closed sessions and the NOTIFICATIONs %v, expected none",
			s.port["name"], disconnectCount, notifications[:min(len(notifications), 3)])
	}
}

// generateIPv6Prefixes returns count consecutive /64 prefixes of 2001:db8::/32, from startIndex on.
func generateIPv6Prefixes(startIndex, count int) []netip.Prefix {
	prefixes := make([]netip.Prefix, count)
	for index := range prefixes {
		address := [16]byte{0x20, 0x01, 0x0d, 0xb8}
		wire.NetworkOrder.PutUint32(address[4:], uint32(0x4000_0000+startIndex+index))
		prefixes[index] = netip.PrefixFrom(netip.AddrFrom16(address), 64)
	}
	return prefixes
}

// generatePrefixes returns count consecutive /28 prefixes of 10.0.0.0/8, from startIndex on.
func generatePrefixes(startIndex, count int) []netip.Prefix {
	prefixes := make([]netip.Prefix, count)
	for index := range prefixes {
		address := wire.NetworkOrder.AppendUint32(nil, uint32(10<<24+(startIndex+index)<<4))
		prefixes[index] = netip.PrefixFrom(netip.AddrFrom4([4]byte(address)), 28)
	}
	return prefixes
}
