package session_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var closedBeforeFailure = session.Inspection{WasClosedAtBFDFailure: true, MayRestart: true}

// answerInspections makes the card answer with result after each of delays in turn, and then at once.
func (f *fixture) answerInspections(result session.Inspection, delays ...time.Duration) {
	queue := make(chan time.Duration, len(delays))
	for _, delay := range delays {
		queue <- delay
	}
	close(queue)
	f.options.Inspect = func(ctx context.Context, _ net.Conn) session.Inspection {
		select {
		case <-time.After(<-queue):
		case <-ctx.Done():
		}
		return result
	}
}

// helperCapabilities are those of neighbors that retain routes, but whose own restart deletes theirs.
var helperCapabilities = map[string]bgp.GracefulRestart{
	"no F bit":            {Present: true, Notification: true, RestartTime: gracePeriod, Families: bothFamilies},
	"no family, no N bit": {Present: true},
	"R bit of its start":  {Present: true, Restarted: true, RestartTime: gracePeriod},
}

func TestRepeatedGracefulClearKeepsTheRoutesOfAnyHelper(t *testing.T) {
	for name, capability := range helperCapabilities {
		runNamedFixture(t, name, func(f *fixture) {
			f.open.GracefulRestart = capability
			neighbor := f.establish()
			for range 2 {
				f.peer.Clear(session.ClearGraceful)
				time.Sleep(10 * time.Second)
				neighbor = f.establish("close", retained)
			}
			neighbor.send(endOfRIB)
			f.expectCalls("end-of-rib ipv4")
		})
	}
}

func TestRestartOfTheNeighborDuringAGracefulClearNeedsTheFBit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.GracefulRestart = helperCapabilities["R bit of its start"]
		f.establish()
		time.Sleep(gracePeriod)
		f.peer.Clear(session.ClearGraceful)
		f.establish("close", "retain ipv4 until 240s", "sweep ipv4")
	})
}

func TestGracefulClearIsRefusedOnlyIfTheNeighborWouldDeleteRoutes(t *testing.T) {
	for _, test := range []struct{ hasCapability, hasNBit, isEndOfRIBSent, isRefused bool }{
		{false, false, true, true}, {true, false, false, true}, {true, false, true, false}, {true, true, false, false},
	} {
		var status session.Status
		status.RestartCount, status.Families[route.IPv4] = 1, session.FamilyStatus{Up: true, EndOfRIBSent: test.isEndOfRIBSent}
		status.Negotiated = session.Negotiated{GracefulRestart: test.hasCapability, GracefulNotification: test.hasNBit}
		if err := status.CheckGracefulClear(); (err != nil) != test.isRefused {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestResetByTheCardIsNoRestartOfTheNeighbor(t *testing.T) {
	for name, capability := range helperCapabilities {
		for _, result := range []session.Inspection{{IsResetLocally: true}, {IsOpen: true}} {
			runNamedFixture(t, name, func(f *fixture) {
				f.open.GracefulRestart = capability
				f.answerInspections(result)
				f.startNeighborRestart()
				f.establish().send(endOfRIB)
				f.expectCalls("end-of-rib ipv4")
			})
		}
	}
}

func TestNewConnectionDoesNotOvertakeAResetByTheCard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.GracefulRestart = helperCapabilities["no F bit"]
		f.answerInspections(session.Inspection{IsResetLocally: true})
		f.establish()
		f.establish("close", retained)
	})
}

func TestIdleTransferEndsALocalRestartWithoutTheCapability(t *testing.T) {
	for name, test := range map[string]struct {
		change    session.RouteCounts
		sweepTime time.Duration
	}{
		"a stale route returns": {session.RouteCounts{Stale: -1}, 10 * time.Second},
		"the table grows":       {session.RouteCounts{Received: 100}, 10 * time.Second},
		// The time of the import does not count.
		"churn": {session.RouteCounts{Received: 1}, 7750 * time.Millisecond},
	} {
		runNamedFixture(t, name, func(f *fixture) {
			var counts atomic.Pointer[session.RouteCounts]
			counts.Store(&session.RouteCounts{Received: 50, Stale: 50})
			f.options.CountRoutes = func() session.RouteCounts { return *counts.Load() }
			f.open.GracefulRestart = bgp.GracefulRestart{}
			f.answerInspections(session.Inspection{IsResetLocally: true})
			f.onImport = func([]byte) error {
				time.Sleep(4800 * time.Millisecond)
				counts.Store(&session.RouteCounts{Received: 50 + test.change.Received, Stale: 50 + test.change.Stale})
				return nil
			}
			f.startNeighborRestart()
			neighbor := f.establish()
			time.Sleep(2100 * time.Millisecond)
			neighbor.send(update)
			f.expectCallsAt(test.sweepTime, "sweep ipv4")
		})
	}
}

func TestHoldTimerWaitsForAStalledCard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.HoldTime = 3 * time.Second
		f.answerInspections(session.Inspection{IsOpen: true}, time.Second)
		neighbor := f.establish()
		time.Sleep(4 * time.Second)
		neighbor.send(keepalive)
		f.expectCalls()
	})
}

func TestBFDFailureDoesNotOvertakeTheClose(t *testing.T) {
	for _, closeDelay := range []time.Duration{0, 10 * time.Second} {
		runFixture(t, func(f *fixture) {
			f.answerInspections(closedBeforeFailure, time.Second)
			neighbor := f.establish()
			f.peer.SetLink(session.LinkBFDDownDependent)
			time.Sleep(closeDelay)
			f.expectCalls()
			neighbor.close()
			time.Sleep(time.Minute)
			f.expectStatus("Restarting", func(s session.Status) bool { return s.State == session.StateRestarting })
		})
	}
}

func TestBFDFailureBeforeTheCloseEndsTheSession(t *testing.T) {
	for name, overtake := range map[string]func(*remote){
		"the neighbor closes": (*remote).close,
		"BFD is Up again":     func(r *remote) { r.fixture.peer.SetLink(session.LinkUp) },
	} {
		runNamedFixture(t, name, func(f *fixture) {
			f.answerInspections(session.Inspection{MayRestart: true}, time.Second)
			neighbor := f.establish()
			f.peer.SetLink(session.LinkBFDDownDependent)
			f.expectCalls()
			overtake(neighbor)
			f.expectCallsAt(time.Second, "close", "flush ipv4")
		})
	}
}

func TestSuccessorAppliesOnlyTheBFDFailureOfAnOpenConnection(t *testing.T) {
	for result, expected := range map[session.Inspection][]string{
		closedBeforeFailure: nil, {MayRestart: true}: {"flush ipv4"}, {WasClosedAtBFDFailure: true}: {"flush ipv4"},
	} {
		runFixture(t, func(f *fixture) {
			f.answerInspections(result)
			f.options.Link, f.options.Adopted = session.LinkBFDDownDependent, session.Adoption{Up: onlyIPv4}
			f.start()
			time.Sleep(time.Second)
			f.expectCalls(expected...)
		})
	}
}

func TestSuccessorAppliesAnEndThatNoProcessorHasRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInspections(session.Inspection{HasNeighborEndedSession: true})
		f.options.Adopted.Up = onlyIPv4
		f.start()
		f.expectCalls("flush ipv4")
	})
}

func TestSendHoldTimerIsNoCloseByTheNeighbor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInspections(session.Inspection{HasTimedOut: true})
		f.startNeighborRestart()
		f.expectStatus("the reason", func(s session.Status) bool { return s.LastError == "send hold timer expired" })
	})
}

func TestLocalRestartOutlastsBFDUntilTheCardTakesThePortDown(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInspections(closedBeforeFailure)
		f.options.Link, f.options.Adopted = session.LinkBFDDownDependent, session.Adoption{Up: onlyIPv4}
		f.start()
		time.AfterFunc(time.Minute, func() { f.peer.SetLink(session.LinkBFDDown) })
		f.expectCallsAt(time.Minute, "flush ipv4")
	})
}
