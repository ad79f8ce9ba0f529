package session_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const retained = "retain ipv4 until 120s"

func (f *fixture) startNeighborRestart() {
	f.t.Helper()
	f.establish().close()
	f.expectCalls("close", retained)
}

func (f *fixture) expectCallsAt(offset time.Duration, expected ...string) {
	f.t.Helper()
	f.sleepUntil(offset - time.Millisecond)
	f.expectCalls()
	f.sleepUntil(offset)
	f.expectCalls(expected...)
}

func (f *fixture) expectRefusal(reason string) {
	f.t.Helper()
	f.expectStatus("refusal "+reason, func(s session.Status) bool { return strings.Contains(s.RestartRefusal, reason) })
}

func TestNeighborRestartIsNoFlap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startNeighborRestart()
		f.expectStatus("Restarting", func(s session.Status) bool { return s.State == session.StateRestarting })
		time.Sleep(time.Minute)
		f.establish().send(update, update, endOfRIB, update, endOfRIB)
		time.Sleep(time.Hour)
		f.expectCalls("import 2", "end-of-rib ipv4", "import 1")
		f.expectStatus("one restart and no flap", func(s session.Status) bool {
			return s.RestartCount == 1 && s.FlapCount == 0 && s.Since.Equal(f.startTime) && s.RestartRefusal == "" &&
				s.Received == session.MessageCounts{MessageCount: 9, UpdateCount: 5}
		})
	})
}

func TestAbsentNeighborExpiresAtTheShorterPeriod(t *testing.T) {
	for restartTime, expected := range map[time.Duration]time.Duration{10 * time.Second: 10 * time.Second, time.Hour: gracePeriod} {
		runFixture(t, func(f *fixture) {
			f.open.GracefulRestart.RestartTime = restartTime
			f.establish().close()
			f.expectCalls("close", fmt.Sprintf("retain ipv4 until %gs", expected.Seconds()))
			f.expectCallsAt(expected, "flush ipv4")
			f.expectRefusal("expired before the neighbor reconnected")
			f.expectStatus("one flap", func(s session.Status) bool { return s.FlapCount == 1 && s.State == session.StateActive })
		})
	}
}

func TestRepeatedRestartsDoNotExtendTheDeadline(t *testing.T) {
	for hasNBit, expected := range map[bool][]string{true: {"close", retained}, false: {"close", "sweep ipv4", retained}} {
		runFixture(t, func(f *fixture) {
			f.open.GracefulRestart.Notification = hasNBit
			f.startNeighborRestart()
			for range 3 {
				time.Sleep(30 * time.Second)
				f.establish().close()
				f.expectCalls(expected...)
			}
			neighbor := f.establish()
			f.expectCallsAt(gracePeriod, "sweep ipv4")
			f.expectRefusal("expired before End-of-RIB")
			neighbor.expectMessages()
		})
	}
}

func TestFamiliesHaveSeparateMarkersAndDeadlines(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Config.Families = bothFamilies
		neighbor := f.establish()
		neighbor.send(endOfRIB, bgp.AppendEndOfRIB(nil, route.IPv6))
		neighbor.close()
		f.expectCalls("end-of-rib ipv4", "end-of-rib ipv6", "close", retained, "retain ipv6 until 120s")
		f.establish().send(endOfRIB)
		f.expectCalls("end-of-rib ipv4")
		f.expectCallsAt(gracePeriod, "sweep ipv6")
	})
}

func TestNewOpenEndsRetention(t *testing.T) {
	for name, edit := range map[string]func(*bgp.GracefulRestart){
		"F bit clear":       func(g *bgp.GracefulRestart) { g.Forwarding[route.IPv4] = false },
		"family absent":     func(g *bgp.GracefulRestart) { g.Families[route.IPv4] = false },
		"capability absent": func(g *bgp.GracefulRestart) { g.Present = false },
	} {
		runNamedFixture(t, name, func(f *fixture) {
			f.startNeighborRestart()
			edit(&f.open.GracefulRestart)
			neighbor := f.connectInbound()
			neighbor.send(f.open.Append(nil))
			f.expectCalls()
			neighbor.send(keepalive)
			f.expectCalls("sweep ipv4", "establish")
			f.expectRefusal("neighbor reconnected without")
		})
	}
}

func TestFamilyThatIsNoLongerNegotiatedIsFlushed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Config.Families = bothFamilies
		f.establish()
		f.open.Families = onlyIPv4
		f.establish("close", retained, "retain ipv6 until 120s", "flush ipv6")
	})
}

func TestPreviousOpenPreventsRetention(t *testing.T) {
	for reason, edit := range map[string]func(*fixture){
		"does not list the family":     func(f *fixture) { f.open.GracefulRestart.Families = route.FamilySet{} },
		"Restart Time is 0":            func(f *fixture) { f.open.GracefulRestart.RestartTime = 0 },
		"lacks the graceful restart":   func(f *fixture) { f.open.GracefulRestart.Present = false },
		"graceful_restart is disabled": func(f *fixture) { f.options.Config.GracefulRestart = false },
	} {
		runNamedFixture(t, reason, func(f *fixture) {
			edit(f)
			f.establish().close()
			f.expectCalls("close", "flush ipv4")
			f.expectRefusal(reason)
		})
	}
}

func TestResetsWithAndWithoutNBit(t *testing.T) {
	cease, holdExpiry := bgp.NewNotification(bgp.AdministrativeReset), bgp.NewNotification(bgp.HoldTimerExpired)
	type outcome struct{ message, call string }
	const flushed = "flush ipv4"
	for name, test := range map[string]struct {
		cause           func(*fixture, *remote)
		withN, withoutN outcome
	}{
		"received Cease":       {func(_ *fixture, r *remote) { r.send(cease.Append(nil)) }, outcome{"EOF", retained}, outcome{"EOF", flushed}},
		"received Hard Reset":  {func(_ *fixture, r *remote) { r.send(cease.WrapInHardReset().Append(nil)) }, outcome{"EOF", flushed}, outcome{"EOF", flushed}},
		"received hold expiry": {func(_ *fixture, r *remote) { r.send(holdExpiry.Append(nil)) }, outcome{"EOF", retained}, outcome{"EOF", flushed}},
		"bad marker":           {func(_ *fixture, r *remote) { r.send(make([]byte, 19)) }, outcome{"1/1", retained}, outcome{"1/1", flushed}},
		"second OPEN":          {func(f *fixture, r *remote) { r.send(f.open.Append(nil)) }, outcome{"5/3", retained}, outcome{"5/3", flushed}},
		"graceful clear":       {func(f *fixture, _ *remote) { f.peer.Clear(session.ClearGraceful) }, outcome{"6/4", retained}, outcome{"EOF", retained}},
		"hard clear":           {func(f *fixture, _ *remote) { f.peer.Clear(session.ClearHard) }, outcome{"6/9", flushed}, outcome{"6/4", flushed}},
		"deletion":             {func(f *fixture, _ *remote) { f.peer.Shutdown(bgp.PeerDeconfigured) }, outcome{"6/9", flushed}, outcome{"6/3", flushed}},
		"new password":         {func(f *fixture, _ *remote) { f.peer.Reconfigure(f.options.Config, "password changed") }, outcome{"6/9", flushed}, outcome{"6/6", flushed}},
		"BFD with C bit":       {func(f *fixture, _ *remote) { f.peer.SetLink(session.LinkBFDDown) }, outcome{"6/9", flushed}, outcome{"6/10", flushed}},
		"BFD without C bit":    {func(f *fixture, _ *remote) { f.peer.SetLink(session.LinkBFDDownDependent) }, outcome{"6/9", flushed}, outcome{"6/10", flushed}},
	} {
		for hasNBit, expected := range map[bool]outcome{true: test.withN, false: test.withoutN} {
			runNamedFixture(t, fmt.Sprintf("%s, N bit %t", name, hasNBit), func(f *fixture) {
				f.open.GracefulRestart.Notification = hasNBit
				neighbor := f.establish()
				test.cause(f, neighbor)
				neighbor.expectMessages(expected.message)
				f.expectCalls("close", expected.call)
				f.expectStatus("a reason", func(s session.Status) bool { return s.LastError != "" })
			})
		}
	}
}

func TestNotificationFlushesWithoutLocalNBit(t *testing.T) {
	for _, neighborHasNBit := range []bool{true, false} {
		runFixture(t, func(f *fixture) {
			f.options.Config.GracefulRestart, f.open.GracefulRestart.Notification = false, neighborHasNBit
			neighbor := f.establish()
			if neighbor.open.GracefulRestart.Notification {
				f.t.Error("OPEN has the N bit although graceful_restart is disabled")
			}
			neighbor.send(bgp.NewNotification(bgp.AdministrativeReset).Append(nil))
			f.expectCalls("close", "flush ipv4")
		})
	}
}

func TestRefreshMarkersBeforeEndOfRIBSweepNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startNeighborRestart()
		f.establish().send(bgp.RouteRefresh{Subtype: bgp.RefreshBegin}.Append(nil), bgp.RouteRefresh{Subtype: bgp.RefreshEnd}.Append(nil))
		f.expectCalls("refresh ipv4", "refresh ipv4")
		f.expectCallsAt(gracePeriod, "sweep ipv4")
	})
}

func TestEventsThatAbortARestart(t *testing.T) {
	for reason, abort := range map[string]func(*session.Peer){
		"BFD is down":   func(peer *session.Peer) { peer.SetLink(session.LinkBFDDown) },
		"port is down":  func(peer *session.Peer) { peer.SetLink(session.LinkDown) },
		"hard clear":    func(peer *session.Peer) { peer.Clear(session.ClearHard) },
		"de-configured": func(peer *session.Peer) { peer.Shutdown(bgp.PeerDeconfigured) },
	} {
		runNamedFixture(t, reason, func(f *fixture) {
			f.startNeighborRestart()
			abort(f.peer)
			f.expectCalls("flush ipv4")
			f.expectRefusal(reason)
		})
	}
}

func TestRestartTimeBoundsOnlyTheReconnection(t *testing.T) {
	for _, returns := range []bool{true, false} {
		runFixture(t, func(f *fixture) {
			f.open.GracefulRestart.RestartTime = 5 * time.Second
			f.establish().close()
			f.expectCalls("close", "retain ipv4 until 5s")
			f.sleepUntil(time.Second)
			neighbor := f.establish("extend ipv4 until 120s")
			f.sleepUntil(time.Minute)
			neighbor.close()
			f.expectCalls("close", "retain ipv4 until 65s")
			if !returns {
				f.expectCallsAt(65*time.Second, "flush ipv4")
				return
			}
			f.establish("extend ipv4 until 120s")
			f.expectCallsAt(gracePeriod, "sweep ipv4")
		})
	}
}
