package session_test

import (
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// startAfterTakeover starts an active peer that adopts an established session
// with a helper, which sets neither R nor F.
func (f *fixture) startAfterTakeover() {
	f.options.Config.Passive = false
	f.options.Adopted.Up, f.options.Adopted.RecoveryDeadline = onlyIPv4, f.startTime.Add(gracePeriod)
	f.options.Adopted.Checkpoint = session.Checkpoint{Since: f.startTime.Add(-time.Hour), Sent: session.MessageCounts{MessageCount: 100}}
	f.flags = session.RestartFlags{Restarted: true, Forwarding: onlyIPv4}
	f.open.GracefulRestart.Forwarding = route.FamilySet{}
	f.start()
}

func (r *remote) expectRestartFlags(restarted bool, forwarding route.FamilySet) {
	r.fixture.t.Helper()
	expected := bgp.GracefulRestart{
		Present: true, Restarted: restarted, Notification: true, RestartTime: gracePeriod, Families: onlyIPv4, Forwarding: forwarding,
	}
	if r.open.GracefulRestart != expected {
		r.fixture.t.Errorf("OPEN has %+v, expected %+v", r.open.GracefulRestart, expected)
	}
}

func TestColdStartSetsFBitOnlyOnReconnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.establish().expectRestartFlags(false, route.FamilySet{})
		f.establish("close", retained).expectRestartFlags(false, onlyIPv4)
	})
}

func TestSlowHandshakeContinuesTheAdoptedSession(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAfterTakeover()
		f.open.GracefulRestart.Restarted = true // OpenBGPD sets R without a restart.
		neighbor := f.acceptOutbound()
		time.Sleep(100 * time.Second)
		neighbor.completeHandshake()
		neighbor.expectRestartFlags(true, onlyIPv4)
		time.Sleep(time.Hour)
		f.expectCalls()
		f.expectStatus("continued uptime and counters after one dial", func(s session.Status) bool {
			return s.Since.Equal(f.startTime.Add(-time.Hour)) && s.FlapCount == 0 && s.Sent.MessageCount == 102 && len(f.dials) == 0
		})
	})
}

func TestFailedAttemptOfARestartIsNoLastError(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAfterTakeover()
		f.acceptOutbound().close()
		f.expectStatus("the error of the attempt", func(s session.Status) bool { return s.LastError != "" })
		f.acceptOutbound().completeHandshake()
		f.expectStatus("no error", func(s session.Status) bool { return s.LastError == "" })
	})
}

func TestRetriesAreFastUntilTheGracePeriodEnds(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAfterTakeover()
		for previous := time.Now(); time.Since(f.startTime) < gracePeriod; previous = time.Now() {
			if f.acceptOutbound().close(); time.Since(previous) >= time.Second {
				f.t.Fatalf("a retry took %v", time.Since(previous))
			}
		}
		f.expectCalls("flush ipv4")
		dialCount := 0
		for ; time.Since(f.startTime) < time.Hour; dialCount++ {
			<-f.dials <- nil
		}
		if dialCount < 100 || dialCount > 130 {
			f.t.Errorf("a dead neighbor got %d dials in an hour, expected one every 30 s", dialCount)
		}
	})
}

func TestAdoptedStaleDeadlineIsNotExtended(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Adopted.StaleDeadlines[route.IPv4] = f.startTime.Add(7 * time.Second)
		f.startAfterTakeover()
		f.open.GracefulRestart.Forwarding = onlyIPv4
		f.acceptOutbound().completeHandshake()
		f.expectCallsAt(7*time.Second, "sweep ipv4")
	})
}

func TestAdoptedRestartTimeIsExtendedByAReconnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Adopted.StaleDeadlines[route.IPv4], f.options.Adopted.StaleExtensions[route.IPv4] = f.startTime.Add(7*time.Second), time.Minute
		f.startAfterTakeover()
		f.open.GracefulRestart.Forwarding = onlyIPv4
		f.acceptOutbound().completeHandshake("extend ipv4 until 67s")
		f.expectCallsAt(67*time.Second, "sweep ipv4")
	})
}

func TestTakeoverIsOneFlapForANeighborWithoutGracefulRestart(t *testing.T) {
	for name, test := range map[string]struct{ isCheckpointed, returns bool }{
		"it returns": {true, true}, "it stays away": {true, false}, "the checkpoint is empty": {false, true},
	} {
		runNamedFixture(t, name, func(f *fixture) {
			f.options.Adopted = session.Adoption{Up: onlyIPv4, RecoveryDeadline: f.startTime.Add(gracePeriod)}
			f.options.Adopted.Checkpoint.Since = f.startTime.Add(-time.Hour)
			f.options.Adopted.Checkpoint.Negotiated.Families[route.IPv4] = test.isCheckpointed
			f.open.GracefulRestart.Present = false
			f.start()
			expectedSince := f.startTime
			if time.Sleep(time.Second); test.returns {
				f.establish()
				expectedSince = time.Now()
			}
			time.Sleep(time.Hour)
			f.expectStatus("one flap, no restart and a new uptime", func(s session.Status) bool {
				return s.FlapCount == 1 && s.RestartCount == 0 && s.Since.Equal(expectedSince)
			})
		})
	}
}

func TestStopSendsNoCease(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		f.peer.Stop()
		neighbor.expectMessages("EOF")
		f.connectInbound().expectMessages("EOF")
		f.expectCalls("close")
	})
}

func TestGracefulClearKeepsRoutesOfHelperWithoutFBit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.GracefulRestart.Forwarding = route.FamilySet{}
		f.establish()
		f.peer.Clear(session.ClearGraceful)
		f.establish("close", retained)
	})
}
