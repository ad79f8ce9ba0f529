//go:build blackbox

package router

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// feedFRR sends routeCount UPDATEs of 3 KB to the FRR at feedAddress.Next().
func feedFRR(t *testing.T, feedAddress netip.Addr, routeCount int) {
	options := speakerOptions{routerID: feedAddress, holdTime: 90 * time.Second, noGracefulRestart: true}
	feed := newSpeaker(t, link{peerIPv4: feedAddress}, 64520, options)
	for index := range routeCount {
		attributes := feed.buildAttributes(wire.AFIIPv4, uint32(100_000+index))
		attributes[250] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: make([]byte, 3000)}
		feed.announceRoutes(attributes, generatePrefixes(index, 1)...)
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			if connection, err := net.Dial("tcp4", netip.AddrPortFrom(feedAddress.Next(), 179).String()); err == nil {
				feed.runSession(t.Context(), connection, options)
			}
		}
	}()
}

// checkTrialWithTable lets the BFD of an FRR fail three times, and return during a trial connection, which starts
// a hold of 16 s. FRR ends a session that accepts no output for two hold times. The trial connection must stay.
func checkTrialWithTable(t *testing.T, routeCount int) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addDaemon()}
	delete(s.port, "bfd")
	feedAddress := netip.AddrFrom4([4]byte{198, 19, r.subnetIndex, 1})
	runProgram(t, "sh", "-ec", s.expandText(fmt.Sprintf("ip address add %v/30 dev $LINK; ip -n $LINK address add %v/30 dev $LINK", feedAddress, feedAddress.Next())))
	s.startFRR(nil, documentedFRROptions+fmt.Sprintf(" neighbor $ROUTER4 bfd profile nsfr\n neighbor $ROUTER4 timers 1 3\n"+
		" neighbor %[1]v remote-as 64520\n neighbor %[1]v passive", feedAddress))
	r.startRouter()
	feedFRR(t, feedAddress, routeCount)
	hasConverged := func() bool { return s.observer.countRoutes() == routeCount && s.getBFDStatus().State == "Up" }
	for index := range 3 {
		waitUntil(t, 30*time.Second, "the table and BFD Up", hasConverged)
		time.Sleep(time.Second)
		s.runInNamespace("nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; add rule inet cut output meta l4proto udp drop")
		waitForValue(t, "the observer's route count", s.observer.countRoutes, 0)
		if index == 2 {
			time.Sleep(2 * time.Second)
			waitUntil(t, 20*time.Second, "the trial connection", func() bool {
				return strings.Contains(s.runInNamespace("vtysh", "--vty_socket", s.directory, "-c", "show bgp neighbor "+s.localIPv4.String()), "BGP state = Established")
			})
		}
		s.runInNamespace("nft", "flush ruleset")
	}
	repairTime := time.Now()
	isUsable := pollCondition(40*time.Second, hasConverged)
	t.Logf("convergence is %t, %v after the repair", isUsable, time.Since(repairTime))
	if !isUsable || strings.Contains(s.readLog(), "terminating session") {
		t.Errorf("FRR has ended the trial connection, or its routes are missing\n%s", s.readLog())
	}
}

func TestTrialReadsLargeTableDuringHold(t *testing.T)        { checkTrialWithTable(t, 6000) }
func TestTrialReadsLargeTableDuringHoldControl(t *testing.T) { checkTrialWithTable(t, 10) }
