//go:build interop

package interop

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

func TestBFDSurvivesSwitchoverAndDetectsCut(t *testing.T) {
	t.Parallel()
	for _, family := range route.Families {
		t.Run(family.String(), func(t *testing.T) {
			runWithEach(t, func(t *testing.T, d daemon) {
				c := startChain(t, d, chainSettings{BFDFamily: family.String()})
				before := c.waitForBFD()
				c.checkSwitchover(syscall.SIGKILL)
				after := c.waitForBFD()
				if after.DownCount != 0 || !after.Since.Equal(before.Since) || after.LocalDiscriminator != before.LocalDiscriminator {
					t.Errorf("BFD session changed from %+v to %+v", before, after)
				}
				c.checkLinkCut(family)
			}, bird, frr)
		})
	}
}

// BIRD deletes a BFD session together with its BGP session.
func TestClearingOneFamilyLeavesTheOtherUp(t *testing.T) {
	t.Parallel()
	for _, cleared := range route.Families {
		t.Run(cleared.String(), func(t *testing.T) {
			t.Parallel()
			c := startChain(t, bird, chainSettings{BFDFamily: "both"})
			c.waitForBFD()
			time.Sleep(quietPeriod) // Every BFD session comes up.
			clearedAddress := c.DaemonLink.Remote[cleared]
			_, err := c.router.RunCLI("clear", "bgp", clearedAddress.String(), "hard")
			testbed.RequireNoError(t, err)
			time.Sleep(quietPeriod)
			for _, neighbor := range c.waitUntilConverged() {
				if isCleared := neighbor.Address == clearedAddress; (neighbor.FlapCount > 0) != isCleared {
					t.Errorf("session with %s has %d flaps: %s", neighbor.Address, neighbor.FlapCount, neighbor.LastError)
				}
			}
			var expected prefixesByFamily
			expected[cleared] = c.monitor.prefixes[cleared]
			c.source.checkWithdrawals(expected)
		})
	}
}

// BIRD's BFD has the C bit clear and ends with its BGP process.
func TestBFDFailureWithoutCBitDoesNotAbortRestart(t *testing.T) {
	t.Parallel()
	c := startChain(t, bird, chainSettings{BFDFamily: "ipv4"})
	c.waitForBFD()
	c.checkDaemonRestart()
	if session := c.waitForBFD(); session.DownCount != 1 {
		t.Errorf("BFD failed %d times, expected 1", session.DownCount)
	}
}

// waitForBFD returns the first session that is Up.
func (c *chain) waitForBFD() api.BFDSession {
	c.t.Helper()
	isUp := func(session api.BFDSession) bool {
		return session.State == api.BFDStateUp && session.DetectionTimeMs == 150
	}
	sessions := testbed.WaitForResult(c.router, "BFD is Up at 3 x 50 ms", func(sessions []api.BFDSession) bool {
		return slices.ContainsFunc(sessions, isUp)
	}, "show", "bfd")
	return sessions[slices.IndexFunc(sessions, isUp)]
}

// checkLinkCut drops every packet while the link keeps its carrier, so only BFD
// can detect the failure before the hold time of 90 s.
func (c *chain) checkLinkCut(family route.Family) {
	c.t.Helper()
	cutTime := time.Now()
	c.daemonNamespace.Run("nft", "--file", c.daemonNamespace.WriteFile("cut.nft", fmt.Sprintf(`table inet cut {
		chain input { type filter hook input priority 0; iifname %[1]q drop; }
		chain output { type filter hook output priority 0; oifname %[1]q drop; }
	}`, c.DaemonLink.Name)))
	for _, observer := range []*site{c.source, c.monitor} {
		withdrawals := observer.waitForRouteCount(family, 0).withdrawals
		delay := withdrawals[len(withdrawals)-1].time.Sub(cutTime)
		c.t.Logf("AS %d lost its routes %v after the cut", observer.speakers[family].as, delay)
		if delay > quietPeriod {
			c.t.Errorf("expected the withdrawals within %v", quietPeriod)
		}
	}
	c.daemonNamespace.Run("nft", "delete", "table", "inet", "cut")
	c.waitForBFD()
	c.waitUntilConverged()
}
