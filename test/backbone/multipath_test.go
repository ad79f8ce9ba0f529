//go:build interop

package backbone

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// parallelLinks is an edgeNetwork whose router and neighbor have the links wan1 to wan3, of which the last two share a card.
type parallelLinks struct {
	*edgeNetwork
	config string
}

func startParallelLinks(t *testing.T, start startSpeaker) parallelLinks {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	var interfaces, neighbors string
	var peerings []peering
	for link := 1; link <= 3; link++ {
		addedInterface, addedNeighbors, remote := addExternalLink(e.router.Namespace, e.neighbor, link, min(link, 2), 64501)
		interfaces += strings.Replace(addedInterface, "bfd:", "reverse_path_check: strict, bfd:", 1)
		neighbors, peerings = neighbors+addedNeighbors, append(peerings, remote)
	}
	head, _, _ := strings.Cut(edgeConfig, "  - {name: transit")
	_, routes, _ := strings.Cut(edgeConfig, "routes:")
	p := parallelLinks{e, head + interfaces + "neighbors:\n" + neighbors + "bgp: {maximum_paths: 4}\nroutes:" + routes}
	e.router = testbed.StartRouter(e.router.Namespace, p.config)
	start(e.neighbor, 64501, []string{"10.2.0.0/24", "2001:db8:2::/64"}, peerings...)
	p.waitForMembers(1, 2, 3)
	e.waitForServer()
	e.router.WaitUntilReady()
	return p
}

func (p parallelLinks) waitForMembers(links ...int) {
	p.t.Helper()
	var names []string
	for _, link := range links {
		names = append(names, fmt.Sprintf("wan%d/10.0.%[1]d.1", link))
	}
	for _, f := range families {
		waitForEntry(p.router, f.server, names[0], api.MultipathPrefix+strings.Join(names, ","))
	}
}

func waitForDevices(t *testing.T, flows *testbed.UDPFlows, expected ...string) (round int) {
	t.Helper()
	testbed.WaitUntil(t, "the flows use exactly "+strings.Join(expected, ", "), func() bool {
		var devices []string
		round, devices = flows.WaitForRound()
		return slices.Equal(slices.Compact(slices.Sorted(slices.Values(devices))), expected)
	})
	return round
}

// startUDPFlows returns flows to the neighbor's own addresses in the server's subnets, with a round in which all have arrived.
func (p parallelLinks) startUDPFlows() map[*testbed.UDPFlows]int {
	firstRounds := map[*testbed.UDPFlows]int{}
	for _, address := range []string{"10.2.0.1", "2001:db8:2::1"} {
		flows := p.client.StartUDPFlows(p.neighbor, address, 64)
		firstRounds[flows] = waitForDevices(p.t, flows, "wan1", "wan2", "wan3")
	}
	return firstRounds
}

func TestParallelSessionsShareTheFlowsThroughTakeoversAndFailures(t *testing.T) {
	t.Parallel()
	for name, start := range speakers {
		t.Run(name, func(t *testing.T) {
			p := startParallelLinks(t, start)
			p.waitForBFD(6)
			output, err := p.router.RunCLI("show", "route", "10.2.0.0/24")
			if err != nil || strings.Count(output, ", multipath") != 3 {
				t.Errorf("show route printed %q, %v, expected three members", output, err)
			}
			for _, f := range families {
				if size := p.client.RunIperf(p.server, f.server, "--bytes", "16M", "--parallel", "8", "--window", "64K"); size < 8<<20 {
					t.Errorf("iperf3 to %s has transferred %d bytes", f.server, size)
				}
			}
			firstRounds := p.startUDPFlows()
			requireSameLinks := func(exemptDevice string) {
				for flows, round := range firstRounds {
					flows.RequireSameDevices(round, exemptDevice)
				}
			}
			p.router.WaitForTakeover(p.router.SignalActive(syscall.SIGKILL))
			killBothProcessors(p.router)
			p.config = editConfig(t, p.config, "maximum_paths: 4", "maximum_paths: 4, nonstop_routing: false")
			p.router.Commit(p.config)
			p.router.WaitForTakeover(p.router.SignalActive(syscall.SIGKILL))
			p.router.WaitUntilReady()
			requireSameLinks("")

			// All flows arrive again without a processor, and the new set moves none of the others.
			stopBothProcessors(p.router)
			p.neighbor.RunIP("link set wan1 down")
			requireSameLinks("wan1")
			p.waitForMembers(1, 2, 3)
			for slot := range 2 {
				p.router.SignalProcessor(slot, syscall.SIGCONT)
			}
			p.waitForMembers(2, 3)
			requireSameLinks("wan1")

			p.router.Commit(editConfig(t, p.config, "maximum_paths: 4", "maximum_paths: 1"))
			waitForEntry(p.router, families[0].server, "wan2/10.0.2.1", "wan3/10.0.3.1")
		})
	}
}
