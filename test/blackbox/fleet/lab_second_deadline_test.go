//go:build blackbox

package fleet

import "testing"

const shortGracePeriodTopology = `
  grace_period: 6s
  workload: {ipv4_prefixes: 2000}
  routers: [{name: a, card_count: 3, neighbors: [{name: p, count: 4}]}]
`

// The routes that a slow neighbor has resent before a takeover are stale only from
// that takeover on, so their withdrawal is not late for the deadline of the neighbor's own restart.
func TestLabTakeoverInSlowResend(t *testing.T) { runSlowResend(t, "{fault: kill, target: a/active}") }

func TestLabTakeoverInSlowResendControl(t *testing.T) { runSlowResend(t, "{sleep: 1ms}") }

func runSlowResend(t *testing.T, step string) {
	requireScenarioPass(t, shortGracePeriodTopology,
		"{fault: behavior, target: a/p-0, behavior: {routes_per_second: 200}}",
		"{fault: reset-neighbor, target: a/p-0, value: graceful}", "{sleep: 4s}", step, "{sleep: 7s}",
		"{fault: heal, target: a}", "{wait: recovered}")
}

// A session that opened without graceful restart has no End-of-RIB to wait for, also after that behavior has healed.
func TestLabHealedNeighborWithoutGracefulRestart(t *testing.T) {
	runReconnection(t, "{no_graceful_restart: true}")
}

func TestLabHealedNeighborWithoutGracefulRestartControl(t *testing.T) {
	runReconnection(t, "{always_restart_bit: true}")
}

func runReconnection(t *testing.T, behavior string) {
	requireScenarioPass(t, shortGracePeriodTopology,
		"{fault: behavior, target: a/p-0, behavior: "+behavior+"}",
		"{fault: reset-neighbor, target: a/p-0, value: hard}", "{sleep: 3s}",
		"{fault: heal, target: a}", "{wait: recovered, timeout: 8s}")
}
