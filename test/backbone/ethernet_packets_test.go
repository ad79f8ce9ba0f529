//go:build interop

package backbone

import (
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/testbed"
)

func TestHostsAreResolvedOnDemand(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.client.AddAddresses("lan", "10.1.0.11/24", "2001:db8:1::11/64")
	for _, address := range []string{"10.1.0.11", "2001:db8:1::11"} {
		requirePing(e.server, answered, address) // The router has never heard of it, and must not lose the request.
	}
	for absent, expected := range map[string]string{"10.1.0.99": "Host Unreachable", "2001:db8:1::99": "Address unreachable"} {
		// The kernel has no route to the server, so only the card can tell it.
		requirePing(e.server, expected, absent, "-c", "60", "-i", "0.1", "-w", "30")
	}
	e.client.AddAddresses("lan", "10.1.0.99/24", "2001:db8:1::99/64")
	e.server.WaitForPing("10.1.0.99", "2001:db8:1::99")

	requirePing(e.client, "From 10.1.0.1 icmp_seq=1 Destination Net Unreachable", "203.0.113.1")
	requirePing(e.client, "From 2001:db8:1::1 icmp_seq=1 Destination unreachable: No route", "2001:db8:9::1")
}

func TestOriginatedDefaultRouteMatchesNoPacket(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, strings.ReplaceAll(edgeConfig, "export: accept", "export: accept, default_originate: true"))
	requireErrors := func() {
		waitForOutput(t, func() (string, error) { return e.neighbor.RunBIRDCommand("show route") }, "0.0.0.0/0", "::/0")
		requirePing(e.client, "From 10.1.0.1 icmp_seq=1 Destination Net Unreachable", "203.0.113.1")
		requirePing(e.client, "From 2001:db8:1::1 icmp_seq=1 Destination unreachable: No route", "2001:db8:9::1")
	}
	requireErrors()
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	e.router.WaitUntilReady()
	requireErrors()
}

func TestLocalAddressesAreNotForwarded(t *testing.T) {
	defaultRoutes := "  - {prefix: 0.0.0.0/0, next_hop: 192.0.2.2}\n  - {prefix: \"::/0\", next_hop: \"2001:db8:f::2\"}\n"
	e := startEdgeNetwork(t, startBIRD, edgeConfig+defaultRoutes)
	// These are more than a socket's filter holds.
	for host := range 40 {
		e.router.AddAddresses("lo", fmt.Sprintf("10.255.0.%d/32", host+1), fmt.Sprintf("2001:db8:ff::%d/128", host+1))
	}
	countForwarded := func() uint64 { return e.router.WaitForPort("office", "").ReceivedPacketCount }
	testbed.WaitUntil(t, "the router forwards no packet for its own addresses", func() bool {
		before := countForwarded()
		for _, address := range []string{"10.1.0.1", "192.0.2.1", "10.255.0.1", "10.255.0.40", "2001:db8:f::1", "2001:db8:ff::40"} {
			requirePing(e.client, answered, address)
		}
		return countForwarded() == before
	})
}

func TestKernelThatForwardsAndHasRoutesDuplicatesNothing(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.router.EnableForwarding()
	e.router.AddDefaultRoutes(families[0].neighbor, families[1].neighbor)
	requireUndisturbed := e.watchTraffic()
	for _, f := range families {
		before := readCounter(e.client, "IcmpInTimeExcds") + readCounter(e.client, "Icmp6InTimeExcds")
		requirePing(e.client, "From "+f.gateway, f.server, "-t", "1")
		requirePing(e.client, answered, f.server)
		if count := readCounter(e.client, "IcmpInTimeExcds") + readCounter(e.client, "Icmp6InTimeExcds") - before; count != 1 {
			t.Errorf("one packet to %s has caused %d errors", f.server, count)
		}
	}
	requireUndisturbed()
}

func TestLargePacketsAreFragmentedOrCarriedWhole(t *testing.T) {
	jumboConfig := editConfig(t, edgeConfig, "device: lan,", "device: lan, mtu: 9216,")
	e := startEdgeNetwork(t, startBIRD, jumboConfig)
	e.client.RunIP("link set lan mtu 9216")
	requirePing(e.client, answered, families[0].server, "-M", "dont", "-s", "20000")
	e.neighbor.AddAddresses("wan", "192.0.2.77/24")
	requirePing(e.client, answered, "192.0.2.77", "-M", "dont", "-s", "4000") // This host is unresolved.

	e.neighbor.RunIP("link set wan mtu 9216")
	requireUndisturbed := e.watchTraffic()
	e.router.Commit(editConfig(t, jumboConfig, "device: wan,", "device: wan, mtu: 9216,"))
	for _, f := range families {
		testbed.WaitUntil(t, "a packet of 9,216 bytes crosses the router", func() bool {
			e.client.RunIP("route flush cache", "-6 route flush cache")
			_, isAnswered := e.client.Ping(f.neighbor, "-M", "do", "-s", strconv.Itoa(9216-f.headerSize))
			return isAnswered
		})
	}
	requireUndisturbed()
}

// The client's kernel leaves the segmentation of a tunnel's packets to its device too.
func TestOffloadedTunnelPacketsAreSegmented(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	for index, f := range families {
		device, subnet := fmt.Sprint("vxlan", index), fmt.Sprintf("172.16.%d.", index)
		create := fmt.Sprintf("link add %s mtu 1400 up type vxlan id 1 dstport %d udpcsum remote ", device, 4789+index)
		e.client.RunIP(create+f.server, "address add "+subnet+"1/24 dev "+device)
		e.server.RunIP(create+f.client, "address add "+subnet+"2/24 dev "+device)
		e.requireTransfers(family{server: subnet + "2"})
	}
	if count := e.router.CountDrops("malformed"); count > 0 {
		t.Errorf("the router has dropped %d packets as malformed", count)
	}
}

func TestICMPErrorsHaveARateLimit(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	const requestCount = 5000
	start := time.Now()
	e.flood(families[0].server, 1, requestCount)
	testbed.WaitUntil(t, "the router has dropped every packet", func() bool {
		return e.router.CountDrops("ttl_expired")+e.router.CountDrops("receive_buffer_full") == requestCount
	})
	errorCount, limit := readCounter(e.client, "IcmpInTimeExcds"), 50+int(time.Since(start)/time.Millisecond)
	if errorCount < 32 || errorCount > limit {
		t.Errorf("%d packets have caused %d errors, expected 32 to %d", requestCount, errorCount, limit)
	}
}

// readCounter returns a counter of n's kernel.
func readCounter(n *testbed.Namespace, name string) int {
	match := regexp.MustCompile(name + ` +(\d+)`).FindStringSubmatch(n.Run("nstat", "--ignore", "--noupdate", "--zeros", name))
	count, err := strconv.Atoi(match[1])
	testbed.RequireNoError(n.T, err)
	return count
}

// flood sends count UDP datagrams to the discard port of an IPv4 destination, or if count is 0 until the end of the test.
func (e *edgeNetwork) flood(destination string, ttl, count int) {
	var socket int
	testbed.RequireNoError(e.t, e.client.Call(func() (err error) {
		if socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		return syscall.SetsockoptInt(socket, syscall.IPPROTO_IP, syscall.IP_TTL, ttl)
	}))
	send := func() {
		defer syscall.Close(socket)
		address := &syscall.SockaddrInet4{Port: 9, Addr: netip.MustParseAddr(destination).As4()}
		for index := 0; (count == 0 || index < count) && e.t.Context().Err() == nil; index++ {
			_ = syscall.Sendto(socket, make([]byte, 36), 0, address) // The caller counts what arrives.
			if count > 0 && index%100 == 0 {
				time.Sleep(time.Millisecond) // The packets must fit a socket buffer of the default size.
			}
		}
	}
	if count > 0 {
		send()
		return
	}
	var sender sync.WaitGroup
	sender.Go(send)
	e.t.Cleanup(sender.Wait)
}

// It is not parallel, because it saturates CPUs.
func TestFloodDisturbsNeitherSessionsNorTakeover(t *testing.T) {
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	e.start(startBIRD, editConfig(t, edgeConfig, "card: 1", "card: 0"))
	requireSameSessions := e.watchSessions()
	for _, destination := range []string{families[0].server, families[0].uplink, "10.1.0.99", "203.0.113.1"} {
		e.flood(destination, 64, 0)
	}
	testbed.WaitUntil(t, "the flood has lasted for many packets", func() bool { return e.router.CountDrops("no_route") > 300_000 })
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	e.router.WaitUntilReady()
	requireSameSessions()
}

func TestReversePathCheck(t *testing.T) {
	configText := edgeConfig + `  - {prefix: 10.3.0.0/24, next_hop: 10.1.0.10}
  - {prefix: "2001:db8:3::/64", next_hop: "2001:db8:1::10"}
  - {prefix: 10.4.0.0/24, discard: true}
  - {prefix: "2001:db8:4::/64", discard: true}
`
	e := startEdgeNetwork(t, startBIRD, configText)
	// The route to each subnet leads back to the client, to another interface, to nowhere, or does not exist.
	subnets := []int{3, 2, 4, 5}
	listSources := func(subnet int) []string {
		return []string{fmt.Sprintf("10.%d.0.77", subnet), fmt.Sprintf("2001:db8:%d::77", subnet)}
	}
	for _, subnet := range subnets {
		e.client.AddAddresses("lo", listSources(subnet)...)
	}
	isForwarded := func(source string, f family) bool {
		countHandled := func() (sentCount, droppedCount uint64) {
			return e.router.WaitForPort("transit/"+f.neighbor, "").SentPacketCount, e.router.CountDrops("reverse_path")
		}
		sentBefore, droppedBefore := countHandled()
		e.client.Ping(f.server, "-I", source, "-W", "0.01")
		var sentCount, droppedCount uint64
		testbed.WaitUntil(t, "the router has counted the packet", func() bool {
			sentCount, droppedCount = countHandled()
			return sentCount+droppedCount > sentBefore+droppedBefore
		})
		return droppedCount == droppedBefore
	}
	for _, test := range []struct {
		setting       string
		acceptedCount int
	}{{"", 4}, {"reverse_path_check: loose,", 2}, {"reverse_path_check: strict,", 1}} {
		if test.setting != "" {
			e.router.Commit(editConfig(t, configText, "device: lan,", "device: lan, "+test.setting))
			testbed.WaitUntil(t, "the card has the setting", func() bool {
				return !isForwarded(listSources(subnets[test.acceptedCount])[0], families[0])
			})
		}
		for index, subnet := range subnets {
			for familyIndex, source := range listSources(subnet) {
				if expected := index < test.acceptedCount; isForwarded(source, families[familyIndex]) != expected {
					t.Errorf("with %q, whether the source %s is forwarded is not %t", test.setting, source, expected)
				}
			}
		}
		e.waitForServer()
	}
}

func TestPortsCountPacketsAndBytes(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	readCounters := func(name string) [4]uint64 {
		port := e.router.WaitForPort(name, "")
		return [4]uint64{port.ReceivedPacketCount, port.SentPacketCount, port.ReceivedBytes, port.SentBytes}
	}
	for _, f := range families {
		ports := []string{"office", "transit/" + f.neighbor}
		before := [][4]uint64{readCounters(ports[0]), readCounters(ports[1])}
		requirePing(e.client, answered, f.server, "-c", "3", "-i", "0.01", "-s", strconv.Itoa(1000-f.headerSize))
		for index, name := range ports {
			b := before[index]
			if after, expected := readCounters(name), [4]uint64{b[0] + 3, b[1] + 3, b[2] + 3000, b[3] + 3000}; after != expected {
				t.Errorf("port %s has the counters %v, expected %v", name, after, expected)
			}
		}
	}
	counters := readCounters("office")
	table, err := e.router.RunCLI("show", "ports")
	testbed.RequireNoError(t, err)
	row := fmt.Sprintf("office 0 up %d %d %d %d", counters[0], counters[1], counters[2], counters[3])
	if !strings.Contains(strings.Join(strings.Fields(table), " "), row) {
		t.Errorf("nsfr show ports has no row %q:\n%s", row, table)
	}
}

func TestNftablesFiltersTransitPackets(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.router.Run("nft", "--file", e.router.WriteFile("filter.nft", `table netdev edge {
  chain office {
    type filter hook ingress device lan priority 0;
    ip daddr 10.2.0.10 counter drop
    ip6 daddr 2001:db8:2::10 counter drop
  }
}`))
	for _, f := range families {
		if output, isAnswered := e.client.Ping(f.server); isAnswered {
			t.Errorf("the filter has passed a ping:\n%s", output)
		}
		requirePing(e.client, answered, f.neighbor)
	}
	if rules := e.router.Run("nft", "list", "ruleset"); strings.Count(rules, "packets 1 ") != len(families) {
		t.Errorf("each rule should have dropped one packet:\n%s", rules)
	}
}

// The subinterface stands in for a VLAN. Its parent is an interface too, on another card.
func TestSubinterfaceAndItsParentForwardEachPacketOnce(t *testing.T) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	guest := testbed.NewNamespace(t, "guest")
	e.router.RunIP("link add lan.7 link lan type macvlan")
	e.client.RunIP("link add guest link lan netns " + guest.Name + " type macvlan")
	guest.RunIP("link set guest up")
	configureHost(guest, "guest", 7)
	e.start(startBIRD, addInterface(t, edgeConfig, "guests", 2, "lan.7", 7))
	for _, f := range families {
		guest.WaitForPing(f.server)
		for _, flow := range []*testbed.PingFlow{guest.StartPingFlow(f.server), guest.StartPingFlow(f.client)} {
			guest.RunIperf(e.client, f.client, "--bytes", "1M", "--bitrate", "20M")
			flow.RequireNoLoss()
		}
	}
}

// addInterface returns configText with an interface for the hosts of configureHost, whose subnets it announces.
func addInterface(t *testing.T, configText, name string, card int, device string, subnet int) string {
	entry := fmt.Sprintf(`  - {name: %s, card: %d, device: %s, ipv4: 10.%d.0.1/24, ipv6: "2001:db8:%[4]d::1/64"}`,
		name, card, device, subnet)
	return editConfig(t, configText, "neighbors:", entry+"\nneighbors:") +
		fmt.Sprintf("  - {prefix: 10.%d.0.0/24, originate: true}\n  - {prefix: \"2001:db8:%[1]d::/64\", originate: true}\n", subnet)
}

// Here the neighbor is a second nsfr. The tunnel's underlay is an interface of the first.
func TestPacketsCrossBetweenEthernetAndGREPorts(t *testing.T) {
	t.Parallel()
	client, server := testbed.NewNamespace(t, "client"), testbed.NewNamespace(t, "server")
	ends := []*testbed.Namespace{testbed.NewNamespace(t, "router"), testbed.NewNamespace(t, "router")}
	testbed.Connect("wan", ends[0], ends[1])
	e := &edgeNetwork{t: t, client: client, server: server}
	for index, host := range []*testbed.Namespace{client, server} {
		testbed.Connect("lan", host, ends[index])
		configureHost(host, "lan", index+1)
		testbed.StartRouter(ends[index], addInterface(t, fmt.Sprintf(`as: 6450%[1]d
router_id: 192.0.2.%[1]d
chassis: {card_count: 2}
ports:
  - name: tunnel
    card: 1
    ipv4: {address: 192.0.2.%[1]d, peer: 192.0.2.%[2]d}
    ipv6: {address: "2001:db8:f::%[1]d", peer: "2001:db8:f::%[2]d"}
    bfd: {interval: 300ms}
interfaces:
  - {name: underlay, card: 1, device: wan, ipv4: 192.0.2.%[1]d/24}
neighbors:
  - {address: 192.0.2.%[2]d, as: 6450%[2]d, families: [ipv4, ipv6], import: accept, export: accept}
routes:
`, index+1, 2-index), "office", index, "lan", index+1))
	}
	e.waitForServer()
	for _, f := range families {
		requirePing(client, "ttl=62", f.server, "-M", "do", "-s", strconv.Itoa(1500-f.headerSize))
		e.requireTransfers(f)
	}
}
