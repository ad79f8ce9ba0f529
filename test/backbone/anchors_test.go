//go:build interop

package backbone

import (
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

func getNeighbor(router *testbed.Router, address string) api.Neighbor {
	return testbed.QueryRouter[api.Neighbor](router, "show", "bgp", "neighbor", address)
}

// waitForNewConnection waits until the session with address has exchanged its tables after more than restartCount restarts.
func waitForNewConnection(router *testbed.Router, address string, restartCount uint64) api.Neighbor {
	router.T.Helper()
	isPending := func(family api.NeighborFamily) bool { return !family.EndOfRIBReceived || family.StaleCount > 0 }
	return testbed.WaitForResult(router, "the session has a new connection", func(neighbor api.Neighbor) bool {
		return neighbor.RestartCount > restartCount && neighbor.State == api.StateEstablished &&
			!slices.ContainsFunc(neighbor.Families, isPending)
	}, "show", "bgp", "neighbor", address)
}

// Router 2 reflects for 1 and 3, with MD5, and never dials. So each connection reaches its anchor through the shared endpoint.
// Its links are on the last two of eight cards, and the flows cross those only.
func TestLoopbackSessionsMoveWhenTheirCardsFailAndLoseNoPing(t *testing.T) {
	a := newArea(t, 3)
	a.addLink(1, 2, 10)
	a.addLink(2, 3, 10)
	a.addSession(2, 1, true)
	a.addSession(2, 3, true)
	edit := strings.NewReplacer("card_count: 4", "card_count: 8", "card: 1", "card: 6", "card: 2", "card: 7",
		"update_source: loopback", "update_source: loopback, passive: true")
	// The neighbors are added when all cards are in service, since the first of those could be the card of a link.
	neighbors := a.neighbors[2]
	a.neighbors[2] = ""
	reflector := testbed.StartRouter(a.namespaces[2], edit.Replace(a.getConfig(2)))
	a.routers[2], a.neighbors[2] = reflector, neighbors
	waitForCards := func() {
		testbed.WaitForResult(reflector, "all cards are in service", func(cards []api.CardStatus) bool {
			return len(cards) == 8 && !slices.ContainsFunc(cards, func(card api.CardStatus) bool { return !card.Ready })
		}, "show", "cards")
	}
	waitForCards()
	reflector.WaitUntilReady()
	reflector.Commit(edit.Replace(a.getConfig(2)))
	a.start(1, 3)
	flows := a.startFlows()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP} {
		before, other := getNeighbor(reflector, "10.255.0.3"), getNeighbor(reflector, "10.255.0.1")
		client := getNeighbor(a.routers[3], "10.255.0.2")
		if before.Card == other.Card {
			t.Fatalf("card %d anchors both sessions", before.Card)
		}
		if signal == syscall.SIGSTOP { // It would take some connections from the kernel, and only a dial avoids that.
			reflector.Commit(strings.Replace(edit.Replace(a.getConfig(2)), ", passive: true", "", 1))
		}
		reflector.SignalCard(before.Card, signal)
		after := waitForNewConnection(reflector, "10.255.0.3", before.RestartCount)
		client = waitForNewConnection(a.routers[3], "10.255.0.2", client.RestartCount)
		if signal == syscall.SIGSTOP {
			reflector.SignalCard(before.Card, syscall.SIGCONT)
		}
		reflector.WaitForTakeover(reflector.SignalActive(syscall.SIGKILL))
		reflector.WaitUntilReady()
		final, finalClient := getNeighbor(reflector, "10.255.0.3"), getNeighbor(a.routers[3], "10.255.0.2")
		if after.Card == before.Card || final.Card != after.Card {
			t.Errorf("%s: the anchor went from card %d to %d, and after a takeover to %d", signal, before.Card, after.Card, final.Card)
		}
		if finalClient.RestartCount != client.RestartCount || finalClient.FlapCount != 0 || final.FlapCount != 0 {
			t.Errorf("%s: the client has %+v, expected %d restarts and no flap", signal, finalClient, client.RestartCount)
		}
		requireNoLoss(flows)
		waitForCards()
	}
}

func TestISISRoutesEndWithTheGracePeriodAndLeaveTheKernelWithTheRouter(t *testing.T) {
	a := newArea(t, 2)
	a.addLink(1, 2, 10)
	a.addSession(1, 2, false)
	a.routers[1] = testbed.StartRouter(a.namespaces[1], a.getConfig(1)+"bgp: {grace_period: 4s}\n")
	a.start(2)
	router := a.routers[1]
	listKernelRoutes := func() string {
		return router.RunIP("route show proto isis") + router.Run("ip", "-6", "route", "show", "proto", "isis")
	}
	a.waitForPaths(1, "10.255.0.2", "link1")
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGSTOP)
	}
	testbed.WaitUntil(t, "neither the cards nor the kernel have a route of IS-IS", func() bool {
		// A subnet of each interface and the router's own loopback remain.
		hasMore := func(card api.CardStatus) bool { return card.IPv4PrefixCount != 3 || card.IPv6PrefixCount != 3 }
		return !slices.ContainsFunc(testbed.QueryRouter[[]api.CardStatus](router, "show", "cards"), hasMore) && listKernelRoutes() == ""
	})
	for slot := range 2 {
		router.SignalProcessor(slot, syscall.SIGCONT)
	}
	a.hosts[1].WaitForPing(getHostAddresses(2)...)

	router.SignalSupervisor(syscall.SIGTERM)
	testbed.WaitUntil(t, "the kernel has neither routes of IS-IS nor the loopback addresses", func() bool {
		addresses := router.RunIP("address show lo")
		return listKernelRoutes() == "" && !strings.Contains(addresses, "10.255.0.1") && !strings.Contains(addresses, "2001:db8:ffff::1")
	})
}

// A host on another interface has the neighbor's address, and its segments arrive with TTL 255.
func TestSessionAcceptsSegmentsOnlyFromItsOwnInterface(t *testing.T) {
	t.Parallel()
	n, neighbor, other := testbed.NewNamespace(t, "router"), testbed.NewNamespace(t, "neighbor"), testbed.NewNamespace(t, "other")
	testbed.Connect("uplink", n, neighbor)
	testbed.Connect("lan", n, other)
	neighbor.AddAddresses("uplink", "10.0.1.1/31")
	other.AddAddresses("lan", "10.1.0.10/24", "10.0.1.1/32")
	other.RunIP("route add 10.0.1.0/32 via 10.1.0.1 src 10.0.1.1")
	router := testbed.StartRouter(n, `as: 64500
router_id: 10.0.1.0
chassis: {card_count: 1}
interfaces:
  - {name: uplink, device: uplink, ipv4: 10.0.1.0/31, bfd: {disabled: true}}
  - {name: lan, device: lan, ipv4: 10.1.0.1/24}
neighbors:
  - {address: 10.0.1.1, as: 64501, ttl_security: true, passive: true}
`)
	router.WaitForPort("uplink/10.0.1.1", "")
	// The router's answers reach the other host, as if that could guess them.
	n.RunIP("route add 10.0.1.1/32 via 10.1.0.10 table 7", "rule add dport 40000 table 7 priority 5")
	connect := func(from *testbed.Namespace, sourcePort int) error {
		return from.Call(func() error { return dialWithMaximumTTL(sourcePort, "10.0.1.0:179") })
	}
	testbed.WaitUntil(t, "the neighbor connects", func() bool { return connect(neighbor, 0) == nil })
	other.WaitForPing("10.1.0.1")
	if connect(other, 40000) == nil {
		t.Error("the router accepted the neighbor's address on another interface")
	}
}

func dialWithMaximumTTL(sourcePort int, address string) error {
	dialer := net.Dialer{Timeout: 2 * time.Second, LocalAddr: &net.TCPAddr{Port: sourcePort}}
	dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(socket uintptr) {
			err = syscall.SetsockoptInt(int(socket), syscall.IPPROTO_IP, syscall.IP_TTL, 255)
		})
		return errors.Join(controlErr, err)
	}
	connection, err := dialer.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}
