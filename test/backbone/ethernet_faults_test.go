//go:build interop

package backbone

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// waitForKernel waits until the output of an ip command in the router's namespace contains text, or no longer does.
func (e *edgeNetwork) waitForKernel(command, text string, isExpected bool) {
	e.t.Helper()
	testbed.WaitUntil(e.t, fmt.Sprintf("whether ip %s prints %q is %t", command, text, isExpected), func() bool {
		return strings.Contains(e.router.RunIP(command), text) == isExpected
	})
}

// addGuest connects a further host to the router's device "guest".
func (e *edgeNetwork) addGuest(subnet int) *testbed.Namespace {
	guest := testbed.NewNamespace(e.t, "guest")
	testbed.Connect("guest", guest, e.router.Namespace)
	configureHost(guest, "guest", subnet)
	return guest
}

func TestCommitsChangeOneInterfaceAndDisturbNoOther(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	requireUndisturbed := e.watchTraffic()

	e.router.Commit(addInterface(t, edgeConfig, "guests", 1, "guest", 7))
	e.router.WaitForPort("guests", "interface guest does not exist")
	guest := e.addGuest(7)
	guest.WaitForPing(families[0].server, families[1].server)
	e.router.AddAddresses("guest", "172.16.0.1/24") // The operator's own address must outlast every commit.

	moved := addInterface(t, edgeConfig, "visitors", 0, "guest", 7)
	e.router.Commit(moved)
	e.router.WaitForPort("visitors", "")
	guest.WaitForPing(families[0].server, families[1].server)
	guestFlow := guest.StartPingFlow(families[0].server)

	e.router.Commit(editConfig(t, moved, "device: guest,", "device: guest, mtu: 9000,"))
	e.waitForKernel("link show guest", "mtu 9000", true)
	guestFlow.RequireNoLoss()

	e.router.Commit(editConfig(t, moved, "device: guest,", "device: guest, disabled: true,"))
	e.router.WaitForPort("visitors", "disabled")
	if output, isAnswered := guest.Ping(families[0].client); isAnswered {
		t.Errorf("a disabled interface forwards:\n%s", output)
	}

	e.router.Commit(addInterface(t, edgeConfig, "visitors", 0, "guest", 8))
	guest.RunIP("address flush dev guest scope global", "-6 route flush default")
	configureHost(guest, "guest", 8)
	guest.WaitForPing(families[0].server, families[1].server)
	e.waitForKernel("address show guest", "10.7.0.1", false)
	e.waitForKernel("address show guest", "2001:db8:7::1", false)

	e.router.Commit(edgeConfig)
	e.waitForKernel("rule", "guest", false)
	e.waitForKernel("-6 rule", "guest", false)
	if addresses := e.router.RunIP("-brief address show guest scope global"); len(strings.Fields(addresses)) != 3 {
		t.Errorf("the device should have only the operator's address: %s", addresses)
	}
	e.waitForKernel("address show guest", "172.16.0.1/24", true)
	requireUndisturbed()
}

func TestRemovedInterfaceSendsItsCease(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.waitForBFD(len(families))
	var kept []string
	for line := range strings.Lines(edgeConfig) {
		if !strings.Contains(line, "name: transit") && !strings.Contains(line, "as: 64501") {
			kept = append(kept, line)
		}
	}
	e.router.Commit(strings.Join(kept, ""))
	testbed.WaitUntil(t, "BIRD has logged a Cease for both sessions", func() bool {
		return strings.Count(e.neighbor.Run("cat", e.neighbor.GetPath("bird.log")), "Received: Peer de-configured") == len(families)
	})
	e.waitForKernel("address show wan", "192.0.2.1", false)
	e.waitForKernel("neighbor show dev wan", "managed", false)
}

func TestCardRestartDisturbsNoOtherCard(t *testing.T) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	guest := e.addGuest(7)
	e.start(startBIRD, addInterface(t, edgeConfig, "guests", 2, "guest", 7)+"  - {prefix: 10.9.0.0/24, next_hop: 10.7.0.10}\n")
	guest.AddAddresses("lo", "10.9.0.1/32")
	e.client.WaitForPing("10.9.0.1", "2001:db8:7::10")
	// A restart that deleted a neighbor entry could not learn it again, since the guest now ignores ARP.
	// The entries stay reachable meanwhile.
	e.router.Run("sh", "-c", "echo 3600000 > /proc/sys/net/ipv4/neigh/guest/base_reachable_time_ms")
	gatewayMAC := strings.TrimSpace(e.router.Run("cat", "/sys/class/net/guest/address"))
	guest.RunIP("neighbor replace 10.7.0.1 dev guest lladdr " + gatewayMAC)
	guest.Run("sh", "-c", "echo 8 > /proc/sys/net/ipv4/conf/guest/arp_ignore")
	requireUndisturbed := e.watchTraffic()
	localFlow := guest.StartPingFlow("10.7.0.1") // The kernel answers this one, as long as it keeps the address.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		e.restartCard(2, signal)
		e.client.WaitForPing("10.9.0.1", "2001:db8:7::10")
	}
	localFlow.RequireNoLoss()
	requireUndisturbed()

	// The card must also remove what a commit has removed during its absence.
	e.router.SignalCard(2, syscall.SIGSTOP)
	_, err := e.router.RunCLI("config", "commit", e.router.WriteFile("candidate.yaml", edgeConfig))
	testbed.RequireNoError(t, err)
	e.router.SignalCard(2, syscall.SIGKILL)
	e.waitForKernel("address show guest", "10.7.0.1", false)
	e.waitForKernel("rule", "guest", false)
	requireUndisturbed()
}

// restartCard returns once the card's next process is in service.
func (e *edgeNetwork) restartCard(slot int, signal syscall.Signal) {
	directory := e.router.GetProcessDirectory(fabric.CardMember(slot))
	previous, _ := supervisor.FindProcess(directory)
	e.router.SignalCard(slot, signal)
	testbed.WaitUntil(e.t, "the card has a new process", func() bool {
		pid, isRunning := supervisor.FindProcess(directory)
		return isRunning && pid != previous
	})
	testbed.WaitForResult(e.router, "the card is in service", func(cards []api.CardStatus) bool {
		return slices.ContainsFunc(cards, func(card api.CardStatus) bool { return card.Slot == slot && card.Ready })
	}, "show", "cards")
}

func TestSessionsReturnAfterTheirCardRestarts(t *testing.T) {
	runWithEachNeighbor(t, func(e *edgeNetwork) {
		e.waitForBFD(len(families))
		e.restartCard(1, syscall.SIGKILL)
		e.waitForBFD(len(families))
		e.waitForServer()
	})
}

func TestCardsFollowMACAddressesWithoutAProcessor(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.router.WaitUntilReady()
	for slot := range fabric.ProcessorCount {
		e.router.SignalProcessor(slot, syscall.SIGSTOP)
	}
	changeMAC := func(n *testbed.Namespace, device, mac string) {
		n.Run("sh", "-ec", "cd /proc/sys/net; echo 1 > ipv4/conf/"+device+"/arp_notify; echo 1 > ipv6/conf/"+device+"/ndisc_notify")
		n.RunIP("link set " + device + " address " + mac)
	}
	changeMAC(e.neighbor, "wan", "02:00:00:00:00:02")
	changeMAC(e.client, "lan", "02:00:00:00:00:10")
	changeMAC(e.router.Namespace, "lan", "02:00:00:00:00:01")
	e.waitForServer()
	e.router.SignalProcesses(syscall.SIGCONT)
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	e.waitForServer() // A successor has not restored the older addresses.
}

// Forwarded packets do not pass the kernel, so nothing but the card makes it confirm an entry.
func TestSilentChangeOfAHostsMACAddressIsNoticed(t *testing.T) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	// With a reachable time below the delay of the first probe, the kernel would keep probing by itself.
	e.router.Run("sh", "-ec", "for family in ipv4 ipv6; do cd /proc/sys/net/$family/neigh/lan; "+
		"echo 3000 > base_reachable_time_ms; echo 1 > delay_first_probe_time; echo 200 > retrans_time_ms; done")
	e.start(startBIRD, edgeConfig)
	gatewayMAC := strings.TrimSpace(e.router.Run("cat", "/sys/class/net/lan/address"))
	pinGateway := func() { // The client itself must never ask.
		for _, f := range families {
			e.client.RunIP("neighbor replace " + f.gateway + " dev lan lladdr " + gatewayMAC)
		}
	}
	pinGateway()
	// This outlasts the probes that follow the kernel's own packets.
	for _, f := range families {
		requirePing(e.server, answered, f.client, "-c", "20", "-i", "0.1")
	}
	e.client.RunIP("link set lan address 02:00:00:00:00:10")
	pinGateway()
	e.server.WaitForPing(families[0].client, families[1].client)
}

func TestPortsFollowTheirDevice(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	e.client.RunIP("link set lan down")
	e.router.WaitForPort("office", "interface lan has no carrier")
	testbed.WaitUntil(t, "the subnet is withdrawn", func() bool { return e.neighbor.RunIP("route show 10.1.0.0/24") == "" })
	e.client.RunIP("link set lan up", "address flush dev lan scope global")
	configureHost(e.client, "lan", 1)
	e.waitForServer()

	e.router.RunIP("link set wan down")
	e.router.WaitForPort("transit/192.0.2.2", "interface wan is down")
	e.restartCard(1, syscall.SIGKILL)
	e.router.WaitForPort("transit/192.0.2.2", "interface wan is down") // A restart does not undo the operator's command.
	e.router.RunIP("link set wan up")
	e.waitForServer()

	e.router.RunIP("link delete wan")
	e.router.WaitForPort("transit", "interface wan does not exist")
	testbed.Connect("wan", e.neighbor, e.router.Namespace)
	e.neighbor.AddAddresses("wan", "192.0.2.2/24", "2001:db8:f::2/64")
	e.waitForBFD(len(families))
	e.waitForServer()

	e.router.RunIP("address flush dev lan scope global", "rule delete iif lan", "neighbor flush dev wan")
	e.waitForKernel("rule", "iif lan blackhole", true)
	e.client.WaitForPing(families[0].gateway, families[1].gateway, families[0].server, families[1].server)
}

func TestNeighborsShareASubnet(t *testing.T) {
	t.Parallel()
	router, exchange, client := testbed.NewNamespace(t, "router"), testbed.NewSwitch(t), testbed.NewNamespace(t, "client")
	testbed.Connect("lan", client, router)
	configureHost(client, "lan", 1)
	router.AttachToSwitch("wan", exchange)
	// Each member has the server's address. The lowest router ID is best, and the next one is the backup.
	var members []*testbed.Namespace
	var neighbors string
	for host := 2; host <= 4; host++ {
		member, device := testbed.NewNamespace(t, "member"), fmt.Sprint("member", host)
		member.AttachToSwitch(device, exchange)
		member.AddAddresses(device, fmt.Sprintf("192.0.2.%d/24", host), fmt.Sprintf("2001:db8:f::%d/64", host))
		member.RunIP("link add servers up type veth peer name unused", "link set unused up")
		member.AddAddresses("servers", "10.2.0.10/24", "2001:db8:2::10/64")
		map[bool]startNeighbor{false: startBIRD, true: startFRR}[host == 4](member, host)
		members = append(members, member)
		if host > 2 {
			neighbors += fmt.Sprintf("  - {address: 192.0.2.%d, as: %d, import: accept, export: accept}\n", host, 64499+host)
			neighbors += fmt.Sprintf("  - {address: \"2001:db8:f::%d\", as: %d, import: accept, export: accept}\n", host, 64499+host)
		}
	}
	e := &edgeNetwork{t: t, client: client, neighbor: members[0], router: testbed.StartRouter(router, edgeConfig)}
	e.waitForServer()
	requireUndisturbed := e.watchTraffic()
	e.router.Commit(editConfig(t, edgeConfig, "routes:", neighbors+"routes:"))
	e.waitForBFD(len(members) * len(families))
	for _, member := range members {
		member.WaitForPing(families[0].client, families[1].client)
	}
	requireUndisturbed()

	// The router keeps its carrier, so only BFD tells it of a failure behind the switch.
	for host := 2; host <= 3; host++ {
		exchange.RunIP(fmt.Sprintf("link set member%d down", host))
		e.router.WaitForPort(fmt.Sprint("transit/192.0.2.", host), "BFD is down")
		e.waitForServer()
	}
	e.router.WaitForPort("transit/192.0.2.4", "")
}

// A packet with Your Discriminator 0 belongs to the session of its source and its interface (RFC 5881 section 3).
func TestBFDIgnoresTheNeighborsAddressOnAnotherInterface(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	requireUndisturbed := e.watchTraffic()
	down := []byte{1 << 5, 1 << 6, 3, 24, 0, 0, 0, 1, 0, 0, 0, 0, 0, 15, 66, 64, 0, 15, 66, 64, 0, 0, 0, 0}
	for _, f := range families {
		testbed.RequireNoError(t, e.client.Call(func() error {
			dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(f.neighbor), Port: 50000}, Control: sendAsAnotherHost}
			conn, err := dialer.Dial("udp", net.JoinHostPort(f.uplink, "3784"))
			if err != nil {
				return err
			}
			_, err = conn.Write(down)
			return errors.Join(err, conn.Close())
		}))
	}
	requirePing(e.client, answered, families[0].server, "-c", "10", "-i", "0.05") // A card reads its BFD sockets every 50 ms.
	requireUndisturbed()
}

// sendAsAnotherHost lets a socket bind any address, and gives its packets TTL 255.
func sendAsAnotherHost(network, _ string, raw syscall.RawConn) (err error) {
	level, transparent, ttl := unix.IPPROTO_IP, unix.IP_TRANSPARENT, unix.IP_TTL
	if network == "udp6" {
		level, transparent, ttl = unix.IPPROTO_IPV6, unix.IPV6_TRANSPARENT, unix.IPV6_UNICAST_HOPS
	}
	controlErr := raw.Control(func(socket uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(socket), level, transparent, 1), unix.SetsockoptInt(int(socket), level, ttl, 255))
	})
	return errors.Join(controlErr, err)
}

// Both links lead to the same neighbor. Only the carrier tells the router of the failure.
func TestBackupLinkTakesOverWithoutAProcessor(t *testing.T) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	testbed.Connect("spare", e.neighbor, e.router.Namespace)
	e.neighbor.AddAddresses("spare", "198.51.100.2/30")
	e.neighbor.RunIP("route add 10.1.0.0/24 via 198.51.100.1")
	e.neighbor.StartBIRD(`router id 192.0.2.2;
protocol device {}
protocol direct { ipv4; interface "servers"; }
template bgp uplink { local as 64501; connect delay time 1; ipv4 { import none; export all; }; }
protocol bgp from uplink { neighbor 192.0.2.1 as 64500; }
protocol bgp from uplink { neighbor 198.51.100.1 as 64500; }
`)
	e.router = testbed.StartRouter(e.router.Namespace, editConfig(t, edgeConfig, "neighbors:",
		"  - {name: spare, card: 2, device: spare, ipv4: 198.51.100.1/30}\n"+
			"neighbors:\n  - {address: 198.51.100.2, as: 64501, import: accept}"))
	testbed.WaitUntil(t, "the route has a backup port", func() bool {
		output, _ := e.router.RunCLI("show", "fib", "10.2.0.0/24") // It fails until the router has the route.
		return strings.Contains(output, "transit/192.0.2.2") && strings.Contains(output, "spare/198.51.100.2")
	})
	e.client.WaitForPing(families[0].server)
	e.router.WaitUntilReady()
	for slot := range fabric.ProcessorCount {
		e.router.SignalProcessor(slot, syscall.SIGSTOP)
	}
	flow := e.client.StartPingFlow(families[0].server)
	flow.RequireNoLoss()
	e.neighbor.RunIP("link set wan down")
	lostCount, duplicatedCount := flow.CountFaults()
	t.Logf("%d pings at intervals of 5 ms were lost", lostCount)
	if port := e.router.WaitForPort("spare/198.51.100.2", ""); port.SentPacketCount == 0 || duplicatedCount > 0 {
		t.Errorf("the backup port has sent %d packets, and %d were duplicated", port.SentPacketCount, duplicatedCount)
	}
}

func TestRouterReachesRemoteHostsThroughItsTUNPort(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig+"ports: [{name: host, card: 2, host: true, tun: nsfr0}]\n")
	e.router.WaitForPort("host", "interface nsfr0 is down")
	e.router.RunIP("link set nsfr0 up", "route add default dev nsfr0", "-6 route add default dev nsfr0")
	e.router.WaitForPing(families[0].server, families[1].server)
	e.server.WaitForPing(families[0].gateway, families[1].gateway)
}
