//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLateDial drops the router's SYNs until BIRD's own connection is established. The kernel then retransmits one.
func checkLateDial(t *testing.T, isPassive bool) {
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	d.neighbors[0]["passive"] = isPassive
	d.runInNamespace("nft", "add table inet bgp; add chain inet bgp input { type filter hook input priority 0; }; add rule inet bgp input tcp dport 179 drop")
	d.startBIRD(generatePrefixes(0, daemonRouteCount), "graceful restart on; connect delay time 1;", "")
	time.Sleep(2 * time.Second)
	r.startRouter()
	d.waitUntilEstablished(defaultTimeout)
	d.runInNamespace("nft", "flush ruleset")
	time.Sleep(7 * time.Second)
	assertEqual(t, "the number of session restarts", d.getNeighborStatus().RestartCount, 0)
	assertEqual(t, "the observer's route count", observer.countRoutes(), daemonRouteCount)
	assertEqual(t, "the number of withdrawn routes", observer.countDeletions(), 0)
}

func TestLateDialKeepsEstablishedSession(t *testing.T)        { checkLateDial(t, false) }
func TestLateDialKeepsEstablishedSessionControl(t *testing.T) { checkLateDial(t, true) }
