//go:build interop

package backbone

import (
	"flag"
	"fmt"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

var repairPrefixCount = flag.Int("repair-prefixes", 10_000, "number of BGP prefixes behind the link that TestRepairRewritesNoBGPEntry cuts")

// TestRepairRewritesNoBGPEntry also logs the lost pings, of which a flow sends one every 5 ms.
func TestRepairRewritesNoBGPEntry(t *testing.T) {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addLink(1, 3, 25)
	a.addLink(2, 3, 11)
	a.addSession(2, 1, true)
	a.addSession(2, 3, true)
	a.neighbors[3] += "  - {address: 10.3.0.10, as: 64501, import: accept}\n"
	var routes strings.Builder
	for index := range *repairPrefixCount {
		fmt.Fprintf(&routes, "route %s/24 blackhole;\n", netip.AddrFrom4([4]byte{20 + byte(index>>16), byte(index >> 8), byte(index)}))
	}
	a.hosts[3].AddAddresses("lo", "20.0.0.1/32")
	a.hosts[3].StartBIRD(fmt.Sprintf(`router id 10.3.0.10;
protocol device {}
protocol static { ipv4; %s }
protocol bgp { local as 64501; neighbor 10.3.0.1 as 64500; connect delay time 1; ipv4 { import none; export all; }; }
`, &routes))
	a.start(1, 2, 3)
	testbed.WaitForResult(a.routers[1], "router 1 has the table", func(cards []api.CardStatus) bool {
		return cards[0].IPv4PrefixCount > *repairPrefixCount+9
	}, "show", "cards")
	a.hosts[1].WaitForPing("20.0.0.1")
	countChanges := func() (count uint64) {
		for _, router := range a.routers {
			count += testbed.QueryRouter[[]api.CardStatus](router, "show", "cards")[0].FIBChangeCount
		}
		return count
	}
	flow, changeCount, lostCount := a.hosts[1].StartPingFlow("20.0.0.1"), countChanges(), 0
	reportLoss := func(event string) {
		total, _ := flow.CountFaults()
		t.Logf("%d prefixes, %s: %d pings lost", *repairPrefixCount, event, total-lostCount)
		lostCount = total
	}
	a.namespaces[2].RunIP("link set link2 down")
	a.waitForPaths(2, "20.0.0.1", "link4")
	reportLoss("cut with alternates at both ends")
	a.namespaces[2].RunIP("link set link2 up")
	a.waitForPaths(2, "20.0.0.1", "link2/link4")
	reportLoss("repair")
	a.namespaces[1].RunIP("link set link1 down")
	a.waitForPaths(1, "20.0.0.1", "link3")
	reportLoss("cut without an alternate for the replies")
	a.namespaces[1].RunIP("link set link1 up")
	a.waitForPaths(1, "20.0.0.1", "link1/link3")
	reportLoss("repair")
	status := a.routers[2].WaitForTakeover(a.routers[2].SignalActive(syscall.SIGKILL))
	reportLoss(fmt.Sprint("takeover in ", status.Recovery.EndedAt.Sub(status.Recovery.StartedAt)))
	if count := countChanges() - changeCount; count > 200 {
		t.Errorf("%d FIB entries changed, expected only those of the links' subnets", count)
	}
}
