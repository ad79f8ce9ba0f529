//go:build blackbox

package fleet

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// runAdjacentRestarts restarts the routers a and b together, while the edge of each withdraws one prefix for
// which the other edge has a longer path. With two links, a prefers the first and b the second.
func runAdjacentRestarts(t *testing.T, linkCount int) {
	n := newNetwork(t, time.Duration(getSetting("FLEET_GRACE_SECONDS", 40))*time.Second)
	a, b := n.addRouter("a", 64501), n.addRouter("b", 64502)
	for range linkCount {
		n.addLink(a, b)
	}
	n.links[0].a.neighbor["import"], n.links[linkCount-1].b.neighbor["import"] = "prefer", "prefer"
	edgeA, edgeB, monitor := n.addEdge(a), n.addEdge(b), n.addEdge(a)
	edgeA.port.peer.neighbor["import"], edgeB.port.peer.neighbor["import"] = "prefer", "prefer"
	prefixA, prefixB := generatePrefixes(101, 1)[0], generatePrefixes(102, 1)[0]
	edgeA.setRoutes(edgeRoute{1, 1}, append(generatePrefixes(1, 100), prefixA)...)
	edgeB.setRoutes(edgeRoute{1, 1}, append(generatePrefixes(2, 100), prefixB)...)
	edgeA.setRoutes(edgeRoute{4, 1}, prefixB)
	edgeB.setRoutes(edgeRoute{4, 1}, prefixA)
	n.startNetwork()
	probes := n.startProbes(&flow{ingress: monitor, destination: prefixB.Addr()})

	releaseA, releaseB := a.holdProcesses("processor-0", "processor-1"), b.holdProcesses("processor-0", "processor-1")
	edgeA.setRoutes(edgeRoute{}, prefixA)
	edgeB.setRoutes(edgeRoute{}, prefixB)
	releaseA()
	releaseB()

	elapsed, problems := n.waitForConvergence(n.gracePeriod+10*time.Second, false)
	lostCount, losses := probes.takeLosses()
	if elapsed > 8*time.Second || lostCount > 300 {
		t.Errorf("the recovery took %v with a grace period of %v, expected under 8 s; %d probes were lost, expected under 300:%s\n%v", elapsed, n.gracePeriod, lostCount, losses, problems)
	} else {
		t.Logf("the recovery took %v, and %d probes were lost", elapsed, lostCount)
	}
}

func TestAdjacentRestartsOverTwoLinks(t *testing.T)        { runAdjacentRestarts(t, 2) }
func TestAdjacentRestartsOverTwoLinksControl(t *testing.T) { runAdjacentRestarts(t, 1) }

// runAdjacentRestartsInBurst kills the processors of a and b while both edges withdraw 10,000 prefixes a second.
// The withdrawals that are in flight between a and b are then implied only by End-of-RIB.
func runAdjacentRestartsInBurst(t *testing.T, linkCount int, hasNonstopRouting bool) {
	n := newNetwork(t, time.Duration(getSetting("FLEET_GRACE_SECONDS", 40))*time.Second)
	a, b := n.addRouter("a", 64501), n.addRouter("b", 64502)
	for range linkCount {
		n.addLink(a, b)
	}
	n.links[0].a.neighbor["import"], n.links[linkCount-1].b.neighbor["import"] = "prefer", "prefer"
	a.config["bgp"].(fields)["nonstop_routing"], b.config["bgp"].(fields)["nonstop_routing"] = hasNonstopRouting, hasNonstopRouting
	edges := []*edge{n.addEdge(a), n.addEdge(b)}
	for index, e := range edges {
		e.setRoutes(edgeRoute{1, 1}, generatePrefixes(byte(1+index), 100)...)
	}
	n.startNetwork()
	probes := n.startProbes(&flow{ingress: edges[0], egress: edges[1], destination: generatePrefixes(2, 1)[0].Addr()})
	n.describeEvents()
	for attempt := range 8 {
		for index, e := range edges {
			e.setRoutes(edgeRoute{1, 1}, generatePrefixes(byte(101+index), 6000)...)
		}
		n.waitForConvergence(time.Minute, false)
		var group sync.WaitGroup
		for index, e := range edges {
			group.Go(func() {
				for chunk := range slices.Chunk(generatePrefixes(byte(101+index), 6000), 10) {
					e.setRoutes(edgeRoute{}, chunk...)
					time.Sleep(time.Millisecond)
				}
			})
		}
		activeSlots := []int{a.findActiveSlot(), b.findActiveSlot()}
		time.Sleep(300 * time.Millisecond)
		for index, r := range n.routers {
			if hasNonstopRouting {
				group.Go(r.killBothProcessors)
			} else {
				group.Go(func() { r.signalProcess(fmt.Sprint("processor-", activeSlots[index]), syscall.SIGKILL) })
			}
		}
		group.Wait()
		reportTimer := time.AfterFunc(n.gracePeriod*2/3, func() {
			t.Logf("after %v, the FIBs of a and b hold %d and %d withdrawn prefixes", n.gracePeriod*2/3, len(a.getFIB(0))-200, len(b.getFIB(0))-200)
		})
		elapsed, _ := n.waitForConvergence(n.gracePeriod+10*time.Second, false)
		reportTimer.Stop()
		_, losses := probes.takeLosses()
		t.Logf("attempt %d: the recovery took %v%s%s", attempt, elapsed, losses, n.describeEvents())
		if elapsed > n.gracePeriod/2 {
			t.Fatalf("the recovery took %v with a grace period of %v, expected a few seconds", elapsed, n.gracePeriod)
		}
	}
}

func TestAdjacentRestartsInBurst(t *testing.T)        { runAdjacentRestartsInBurst(t, 2, true) }
func TestAdjacentRestartsInBurstControl(t *testing.T) { runAdjacentRestartsInBurst(t, 1, true) }

// Without nonstop routing, the loss of each router's active processor suffices.
func TestAdjacentCrashesInBurst(t *testing.T)        { runAdjacentRestartsInBurst(t, 2, false) }
func TestAdjacentCrashesInBurstControl(t *testing.T) { runAdjacentRestartsInBurst(t, 1, false) }
