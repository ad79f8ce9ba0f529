//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

const daemonRouteCount = 100

// bfdSetup is a router with an observer and a BIRD or FRR neighbor that runs BFD, as docs/interoperability.md configures it.
type bfdSetup struct {
	*daemon
	observer *speaker
	isBIRD   bool
}

type bfdStatus struct {
	State     string
	DownCount int `json:"down_count"`
}

func (s bfdSetup) getBFDStatus() bfdStatus {
	return queryJSON[[]bfdStatus](s.router, "show", "bfd")[0][0]
}

func (s bfdSetup) waitUntilConverged(timeout time.Duration) {
	s.t.Helper()
	if !pollCondition(timeout, func() bool {
		return s.getNeighborStatus().State == "Established" && s.getBFDStatus().State == "Up" && s.observer.countRoutes() == daemonRouteCount
	}) {
		s.t.Fatalf("no convergence after %v\n%s\n%s\n%s", timeout, s.describeNeighbor(), s.router.describeCommand("show", "bfd"), s.readLog())
	}
}

func (s bfdSetup) requireNoWithdrawal() {
	s.t.Helper()
	if count := s.observer.countDeletions(); count > 0 {
		s.t.Fatalf("%s: %d routes were withdrawn, expected none\n%s\n%s\n%s", s.t.Name(), count, s.describeNeighbor(), s.router.describeCommand("show", "bfd"), s.readLog())
	}
}

func startBFDSetup(t *testing.T, isBIRD bool, interval string) bfdSetup {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addDaemon(), isBIRD: isBIRD}
	s.port["bfd"] = fields{"interval": interval}
	if prefixes := generatePrefixes(0, daemonRouteCount); isBIRD {
		s.startBIRD(prefixes, "graceful restart on; bfd on;", "")
	} else {
		s.startFRR(prefixes, documentedFRROptions+" neighbor $ROUTER4 bfd profile nsfr")
	}
	s.observer.announcePrefixes(netip.MustParsePrefix("203.0.113.0/24"))
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	return s
}

func runWithBIRDAndFRR(t *testing.T, test func(*testing.T, bfdSetup)) {
	t.Parallel()
	t.Run("BIRD", func(t *testing.T) { test(t, startBFDSetup(t, true, "50ms")) })
	t.Run("FRR", func(t *testing.T) { test(t, startBFDSetup(t, false, "50ms")) })
}

func TestInteropGracefulClearWithBFD(t *testing.T) {
	runWithBIRDAndFRR(t, func(_ *testing.T, s bfdSetup) {
		for range 3 {
			s.router.runCommand("clear", "bgp", s.peerIPv4.String(), "graceful")
			time.Sleep(4 * time.Second)
			s.waitUntilConverged(30 * time.Second)
			time.Sleep(3 * time.Second)
			s.requireNoWithdrawal()
		}
	})
}

func TestInteropOneWayCutWithdrawsRoutes(t *testing.T) {
	t.Parallel()
	for _, hook := range []string{"input", "output"} {
		t.Run(hook, func(t *testing.T) {
			runWithBIRDAndFRR(t, func(t *testing.T, s bfdSetup) {
				for range 2 {
					runProgram(t, "ip", "netns", "exec", s.name, "nft", fmt.Sprintf("add table inet cut; add chain inet cut packets { type filter hook %s priority 0; policy drop; }", hook))
					if !pollCondition(3*time.Second, func() bool { return s.observer.countRoutes() == 0 }) {
						t.Fatalf("the routes remain 3 s after the cut\n%s\n%s", s.describeNeighbor(), s.readLog())
					}
					time.Sleep(2 * time.Second)
					s.runInNamespace("nft", "flush ruleset")
					s.waitUntilConverged(60 * time.Second)
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

// BIRD 2.0.12 and FRR 8.4.4 end the BGP session when the router signals AdminDown.
func TestDisablingBFDResetsOnlyListedSessions(t *testing.T) {
	runWithBIRDAndFRR(t, func(t *testing.T, s bfdSetup) {
		s.port["bfd"] = fields{"disabled": true}
		output := s.router.runCommand("config", "commit", s.router.writeConfig())
		time.Sleep(3 * time.Second)
		if strings.Contains(string(output), "Session resets: none") {
			assertEqual(t, `the number of withdrawn routes after "Session resets: none"`, s.observer.countDeletions(), 0)
		}
	})
}

// The control changes only BFD timers.
func TestDisablingBFDResetsOnlyListedSessionsControl(t *testing.T) {
	runWithBIRDAndFRR(t, func(_ *testing.T, s bfdSetup) {
		for _, settings := range []fields{
			{"interval": "300ms"}, {"interval": "50ms"}, {"interval": "2s"}, {"interval": "100ms", "multiplier": 10}, {"interval": "50ms"},
		} {
			s.port["bfd"] = settings
			s.router.commitConfig()
			time.Sleep(4 * time.Second)
			s.requireNoWithdrawal()
		}
		s.waitUntilConverged(5 * time.Second)
	})
}

func TestInteropNeighborResetsSession(t *testing.T) {
	runWithBIRDAndFRR(t, func(t *testing.T, s bfdSetup) {
		for range 3 {
			if s.isBIRD {
				s.runBIRDCommand("disable nsfr")
			} else {
				s.runFRRCommands("configure", "router bgp 64510", "neighbor $ROUTER4 shutdown")
			}
			waitForValue(t, "the observer's route count", s.observer.countRoutes, 0)
			time.Sleep(time.Second)
			if s.isBIRD {
				s.runBIRDCommand("enable nsfr")
			} else {
				s.runFRRCommands("configure", "router bgp 64510", "no neighbor $ROUTER4 shutdown")
			}
			s.waitUntilConverged(60 * time.Second)
		}
	})
}

func TestInteropCardRestart(t *testing.T) {
	runWithBIRDAndFRR(t, func(_ *testing.T, s bfdSetup) {
		for range 2 {
			s.router.killProcesses("card-0")
			time.Sleep(3 * time.Second)
			s.waitUntilConverged(60 * time.Second)
		}
	})
}

func TestInteropBothProcessorsDieWithBFD(t *testing.T) {
	runWithBIRDAndFRR(t, func(_ *testing.T, s bfdSetup) {
		for range 2 {
			s.router.killBothProcessors()
			time.Sleep(8 * time.Second)
			s.waitUntilConverged(60 * time.Second)
			s.requireNoWithdrawal()
		}
	})
}

// checkDualStackGoBGP exchanges both families on an IPv4 session. By default, GoBGP's IPv6 next hop is its IPv4-mapped address.
func checkDualStackGoBGP(t *testing.T, setsNextHop bool) {
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	d.neighbors[0]["families"] = []string{"ipv4", "ipv6"}
	d.startGoBGP(generatePrefixes(0, 1), "ipv4", "ipv6")
	prefix := generateIPv6Prefixes(0, 1)[0]
	arguments := []string{"gobgp", "global", "rib", "-a", "ipv6", "add", prefix.String()}
	if setsNextHop {
		arguments = append(arguments, "nexthop", d.peerIPv6.String())
	}
	d.runInNamespace(arguments...)
	r.startRouter()
	d.waitUntilEstablished(30 * time.Second)
	if !pollCondition(5*time.Second, func() bool { return observer.countRoutes() == 2 }) {
		t.Errorf("the observer has %d routes, expected 2\n%s", observer.countRoutes(), r.describeRoute(prefix))
	}
}

func TestDualStackSessionWithGoBGP(t *testing.T)        { checkDualStackGoBGP(t, false) }
func TestDualStackSessionWithGoBGPControl(t *testing.T) { checkDualStackGoBGP(t, true) }

func TestInteropUnusualCapabilities(t *testing.T) {
	t.Parallel()
	prefixes := generatePrefixes(0, 5)
	for name, startDaemon := range map[string]func(*daemon){
		"BIRDWithout": func(d *daemon) { d.startBIRD(prefixes, "capabilities off;", "") },
		"BIRDTwoByte": func(d *daemon) {
			d.startBIRD(prefixes, "enable as4 off; enable extended messages on; long lived graceful restart on; advertise hostname on; local role peer;", "")
		},
		"FRRWithout": func(d *daemon) { d.startFRR(prefixes, " neighbor $ROUTER4 dont-capability-negotiate") },
		"FRRExtended": func(d *daemon) {
			d.startFRR(prefixes, " neighbor $ROUTER4 capability dynamic\n neighbor $ROUTER4 capability extended-nexthop\n neighbor $ROUTER4 capability orf prefix-list both\n neighbor $ROUTER4 addpath-tx-all-paths")
		},
		"OpenBGPDWithout": func(d *daemon) { d.startOpenBGPD(prefixes, "announce capabilities no") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRouter(t)
			observer, d := r.addSpeaker(4200000001, speakerOptions{}), r.addDaemon()
			observer.announcePrefixes(netip.MustParsePrefix("203.0.113.0/24"))
			startDaemon(d)
			r.startRouter()
			pollCondition(15*time.Second, func() bool { return observer.countRoutes() == len(prefixes) })
			r.waitUntilReady()
			r.forceTakeover()
			if observer.countRoutes() != len(prefixes) || d.getNeighborStatus().FlapCount > 0 {
				t.Errorf("%s: the observer has %d routes, expected %d and no flap\n%s\n%s", name, observer.countRoutes(), len(prefixes), d.describeNeighbor(), d.readLog())
			}
		})
	}
}
