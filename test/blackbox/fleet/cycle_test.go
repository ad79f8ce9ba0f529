//go:build blackbox

package fleet

import (
	"net/netip"
	"testing"
	"time"
)

// Three routers restart together, and each has an entry from the previous one that only End-of-RIB would remove.
func TestRestartsInACycle(t *testing.T) {
	n := newNetwork(t, 40*time.Second)
	routers := []*router{n.addRouter("a", 64501), n.addRouter("b", 64502), n.addRouter("c", 64503)}
	var edges []*edge
	for index, r := range routers {
		n.addLink(r, routers[(index+1)%len(routers)])
		edges = append(edges, n.addEdge(r))
		edges[index].setRoutes(edgeRoute{1, 1}, generatePrefixes(byte(1+index), 100)...)
		r.config["bgp"].(fields)["nonstop_routing"] = false
	}
	n.startNetwork()
	n.describeEvents()

	var heals []func()
	for _, l := range n.links {
		heals = append(heals, n.dropPackets([]string{"tcp"}, l.a, l.b))
	}
	isWithdrawn := map[netip.Prefix]bool{}
	for index, e := range edges {
		prefix := generatePrefixes(byte(1+index), 1)[0]
		isWithdrawn[prefix] = true
		e.setRoutes(edgeRoute{}, prefix)
	}
	time.Sleep(200 * time.Millisecond)
	for _, r := range routers {
		heals = append(heals, r.holdProcesses("processor-0", "processor-1"))
	}
	for _, heal := range heals {
		heal()
	}

	if elapsed, problems := n.waitForConvergence(n.gracePeriod+10*time.Second, false); elapsed > n.gracePeriod/2 {
		t.Errorf("the recovery took %v with a grace period of %v, expected a few seconds: %v", elapsed, n.gracePeriod, problems)
	}
	for _, e := range edges {
		for _, event := range e.takeEvents() {
			if !isWithdrawn[event.prefix] {
				t.Errorf("%v changed from %q to %q at %s, expected no change", event.prefix, event.previous, event.current, e.name)
			}
		}
	}
}
