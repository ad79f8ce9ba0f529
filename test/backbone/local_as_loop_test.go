//go:build interop

package backbone

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"nsfr/test/testbed"
)

// A route goes from its origin through the router to a transit, from there to a customer, and returns with a higher
// local preference. Toward the transit the router has local_as, which is then its only AS number in that path.
// The router must reject the path as a loop. If it selects it, the transit withdraws the route, and the cycle repeats.
func TestPathWithLocalASOfAnotherSessionIsALoop(t *testing.T) { runLocalASCycle(t, 64499) }

func TestPathWithLocalASOfAnotherSessionIsALoopControl(t *testing.T) { runLocalASCycle(t, 64500) }

func runLocalASCycle(t *testing.T, localAS int) {
	t.Parallel()
	bridge, local := testbed.NewSwitch(t), testbed.NewNamespace(t, "router")
	local.AttachToSwitch("lan", bridge)
	startNeighbor := func(host int, protocols string) *testbed.Namespace {
		n, device := testbed.NewNamespace(t, "neighbor"), fmt.Sprint("lan", host)
		n.AttachToSwitch(device, bridge)
		n.AddAddresses(device, fmt.Sprintf("192.0.2.%d/24", host))
		n.StartBIRD(fmt.Sprintf(`router id 192.0.2.%d;
protocol device {}
template bgp peer { local as %d; connect delay time 1; ipv4 { import all; export all; next hop self; }; }
`, host, 64500+host) + protocols)
		return n
	}
	router := testbed.StartRouter(local, `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 1}
interfaces:
  - {name: lan, device: lan, ipv4: 192.0.2.1/24, bfd: {disabled: true}}
policies:
  from-customer: [{set: {local_preference: 200}, action: accept}]
neighbors:
  - {address: 192.0.2.2, as: 64502, import: accept, export: reject}
  - {address: 192.0.2.3, as: 64503, import: accept, export: accept`+chooseText(localAS != 64500, fmt.Sprint(", local_as: ", localAS))+`}
  - {address: 192.0.2.4, as: 64504, import: from-customer, export: reject}
`)
	startNeighbor(2, `protocol static { ipv4; route 10.2.0.0/24 blackhole; }
protocol bgp from peer { neighbor 192.0.2.1 as 64500; }
`)
	transit := startNeighbor(3, fmt.Sprintf(`protocol bgp nsfr from peer { neighbor 192.0.2.1 as %d; }
protocol bgp from peer { neighbor 192.0.2.4 as 64504; }
`, localAS))
	customer := startNeighbor(4, `protocol bgp from peer { neighbor 192.0.2.1 as 64500; }
protocol bgp from peer { neighbor 192.0.2.3 as 64503; }
`)
	countUpdates := func() (count int) {
		output, _ := transit.RunBIRDCommand("show protocols all nsfr") // It fails until BIRD listens.
		if _, counters, isFound := strings.Cut(output, "Import updates:"); isFound {
			count, _ = strconv.Atoi(strings.Fields(counters)[0])
		}
		return count
	}
	testbed.WaitUntil(t, "the cycle of sessions is complete, and the transit has had the route", func() bool {
		protocols, _ := customer.RunBIRDCommand("show protocols")
		return strings.Count(protocols, "Established") == 2 && countUpdates() > 0
	})
	const observationTime = 3 * time.Second
	logCommandsOnFailure(router, "show route 10.2.0.0/24")
	time.Sleep(observationTime)
	if count := countUpdates(); count != 1 {
		t.Errorf("the transit has accepted %d announcements of one stable route after %s, expected 1", count, observationTime)
	}
}
