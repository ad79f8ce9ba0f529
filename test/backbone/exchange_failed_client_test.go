//go:build interop

package backbone

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"nsfr/test/testbed"
)

// A client of the route server has stopped answering, so its routes use the transit. A handover of the card must not bring them back.
func TestHandoverKeepsFailedClientUnused(t *testing.T) {
	checkFailedClientStaysUnused(t, "upgrade", "card", "2")
}

// Card 0 is not that of the exchange.
func TestHandoverKeepsFailedClientUnusedControl(t *testing.T) {
	checkFailedClientStaysUnused(t, "upgrade", "card", "0")
}

func checkFailedClientStaysUnused(t *testing.T, command ...string) {
	const roundCount, otherHostCount = 5, 2000
	t.Parallel()
	e, member := connectEdgeNetwork(testbed.NewNamespace(t, "router")), testbed.NewNamespace(t, "member")
	startExchange(e.router.Namespace, member, startBIRDSpeaker, []string{"10.2.0.0/24", "2001:db8:2::/64"})
	config := editConfig(t, edgeConfig, "neighbors:\n", exchangeInterface+"neighbors:\n"+routeServerNeighbors)
	e.router = testbed.StartRouter(e.router.Namespace, config+preferringPolicy)
	startBIRD(e.neighbor, 2)
	for index, f := range families {
		waitForEntry(e.router, f.server, "exchange/"+getExchangeAddresses(memberHost)[index], "transit/"+f.neighbor)
	}
	var batch strings.Builder // The kernel has as many entries on an exchange with 1,000 dual-stack members.
	for index := range otherHostCount {
		fmt.Fprintf(&batch, "neighbor add 2001:db8:e::1:%x dev ix1 lladdr 02:00:00:00:00:01\n", index)
	}
	e.router.RunIP("-batch " + e.router.WriteFile("neighbors.batch", batch.String()))
	member.RunIP(fmt.Sprint("link set ix", memberHost, " down"))
	for _, address := range getExchangeAddresses(memberHost) {
		e.router.RunIP("neighbor delete " + address + " dev ix1")
	}
	for _, f := range families {
		waitForEntry(e.router, f.server, "transit/"+f.neighbor, "")
	}
	for round := range roundCount {
		e.router.WaitUntilReady()
		changeCount := countFIBChanges(e.router)
		_, err := e.router.RunCLI(command...)
		testbed.RequireNoError(t, err)
		time.Sleep(500 * time.Millisecond)
		if count := countFIBChanges(e.router) - changeCount; count != 0 {
			t.Fatalf("handover %d has changed %d FIB entries, expected 0", round+1, count)
		}
	}
}
