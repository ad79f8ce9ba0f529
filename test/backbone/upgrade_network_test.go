//go:build interop

package backbone

import (
	"bufio"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/release"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// These are the protocol versions of this release, of the next, and of one that no longer speaks this one's.
var (
	currentVersions = fabric.GetOwnVersions()
	nextVersions    = fabric.Versions{Oldest: fabric.ProtocolVersion, Newest: fabric.TestVersion}
	distantVersions = fabric.Versions{Oldest: fabric.TestVersion, Newest: fabric.TestVersion}
)

var buildMutex sync.Mutex

// buildExecutable returns the path of a failpoint build that speaks versions.
func buildExecutable(t *testing.T, versions fabric.Versions) string {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	text := fmt.Sprintf("%d-%d", versions.Oldest, versions.Newest)
	path := testbed.BinaryPath + "-" + text
	if _, err := os.Stat(path); err != nil {
		flags := "-ldflags=-s -X nsfr/internal/chassis/fabric.testVersions=" + text
		_, err := testbed.RunCommand(exec.Command("go", "build", "-tags=failpoints", flags, "-o", path, "nsfr/cmd/nsfr"))
		testbed.RequireNoError(t, err)
	}
	return path
}

func listMembers(cardCount int) (members []fabric.Member) {
	for member := range fabric.CardMember(cardCount) {
		members = append(members, member)
	}
	return members
}

// requireExecutable fails the test unless the supervisor and members run the file at path.
func requireExecutable(router *testbed.Router, path string, members []fabric.Member) {
	router.T.Helper()
	expected, err := release.HashFile(path)
	testbed.RequireNoError(router.T, err)
	directories := []string{router.GetPath("state")}
	for _, member := range members {
		directories = append(directories, router.GetProcessDirectory(member))
	}
	for _, directory := range directories {
		pid, _ := supervisor.FindProcess(directory)
		if actual, err := release.HashFile(fmt.Sprintf("/proc/%d/exe", pid)); actual != expected {
			router.T.Fatalf("the process of %s runs the executable %s (%v), expected %s", directory, actual, err, expected)
		}
	}
}

// runUpgrade passes each line of the command's progress to observe, and returns all of them.
func runUpgrade(router *testbed.Router, path string, observe func(line string, command *os.Process)) (output string, err error) {
	command := router.NewCommand(testbed.BinaryPath, "upgrade", path, "--config", router.GetPath("router.yaml"))
	progress, err := command.StderrPipe()
	testbed.RequireNoError(router.T, err)
	testbed.RequireNoError(router.T, command.Start())
	defer func() { _ = command.Process.Kill() }() // It has exited, unless observe has ended the test.
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		output += lines.Text() + "\n"
		observe(lines.Text(), command.Process)
	}
	return output, command.Wait()
}

// upgradeNetwork has a neighbor of each kind around one router, with a ping through each pair of its first three cards.
//
//	card 0: a host
//	card 1: FRR as the external site 12
//	card 2: BIRD as the external site 11, and FRR with IS-IS and iBGP between loopbacks
//	card 3: a burstSource
type upgradeNetwork struct {
	*carrier
	router *testbed.Router
	source burstSource
	flows  []*testbed.PingFlow
	// stopBurst is set by startLoad.
	stopBurst func()
}

const (
	upgradeCardCount = 4
	// burstCard carries no ping, and no other session.
	burstCard = 3
)

// connectUpgradeNetwork starts everything but the router. It makes t parallel.
func connectUpgradeNetwork(t *testing.T, burstRouteCount int) *upgradeNetwork {
	n := &upgradeNetwork{carrier: &carrier{area: newArea(t, 2), gateways: map[int]*testbed.Namespace{}}}
	n.frr = n.namespaces[2]
	n.addLink(1, 2, 10)
	n.addSession(2, 1, true)
	n.startFRR(map[int]int{1: 1}, 1)
	n.frrSpeakers = append(n.frrSpeakers, n.frr)
	n.addSite(11, 1, "bird")
	n.addSite(12, 1, "frr")
	n.source = connectBurstSource(n.namespaces[1], burstRouteCount)
	n.interfaces[1] += getBurstInterface(burstCard)
	n.neighbors[1] += burstNeighbor
	return n
}

func startUpgradeNetwork(t *testing.T, burstRouteCount int) *upgradeNetwork {
	n := connectUpgradeNetwork(t, burstRouteCount)
	n.startLoad(testbed.StartRouter(n.namespaces[1], n.getConfig(1)))
	return n
}

// startLoad waits until the network is steady, and starts the pings and the burst.
func (n *upgradeNetwork) startLoad(router *testbed.Router) {
	n.router, n.routers[1] = router, router
	n.start()
	n.moveAnchorOffBurstCard()
	testbed.WaitForResult(router, "BFD with FRR's link-local address is Up", isLinkLocalBFDUp, "show", "bfd")
	n.source.waitForRoutes(n.gateways[11], n.source.routeCount)
	for site, destinations := range map[int][]string{
		11: getHostAddresses(12),
		12: getHostAddresses(1),
		1:  {"10.255.0.2", "2001:db8:ffff::2"},
	} {
		n.hosts[site].WaitForPing(destinations...)
		for _, destination := range destinations {
			n.flows = append(n.flows, n.hosts[site].StartSteadyPingFlow(destination))
		}
	}
	n.stopBurst = n.source.startBurst()
}

// moveAnchorOffBurstCard restarts that card if it anchors the loopback session, which the first card in service does.
func (n *upgradeNetwork) moveAnchorOffBurstCard() {
	arguments := []string{"show", "bgp", "neighbor", "10.255.0.2"}
	if testbed.QueryRouter[api.Neighbor](n.router, arguments...).Card != burstCard {
		return
	}
	n.router.SignalCard(burstCard, syscall.SIGKILL)
	testbed.WaitForResult(n.router, "another card anchors the session", func(neighbor api.Neighbor) bool {
		return neighbor.Card != burstCard && neighbor.State == "Established"
	}, arguments...)
	n.start()
}

// observeConnections returns the BGP connections of neighbors, as their own kernels identify them.
func observeConnections(neighbors ...*testbed.Namespace) (lines []string) {
	for _, neighbor := range neighbors {
		sockets := neighbor.Run("ss", "--no-header", "--tcp", "--numeric", "state", "established", "sport = 179 or dport = 179")
		for socket := range strings.Lines(sockets) {
			lines = append(lines, fmt.Sprintln(neighbor.Name, strings.Fields(socket)[2:]))
		}
	}
	return slices.Sorted(slices.Values(lines))
}

// observeNeighbors returns what changes if a BGP session, an adjacency or the BFD session of either is reset, except on burstCard.
func (n *upgradeNetwork) observeNeighbors() []string {
	lines := observeConnections(append(slices.Collect(maps.Values(n.gateways)), n.frr)...)
	if len(lines) != 5 {
		n.t.Fatalf("the neighbors have the connections\n%s, expected 5", lines)
	}
	return slices.Concat(lines, observeFRRSessions(n.frr), observeFRRSessions(n.gateways[12]), n.observeIGP())
}

// observeAll is observeNeighbors with burstCard.
func (n *upgradeNetwork) observeAll() []string {
	return append(n.observeNeighbors(), observeConnections(n.source.Namespace)...)
}

// requireUpgraded checks every process, and the protocol version of the router.
func (n *upgradeNetwork) requireUpgraded(path string, protocolVersion int) {
	n.t.Helper()
	requireExecutable(n.router, path, listMembers(upgradeCardCount))
	n.router.WaitUntilReady()
	testbed.WaitForResult(n.router, fmt.Sprint("the router speaks protocol version ", protocolVersion), func(status api.Redundancy) bool {
		return status.FabricProtocol == protocolVersion
	}, "show", "redundancy")
}

// finishLoad checks that no ping was lost, that the neighbor and the cards have followed the burst, and that no card has rejected a frame.
func (n *upgradeNetwork) finishLoad() {
	n.t.Helper()
	n.stopBurst()
	for _, phase := range []struct {
		command    string
		routeCount int
	}{{"enable burst", n.source.routeCount}, {"disable burst", 0}} {
		_, err := n.source.RunBIRDCommand(phase.command)
		testbed.RequireNoError(n.t, err)
		n.source.waitForRoutes(n.gateways[11], phase.routeCount)
		testbed.WaitForResult(n.router, "every card has the routes of the source", func(cards []api.CardStatus) bool {
			const maximumOtherCount = 20
			return len(cards) == upgradeCardCount && !slices.ContainsFunc(cards, func(card api.CardStatus) bool {
				otherCount := card.IPv4PrefixCount - phase.routeCount
				return card.IPv4PrefixCount != cards[0].IPv4PrefixCount || otherCount < 0 || otherCount > maximumOtherCount
			})
		}, "show", "cards")
	}
	requireNoLoss(n.flows)
	for _, member := range listMembers(upgradeCardCount) {
		log, err := os.ReadFile(filepath.Join(n.router.GetProcessDirectory(member), supervisor.LogFileName))
		testbed.RequireNoError(n.t, err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "frame type") {
				n.t.Fatalf("%s has rejected a frame: %s", member, line)
			}
		}
	}
}
