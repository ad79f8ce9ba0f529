//go:build interop

package backbone

import (
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// Both routers peer with one member of an exchange, and router 2 keeps the member's next hop. A drain of
// router 1's interface must move the traffic to router 2, so that the link can be unplugged.
func TestDrainOfSharedExchangeMovesTraffic(t *testing.T) { checkDrainOfSharedExchange(t, false) }

func TestDrainOfSharedExchangeMovesTrafficControl(t *testing.T) { checkDrainOfSharedExchange(t, true) }

func checkDrainOfSharedExchange(t *testing.T, isNextHopSelf bool) {
	a := startSharedExchange(t, isNextHopSelf, 1, 2)
	router := a.routers[1]
	a.hosts[1].StartSteadyPingFlow(sharedExchangeDestination)
	if _, err := router.RunCLI("drain", "port", "exchange", "--wait", "--wait-timeout", "6s"); err != nil {
		entry := testbed.QueryRouter[api.FIBEntry](router, "show", "fib", sharedExchangeDestination)
		t.Errorf("%s uses the port %s after the drain: %v", sharedExchangeDestination, entry.Port, err)
	}
}
