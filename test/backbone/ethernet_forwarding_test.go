//go:build interop

package backbone

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"nsfr/test/testbed"
)

// requireForwarding checks ping, traceroute, path MTU discovery and TCP in both families and directions.
func (e *edgeNetwork) requireForwarding() {
	for _, f := range families {
		requirePing(e.client, "ttl=62", f.server)
		requirePing(e.client, answered, f.gateway)
		if hops, expected := e.client.TraceRoute(f.server), []string{f.gateway, f.neighbor, f.server}; !slices.Equal(hops, expected) {
			e.t.Errorf("the hops to the server are %v, expected %v", hops, expected)
		}
		if hops := e.server.TraceRoute(f.client); len(hops) != 3 || hops[1] != f.uplink || hops[2] != f.client {
			e.t.Errorf("the hops to the client are %v, expected the neighbor, %s and %s", hops, f.uplink, f.client)
		}
		e.requireTransfers(f)
	}
	e.router.RunIP("link set wan mtu 1400")
	for _, f := range families {
		testbed.WaitUntil(e.t, "the client learns the MTU", func() bool {
			e.client.Ping(f.server, "-M", "do", "-s", strconv.Itoa(1401-f.headerSize))
			return strings.Contains(e.client.RunIP("route get "+f.server), "mtu 1400")
		})
		requirePing(e.client, answered, f.server, "-M", "do", "-s", strconv.Itoa(1400-f.headerSize))
	}
	// TCP must now discover the MTU by itself.
	e.client.RunIP("route flush cache", "-6 route flush cache")
	e.neighbor.RunIP("link set wan mtu 1400")
	for _, f := range families {
		e.requireTransfers(f)
	}
	for _, cause := range []string{"malformed", "martian", "send_failed"} {
		if count := e.router.CountDrops(cause); count > 0 {
			e.t.Errorf("the router has dropped %d packets as %s", count, cause)
		}
	}
}

func (e *edgeNetwork) requireTransfers(f family) {
	for _, flags := range [][]string{{"--bytes", "32M"}, {"--bytes", "32M", "--reverse"}} {
		// iperf3 does not count what is still in the sender's buffer at the end.
		if size := e.client.RunIperf(e.server, f.server, flags...); size < 16<<20 {
			e.t.Errorf("iperf3 %v to %s has transferred %d bytes", flags, f.server, size)
		}
	}
}

func TestHostsReachEachOtherThroughTheRouter(t *testing.T) {
	runWithEachNeighbor(t, (*edgeNetwork).requireForwarding)
}

func TestRouterNeedsNoRoot(t *testing.T) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewUserNamespace(t, "router"))
	e.router.RunIP("link set lan down", "link set wan down")
	e.start(startBIRD, edgeConfig)
	e.requireForwarding()
}

func TestTakeoverLosesNoPing(t *testing.T) {
	runWithEachNeighbor(t, func(e *edgeNetwork) {
		requireUndisturbed := e.watchTraffic()
		for range 2 {
			e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
		}
		e.router.WaitUntilReady()
		requireUndisturbed()
	})
}
