//go:build interop

package backbone

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

// echoRules count the echo packets that a neighbor forwards, and those that have come back to it.
const echoRules = `table inet echoes {
	counter forwarded_ipv4 {}
	counter forwarded_ipv6 {}
	chain forward {
		type filter hook forward priority 0
		ip ttl 254 udp dport 3785 counter name forwarded_ipv4
		ip6 hoplimit 254 udp dport 3785 counter name forwarded_ipv6
	}
	counter returned_ipv4 {}
	counter returned_ipv6 {}
	chain prerouting {
		type filter hook prerouting priority 0
		ip ttl 254 udp dport 3785 counter name returned_ipv4
		ip6 hoplimit 254 udp dport 3785 counter name returned_ipv6
	}
	chain input { type filter hook input priority 0; }
	chain output { type filter hook output priority 0; }
}
`

func startEchoNetwork(t *testing.T, start startNeighbor) *edgeNetwork {
	e := startEdgeNetwork(t, start, editConfig(t, edgeConfig, "device: wan,", "device: wan, reverse_path_check: strict,"))
	e.neighbor.Run("nft", "--file", e.neighbor.WriteFile("echoes.nft", echoRules))
	return e
}

// waitForEchoes waits until the neighbor's counters with prefix have reached count in both families.
func (e *edgeNetwork) waitForEchoes(prefix string, count int) {
	e.t.Helper()
	for _, family := range route.Families {
		name := prefix + "_" + family.String()
		testbed.WaitUntil(e.t, fmt.Sprintf("the counter %s has reached %d", name, count), func() bool {
			output := e.neighbor.Run("nft", "list", "counter", "inet", "echoes", name)
			actual, err := strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(output)[1])
			return err == nil && actual >= count
		})
	}
}

// After a graceful clear, the neighbor neither reconnects nor runs BFD. Each family stays in use for as long as it is forwarded.
func TestEchoesDecideWhetherALinkWithoutBFDWorks(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]startNeighbor{"bird": startBIRD, "frr": startFRR} {
		t.Run(name, func(t *testing.T) {
			e := startEchoNetwork(t, start)
			e.waitForBFD(len(families))
			e.waitForEchoes("forwarded", 1)
			e.neighbor.Run("nft", "add rule inet echoes input tcp flags == syn drop; add rule inet echoes output tcp flags == syn drop")
			_, err := e.router.RunCLI("clear", "bgp", "all", "graceful")
			testbed.RequireNoError(t, err)
			for _, f := range families {
				testbed.WaitForResult(e.router, "the connection is closed", func(neighbor api.Neighbor) bool {
					return neighbor.State != "Established"
				}, "show", "bgp", "neighbor", f.neighbor)
			}
			e.neighbor.Run("nft", "add rule inet echoes input udp dport 3784 drop; add rule inet echoes output udp dport 3784 drop")
			e.waitForBFD(0)
			e.waitForEchoes("forwarded", 40)

			ipv4Port, ipv6Port := "transit/"+families[0].neighbor, "transit/"+families[1].neighbor
			e.router.WaitForPort(ipv6Port, "")
			e.neighbor.Run("nft", "insert rule inet echoes forward meta nfproto ipv6 drop")
			e.router.WaitForPort(ipv6Port, "BFD is down")
			e.router.WaitForPort(ipv4Port, "")
			e.neighbor.Run("nft", "insert rule inet echoes forward drop")
			e.router.WaitForPort(ipv4Port, "BFD is down")
			for _, session := range testbed.QueryRouter[[]api.BFDSession](e.router, "show", "bfd") {
				if session.Diagnostic != "echo function failed" {
					t.Errorf("the diagnostic of the session with %s is %q", session.Peer, session.Diagnostic)
				}
			}

			e.neighbor.Run("nft", "delete table inet echoes")
			e.waitForServer()
		})
	}
}

func TestEchoesOfANeighborAreForwardedBack(t *testing.T) {
	e := startEchoNetwork(t, startBIRD)
	findDevice := func(n *testbed.Namespace) (device *net.Interface) {
		testbed.RequireNoError(t, n.Call(func() (err error) {
			device, err = net.InterfaceByName("wan")
			return err
		}))
		return device
	}
	source, destination := findDevice(e.neighbor), findDevice(e.router.Namespace)
	testbed.RequireNoError(t, e.neighbor.Call(func() error {
		sender, err := packetsocket.OpenSender(source.Index, 1<<16)
		if err != nil {
			return err
		}
		writer := packetsocket.NewWriter(len(families))
		for index, f := range families {
			endpoint := netip.AddrPortFrom(netip.MustParseAddr(f.neighbor), packet.EchoPort)
			echo := packet.UDP{Source: endpoint, Destination: endpoint, TTL: packet.EchoTTL}.Append(nil)
			copy(writer.Add(sender, packetsocket.Header{
				Destination: packetsocket.MAC(destination.HardwareAddr), Source: packetsocket.MAC(source.HardwareAddr),
				EtherType: packet.GetEtherType(route.Families[index]),
			}, len(echo)), echo)
		}
		writer.Flush()
		return sender.Close()
	}))
	e.waitForEchoes("returned", 1)
}
