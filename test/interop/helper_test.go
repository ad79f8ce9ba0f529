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
// Its Restart Time bounds only the reconnection, and the grace period the rest.
func TestHelperWithdrawsRoutesAtMissedDeadline(t *testing.T) {
	t.Parallel()
	const gracePeriod = 8 * time.Second
	c := startChain(t, bird, chainSettings{DaemonRestartSeconds: 4, GracePeriod: gracePeriod})
	c.monitor.holdTransfer()
	deadline := time.Now().Add(gracePeriod)
	c.killDaemon()
	c.startDaemon(bird.restartFlags...)
	c.checkWithdrawalTimes(deadline)
	c.waitForDaemonSessions("the sessions show why the restart failed", func(neighbor api.Neighbor) bool {
		return neighbor.State == api.StateEstablished && strings.Contains(neighbor.RestartRefusal, "expired before End-of-RIB")
	})
	c.monitor.releaseTransfer(0)
	c.source.waitForRoutes(c.monitor)
}

func TestHelperWithdrawsRoutesAtTheRestartTimeWithoutAReconnection(t *testing.T) {
	t.Parallel()
	const restartTime = 8 * time.Second
	c := startChain(t, bird, chainSettings{DaemonRestartSeconds: int(restartTime.Seconds())})
	deadline := time.Now().Add(restartTime)
	c.killDaemon()
	c.checkWithdrawalTimes(deadline)
}

// checkWithdrawalTimes waits until the source has lost all routes.
func (c *chain) checkWithdrawalTimes(deadline time.Time) {
	c.t.Helper()
	const tolerance = 2 * time.Second
	for _, family := range route.Families {
		withdrawals := c.source.waitForRouteCount(family, 0).withdrawals
		first, last := withdrawals[0].time.Sub(deadline), withdrawals[len(withdrawals)-1].time.Sub(deadline)
		c.t.Logf("%s routes were withdrawn from %v to %v after the deadline", family, first, last)
		if first < 0 || last > tolerance {
			c.t.Errorf("expected %s withdrawals from 0 to %v after the deadline", family, tolerance)
		}
	}
}
