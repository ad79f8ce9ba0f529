//go:build interop

package backbone

import (
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// runCLI fails the test unless the command succeeds and prints expected.
func runCLI(router *testbed.Router, command, expected string) {
	router.T.Helper()
	if output, err := router.RunCLI(strings.Fields(command)...); err != nil || !strings.Contains(output, expected) {
		router.T.Fatalf("nsfr %s printed %q, %v, expected %q", command, output, err, expected)
	}
}

func TestDrainedCardCanBeStoppedWithoutLoss(t *testing.T) {
	t.Parallel()
	for name, start := range speakers {
		t.Run(name, func(t *testing.T) {
			p := startParallelLinks(t, start)
			p.config = strings.ReplaceAll(p.config, "reverse_path_check: strict, ", "")
			p.router.Commit(p.config)
			p.neighbor.Run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/fib_multipath_hash_policy")
			outbound, inbound := p.client.StartUDPFlows(p.neighbor, "10.2.0.1", 32), p.server.StartUDPFlows(p.client, "10.1.0.10", 32)
			firstRound := waitForDevices(t, outbound, "wan1", "wan2", "wan3")
			testbed.WaitUntil(t, "packets arrive on card 2", func() bool {
				return p.router.WaitForPort("wan2/10.0.2.1", "").ReceivedPacketCount > 100
			})
			firstInboundRound := waitForDevices(t, inbound, "lan")

			runCLI(p.router, "drain card 2 --wait", "0 packets/s in and 0 out")
			p.router.WaitForTakeover(p.router.SignalActive(syscall.SIGKILL))
			killBothProcessors(p.router)
			p.router.Commit(p.config + "name: renamed\n")
			runCLI(p.router, "show drain", "card 2")
			runCLI(p.router, "drain card 2 --wait", "is already drained")
			p.router.SignalCard(2, syscall.SIGKILL)
			p.router.WaitUntilReady()
			p.waitForBFD(6)
			runCLI(p.router, "undrain card 2", "Undrained card 2")
			waitForDevices(t, outbound, "wan1", "wan2", "wan3")
			outbound.RequireNoLoss(firstRound)
			inbound.RequireNoLoss(firstInboundRound)

			output, err := p.router.RunCLI("drain", "port", "office", "--wait", "--wait-timeout", "3s")
			if err == nil || !strings.Contains(err.Error(), "port office stays drained") {
				t.Errorf("the wait for a port without an alternative printed %q, %v", output, err)
			}
		})
	}
}

func TestDisabledNeighborGetsTheShutdownMessage(t *testing.T) {
	e := startEdgeNetwork(t, startBIRD, edgeConfig)
	const enabled = "192.0.2.2, as: 64501,"
	e.router.Commit(editConfig(t, edgeConfig, enabled, enabled+" disabled: true, shutdown_message: TICKET-123,"))
	testbed.WaitUntil(t, "BIRD shows the message", func() bool {
		output, _ := e.neighbor.RunBIRDCommand("show protocols all")
		return strings.Contains(output, "TICKET-123") && strings.Contains(output, "Administrative shutdown")
	})
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	e.router.WaitUntilReady()
	runCLI(e.router, "show bgp neighbor 192.0.2.2", "disabled")
	if neighbor := testbed.QueryRouter[api.Neighbor](e.router, "show", "bgp", "neighbor", "192.0.2.2"); neighbor.State != "Idle" {
		t.Errorf("the disabled neighbor is %s", neighbor.State)
	}
	requirePing(e.client, "Net Unreachable", families[0].server)
	requirePing(e.client, answered, families[1].server)
	runCLI(e.router, "config commit --confirmed 10m "+e.router.WriteFile("candidate.yaml", edgeConfig), "Committed")
	e.waitForServer()
	for command, expected := range map[string]string{"drain router": "is unconfirmed", "undrain card x": "not a number"} {
		if _, err := e.router.RunCLI(strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("nsfr %s gives %v, expected %q", command, err, expected)
		}
	}
}

func TestDrainedLinkAndRouterCanBeStoppedWithoutLoss(t *testing.T) {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addLink(1, 3, 25)
	a.addSession(1, 2, false)
	a.addSession(1, 3, false)
	a.addSession(2, 3, false)
	a.start(1, 2, 3)
	waitForShortestPaths := func() {
		a.waitForPaths(1, "10.3.0.10", "link1/link3")
		a.waitForPaths(3, "10.1.0.10", "link2/link3")
	}
	waitForShortestPaths()
	a.startFlows()
	// Only the reverse metric moves the replies.
	runCLI(a.routers[1], "drain port link1 --wait", "0 packets/s in and 0 out")
	runCLI(a.routers[1], "undrain port link1", "Undrained")
	waitForShortestPaths()

	flows := a.startFlows()
	runCLI(a.routers[2], "drain router --wait", "0 packets/s in and 0 out")
	a.namespaces[2].SignalProcesses(syscall.SIGKILL)
	a.waitForPaths(1, "10.3.0.10", "link3")
	testbed.WaitUntil(t, "the router's sockets are closed", func() bool {
		return a.namespaces[2].Run("ss", "--no-header", "--listening", "--tcp", "--udp") == ""
	})
	a.routers[2] = testbed.StartRouter(a.namespaces[2], a.getConfig(2))
	a.waitForSessions(2)
	a.routers[2].WaitUntilReady()
	runCLI(a.routers[2], "drain router --wait", "is already drained")
	requireNoLoss(flows)
	runCLI(a.routers[2], "undrain router", "Undrained")
	waitForShortestPaths()
}
