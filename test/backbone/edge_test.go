//go:build interop

package backbone

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

// edgeConfig is that of the router in an edgeNetwork. BFD tolerates a busy machine.
const edgeConfig = `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 3}
interfaces:
  - {name: office, card: 0, device: lan, ipv4: 10.1.0.1/24, ipv6: "2001:db8:1::1/64"}
  - {name: transit, card: 1, device: wan, ipv4: 192.0.2.1/24, ipv6: "2001:db8:f::1/64", bfd: {interval: 300ms}}
neighbors:
  - {address: 192.0.2.2, as: 64501, import: accept, export: accept}
  - {address: "2001:db8:f::2", as: 64501, import: accept, export: accept}
routes:
  - {prefix: 10.1.0.0/24, originate: true}
  - {prefix: "2001:db8:1::/64", originate: true}
`

// family holds the addresses of an edgeNetwork in one address family.
type family struct {
	client, gateway, uplink, neighbor, server string
	// headerSize is that of the IP and ICMP headers of a ping.
	headerSize int
}

var families = []family{
	{"10.1.0.10", "10.1.0.1", "192.0.2.1", "192.0.2.2", "10.2.0.10", 28},
	{"2001:db8:1::10", "2001:db8:1::1", "2001:db8:f::1", "2001:db8:f::2", "2001:db8:2::10", 48},
}

// edgeNetwork is a chain, named here with its devices. neighbor forwards in its kernel.
//
//	client --lan-- router --wan-- neighbor --servers-- server
type edgeNetwork struct {
	t                        *testing.T
	client, neighbor, server *testbed.Namespace
	router                   *testbed.Router
}

// startNeighbor runs BGP and BFD in n toward the router's uplink addresses. n has the host number host on
// that subnet, is in AS 64499 plus that, and announces the subnets of its device "servers".
type startNeighbor func(n *testbed.Namespace, host int)

func startBIRD(n *testbed.Namespace, host int) {
	n.StartBIRD(fmt.Sprintf(`log stderr all;
router id 192.0.2.%d;
protocol device {}
protocol direct { ipv4; ipv6; interface "servers"; }
protocol kernel { ipv4 { export where source = RTS_BGP; }; }
protocol kernel { ipv6 { export where source = RTS_BGP; }; }
protocol bfd { interface "*" { interval 300 ms; }; }
template bgp uplink { local as %d; bfd on; error wait time 1, 2; connect delay time 1; }
protocol bgp from uplink { neighbor 192.0.2.1 as 64500; ipv4 { import all; export all; }; }
protocol bgp from uplink { neighbor 2001:db8:f::1 as 64500; ipv6 { import all; export all; }; }
`, host, 64499+host))
}

func startFRR(n *testbed.Namespace, host int) {
	n.StartZebra()
	n.StartFRRDaemon("bfdd", "")
	n.StartFRRDaemon("bgpd", fmt.Sprintf(`router bgp %d
 bgp router-id 192.0.2.%d
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 no bgp default ipv4-unicast
 neighbor 192.0.2.1 remote-as 64500
 neighbor 192.0.2.1 bfd
 neighbor 2001:db8:f::1 remote-as 64500
 neighbor 2001:db8:f::1 bfd
 address-family ipv4 unicast
  neighbor 192.0.2.1 activate
  network 10.2.0.0/24
 address-family ipv6 unicast
  neighbor 2001:db8:f::1 activate
  network 2001:db8:2::/64
`, 64499+host, host))
}

// runWithEachNeighbor runs test in parallel on a network with BIRD and on one with FRR.
func runWithEachNeighbor(t *testing.T, test func(*edgeNetwork)) {
	t.Parallel()
	for name, start := range map[string]startNeighbor{"bird": startBIRD, "frr": startFRR} {
		t.Run(name, func(t *testing.T) { test(startEdgeNetwork(t, start, edgeConfig)) })
	}
}

// startEdgeNetwork makes t parallel.
func startEdgeNetwork(t *testing.T, start startNeighbor, configText string) *edgeNetwork {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	e.start(start, configText)
	return e
}

func connectEdgeNetwork(router *testbed.Namespace) *edgeNetwork {
	t := router.T
	e := &edgeNetwork{
		t: t, router: &testbed.Router{Namespace: router},
		client: testbed.NewNamespace(t, "client"), neighbor: testbed.NewNamespace(t, "neighbor"), server: testbed.NewNamespace(t, "server"),
	}
	testbed.Connect("lan", e.client, router)
	configureHost(e.client, "lan", 1)
	testbed.Connect("wan", e.neighbor, router)
	e.neighbor.AddAddresses("wan", "192.0.2.2/24", "2001:db8:f::2/64")
	e.neighbor.EnableForwarding()
	testbed.Connect("servers", e.neighbor, e.server)
	e.neighbor.AddAddresses("servers", "10.2.0.1/24", "2001:db8:2::1/64")
	configureHost(e.server, "servers", 2)
	return e
}

// configureHost gives n the host number 10 on a subnet whose router has the number 1.
func configureHost(n *testbed.Namespace, device string, subnet int) {
	n.AddAddresses(device, fmt.Sprintf("10.%d.0.10/24", subnet), fmt.Sprintf("2001:db8:%d::10/64", subnet))
	n.AddDefaultRoutes(fmt.Sprintf("10.%d.0.1", subnet), fmt.Sprintf("2001:db8:%d::1", subnet))
}

// start returns once the client reaches the server.
func (e *edgeNetwork) start(start startNeighbor, configText string) {
	e.router = testbed.StartRouter(e.router.Namespace, configText)
	start(e.neighbor, 2)
	e.waitForServer()
}

func (e *edgeNetwork) waitForServer() {
	e.t.Helper()
	e.client.WaitForPing(families[0].server, families[1].server)
}

// waitForBFD waits until count sessions are Up.
func (e *edgeNetwork) waitForBFD(count int) {
	e.t.Helper()
	testbed.WaitForResult(e.router, "BFD is Up", func(all []api.BFDSession) bool {
		return len(slices.DeleteFunc(all, func(session api.BFDSession) bool { return session.State != api.BFDStateUp })) == count
	}, "show", "bfd")
}

// watchSessions returns a function that fails the test if a BGP connection of the neighbor has been
// replaced since, or one of its BFD sessions has failed.
func (e *edgeNetwork) watchSessions() (requireSameSessions func()) {
	describeSessions := func() (descriptions []string) {
		for line := range strings.Lines(e.neighbor.Run("ss", "--no-header", "--tcp", "--numeric", "state", "established")) {
			descriptions = append(descriptions, strings.Join(strings.Fields(line)[2:], " "))
		}
		for _, session := range testbed.QueryRouter[[]api.BFDSession](e.router, "show", "bfd") {
			if slices.ContainsFunc(families, func(f family) bool { return f.neighbor == session.Peer.String() }) {
				descriptions = append(descriptions, fmt.Sprintln(session.State, session.LocalDiscriminator, session.DownCount))
			}
		}
		return slices.Sorted(slices.Values(descriptions))
	}
	e.waitForBFD(len(families))
	e.router.WaitUntilReady()
	expected := describeSessions()
	return func() {
		e.t.Helper()
		if current := describeSessions(); !slices.Equal(current, expected) || len(current) != 2*len(families) {
			e.t.Errorf("the neighbor's sessions have changed from %q to %q", expected, current)
		}
	}
}

// watchTraffic is watchSessions with a ping flow to the server in each family, which must lose no reply.
func (e *edgeNetwork) watchTraffic() (requireUndisturbed func()) {
	requireSameSessions := e.watchSessions()
	flows := []*testbed.PingFlow{e.client.StartSteadyPingFlow(families[0].server), e.client.StartSteadyPingFlow(families[1].server)}
	return func() {
		e.t.Helper()
		for _, flow := range flows {
			flow.RequireNoLoss()
		}
		requireSameSessions()
	}
}

// editConfig replaces each old text of pairs with the one after it.
func editConfig(t *testing.T, text string, pairs ...string) string {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(text, pair[0]) {
			t.Fatalf("the config does not contain %q", pair[0])
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	return text
}

// requirePing fails the test unless the output of one ping from n contains expected. A reply needs no luck with timing.
func requirePing(n *testbed.Namespace, expected, destination string, flags ...string) {
	n.T.Helper()
	if output, _ := n.Ping(destination, append(flags, "-W", "10")...); !strings.Contains(output, expected) {
		n.T.Errorf("ping %v %s does not print %q:\n%s", flags, destination, expected, output)
	}
}

// answered is in the output of a ping that got its reply.
const answered = " 0% packet loss"
