package session_test

import (
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

// startWithAdoptedMarks adopts a neighbor that had reconnected, and whose deadline is 7 s away.
func (f *fixture) startWithAdoptedMarks() {
	f.options.Adopted.StaleDeadlines[route.IPv4], f.options.Adopted.HasStaleMarks = f.startTime.Add(7*time.Second), onlyIPv4
	f.startAfterTakeover()
}

func TestAdoptedDeadlineSparesResentRoutesUntilTheRecoveryDeadline(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithAdoptedMarks()
		f.expectCallsAt(7*time.Second, "sweep ipv4")
		f.expectCallsAt(gracePeriod, "flush ipv4")
	})
}

func TestReturnedNeighborNeedsNoFBitAsTheHelperOfATakeover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithAdoptedMarks()
		f.acceptOutbound().completeHandshake()
		f.expectCallsAt(7*time.Second, "sweep ipv4")
	})
}

func TestRebootDuringATakeoverEndsResentRoutesToo(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithAdoptedMarks()
		f.open.GracefulRestart.Restarted = true
		f.acceptOutbound().completeHandshake("retain ipv4 until 7s", "sweep ipv4")
	})
}
