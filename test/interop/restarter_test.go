//go:build interop

package interop

import (
	"syscall"
	"testing"
	"time"
)

func TestSwitchoverAfterSIGKILL(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		startChain(t, d, chainSettings{}).checkSwitchover(syscall.SIGKILL)
	}, bird, frr, gobgp, openbgpd)
}

func TestSwitchoverAfterSIGSTOPWithProtectedSessions(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		startChain(t, d, chainSettings{Password: "example-key", TTLSecurity: true}).checkSwitchover(syscall.SIGSTOP)
	}, bird, frr, gobgp, openbgpd)
}

// checkSwitchover delays the source's table, so that the daemon has to retain
// stale routes for long enough to reveal any withdrawal.
func (c *chain) checkSwitchover(signal syscall.Signal) {
	c.t.Helper()
	c.source.holdTransfer()
	epoch := c.router.signalActive(signal)
	time.Sleep(quietPeriod)
	c.monitor.checkWithdrawals(c.source.vanished)
	c.source.releaseTransfer(vanishingCount)
	if recovery := c.router.waitForTakeover(epoch).Recovery; !recovery.Graceful {
		c.t.Errorf("takeover was not graceful: %s", recovery.Reason)
	}
	c.checkHitless()
}
