//go:build interop

package interop

import (
	"strings"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/route"
)

func TestHelperRetainsRoutesOfRestartingDaemon(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		startChain(t, d, chainSettings{}).checkDaemonRestart()
	}, bird, frr, gobgp)
}

func (c *chain) checkDaemonRestart() {
	c.t.Helper()
	c.monitor.holdTransfer()
	c.killDaemon()
	c.waitForDaemonSessions("every route of the daemon is stale", func(neighbor api.Neighbor) bool {
		return neighbor.State == api.StateRestarting && neighbor.Families[0].StaleCount >= defaultPrefixCount
	})
	time.Sleep(time.Second)
	c.monitor.releaseTransfer(vanishingCount)
	c.startDaemon(c.daemon.restartFlags...)
	c.checkHitless()
}

// BIRD reconnects, but awaits the monitor's table and so never sends End-of-RIB.
func TestHelperWithdrawsRoutesAtMissedDeadline(t *testing.T) {
	t.Parallel()
	const restartTime, tolerance = 8 * time.Second, 2 * time.Second
	c := startChain(t, bird, chainSettings{DaemonRestartSeconds: int(restartTime.Seconds())})
	c.monitor.holdTransfer()
	deadline := time.Now().Add(restartTime)
	c.killDaemon()
	c.startDaemon(bird.restartFlags...)
	for _, family := range route.Families {
		withdrawals := c.source.waitForRouteCount(family, 0).withdrawals
		first, last := withdrawals[0].time.Sub(deadline), withdrawals[len(withdrawals)-1].time.Sub(deadline)
		t.Logf("%s routes were withdrawn from %v to %v after the deadline", family, first, last)
		if first < 0 || last > tolerance {
			t.Errorf("expected %s withdrawals from 0 to %v after the deadline", family, tolerance)
		}
	}
	c.waitForDaemonSessions("the sessions show why the restart failed", func(neighbor api.Neighbor) bool {
		return neighbor.State == api.StateEstablished && strings.Contains(neighbor.RestartRefusal, "expired before End-of-RIB")
	})
	c.monitor.releaseTransfer(0)
	c.source.waitForRoutes(c.monitor)
}
