//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLinkFailureAfterClear cuts the link to a default BIRD, which cannot restart gracefully and clears the C bit.
func checkLinkFailureAfterClear(t *testing.T, isCleared bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addForwardingDaemon(), isBIRD: true}
	s.startBIRD(generatePrefixes(0, daemonRouteCount), "bfd on;", "")
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	if isCleared {
		r.runCommand("clear", "bgp", s.peerIPv4.String(), "graceful")
	}
	s.runInNamespace("nft", "add table inet cut; add chain inet cut input { type filter hook input priority 0; policy drop; };"+
		"add chain inet cut forward { type filter hook forward priority 0; policy drop; };"+
		"add chain inet cut output { type filter hook output priority 0; policy drop; }")
	if !pollCondition(defaultTimeout, func() bool { return s.observer.countRoutes() == 0 }) {
		t.Errorf("%d routes remain in the FIB %v after the cut, expected none\n%s\n%s",
			r.countFIBEntries(), defaultTimeout, s.describeNeighbor(), r.describeCommand("show", "bfd"))
	}
}

func TestLinkFailureAfterGracefulClear(t *testing.T)        { checkLinkFailureAfterClear(t, true) }
func TestLinkFailureAfterGracefulClearControl(t *testing.T) { checkLinkFailureAfterClear(t, false) }
