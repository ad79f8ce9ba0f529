//go:build interop

package interop

import (
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

func TestUnprotectedNeighborIsRefused(t *testing.T) {
	t.Parallel()
	for name, weaken := range map[string]func(*chainSettings){
		"wrong password": func(s *chainSettings) { s.Password = "another-key" },
		"low TTL":        func(s *chainSettings) { s.TTLSecurity = false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t, bird, chainSettings{Password: "example-key", TTLSecurity: true})
			weakened := c.chainSettings
			weaken(&weakened)
			c.configureDaemon(weakened)
			c.startProcesses()
			c.waitForDaemonSessions("the sessions exist", func(api.Neighbor) bool { return true })
			time.Sleep(quietPeriod)
			c.waitForDaemonSessions("no message has arrived", func(n api.Neighbor) bool { return n.Received.MessageCount == 0 })

			c.killDaemon()
			c.configureDaemon(c.chainSettings)
			c.startDaemon()
			c.waitUntilConverged()
		})
	}
}

func TestClear(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := startChain(t, d, chainSettings{})
		c.clearDaemonSessions("soft", func(before, after api.Neighbor) bool {
			return after.Received.UpdateCount > before.Received.UpdateCount && after.Sent.UpdateCount > before.Sent.UpdateCount
		})
		c.clearDaemonSessions("graceful", func(before, after api.Neighbor) bool { return after.RestartCount == before.RestartCount+1 })
		c.checkHitless()
		c.clearDaemonSessions("hard", func(_, after api.Neighbor) bool { return after.FlapCount == 1 })
		c.waitUntilConverged()
		c.source.checkWithdrawals(c.monitor.prefixes)
	}, bird, frr)
}

// clearDaemonSessions waits until each session is synchronized and satisfies isDone.
func (c *chain) clearDaemonSessions(mode string, isDone func(before, after api.Neighbor) bool) {
	c.t.Helper()
	for _, before := range c.waitUntilConverged() {
		_, err := c.router.RunCLI("clear", "bgp", before.Address.String(), mode)
		testbed.RequireNoError(c.t, err)
		testbed.WaitForResult(c.router, "the "+mode+" clear is complete", func(after api.Neighbor) bool {
			return isSynchronized(after) && isDone(before, after)
		}, "show", "bgp", "neighbor", before.Address.String())
	}
}
