//go:build interop

package interop

import (
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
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

func TestBothFamiliesOnOneSession(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := startChain(t, d, chainSettings{SingleSession: true})
		c.checkSwitchover(syscall.SIGKILL)
		c.checkDaemonRestart()
	}, bird, frr)
}

// FRR offers graceful restart, but sends End-of-RIB only to a neighbor that does too.
func TestRecoveryEndsWithoutEndOfRIBIfGracefulRestartIsDisabled(t *testing.T) {
	t.Parallel()
	c := newChain(t, frr, chainSettings{NoGracefulRestart: true})
	c.configureDaemon(c.chainSettings)
	c.startProcesses()
	c.source.waitForRoutes(c.monitor)
	c.router.AllowsUnprotectableSession = true
	recovery := c.router.WaitForTakeover(c.router.SignalActive(syscall.SIGKILL)).Recovery
	if !recovery.EndedAt.Before(recovery.Deadline) {
		t.Errorf("recovery ended at %v, expected before the deadline %v", recovery.EndedAt, recovery.Deadline)
	}
	c.source.checkWithdrawals(c.monitor.vanished)
}

// checkSwitchover delays the source's table, so that the daemon has to retain
// stale routes for long enough to reveal any withdrawal.
func (c *chain) checkSwitchover(signal syscall.Signal) {
	c.t.Helper()
	c.source.holdTransfer()
	c.checkGracefulTakeover(c.router.SignalActive(signal))
}

// checkGracefulTakeover releases the source's held table after epoch has ended.
func (c *chain) checkGracefulTakeover(epoch fabric.Epoch) {
	c.t.Helper()
	time.Sleep(quietPeriod)
	c.monitor.checkWithdrawals(c.source.vanished)
	c.source.releaseTransfer(vanishingCount)
	if recovery := c.router.WaitForTakeover(epoch).Recovery; !recovery.Graceful {
		c.t.Errorf("takeover was not graceful: %s", recovery.Reason)
	}
	c.checkHitless()
}
