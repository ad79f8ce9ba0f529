//go:build blackbox

package router

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func (r *router) signalProcesses(signal syscall.Signal, processNames ...string) {
	for _, name := range processNames {
		pid, err := r.readPID(name)
		if err != nil {
			r.t.Fatal(err)
		}
		syscall.Kill(pid, signal)
	}
}

// checkAdminDown lets a neighbor remove BFD, with 2 s of AdminDown, before or while its card is out of service.
func checkAdminDown(t *testing.T, isDuringOutage bool) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	peer := source.addBFDPeer(100 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", peer.isUp)
	if !isDuringOutage {
		peer.signalAdminDown(2 * time.Second)
	}
	r.signalProcesses(syscall.SIGSTOP, "card-1", "card-2", "processor-0", "processor-1")
	time.Sleep(4 * time.Second)
	if isDuringOutage {
		assertEqual(t, "the BFD state of the card that is cut off", peer.getState().remoteState, bfdDown)
		peer.signalAdminDown(2 * time.Second)
	}
	time.Sleep(time.Second) // The detection time of the last AdminDown expires.
	r.signalProcesses(syscall.SIGCONT, "card-1", "card-2", "processor-0", "processor-1")
	time.Sleep(5 * time.Second)
	if !pollCondition(30*time.Second, func() bool { return observer.countNonStaleRoutes() == 10 }) {
		t.Errorf("the observer has %d routes, expected 10\n%s", observer.countNonStaleRoutes(), r.describeCommand("show", "cards"))
	}
}

func TestAdminDownWhileCardForcesDown(t *testing.T)        { checkAdminDown(t, true) }
func TestAdminDownWhileCardForcesDownControl(t *testing.T) { checkAdminDown(t, false) }

// checkHeldDownPort cuts a link twice. The second cut lasts for cutDuration, and BGP returns 500 ms before BFD.
func checkHeldDownPort(t *testing.T, cutDuration time.Duration) {
	r := newRouter(t)
	neighbor, source := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	peer := neighbor.addBFDPeer(100 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	for _, duration := range []time.Duration{2 * time.Second, cutDuration} {
		waitUntil(t, defaultTimeout, "BFD Up", peer.isUp)
		waitForValue(t, "the neighbor's route count", neighbor.countNonStaleRoutes, 10)
		neighbor.setOffline(true)
		peer.setStopped(true)
		time.Sleep(duration)
		neighbor.setOffline(false)
		time.Sleep(500 * time.Millisecond)
		peer.setStopped(false)
	}
	time.Sleep(6 * time.Second)
	if cards := r.describeCommand("show", "cards"); !strings.Contains(cards, "held down") {
		t.Fatalf("the port is not held down\n%s", cards)
	}
	assertEqual(t, "the number of routes advertised over the held-down port", neighbor.countNonStaleRoutes(), 0)
}

func TestHeldDownPortAdvertisesNoRoute(t *testing.T)        { checkHeldDownPort(t, 12*time.Second) }
func TestHeldDownPortAdvertisesNoRouteControl(t *testing.T) { checkHeldDownPort(t, 5*time.Second) }

// checkTrialRoutes stops a neighbor's BFD for good. Its routes must stay unusable during the trial session.
func checkTrialRoutes(t *testing.T, hasThirdPartyNextHop bool) {
	r := newRouter(t)
	source, observer, thirdParty := r.addSpeaker(routerAS, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(routerAS, speakerOptions{})
	peer, attributes := source.addBFDPeer(100*time.Millisecond), source.buildAttributes(wire.AFIIPv4)
	if hasThirdPartyNextHop {
		attributes = thirdParty.buildAttributes(wire.AFIIPv4)
	}
	source.announceRoutes(attributes, generatePrefixes(0, 10)...)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", peer.isUp)
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	peer.setStopped(true)
	waitUntil(t, 20*time.Second, "the end of the trial session", func() bool { return source.countDisconnects() == 2 })
	time.Sleep(time.Second)
	assertEqual(t, "the number of withdrawals of 10 routes", observer.countDeletions(), 10)
}

func TestTrialRoutesAreUnusable(t *testing.T)        { checkTrialRoutes(t, true) }
func TestTrialRoutesAreUnusableControl(t *testing.T) { checkTrialRoutes(t, false) }

// checkDualStackRestart restarts a BIRD that sends both families over one IPv6 session.
func checkDualStackRestart(t *testing.T, hasIPv4BFD bool) {
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	d.port["bfd"] = fields{"interval": "100ms"}
	d.neighbors[0]["address"], d.neighbors[0]["families"] = d.peerIPv6, []string{"ipv4", "ipv6"}
	d.writeFile("bird.conf", `router id $DAEMON4;
protocol device {}
protocol bfd { interface "*" { interval 100 ms; }; `+map[bool]string{true: `neighbor $ROUTER4 dev "$LINK";`}[hasIPv4BFD]+` }
protocol static { ipv4; route 10.0.0.0/24 blackhole; }
protocol static { ipv6; route 2001:db8:1::/48 blackhole; }
protocol bgp { local as 64510; neighbor $ROUTER6 as 64500; graceful restart on; bfd on;
  ipv4 { import all; export all; }; ipv6 { import all; export all; }; }`)
	killBIRD := d.startProcess("bird", "-f", "-c", "bird.conf", "-s", "bird.socket")
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 2)
	time.Sleep(4 * time.Second)
	killBIRD()
	time.Sleep(2 * time.Second)
	cards := r.describeCommand("show", "cards")
	d.startProcess("bird", "-R", "-f", "-c", "bird.conf", "-s", "bird.socket")
	time.Sleep(6 * time.Second)
	if count := observer.countDeletions(); count > 0 {
		t.Errorf("%d routes were withdrawn, expected none\n%s", count, cards)
	}
}

func TestRestartOfDualStackSessionWithBFD(t *testing.T)        { checkDualStackRestart(t, true) }
func TestRestartOfDualStackSessionWithBFDControl(t *testing.T) { checkDualStackRestart(t, false) }
