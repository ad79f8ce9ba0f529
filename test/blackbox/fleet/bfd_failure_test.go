//go:build blackbox

package fleet

import (
	"syscall"
	"testing"
	"time"
)

// alternativeNetwork is "monitor - a - b - origin", where a also has a longer path to origin's prefixes from another edge.
type alternativeNetwork struct {
	*network
	a, b            *router
	link            *link
	monitor, origin *edge
}

func newAlternativeNetwork(t *testing.T) *alternativeNetwork {
	n := &alternativeNetwork{network: newNetwork(t, time.Duration(getSetting("FLEET_GRACE_SECONDS", 40))*time.Second)}
	n.a, n.b = n.addRouter("a", 64501), n.addRouter("b", 64502)
	n.link, n.monitor, n.origin = n.addLink(n.a, n.b), n.addEdge(n.a), n.addEdge(n.b)
	n.origin.setRoutes(edgeRoute{1, 1}, generatePrefixes(1, 100)...)
	n.addEdge(n.a).setRoutes(edgeRoute{4, 1}, generatePrefixes(1, 100)...)
	return n
}

// requireReroute fails unless the FIB of a leaves the link within 5 s.
func (n *alternativeNetwork) requireReroute(probes *prober) {
	startTime, prefix := time.Now(), generatePrefixes(1, 1)[0]
	hasLeftLink := func() bool { entry := n.a.getFIB(1)[prefix]; return entry.Port != "" && entry.Port != n.link.a.name }
	if pollCondition(5*time.Second, hasLeftLink) {
		_, losses := probes.takeLosses()
		n.t.Logf("the FIB left the link after %v%s", time.Since(startTime).Round(time.Millisecond), losses)
		return
	}
	state := n.a.describeCommand("show", "bgp", "summary") + n.a.describeCommand("show", "bfd") + n.a.describeCommand("show", "route", prefix.String()) + n.b.describeCommand("show", "bgp", "summary")
	pollCondition(n.gracePeriod, hasLeftLink)
	elapsed := time.Since(startTime).Round(time.Millisecond)
	_, losses := probes.takeLosses()
	n.t.Errorf("the FIB left the link after %v with a grace period of %v, expected under 5 s%s\n%s", elapsed, n.gracePeriod, losses, state)
}

// runLinkFlap cuts the link for 400 ms, with or without processors in a. Two earlier restarts of the
// card of a make b alone hold the link down for 16 s, so that b does not reconnect at once.
func runLinkFlap(t *testing.T, isDuringOutage bool) {
	n := newAlternativeNetwork(t)
	n.startNetwork()
	for range 2 {
		n.a.signalProcess("card-0", syscall.SIGKILL)
		time.Sleep(time.Second)
		n.waitForConvergence(30*time.Second, false)
	}
	probes := n.startProbes(&flow{ingress: n.monitor, destination: generatePrefixes(1, 1)[0].Addr()})
	release := n.a.holdProcesses("processor-0", "processor-1")
	if !isDuringOutage {
		n.monitor.tableDelay.Store(int64(3 * time.Second)) // The recovery lasts beyond the cut.
		release()
	}
	time.Sleep(1200 * time.Millisecond)
	restore := n.cutLink(n.link)
	time.Sleep(400 * time.Millisecond)
	restore()
	n.origin.setRoutes(edgeRoute{}, generatePrefixes(1, 100)...)
	time.Sleep(1500 * time.Millisecond)
	release()
	n.requireReroute(probes)
}

func TestBFDFailureWithoutProcessor(t *testing.T)        { runLinkFlap(t, true) }
func TestBFDFailureWithoutProcessorControl(t *testing.T) { runLinkFlap(t, false) }
