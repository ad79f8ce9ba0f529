//go:build interop

package backbone

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// observeBFD returns the identity of each BFD session of router number.
func (a *area) observeBFD(number int) (lines []string) {
	for _, session := range testbed.QueryRouter[[]api.BFDSession](a.routers[number], "show", "bfd") {
		lines = append(lines, fmt.Sprintln(session.Port, session.Peer, session.State, session.LocalDiscriminator, session.DownCount))
	}
	return lines
}

func countReceivedPackets(router *testbed.Router) (count uint64) {
	for _, card := range testbed.QueryRouter[[]api.CardStatus](router, "show", "cards") {
		count += card.ReceivedPacketCount
	}
	return count
}

func TestHandoversInABackboneChangeNoAdjacencyOrSessionAndLoseNoPing(t *testing.T) {
	a := startTriangle(t)
	observe := func() (lines []string) {
		for number := 1; number <= 3; number++ {
			lines = append(append(lines, a.observeSessions(number)...), a.observeBFD(number)...)
		}
		return append(lines, a.observeIGP()...)
	}
	for number := 1; number <= 3; number++ {
		testbed.WaitForResult(a.routers[number], "both families of both links have BFD", func(sessions []api.BFDSession) bool {
			upCount := 0
			for _, session := range sessions {
				if session.State == "Up" {
					upCount++
				}
			}
			return upCount == 4
		}, "show", "bfd")
	}
	flows, before := a.startFlows(), observe()
	for round := range 16 {
		router := a.routers[1+round/4%2]
		router.WaitUntilReady()
		packetCount := countReceivedPackets(router)
		_, err := router.RunCLI("upgrade", "card", strconv.Itoa(round%4))
		testbed.RequireNoError(t, err)
		if laterCount := countReceivedPackets(router); laterCount < packetCount {
			t.Errorf("the received packet count has fallen from %d to %d", packetCount, laterCount)
		}
	}
	requireNoLoss(flows)
	requireEqual(t, before, observe())

	// The successors follow the kernel, run IS-IS, and accept connections.
	a.namespaces[1].RunIP("link set link1 down")
	a.waitForPaths(1, "10.3.0.10", "link3")
	a.namespaces[1].RunIP("link set link1 up")
	a.waitForPaths(1, "10.3.0.10", "link1/link3")
	killBothProcessors(a.routers[3])
	a.waitForSessions(3)
	a.hosts[1].WaitForPing(getHostAddresses(3)...)
}

// The hold time is shorter than the test, so the successors must exchange hellos.
func TestHandoversKeepAnAdjacencyOverGRE(t *testing.T) {
	a := newArea(t, 2)
	testbed.Connect("underlay", a.namespaces[1], a.namespaces[2])
	for number := 1; number <= 2; number++ {
		a.namespaces[number].AddAddresses("underlay", fmt.Sprintf("10.0.9.%d/24", number))
		a.routers[number] = testbed.StartRouter(a.namespaces[number], fmt.Sprintf(`name: router%[1]d
as: 64500
router_id: 10.255.0.%[1]d
chassis: {card_count: 2}
loopback: {ipv4: 10.255.0.%[1]d}
isis: {net: 49.0001.0000.0000.000%[1]d.00, hello_interval: 1s, hold_time: 3s}
ports:
  - {name: tunnel, card: 0, ipv4: {address: 10.0.9.%[1]d, peer: 10.0.9.%[2]d}, bfd: {interval: 300ms}, isis: {metric: 10}}
`, number, 3-number))
	}
	a.waitForPaths(1, "10.255.0.2", "tunnel")
	a.waitForPaths(2, "10.255.0.1", "tunnel")
	a.start()
	observe := func() []string { return slices.Concat(a.observeIGP(), a.observeBFD(1), a.observeBFD(2)) }
	time.Sleep(2 * time.Second) // The last LSP is being flooded.
	before := observe()
	for round := range 10 {
		_, err := a.routers[1+round%2].RunCLI("upgrade", "card", "0")
		testbed.RequireNoError(t, err)
		time.Sleep(500 * time.Millisecond)
	}
	requireEqual(t, before, observe())
}
