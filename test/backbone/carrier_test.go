//go:build interop

package backbone

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// carrier is a backbone of three nsfr routers and FRR, with BIRD and FRR in every role around it. The number of a site is
// that of its link, and its host has the addresses of getHostAddresses.
//
//	customers 11 (BIRD) and 12 (FRR) -- router 1 -- router 4 -- FRR 2 -- router 3 -- transit 13 (FRR) and 14 (BIRD)
//	                                                                         +-- exchange: route server (BIRD), member 15
type carrier struct {
	*area
	frr *testbed.Namespace
	// gateways holds the namespace of each site's daemon, and frrSpeakers those that run FRR.
	gateways    map[int]*testbed.Namespace
	frrSpeakers []*testbed.Namespace
}

func getSitePrefixes(site int) []string {
	return []string{fmt.Sprintf("10.%d.0.0/24", site), fmt.Sprintf("2001:db8:%d::/64", site)}
}

// addGateway returns a Linux router with the site's host behind it.
func (c *carrier) addGateway(site int) *testbed.Namespace {
	gateway, host := testbed.NewNamespace(c.t, "gateway"), testbed.NewNamespace(c.t, "host")
	testbed.Connect("lan", gateway, host)
	gateway.AddAddresses("lan", fmt.Sprintf("10.%d.0.1/24", site), fmt.Sprintf("2001:db8:%d::1/64", site))
	gateway.EnableForwarding()
	configureHost(host, "lan", site)
	c.gateways[site], c.hosts[site] = gateway, host
	return gateway
}

func (c *carrier) addSite(site, router int, daemon string) {
	gateway := c.addGateway(site)
	interfaces, neighbors, remote := addExternalLink(c.namespaces[router], gateway, site, 1+site%2, 64500+site)
	c.interfaces[router] += interfaces
	c.neighbors[router] += neighbors
	speakers[daemon](gateway, 64500+site, getSitePrefixes(site), remote)
	if daemon == "frr" {
		c.frrSpeakers = append(c.frrSpeakers, gateway)
	}
}

func startCarrier(t *testing.T) (c *carrier, checkCaptures []func()) {
	c = &carrier{area: newArea(t, 4), gateways: map[int]*testbed.Namespace{}}
	c.frr = c.namespaces[2]
	c.addLink(1, 4, 10)
	c.addLink(4, 2, 10)
	c.addLink(2, 3, 10)
	for _, client := range []int{1, 3, 4} {
		c.addSession(2, client, true)
	}
	checkCaptures = []func(){c.namespaces[4].CaptureISIS("link1", 1), c.frr.CaptureISIS("link3", 3)}
	c.startFRR(map[int]int{2: 1, 3: 0}, 1, 3, 4)
	c.frrSpeakers = append(c.frrSpeakers, c.frr)
	c.addSite(11, 1, "bird")
	c.addSite(12, 1, "frr")
	c.addSite(13, 3, "frr")
	c.addSite(14, 3, "bird")
	startExchange(c.namespaces[3], c.addGateway(15), startBIRDSpeaker, getSitePrefixes(15))
	c.interfaces[3] += exchangeInterface
	c.neighbors[3] += strings.ReplaceAll(routeServerNeighbors, "prefer", "accept")
	c.start(1, 3, 4)
	return c, checkCaptures
}

// observeFRR returns what would change at any FRR if it noticed a takeover: its sessions, adjacencies, LSPs and BGP tables.
func (c *carrier) observeFRR() (lines []string) {
	for _, n := range c.frrSpeakers {
		lines = append(lines, observeFRRSessions(n)...)
		for _, command := range []string{"show bgp ipv4 unicast", "show bgp ipv6 unicast"} {
			output, err := n.RunFRRCommand(command)
			testbed.RequireNoError(c.t, err)
			lines = append(lines, output) // It has the table's version.
		}
	}
	return append(lines, c.observeIGP()...)
}

// requireForwarding checks ping, traceroute, path MTU discovery and TCP between the hosts of a customer and another site.
func (c *carrier) requireForwarding(customer, site int) {
	for index, f := range families {
		source, destination, lastHop := c.hosts[customer], getHostAddresses(site)[index], getLinkAddresses(site, 1)[index]
		if site == 15 {
			lastHop = getExchangeAddresses(memberHost)[index]
		}
		requirePing(source, "ttl=58", destination)
		expected := []string{
			getLinkAddresses(customer, 0)[index], getLinkAddresses(1, 1)[index], getLinkAddresses(2, 1)[index],
			getLinkAddresses(3, 1)[index], lastHop, destination,
		}
		if index == 1 { // Linux prints the first address of a /127 without its last zero.
			expected[0] = strings.TrimSuffix(expected[0], "0")
		}
		if hops := source.TraceRoute(destination); !slices.Equal(hops[1:], expected) {
			c.t.Errorf("the hops from site %d to %s are %v, expected its gateway and %v", customer, destination, hops, expected)
		}
		testbed.WaitUntil(c.t, "the host learns the MTU", func() bool {
			source.Ping(destination, "-M", "do", "-s", strconv.Itoa(1401-f.headerSize))
			return strings.Contains(source.RunIP("route get "+destination), "mtu 1400")
		})
		requirePing(source, answered, destination, "-M", "do", "-s", strconv.Itoa(1400-f.headerSize))
		source.RunIP("route flush cache", "-6 route flush cache")
		if size := source.RunIperf(c.hosts[site], destination, "--bytes", "8M", "--bidir", "--window", "256K"); size < 1<<20 {
			c.t.Errorf("iperf3 from site %d to %s has transferred %d bytes", customer, destination, size)
		}
	}
}

func TestCarrierWithBIRDAndFRRInEveryRole(t *testing.T) {
	c, checkCaptures := startCarrier(t)
	for site, device := range map[int]string{13: "wan13", 14: "wan14", 15: "ix1"} {
		c.namespaces[3].RunIP("link set " + device + " mtu 1400")
		c.gateways[site].RunIP("link set " + strings.Replace(device, "ix1", fmt.Sprint("ix", memberHost), 1) + " mtu 1400")
	}
	pairs := [][2]int{{11, 13}, {12, 14}, {11, 15}}
	for _, pair := range pairs {
		c.hosts[pair[0]].WaitForPing(getHostAddresses(pair[1])...)
		c.requireForwarding(pair[0], pair[1])
	}
	// The tables of all FRRs are complete once each has every site's routes.
	for _, n := range c.frrSpeakers {
		for _, site := range []int{1, 3, 4, 11, 12, 13, 14, 15} {
			for _, address := range getHostAddresses(site) {
				testbed.WaitUntil(t, n.Name+" has a route to "+address, func() bool {
					_, err := n.TryRun("ip", "route", "get", address)
					return err == nil
				})
			}
		}
	}
	for number, router := range c.routers {
		testbed.WaitForResult(router, fmt.Sprint("BFD is Up on router ", number), func(sessions []api.BFDSession) bool {
			isUp := map[string]bool{}
			for _, session := range sessions {
				isUp[session.Port] = isUp[session.Port] || session.State == api.BFDStateUp
			}
			return !slices.Contains(slices.Collect(maps.Values(isUp)), false)
		}, "show", "bfd")
	}
	var flows []*testbed.PingFlow
	for _, pair := range pairs {
		for _, address := range getHostAddresses(pair[1]) {
			flows = append(flows, c.hosts[pair[0]].StartSteadyPingFlow(address))
		}
	}
	before := c.observeFRR()
	for _, router := range c.routers {
		router.WaitForTakeover(router.SignalActive(syscall.SIGKILL))
	}
	for _, router := range c.routers {
		router.WaitUntilReady()
	}
	requireNoLoss(flows)
	requireEqual(t, before, c.observeFRR())
	// FRR ignores the reverse metric in the hellos of a drained port, which tshark must decode too.
	sessions := observeFRRSessions(c.frr)
	runCLI(c.routers[3], "drain port link3", "Drained")
	testbed.WaitUntil(t, "FRR has the metric of the drained link", func() bool {
		output, _ := c.frr.RunFRRCommand("show isis database detail")
		return strings.Contains(output, "16777214")
	})
	requireEqual(t, sessions, observeFRRSessions(c.frr))
	for _, check := range checkCaptures {
		check()
	}
}
