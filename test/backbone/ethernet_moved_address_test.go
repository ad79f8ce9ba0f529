//go:build interop

package backbone

import (
	"testing"
	"time"

	"nsfr/internal/testutil"
	"nsfr/test/testbed"
)

// A commit moves the gateway address to another device on the same switch. The router must announce
// the new MAC address (RFC 5227 section 2.3), or the hosts send to the old one until their ARP entries expire.
func TestHostsFollowAMovedInterface(t *testing.T) { runMovedGateway(t, false) }

// The host deletes its ARP entry itself.
func TestHostsFollowAMovedInterfaceControl(t *testing.T) { runMovedGateway(t, true) }

func runMovedGateway(t *testing.T, flushesHost bool) {
	t.Parallel()
	bridge, local := testbed.NewSwitch(t), testbed.NewNamespace(t, "router")
	client, server := testbed.NewNamespace(t, "client"), testbed.NewNamespace(t, "server")
	local.AttachToSwitch("old", bridge)
	local.AttachToSwitch("new", bridge)
	local.RunIP("link set new down")
	client.AttachToSwitch("lan", bridge)
	configureHost(client, "lan", 1)
	testbed.Connect("servers", local, server)
	configureHost(server, "servers", 2)
	const configText = `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 1}
interfaces:
  - {name: office, device: old, ipv4: 10.1.0.1/24}
  - {name: servers, device: servers, ipv4: 10.2.0.1/24}
`
	router := testbed.StartRouter(local, configText)
	client.WaitForPing("10.2.0.10")
	router.Commit(editConfig(t, configText, "device: old", "device: new"))
	router.WaitForPort("office", "")
	testutil.WaitWithin(t, 5*time.Second, "the client reaches the server through the new device", func() bool {
		if flushesHost {
			client.RunIP("neighbor flush dev lan")
		}
		_, isAnswered := client.Ping("10.2.0.10")
		return isAnswered
	})
}
