//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkOneWayCutWithLoss drops all packets toward BIRD, and with isFirstDownLost its first BFD packet in state Down.
func checkOneWayCutWithLoss(t *testing.T, isFirstDownLost bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addDaemon(), isBIRD: true}
	delete(s.port, "bfd")
	s.startBIRD(generatePrefixes(0, daemonRouteCount), "graceful restart on; bfd graceful;", "")
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	rules := "add table inet cut; add chain inet cut input { type filter hook input priority 0; policy drop; };"
	if isFirstDownLost {
		rules += "add chain inet cut output { type filter hook output priority 0; };" +
			"add rule inet cut output udp dport 3784 @th,72,2 1 limit rate 1/hour burst 1 packets drop"
	}
	runProgram(t, "ip", "netns", "exec", s.name, "nft", rules)
	if !pollCondition(defaultTimeout, func() bool { return s.observer.countRoutes() == 0 }) {
		t.Errorf("%d routes remain in the FIB %v after the cut, expected none\n%s\n%s",
			r.countFIBEntries(), defaultTimeout, s.describeNeighbor(), r.describeCommand("show", "bfd"))
	}
}

func TestLostBFDDownBeforeTCPClose(t *testing.T)        { checkOneWayCutWithLoss(t, true) }
func TestLostBFDDownBeforeTCPCloseControl(t *testing.T) { checkOneWayCutWithLoss(t, false) }
