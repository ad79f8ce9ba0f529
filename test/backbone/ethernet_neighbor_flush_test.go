//go:build interop

package backbone

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"nsfr/test/testbed"
)

// The operator clears the ARP and Neighbor Discovery cache of the transit's interface. The transit answers every
// request and keeps its BFD sessions, so no other neighbor may get a withdrawal.
func TestNeighborCacheFlushWithdrawsNoRoute(t *testing.T) { checkNeighborCacheFlush(t, "wan") }

// The office has no next hop.
func TestNeighborCacheFlushWithdrawsNoRouteControl(t *testing.T) { checkNeighborCacheFlush(t, "lan") }

func checkNeighborCacheFlush(t *testing.T, device string) {
	const flushCount = 5
	t.Parallel()
	e, customer := connectEdgeNetwork(testbed.NewNamespace(t, "router")), testbed.NewNamespace(t, "customer")
	interfaces, neighbors, remote := addExternalLink(e.router.Namespace, customer, 9, 2, 64510)
	startBIRDSpeaker(customer, 64510, nil, remote)
	e.start(startBIRD, editConfig(t, edgeConfig, "neighbors:\n", interfaces+"neighbors:\n"+neighbors))
	testbed.WaitUntil(t, "the customer has the transit's routes", func() bool {
		return strings.Contains(customer.RunIP("route"), "10.2.0.0/24") && strings.Contains(customer.RunIP("-6 route"), "2001:db8:2::/64")
	})
	e.waitForBFD(2 * len(families))
	e.router.WaitUntilReady()
	withdrawalCount := countBIRDWithdrawals(customer)
	for range flushCount {
		e.router.RunIP("neighbor flush dev " + device)
		time.Sleep(500 * time.Millisecond)
	}
	if count := countBIRDWithdrawals(customer) - withdrawalCount; count != 0 {
		t.Errorf("the customer has received %d withdrawals during %d flushes of %s, expected 0", count, flushCount, device)
	}
}

// countBIRDWithdrawals returns the number of withdrawals that the BGP sessions of the BIRD in n have received.
func countBIRDWithdrawals(n *testbed.Namespace) (totalCount int) {
	output, err := n.RunBIRDCommand(`show protocols all "bgp*"`)
	testbed.RequireNoError(n.T, err)
	for line := range strings.Lines(output) {
		count := 0
		if _, err := fmt.Sscanf(strings.TrimSpace(line), "Import withdraws: %d", &count); err == nil {
			totalCount += count
		}
	}
	return totalCount
}
