//go:build interop

package backbone

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/test/testbed"
)

// area builds routers whose numbers give them their addresses. Router N has the loopbacks 10.255.0.N and 2001:db8:ffff::N,
// and a host at 10.N.0.10 and 2001:db8:N::10, whose subnets it announces in BGP. Link L has the subnets
// 10.0.L.0/31 and 2001:db8:0:L::/127, and the device "linkL" at both ends.
type area struct {
	t          *testing.T
	namespaces map[int]*testbed.Namespace
	hosts      map[int]*testbed.Namespace
	routers    map[int]*testbed.Router
	// interfaces and neighbors hold the lines of each router's config.
	interfaces, neighbors map[int]string
	linkCount             int
}

func newArea(t *testing.T, routerCount int) *area {
	t.Parallel()
	a := &area{
		t: t, namespaces: map[int]*testbed.Namespace{}, hosts: map[int]*testbed.Namespace{}, routers: map[int]*testbed.Router{},
		interfaces: map[int]string{}, neighbors: map[int]string{},
	}
	for number := 1; number <= routerCount; number++ {
		a.namespaces[number], a.hosts[number] = testbed.NewNamespace(t, fmt.Sprint("r", number)), testbed.NewNamespace(t, "host")
		testbed.Connect("lan", a.namespaces[number], a.hosts[number])
		a.hosts[number].AddAddresses("lan", fmt.Sprintf("10.%d.0.10/24", number), fmt.Sprintf("2001:db8:%d::10/64", number))
		a.hosts[number].AddDefaultRoutes(fmt.Sprintf("10.%d.0.1", number), fmt.Sprintf("2001:db8:%d::1", number))
	}
	return a
}

func getHostAddresses(number int) []string {
	return []string{fmt.Sprintf("10.%d.0.10", number), fmt.Sprintf("2001:db8:%d::10", number)}
}

// addLink puts the link on card 1 or 2 of both routers. BFD tolerates a busy machine.
func (a *area) addLink(first, second, metric int) {
	a.linkCount++
	testbed.Connect(fmt.Sprint("link", a.linkCount), a.namespaces[first], a.namespaces[second])
	for side, number := range []int{first, second} {
		a.interfaces[number] += fmt.Sprintf(`  - {name: link%[1]d, card: %[2]d, device: link%[1]d, ipv4: 10.0.%[1]d.%[3]d/31,
     ipv6: "2001:db8:0:%[1]d::%[3]d/127", bfd: {interval: 300ms}, isis: {metric: %[4]d}}
`, a.linkCount, 1+a.linkCount%2, side, metric)
	}
}

// addSession makes second a client of first if isReflected is set.
func (a *area) addSession(first, second int, isReflected bool) {
	const line = "  - {address: 10.255.0.%d, peer_group: internal, route_reflector_client: %t}\n"
	a.neighbors[first] += fmt.Sprintf(line, second, isReflected)
	a.neighbors[second] += fmt.Sprintf(line, first, false)
}

func (a *area) getConfig(number int) string {
	return fmt.Sprintf(`name: router%[1]d
as: 64500
router_id: 10.255.0.%[1]d
chassis: {card_count: 4}
loopback: {ipv4: 10.255.0.%[1]d, ipv6: "2001:db8:ffff::%[1]d"}
isis: {net: 49.0001.0000.0000.000%[1]d.00, password: secret}
interfaces:
  - {name: lan, card: 0, device: lan, ipv4: 10.%[1]d.0.1/24, ipv6: "2001:db8:%[1]d::1/64"}
%[2]speer_groups:
  internal: {as: 64500, update_source: loopback, families: [ipv4, ipv6], password: secret}
neighbors:
%[3]sroutes:
  - {prefix: 10.%[1]d.0.0/24, originate: true}
  - {prefix: "2001:db8:%[1]d::/64", originate: true}
`, number, a.interfaces[number], a.neighbors[number])
}

// start runs nsfr in the given routers, and waits until each is ready, has all its sessions and carries transit traffic.
func (a *area) start(numbers ...int) {
	for _, number := range numbers {
		a.routers[number] = testbed.StartRouter(a.namespaces[number], a.getConfig(number))
	}
	for number := range a.routers {
		a.waitForSessions(number)
		testbed.WaitForResult(a.routers[number], "no router is overloaded", func(database api.ISISDatabase) bool {
			return !slices.ContainsFunc(database.LSPs, func(lsp api.LSP) bool { return lsp.Overload })
		}, "show", "isis", "database")
		a.routers[number].WaitUntilReady()
	}
}

func (a *area) waitForSessions(number int) {
	testbed.WaitForResult(a.routers[number], "all sessions are established", func(summary api.BGPSummary) bool {
		return !slices.ContainsFunc(summary.Neighbors, func(neighbor api.Neighbor) bool { return neighbor.State != "Established" })
	}, "show", "bgp", "summary")
}

// waitForPaths waits until the FIB of router number leads to destination through expected, as in "link1 link2/link3".
func (a *area) waitForPaths(number int, destination, expected string) {
	a.t.Helper()
	formatName := func(port string) string { return strings.Split(port, "/")[0] }
	testbed.WaitForResult(a.routers[number], destination+" is reached through "+expected, func(entry api.FIBEntry) bool {
		var paths []string
		for _, path := range cmp.Or(entry.Resolution, &api.ISISRoute{}).Paths {
			paths = append(paths, strings.TrimSuffix(formatName(path.Port)+"/"+formatName(path.Backup), "/"))
		}
		return strings.Join(paths, " ") == expected
	}, "show", "fib", destination)
}

// observeIGP returns each adjacency and LSP, as every router sees them.
func (a *area) observeIGP() (lines []string) {
	for _, number := range slices.Sorted(maps.Keys(a.routers)) {
		for _, current := range testbed.QueryRouter[[]api.ISISAdjacency](a.routers[number], "show", "isis", "neighbors") {
			lines = append(lines, fmt.Sprintln(number, current.Port, current.State, current.UpCount))
		}
		for _, lsp := range testbed.QueryRouter[api.ISISDatabase](a.routers[number], "show", "isis", "database").LSPs {
			lines = append(lines, fmt.Sprintln(number, lsp.ID, lsp.Sequence, lsp.Checksum))
		}
	}
	return lines
}

// observeSessions returns the time at which each session of router number was established.
func (a *area) observeSessions(number int) (lines []string) {
	for _, neighbor := range testbed.QueryRouter[api.BGPSummary](a.routers[number], "show", "bgp", "summary").Neighbors {
		lines = append(lines, fmt.Sprintln(neighbor.Address, neighbor.State, neighbor.Since))
	}
	return lines
}

func requireEqual(t *testing.T, before, after []string) {
	t.Helper()
	if !slices.Equal(before, after) {
		t.Fatalf("changed from\n%sto\n%s", before, after)
	}
}

// startFlows pings from the host of router 1 to that of router 3, in both families.
func (a *area) startFlows() (flows []*testbed.PingFlow) {
	const from, to = 1, 3
	a.hosts[from].WaitForPing(getHostAddresses(to)...)
	for _, address := range getHostAddresses(to) {
		flows = append(flows, a.hosts[from].StartSteadyPingFlow(address))
	}
	return flows
}

func requireNoLoss(flows []*testbed.PingFlow) {
	for _, flow := range flows {
		flow.RequireNoLoss()
	}
}

// startTriangle returns routers 1 and 3, which reach each other through their reflector 2, or else over the costly link3.
func startTriangle(t *testing.T) *area {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addLink(1, 3, 25)
	a.addSession(2, 1, true)
	a.addSession(2, 3, true)
	a.start(1, 2, 3)
	a.waitForPaths(1, "10.3.0.10", "link1/link3")
	a.waitForPaths(3, "2001:db8:1::10", "link2/link3")
	return a
}

func killBothProcessors(router *testbed.Router) {
	epoch := router.WaitUntilReady().Epoch
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGSTOP)
	}
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGKILL)
	}
	router.WaitForTakeover(epoch)
}

func TestTakeoversInABackboneChangeNoAdjacencyOrLSPAndLoseNoPing(t *testing.T) {
	a := startTriangle(t)
	if hops := a.hosts[1].TraceRoute("10.3.0.10"); len(hops) != 4 {
		t.Errorf("hops %q, expected three routers and the host", hops)
	}
	a.namespaces[1].WaitForPing("10.255.0.3", "2001:db8:ffff::3")
	flows, igp := a.startFlows(), a.observeIGP()
	for _, victim := range []int{1, 2} {
		sessions := a.observeSessions(3 - victim)
		a.routers[victim].WaitForTakeover(a.routers[victim].SignalActive(syscall.SIGKILL))
		a.routers[victim].WaitUntilReady()
		requireEqual(t, sessions, a.observeSessions(3-victim))
		killBothProcessors(a.routers[victim])
		a.routers[victim].WaitUntilReady()
		requireNoLoss(flows)
		requireEqual(t, igp, a.observeIGP())
	}
}

func TestLinkCutResetsNoSessionAndIsRepairedWithoutAProcessor(t *testing.T) {
	a := startTriangle(t)
	sessions := a.observeSessions(2)
	a.namespaces[1].RunIP("link set link1 down")
	a.waitForPaths(1, "10.3.0.10", "link3")
	a.waitForPaths(1, "10.2.0.10", "link3")
	a.hosts[1].WaitForPing(slices.Concat(getHostAddresses(2), getHostAddresses(3))...)
	// This route can reach router 2 only if the session's segments now cross router 3.
	a.routers[1].Commit(a.getConfig(1) + "  - {prefix: 10.99.0.0/24, discard: true, originate: true}\n")
	a.waitForPaths(3, "10.99.0.1", "link3")
	requireEqual(t, sessions, a.observeSessions(2))

	a.namespaces[1].RunIP("link set link1 up")
	a.waitForPaths(1, "10.3.0.10", "link1/link3")
	a.routers[1].WaitUntilReady()
	for slot := range 2 {
		a.routers[1].SignalProcessor(slot, syscall.SIGSTOP)
	}
	a.namespaces[1].RunIP("link set link1 down")
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
	// The entry shows that no processor has rerouted.
	a.waitForPaths(1, "10.3.0.10", "link1/link3")
}

func TestSuccessorLearnsWhatWasFloodedWithoutAProcessor(t *testing.T) {
	a := startTriangle(t)
	for slot := range 2 {
		a.routers[1].SignalProcessor(slot, syscall.SIGSTOP)
	}
	a.namespaces[2].RunIP("link set link2 down")
	a.waitForPaths(3, "10.1.0.10", "link3")
	for slot := range 2 {
		a.routers[1].SignalProcessor(slot, syscall.SIGKILL)
	}
	a.waitForPaths(1, "10.3.0.10", "link3")
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
}

func TestRouterReturnsAfterAPowerLossWithOverloadUntilItHasItsRoutes(t *testing.T) {
	a := startTriangle(t)
	a.namespaces[2].SignalProcesses(syscall.SIGKILL)
	a.waitForPaths(1, "10.255.0.3", "link3")
	// Router 2 cannot complete its session with router 3, which it reaches.
	a.routers[3].Commit(strings.Replace(a.getConfig(3), "ipv6], password: secret", "ipv6], password: other", 1))
	a.routers[2] = testbed.StartRouter(a.namespaces[2], a.getConfig(2))
	a.waitForSessions(1)
	a.hosts[1].WaitForPing(getHostAddresses(2)...)
	a.waitForPaths(2, "10.255.0.3", "link2/link1")
	a.waitForPaths(1, "10.255.0.3", "link3")
	a.routers[3].Commit(a.getConfig(3))
	a.start()
	a.waitForPaths(1, "10.3.0.10", "link1/link3")
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
}

// Each round moves the best path and replaces a prefix of IS-IS and one of BGP, and kills processors while that spreads.
func TestTakeoversDuringChangesLeaveTheRightRoutes(t *testing.T) {
	a := startTriangle(t)
	for round := range 6 {
		victim, metric, expected := a.routers[1+round%2], "metric: 25", "link2/link3"
		if round%2 == 0 {
			metric, expected = "metric: 5", "link3/link2"
		}
		epoch, loopback := victim.WaitUntilReady().Epoch, fmt.Sprint("2001:db8:ffff::3:", round)
		config := strings.NewReplacer("metric: 25", metric, "2001:db8:ffff::3", loopback).Replace(a.getConfig(3))
		config += fmt.Sprintf("  - {prefix: 10.99.%d.0/24, discard: true, originate: true}\n", round)
		var commit sync.WaitGroup
		commit.Go(func() { a.routers[3].Commit(config) })
		time.Sleep(time.Duration(round) * 15 * time.Millisecond)
		for slot := range 2 {
			if round >= 4 || fabric.ProcessorMember(slot) == epoch.Holder() {
				victim.SignalProcessor(slot, syscall.SIGKILL)
			}
		}
		commit.Wait()
		victim.WaitForTakeover(epoch)
		a.waitForPaths(3, "10.1.0.10", expected)
		a.waitForPaths(1, fmt.Sprintf("10.99.%d.1", round), "link1/link3")
		testbed.WaitForResult(a.routers[1], "the IPv6 route has the new next hop", func(entry api.FIBEntry) bool {
			return entry.Port == api.RecursivePortPrefix+loopback+"/128"
		}, "show", "fib", "2001:db8:3::10")
		testbed.WaitUntil(t, "the previous prefixes are gone", func() bool {
			_, bgpErr := a.routers[1].RunCLI("show", "fib", fmt.Sprintf("10.99.%d.1", byte(round-1)))
			_, igpErr := a.routers[1].RunCLI("show", "fib", fmt.Sprint("2001:db8:ffff::3:", byte(round-1)))
			return bgpErr != nil && igpErr != nil
		})
		a.hosts[1].WaitForPing(getHostAddresses(3)...)
	}
}

func TestRemovingISISWithdrawsItsRoutes(t *testing.T) {
	a := startTriangle(t)
	a.routers[3].Commit("name: router3\nas: 64500\nrouter_id: 10.255.0.3\nchassis: {card_count: 4}\n")
	testbed.WaitUntil(t, "no router has a route to router 3, which has none", func() bool {
		_, err := a.routers[1].RunCLI("show", "fib", "10.255.0.3")
		_, ownErr := a.routers[3].RunCLI("show", "fib", "10.255.0.1")
		kernel := a.namespaces[3].RunIP("route show proto isis") + a.namespaces[3].RunIP("address show lo")
		return err != nil && ownErr != nil && !strings.Contains(kernel, "10.255.0.")
	})
	a.routers[3].Commit(a.getConfig(3))
	a.start()
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
}

func TestOverloadDrainsARouterAndTheIGPCostSelectsTheExit(t *testing.T) {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addLink(1, 3, 25)
	a.addSession(1, 2, false)
	a.addSession(1, 3, false)
	a.addSession(2, 3, false)
	a.start(1, 2, 3)
	const anycast = "  - {prefix: 10.99.0.0/24, discard: true, originate: true}\n"
	waitForExit := func(expected string) {
		testbed.WaitForResult(a.routers[3], "the exit is "+expected, func(found api.Route) bool {
			return len(found.Paths) == 2 && found.Paths[0].Port == api.RecursivePortPrefix+expected
		}, "show", "route", "10.99.0.0/24")
	}
	a.routers[1].Commit(a.getConfig(1) + anycast)
	a.routers[2].Commit(a.getConfig(2) + anycast)
	waitForExit("10.255.0.2/32") // Router 1 has the lower router ID.
	a.routers[3].Commit(strings.Replace(a.getConfig(3), "metric: 25", "metric: 5", 1))
	waitForExit("10.255.0.1/32")

	flows := a.startFlows()
	a.routers[2].Commit(strings.Replace(a.getConfig(2), "password: secret}", "password: <redacted>, overload: true}", 1))
	a.waitForPaths(1, "10.3.0.10", "link3")
	requireNoLoss(flows)

	a.namespaces[1].SignalProcesses(syscall.SIGKILL)
	testbed.WaitForResult(a.routers[3], "the session with the unreachable router ends", func(neighbor api.Neighbor) bool {
		return neighbor.StateReason == "IS-IS has no route to the neighbor"
	}, "show", "bgp", "neighbor", "10.255.0.1")
}

func TestParallelLinksShareTheFlowsAndKeepThemThroughATakeover(t *testing.T) {
	a := newArea(t, 2)
	a.addLink(1, 2, 10)
	a.addLink(1, 2, 10)
	a.addSession(1, 2, false)
	a.interfaces[2] = strings.ReplaceAll(a.interfaces[2], "isis:", "reverse_path_check: strict, isis:")
	a.start(1, 2)
	a.waitForPaths(1, "10.2.0.10", "link1/link2 link2/link1")
	a.hosts[1].WaitForPing(getHostAddresses(2)...)
	// The address from which router 2 answers an expired packet shows its link.
	findLinks := func() (links []string) {
		for host := range 32 {
			output, _ := a.hosts[1].Ping(fmt.Sprint("10.2.0.", 20+host), "-t", "2")
			_, source, _ := strings.Cut(output, "From ")
			links = append(links, strings.Split(source, " ")[0])
		}
		return links
	}
	links := findLinks()
	if distinct := slices.Compact(slices.Sorted(slices.Values(links))); !slices.Equal(distinct, []string{"10.0.1.1", "10.0.2.1"}) {
		t.Fatalf("the flows arrive at %q, expected both links", distinct)
	}
	killBothProcessors(a.routers[1])
	requireEqual(t, links, findLinks())
}

// FRR is the only path between the two routers, and their reflector.
func TestFRRInTheAreaNoticesNoTakeover(t *testing.T) {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addSession(2, 1, true)
	a.addSession(2, 3, true)
	frr := a.namespaces[2]
	a.startFRR(map[int]int{1: 1, 2: 0}, 1, 3)
	a.start(1, 3)
	waitForBFD := func() {
		testbed.WaitForResult(a.routers[1], "BFD with FRR's link-local address is Up", isLinkLocalBFDUp, "show", "bfd")
	}
	waitForBFD()
	flows := a.startFlows()
	observeFRR := func() []string { return append(observeFRRSessions(frr), a.observeIGP()...) }
	before := observeFRR()
	a.routers[1].WaitForTakeover(a.routers[1].SignalActive(syscall.SIGKILL))
	a.routers[1].WaitUntilReady()
	requireNoLoss(flows)
	requireEqual(t, before, observeFRR())

	dropBFD(frr, a.routers[1]) // FRR runs BFD only while it has the adjacency.
	frr.Run("nft", "delete table inet cut")
	waitForBFD()
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
}

func TestISISRunsOverGREPorts(t *testing.T) {
	a := newArea(t, 2)
	testbed.Connect("underlay", a.namespaces[1], a.namespaces[2])
	getConfig := func(number int, password string) string {
		return fmt.Sprintf(`as: 64500
router_id: 10.255.0.%[1]d
chassis: {card_count: 2}
loopback: {ipv4: 10.255.0.%[1]d}
isis: {net: 49.0001.0000.0000.000%[1]d.00, password: %[3]s, hello_interval: 1s}
ports:
  - {name: tunnel, card: 1, ipv4: {address: 192.0.2.%[1]d, peer: 192.0.2.%[2]d}, bfd: {interval: 300ms}, isis: {}}
interfaces:
  - {name: lan, card: 0, device: lan, ipv4: 10.%[1]d.0.1/24}
neighbors:
  - {address: 10.255.0.%[2]d, as: 64500, update_source: loopback, transport: {local: "192.0.2.%[1]d:179", remote: "192.0.2.%[2]d:179"}}
routes:
  - {prefix: 10.%[1]d.0.0/24, originate: true}
`, number, 3-number, password)
	}
	for number, n := range a.namespaces {
		n.AddAddresses("underlay", fmt.Sprintf("192.0.2.%d/24", number))
		a.routers[number] = testbed.StartRouter(n, getConfig(number, fmt.Sprint("secret", number)))
	}
	testbed.WaitForResult(a.routers[1], "hellos with the wrong password are counted", func(adjacencies []api.ISISAdjacency) bool {
		return len(adjacencies) == 1 && adjacencies[0].State == "Down" && adjacencies[0].DropCounts["authentication"] > 0
	}, "show", "isis", "neighbors")
	a.routers[2].WaitUntilReady()
	a.routers[2].Commit(getConfig(2, "secret1"))
	a.start()
	a.hosts[1].WaitForPing("10.2.0.10")
	flow, before := a.hosts[1].StartSteadyPingFlow("10.2.0.10"), a.observeIGP()
	a.routers[1].WaitForTakeover(a.routers[1].SignalActive(syscall.SIGKILL))
	killBothProcessors(a.routers[2])
	flow.RequireNoLoss()
	requireEqual(t, before, a.observeIGP())
	for _, arguments := range [][]string{{"neighbors"}, {"database", "--detail"}, {"routes"}} {
		output, err := a.routers[1].RunCLI(append([]string{"show", "isis"}, arguments...)...)
		if err != nil || !strings.Contains(output, "10.255.0.2/32") && !strings.Contains(output, "0000.0000.0002  Up") {
			t.Errorf("show isis %s printed %q, %v", arguments, output, err)
		}
	}
}
