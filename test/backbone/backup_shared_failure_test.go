//go:build interop

package backbone

import (
	"fmt"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// Two members of an exchange and a transit announce one prefix, and the transit's path is the worst.
// When the exchange's interface loses its carrier without a processor, the cards must use the transit.
func TestBackupAvoidsTheInterfaceOfTheBestPath(t *testing.T) { runExchangeCarrierLoss(t, 2) }

// Only one member announces the prefix.
func TestBackupAvoidsTheInterfaceOfTheBestPathControl(t *testing.T) { runExchangeCarrierLoss(t, 1) }

func runExchangeCarrierLoss(t *testing.T, memberCount int) {
	t.Parallel()
	const destination = "10.2.0.10"
	bridge, local, client := testbed.NewSwitch(t), testbed.NewNamespace(t, "router"), testbed.NewNamespace(t, "client")
	testbed.Connect("lan", local, client)
	configureHost(client, "lan", 1)
	local.AttachToSwitch("exchange", bridge)
	var neighbors string
	// Each neighbor has the destination address itself.
	startNeighbor := func(n *testbed.Namespace, device, subnet string, host int, policy string) {
		n.AddAddresses(device, fmt.Sprintf("%s.%d/24", subnet, host))
		n.AddAddresses("lo", destination+"/32")
		n.AddDefaultRoutes(subnet + ".1")
		n.StartBIRD(fmt.Sprintf(`router id %[1]s.%[2]d;
protocol device {}
protocol static { ipv4; route 10.2.0.0/24 blackhole; }
protocol bgp { local as %[3]d; neighbor %[1]s.1 as 64500; connect delay time 1; ipv4 { import none; export all; }; }
`, subnet, host, 64500+host))
		neighbors += fmt.Sprintf("  - {address: %s.%d, as: %d, import: %s}\n", subnet, host, 64500+host, policy)
	}
	for index := range memberCount {
		member, device := testbed.NewNamespace(t, "member"), fmt.Sprint("member", index)
		member.AttachToSwitch(device, bridge)
		startNeighbor(member, device, "192.0.2", 2+index, "from-peer")
	}
	transit := testbed.NewNamespace(t, "transit")
	testbed.Connect("wan", local, transit)
	startNeighbor(transit, "wan", "198.51.100", 9, "accept")
	router := testbed.StartRouter(local, `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 3}
interfaces:
  - {name: office, card: 0, device: lan, ipv4: 10.1.0.1/24}
  - {name: exchange, card: 1, device: exchange, ipv4: 192.0.2.1/24, bfd: {disabled: true}}
  - {name: transit, card: 2, device: wan, ipv4: 198.51.100.1/24, bfd: {disabled: true}}
policies:
  from-peer: [{set: {local_preference: 200}, action: accept}]
neighbors:
`+neighbors)
	testbed.WaitForResult(router, "every neighbor has announced the prefix", func(found api.Route) bool {
		return len(found.Paths) == memberCount+1
	}, "show", "route", destination)
	router.WaitUntilReady()
	client.WaitForPing(destination)
	logCommandsOnFailure(router, "show fib "+destination)
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGSTOP)
	}
	bridge.RunIP("link set exchange down")
	requirePing(client, "bytes from", destination, "-i", "0.2", "-w", "3")
}
