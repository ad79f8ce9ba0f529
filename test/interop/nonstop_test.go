//go:build interop

package interop

import (
	"regexp"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

const (
	switchoverCount = 20
	// nonstopHoldTime is short enough to expire several times during the switchovers.
	nonstopHoldTime = 9 * time.Second
	// connectionEventFilter matches every sign of a connection that starts or ends.
	connectionEventFilter = "tcp.flags.syn == 1 || tcp.flags.fin == 1 || tcp.flags.reset == 1 || bgp.type == 1 || bgp.type == 3"
)

func TestDaemonWithoutGracefulRestartKeepsItsConnections(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		checkNonstopRouting(t, d, chainSettings{}, killActive)
	}, bird, frr, gobgp, openbgpd)
}

func TestConnectionsWithTCPMD5AndTTLSecurityContinue(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		checkNonstopRouting(t, d, chainSettings{Password: "example-key", TTLSecurity: true}, killActive)
	}, bird, frr, gobgp, openbgpd)
}

func TestReflectedRoutesAndBFDContinue(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := checkNonstopRouting(t, d, chainSettings{Internal: true, BFDFamily: "both"}, killActive)
		if session := c.waitForBFD(); session.DownCount != 0 {
			t.Errorf("BFD failed %d times", session.DownCount)
		}
	}, bird, frr)
}

func TestConnectionsContinueThroughPausesAndPlannedSwitchovers(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		checkNonstopRouting(t, d, chainSettings{}, func(r *testbed.Router, active api.Redundancy) {
			if active.Epoch.Counter%2 == 0 {
				_, err := r.RunCLI("switchover")
				testbed.RequireNoError(t, err)
				return
			}
			r.SignalProcessor(active.Slot, syscall.SIGSTOP)
			r.WaitForTakeover(active.Epoch)
			r.SignalProcessor(active.Slot, syscall.SIGCONT)
		})
	}, bird, frr, gobgp, openbgpd)
}

func TestLossOfBothProcessorsFallsBackToGracefulRestart(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := startChain(t, d, chainSettings{NonstopRouting: true})
		active := waitUntilProtected(c.router)
		c.source.holdTransfer()
		killBothProcessors(c.router, active)
		c.checkGracefulTakeover(active.Epoch)
	}, bird, frr, gobgp, openbgpd)
}

// OpenBGPD sends two OPENs if it learns of the old connection's reset and of the new connection together.
func TestRepeatedOpenOfOpenBGPDDoesNotEndTheGracefulRestart(t *testing.T) {
	t.Parallel()
	c := startChain(t, openbgpd, chainSettings{NonstopRouting: true})
	active := waitUntilProtected(c.router)
	c.source.holdTransfer()
	c.daemonNamespace.SignalProcesses(syscall.SIGSTOP)
	killBothProcessors(c.router, active)
	hasPendingConnection := regexp.MustCompile(`(?m)^LISTEN +[1-9]`)
	testbed.WaitUntil(t, "the new connections wait to be accepted", func() bool {
		listeners := c.daemonNamespace.Run("ss", "--listening", "--tcp")
		return len(hasPendingConnection.FindAllString(listeners, -1)) == len(c.ListDaemonSessions())
	})
	c.daemonNamespace.SignalProcesses(syscall.SIGCONT)
	c.checkGracefulTakeover(active.Epoch)
}

func killBothProcessors(r *testbed.Router, active api.Redundancy) {
	r.SignalProcessor(1-active.Slot, syscall.SIGSTOP)
	r.SignalProcessor(active.Slot, syscall.SIGKILL)
	r.SignalProcessor(1-active.Slot, syscall.SIGKILL)
}

func killActive(r *testbed.Router, active api.Redundancy) {
	r.SignalProcessor(active.Slot, syscall.SIGKILL)
}

// checkNonstopRouting makes endEpoch cause one switchover after another, each time with
// withdrawals in flight in both directions, on an IPv4 and an IPv6 session.
func checkNonstopRouting(t *testing.T, d daemon, settings chainSettings, endEpoch func(*testbed.Router, api.Redundancy)) *chain {
	settings.NonstopRouting, settings.DaemonLacksGracefulRestart, settings.HoldTime = true, true, nonstopHoldTime
	c := newChain(t, d, settings)
	capture := startCapture(c.router.Namespace, "any", "tcp port 179")
	c.configureDaemon(c.chainSettings)
	c.startProcesses()
	c.waitForAllRoutes()
	time.Sleep(quietPeriod) // The losers of connection collisions close.
	waitUntilProtected(c.router)
	daemonOpen := "bgp.open.identifier == " + c.DaemonLink.Remote[route.IPv4].String()
	capture.waitForFrame(daemonOpen)
	if frames := capture.findFrames(daemonOpen + " && bgp.cap.type == 64"); frames != "" {
		t.Fatalf("%s offers graceful restart:\n%s", d.name, frames)
	}

	sinceFirstSwitchover := formatTimeFilter(time.Now())
	for range switchoverCount {
		active := waitUntilProtected(c.router)
		c.source.withdrawRoutes(vanishingCount)
		c.monitor.withdrawRoutes(vanishingCount)
		endEpoch(c.router, active)
		c.router.WaitForTakeover(active.Epoch)
		c.waitForAllRoutes()
	}
	sinceLastSwitchover := formatTimeFilter(time.Now())
	time.Sleep(nonstopHoldTime + time.Second)

	c.monitor.checkWithdrawals(c.source.vanished)
	c.source.checkWithdrawals(c.monitor.vanished)
	capture.waitForFrame(sinceLastSwitchover + " && bgp.type == 4")
	if frames := capture.findFrames(sinceFirstSwitchover + " && (" + connectionEventFilter + ")"); frames != "" {
		t.Errorf("connections started or ended:\n%s", frames)
	}
	history := waitUntilProtected(c.router).Switchovers
	for _, switchover := range history[max(0, len(history)-switchoverCount):] {
		if sessionCount := len(c.ListDaemonSessions()) + len(c.source.speakers); len(switchover.ContinuedSessions) != sessionCount {
			t.Errorf("switchover = %+v, expected %d continued sessions", switchover, sessionCount)
		}
	}
	return c
}

func waitUntilProtected(r *testbed.Router) api.Redundancy {
	r.T.Helper()
	return testbed.WaitForResult(r, "every session is protected", func(status api.Redundancy) bool {
		return status.NonstopRoutingReady && status.Ready && testbed.IsRecovered(status)
	}, "show", "redundancy")
}

// withdrawRoutes withdraws count routes of each family on the current connections.
func (s *site) withdrawRoutes(count int) {
	s.T.Helper()
	for family, speaker := range s.speakers {
		withdrawn := s.removePrefixes(family, count)
		speaker.setFeed(speaker.encodeFeed(s.prefixes[family]))
		select {
		case speaker.updates <- bgp.AppendWithdrawals(nil, withdrawn, bgp.MaxMessageLength):
		case <-time.After(testbed.HangTimeout):
			s.T.Fatalf("AS %d has no %s session", speaker.as, speaker.family)
		}
	}
}
