//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLinkAfterOwnReset clears the passive session of a BIRD, whose dials and BFD packets are
// dropped. The routes must stay while the link works, and go within 2 s of a cut.
func checkLinkAfterOwnReset(t *testing.T, cutDelay time.Duration) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addForwardingDaemon(), isBIRD: true}
	s.neighbors[0]["passive"] = true
	s.startBIRD(generatePrefixes(0, daemonRouteCount), "bfd on;", "")
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	s.runInNamespace("nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; };"+
		"add rule inet cut output tcp flags == syn drop")
	r.runCommand("clear", "bgp", s.peerIPv4.String(), "graceful")
	s.runInNamespace("nft", "add rule inet cut output meta l4proto udp drop")
	time.Sleep(cutDelay)
	assertEqual(t, "the number of routes deleted before the cut", s.observer.countDeletions(), 0)
	s.runInNamespace("nft", "add chain inet cut input { type filter hook input priority 0; policy drop; };"+
		"add chain inet cut forward { type filter hook forward priority 0; policy drop; }")
	cutTime := time.Now()
	waitUntil(t, 2*time.Second, "the withdrawal after the cut", func() bool { return s.observer.countRoutes() == 0 })
	t.Logf("the routes were withdrawn %v after the cut", time.Since(cutTime))
}

func TestDeadLinkAfterOwnReset(t *testing.T)     { checkLinkAfterOwnReset(t, 0) }
func TestLateDeadLinkAfterOwnReset(t *testing.T) { checkLinkAfterOwnReset(t, 7*time.Second) }
