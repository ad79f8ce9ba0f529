//go:build blackbox

package fleet

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestPlannedStopEarnsNoHold restarts b three times. Each time, a must stop using
// its static route through b, and must not hold the link down.
func TestPlannedStopEarnsNoHold(t *testing.T) {
	const timeout = 30 * time.Second
	n := newAlternativeNetwork(t)
	n.startNetwork()
	prefix := generatePrefixes(2, 1)[0]
	n.a.commitConfig(func() { n.a.config["routes"] = []fields{{"prefix": prefix, "next_hop": n.link.b.ipv4}} })
	isRouteInUse := func() bool { return n.a.getFIB(1)[prefix].Port == n.link.a.name }
	isLinkUp := func() bool {
		if cards := n.a.describeCommand("show", "cards"); strings.Contains(cards, "held down") {
			t.Fatalf("the link is held down after a planned stop\n%s", cards)
		}
		// Both ends are Up, and use the configured interval.
		return isRouteInUse() && regexp.MustCompile(` Up +Up +\S+ +50ms `).MatchString(n.a.describeCommand("show", "bfd"))
	}
	for round := range 3 {
		if !pollCondition(timeout, isLinkUp) {
			t.Fatalf("the link is not up after %d restarts\n%s", round, n.a.describeCommand("show", "bfd"))
		}
		n.b.supervisor.Process.Signal(syscall.SIGTERM)
		n.b.supervisor.Wait()
		if !pollCondition(timeout, func() bool { return !isRouteInUse() }) {
			t.Fatalf("the static route still points at the stopped router\n%s", n.a.describeCommand("show", "bfd"))
		}
		n.b.startSupervisor()
	}
	if !pollCondition(timeout, isLinkUp) {
		t.Fatalf("the link is not up after the last restart\n%s", n.a.describeCommand("show", "bfd"))
	}
}
