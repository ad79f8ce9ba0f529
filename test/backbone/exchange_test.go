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

// An exchange has the subnets 198.51.100.0/24 and 2001:db8:e::/64. Host 1 is the router, and host 2 the route server in AS 64600.
func getExchangeAddresses(host int) []string {
	return []string{fmt.Sprint("198.51.100.", host), fmt.Sprint("2001:db8:e::", host)}
}

const (
	exchangeInterface = `  - {name: exchange, card: 2, device: ix1, ipv4: 198.51.100.1/24, ipv6: "2001:db8:e::1/64", bfd: {disabled: true},
     reverse_path_check: strict}
`
	routeServerNeighbors = `  - {address: 198.51.100.2, as: 64600, enforce_first_as: false, import: prefer, export: accept}
  - {address: "2001:db8:e::2", as: 64600, enforce_first_as: false, import: prefer, export: accept}
`
	preferringPolicy = "policies:\n  prefer: [{set: {local_preference: 200}, action: accept}]\n"
	// memberHost is the host number of the route server's other client, which is in AS 64620.
	memberHost = 20
)

func attachToExchange(n, bridge *testbed.Namespace, host int) {
	device, addresses := fmt.Sprint("ix", host), getExchangeAddresses(host)
	n.AttachToSwitch(device, bridge)
	n.AddAddresses(device, addresses[0]+"/24", addresses[1]+"/64")
}

// startExchange connects router to a route server, whose other client is member and announces prefixes.
func startExchange(router, member *testbed.Namespace, startServer startSpeaker, prefixes []string) {
	bridge, server := testbed.NewSwitch(router.T), testbed.NewNamespace(router.T, "rs")
	router.AttachToSwitch("ix1", bridge)
	attachToExchange(server, bridge, 2)
	attachToExchange(member, bridge, memberHost)
	startServer(server, 64600, nil,
		peering{addresses: getExchangeAddresses(1), as: 64500, isClient: true},
		peering{addresses: getExchangeAddresses(memberHost), as: 64620, isClient: true})
	startBIRDSpeaker(member, 64620, prefixes, peering{addresses: getExchangeAddresses(2), as: 64600})
}

func waitForEntry(router *testbed.Router, destination, port, backup string) {
	router.T.Helper()
	testbed.WaitForResult(router, fmt.Sprintf("%s has port %s and backup %q", destination, port, backup), func(entry api.FIBEntry) bool {
		return entry.Port == port && entry.Backup == backup
	}, "show", "fib", destination)
}

// A member of the exchange has the server's addresses too, one hop closer.
func TestRouteServerClientIsTheNextHopThroughTakeovers(t *testing.T) {
	t.Parallel()
	for name, startServer := range speakers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, member := connectEdgeNetwork(testbed.NewNamespace(t, "router")), testbed.NewNamespace(t, "member")
			member.AddAddresses("lo", families[0].server+"/32", families[1].server+"/128")
			startExchange(e.router.Namespace, member, startServer, []string{"10.2.0.0/24", "2001:db8:2::/64"})
			config := editConfig(t, edgeConfig, "neighbors:\n", exchangeInterface+"neighbors:\n"+routeServerNeighbors)
			e.start(startBIRD, config+preferringPolicy)
			waitForAnswers := func(ttl string) {
				for _, f := range families {
					testbed.WaitUntil(t, f.server+" answers with "+ttl, func() bool { return pingPrints(e.client, ttl, f.server) })
				}
			}
			for index, f := range families {
				waitForEntry(e.router, f.server, "exchange/"+getExchangeAddresses(memberHost)[index], "transit/"+f.neighbor)
			}
			waitForAnswers("ttl=63")
			found := testbed.QueryRouter[api.Route](e.router, "show", "route", "10.2.0.0/24")
			if best := found.Paths[0]; best.Port != "exchange/198.51.100.20" || best.ASPath != "64620" {
				t.Errorf("the best path is %+v, expected the member's, without the route server's AS", best)
			}

			flows, changeCount := e.startFlows(), countFIBChanges(e.router)
			for range 2 {
				e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
			}
			killBothProcessors(e.router)
			e.router.WaitUntilReady()
			requireNoLoss(flows)
			if count := countFIBChanges(e.router); count != changeCount {
				t.Errorf("the takeovers have changed %d FIB entries", count-changeCount)
			}
			e.router.SignalCard(2, syscall.SIGKILL)
			e.router.WaitUntilReady()
			waitForAnswers("ttl=63")

			// Neither the route server nor a processor notices that the member is gone.
			e.router.WaitUntilReady()
			stopBothProcessors(e.router)
			member.RunIP(fmt.Sprint("link set ix", memberHost, " down"))
			for _, address := range getExchangeAddresses(memberHost) {
				e.router.RunIP("neighbor delete " + address + " dev ix1")
			}
			waitForAnswers("ttl=62")
		})
	}
}

func (e *edgeNetwork) startFlows() []*testbed.PingFlow {
	return []*testbed.PingFlow{e.client.StartPingFlow(families[0].server), e.client.StartPingFlow(families[1].server)}
}

func stopBothProcessors(router *testbed.Router) {
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGSTOP)
	}
}

// countFIBChanges returns the highest count of any card.
func countFIBChanges(router *testbed.Router) uint64 {
	var counts []uint64
	for _, card := range testbed.QueryRouter[[]api.CardStatus](router, "show", "cards") {
		counts = append(counts, card.FIBChangeCount)
	}
	return slices.Max(counts)
}

func pingPrints(n *testbed.Namespace, expected, destination string) bool {
	output, _ := n.Ping(destination)
	return strings.Contains(output, expected)
}
