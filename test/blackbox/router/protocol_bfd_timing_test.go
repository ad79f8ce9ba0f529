//go:build blackbox

package router

import (
	"os"
	"testing"
	"time"
)

// startDelayedFRR starts an FRR neighbor with the config of docs/interoperability.md. The caller starts the router.
func startDelayedFRR(t *testing.T, roundTripTime time.Duration, interval string) bfdSetup {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addDaemon()}
	if roundTripTime > 0 {
		s.installDelayLink(roundTripTime)
	}
	s.port["bfd"] = fields{"interval": interval}
	s.startFRR(generatePrefixes(0, daemonRouteCount), documentedFRROptions+" neighbor $ROUTER4 bfd profile nsfr")
	return s
}

func checkRoundTripTime(t *testing.T, roundTripTime time.Duration) {
	s := startDelayedFRR(t, roundTripTime, "50ms")
	// FRR's first received packet has state Init, so FRR enters Up before the router. Without the filter, this order is random.
	s.runInNamespace("nft", "add table inet bfd; add chain inet bfd input { type filter hook input priority 0; }; add rule inet bfd input udp dport 3784 drop")
	s.router.startRouter()
	waitUntil(t, defaultTimeout, "BFD state Init", func() bool { return s.getBFDStatus().State == "Init" })
	time.Sleep(roundTripTime)
	s.runInNamespace("nft", "flush ruleset")
	time.Sleep(15 * time.Second)
	assertEqual(t, "the BFD status", s.getBFDStatus(), bfdStatus{State: "Up"})
	assertEqual(t, "the BGP state", s.getNeighborStatus().State, "Established")
	assertEqual(t, "the observer's route count", s.observer.countRoutes(), daemonRouteCount)
}

// About one handshake in five succeeds, so the test has three routers.
func TestBFDWithFRROverLongLink(t *testing.T) {
	t.Parallel()
	for range 3 {
		t.Run("", func(t *testing.T) { checkRoundTripTime(t, 200*time.Millisecond) })
	}
}

func TestBFDWithFRROverLongLinkControl(t *testing.T) { checkRoundTripTime(t, 20*time.Millisecond) }

func checkRestartWithBFDInterval(t *testing.T, interval string) {
	s := startDelayedFRR(t, 0, interval)
	s.router.startRouter()
	s.waitUntilConverged(40 * time.Second)
	time.Sleep(time.Second)
	s.killBGPProcess()
	time.Sleep(time.Second)
	s.startFRRProgram("bgpd", "--no_kernel")
	time.Sleep(18 * time.Second)
	if count := s.observer.countDeletions(); count > 0 {
		t.Errorf("%d routes were withdrawn, expected none\n%s", count, s.describeNeighbor())
	}
}

func TestNeighborRestartWithSlowBFD(t *testing.T)        { checkRestartWithBFDInterval(t, "15s") }
func TestNeighborRestartWithSlowBFDControl(t *testing.T) { checkRestartWithBFDInterval(t, "50ms") }

// checkConsecutiveTimerCommits joins two routers by a link with a round trip of 300 ms.
// One raises its BFD interval, and restores it after delay plus 0 to 240 ms.
func checkConsecutiveTimerCommits(t *testing.T, delay time.Duration) {
	local, remote := newRouter(t), newSerialRouter(t)
	d := local.addDaemon()
	d.installDelayLink(300 * time.Millisecond)
	remote.binary = d.getPath("nsfr")
	if err := os.WriteFile(remote.binary, []byte("#!/bin/sh\nexec ip netns exec "+d.name+" "+local.binary+` "$@"`), 0o755); err != nil {
		t.Fatal(err)
	}
	remote.config["as"], remote.config["router_id"] = daemonAS, d.peerIPv4
	remote.daemons = []*daemon{{
		port:      fields{"name": "link", "ipv4": fields{"address": d.peerIPv4, "peer": d.localIPv4}},
		neighbors: []fields{{"address": d.localIPv4, "as": routerAS}},
	}}
	delete(d.port, "bfd")
	local.startRouter()
	remote.startRouter()
	time.Sleep(5 * time.Second)
	for round := range 7 {
		d.port["bfd"] = fields{"interval": "1s"}
		local.commitConfig()
		time.Sleep(delay + time.Duration(round)*40*time.Millisecond)
		delete(d.port, "bfd")
		local.commitConfig()
		time.Sleep(3 * time.Second)
	}
	assertEqual(t, "the BFD status", bfdSetup{daemon: d}.getBFDStatus(), bfdStatus{State: "Up"})
	assertEqual(t, "the number of BGP flaps", d.getNeighborStatus().FlapCount, 0)
}

func TestConsecutiveBFDTimerCommits(t *testing.T) {
	checkConsecutiveTimerCommits(t, 280*time.Millisecond)
}

func TestConsecutiveBFDTimerCommitsControl(t *testing.T) {
	checkConsecutiveTimerCommits(t, 3*time.Second)
}

// checkOneWayCut drops all packets from the router to BIRD, which signals BFD Down and then closes its connection.
func checkOneWayCut(t *testing.T, bfdOption string) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addDaemon(), isBIRD: true}
	delete(s.port, "bfd")
	s.startBIRD(generatePrefixes(0, daemonRouteCount), "graceful restart on; bfd "+bfdOption+";", "")
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	s.runInNamespace("nft", "add table inet cut; add chain inet cut packets { type filter hook input priority 0; policy drop; }")
	if !pollCondition(20*time.Second, func() bool { return s.observer.countRoutes() == 0 }) {
		t.Errorf("the routes remain 20 s after the cut\n%s\n%s\n%s", r.describeCommand("show", "bgp", "summary"), r.describeCommand("show", "bfd"), r.describeCommand("show", "cards"))
	}
}

func TestBFDDownBeforeTCPClose(t *testing.T)        { checkOneWayCut(t, "graceful") }
func TestBFDDownBeforeTCPCloseControl(t *testing.T) { checkOneWayCut(t, "on") }
