//go:build interop

package backbone

import (
	"testing"

	"nsfr/test/testbed"
)

// The next hop of a static route does not answer ARP. Its packets must cause an ICMP error (RFC 1812 section 4.3.3.1).
func TestSilentNextHopCausesUnreachable(t *testing.T) { runSilentHost(t, "10.9.0.1") }

// The destination is a silent host of the same subnet that is no next hop.
func TestSilentNextHopCausesUnreachableControl(t *testing.T) { runSilentHost(t, "192.0.2.10") }

func runSilentHost(t *testing.T, destination string) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	router := testbed.StartRouter(e.router.Namespace, `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 1}
interfaces:
  - {name: office, device: lan, ipv4: 10.1.0.1/24}
  - {name: transit, device: wan, ipv4: 192.0.2.1/24, bfd: {disabled: true}}
routes:
  - {prefix: 10.9.0.0/24, next_hop: 192.0.2.9}
`)
	router.WaitUntilReady()
	e.client.WaitForPing("10.1.0.1")
	logCommandsOnFailure(router, "show ports", "show fib "+destination)
	requirePing(e.client, "Unreachable", destination, "-c", "24", "-i", "0.25", "-w", "6")
}
