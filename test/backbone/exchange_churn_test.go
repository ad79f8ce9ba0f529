//go:build interop

package backbone

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/test/testbed"
)

const churnPrefixCount = 500

// getChurnNextHop gives each round and route server other clients.
func getChurnNextHop(round, server, prefix int) string {
	return fmt.Sprint("198.51.100.", 100+round*6+(server-2)*3+(prefix*server/7+round)%3)
}

func getChurnPrefix(index int) string { return fmt.Sprintf("10.%d.%d.0/24", 100+index/256, index%256) }

// getChurnConfig returns that of the route server with the host number server.
func getChurnConfig(round, server int) string {
	var routes strings.Builder
	for prefix := range churnPrefixCount {
		nextHop := getChurnNextHop(round, server, prefix)
		fmt.Fprintf(&routes, "route %s unreachable { bgp_next_hop = %s; };\n", getChurnPrefix(prefix), nextHop)
	}
	return fmt.Sprintf(`router id 198.51.100.%d;
protocol device {}
protocol static { ipv4; %s }
protocol bgp {
	local as 64600; neighbor 198.51.100.1 as 64500; rs client; error wait time 1, 2; connect delay time 1;
	ipv4 { next hop keep; import none; export filter { bgp_path.prepend(64620); accept; }; };
}
`, server, &routes)
}

func waitForChurnRound(router *testbed.Router, round int) {
	expected := map[string]string{}
	for prefix := range churnPrefixCount {
		names := []string{"exchange/" + getChurnNextHop(round, 2, prefix), "exchange/" + getChurnNextHop(round, 3, prefix)}
		expected[getChurnPrefix(prefix)] = names[0] + " " + api.MultipathPrefix + strings.Join(slices.Sorted(slices.Values(names)), ",")
	}
	for card := range 3 {
		testbed.WaitUntil(router.T, fmt.Sprintf("card %d has the next hops of round %d", card, round), func() bool {
			output, _ := router.RunCLI("show", "fib", "--json", "--card", fmt.Sprint(card))
			actual := map[string]string{}
			for line := range strings.Lines(output) {
				var entry api.FIBEntry
				if json.Unmarshal([]byte(line), &entry) == nil && entry.Source.IsValid() {
					actual[entry.Prefix.String()] = entry.Port + " " + entry.Backup
				}
			}
			return maps.Equal(actual, expected)
		})
	}
}

// Both processors discover next hops and sets in their own order, while two route servers replace them.
func TestTakeoversWhileRouteServersChangeTheirNextHops(t *testing.T) {
	t.Parallel()
	bridge, n, servers := testbed.NewSwitch(t), testbed.NewNamespace(t, "router"), map[int]*testbed.Namespace{}
	n.AttachToSwitch("ix1", bridge)
	config := "as: 64500\nrouter_id: 192.0.2.1\nchassis: {card_count: 3}\ninterfaces:\n" + exchangeInterface + "neighbors:\n"
	for _, server := range []int{2, 3} {
		servers[server] = testbed.NewNamespace(t, "rs")
		attachToExchange(servers[server], bridge, server)
		servers[server].StartBIRD(getChurnConfig(0, server))
		config += fmt.Sprintf("  - {address: 198.51.100.%d, as: 64600, enforce_first_as: false, import: accept, export: reject}\n", server)
	}
	// A path needs a next hop that answers ARP.
	clients := testbed.NewNamespace(t, "clients")
	attachToExchange(clients, bridge, 99)
	clients.RunIP("link set lo up")
	for _, subnet := range []string{"198.51.100.96/27", "198.51.100.128/27"} {
		clients.RunIP("route add local " + subnet + " dev lo")
	}
	router := testbed.StartRouter(n, config+"bgp: {maximum_paths: 2}\n")
	waitForChurnRound(router, 0)
	announceRound := func(round, server int) {
		servers[server].WriteFile("bird.conf", getChurnConfig(round, server))
		_, err := servers[server].RunBIRDCommand("configure")
		testbed.RequireNoError(t, err)
	}
	for takeover := 1; takeover <= 4; takeover++ {
		if takeover == 4 {
			router.Commit(config + "bgp: {maximum_paths: 2, nonstop_routing: false}\n")
		}
		round, epoch := 2*takeover-1, router.WaitUntilReady().Epoch
		announceRound(round, 2)
		killProcessors(router, epoch, takeover == 3)
		announceRound(round, 3)
		router.WaitForTakeover(epoch)
		waitForChurnRound(router, round)

		// The new standby learns these next hops after its copy, and its takeover changes no entry.
		router.WaitUntilReady()
		announceRound(round+1, 3)
		announceRound(round+1, 2)
		waitForChurnRound(router, round+1)
		changeCount := countFIBChanges(router)
		router.WaitForTakeover(router.SignalActive(syscall.SIGKILL))
		if count := countFIBChanges(router); count != changeCount {
			t.Fatalf("the takeover after round %d has changed %d FIB entries", round+1, count-changeCount)
		}
	}
}

func killProcessors(router *testbed.Router, active fabric.Epoch, includesStandby bool) {
	for slot := range 2 {
		if includesStandby || fabric.ProcessorMember(slot) == active.Holder() {
			router.SignalProcessor(slot, syscall.SIGKILL)
		}
	}
}
