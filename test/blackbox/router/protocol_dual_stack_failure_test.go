//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkIPv4Failure cuts only IPv4 toward a BIRD that sends both families over one IPv6 session, and does not restart.
func checkIPv4Failure(t *testing.T, gracefulRestartMode string) {
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	delete(d.port, "bfd")
	d.neighbors[0]["address"], d.neighbors[0]["families"] = d.peerIPv6, []string{"ipv4", "ipv6"}
	d.writeFile("bird.conf", `router id $DAEMON4;
protocol device {}
protocol bfd { interface "*" { interval 50 ms; multiplier 3; }; neighbor $ROUTER4 dev "$LINK"; }
protocol static { ipv4; route 10.0.0.0/24 blackhole; }
protocol static { ipv6; route 2001:db8:1::/48 blackhole; }
protocol bgp { local as 64510; neighbor $ROUTER6 as 64500; graceful restart `+gracefulRestartMode+`; bfd on;
  ipv4 { import all; export all; }; ipv6 { import all; export all; }; }`)
	d.startProcess("bird", "-f", "-c", "bird.conf", "-s", "bird.socket")
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 2)
	time.Sleep(4 * time.Second)
	d.runInNamespace("nft", "add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; };"+
		"add chain ip cut output { type filter hook output priority 0; policy drop; }")
	cutTime := time.Now()
	waitForValue(t, "the observer's route count", observer.countRoutes, 1)
	delay := time.Since(cutTime)
	if t.Logf("the IPv4 route was withdrawn after %v", delay); delay > time.Second {
		t.Error("expected a withdrawal within 1 s, since the detection time is 150 ms")
	}
}

func TestIPv4FailureOfDualStackSession(t *testing.T)        { checkIPv4Failure(t, "on") }
func TestIPv4FailureOfDualStackSessionControl(t *testing.T) { checkIPv4Failure(t, "aware") }
