//go:build interop

package interop

import (
	"testing"

	"nsfr/test/testbed"
)

// The chain has TUN ports, the standard ports of GRE and BFD, and eight cards in each router.
func TestHandoversOfTUNAndGREPortsLoseNoPing(t *testing.T) {
	west, middle, _ := startRouterChain(t)
	var flows []*testbed.PingFlow
	for _, address := range eastHostAddresses {
		flows = append(flows, west.StartSteadyPingFlow(address))
	}
	for range 3 {
		for router, slots := range map[*testbed.Router][]string{west: {"0", "1"}, middle: {"2", "5"}} {
			for _, slot := range slots {
				router.WaitUntilReady()
				_, err := router.RunCLI("upgrade", "card", slot)
				testbed.RequireNoError(t, err)
			}
		}
	}
	for _, flow := range flows {
		flow.RequireNoLoss()
	}
}
