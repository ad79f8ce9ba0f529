//go:build interop

package interop

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

const (
	routerAS  = 64500
	daemonAS  = 64501
	sourceAS  = 64510
	monitorAS = 64511

	defaultPrefixCount = 2000
	// vanishingCount routes of each family go away during an outage.
	vanishingCount = 20
	// quietPeriod exceeds the delay with which any of the daemons propagates a change.
	quietPeriod = 4 * time.Second
)

// chain is the topology
//
//	source --- nsfr --- daemon --- monitor
//
// by default with one eBGP session per address family on each link. Source and
// monitor both announce routes, and each observes those of the other.
type chain struct {
	t               *testing.T
	router          *testbed.Router
	daemon          daemon
	daemonNamespace *testbed.Namespace
	killDaemon      func()
	source, monitor *site
	chainSettings
}

// chainSettings is the input of the config templates. The options apply to the
// link between nsfr and the daemon.
type chainSettings struct {
	// BFDFamily is "ipv4", "ipv6" or "both", or empty for no BFD.
	BFDFamily   string
	Password    string
	TTLSecurity bool
	// SingleSession carries both families on one session over IPv4.
	SingleSession bool
	// NoGracefulRestart makes nsfr omit the capability.
	NoGracefulRestart bool
	// NonstopRouting is off by default, so that a switchover is a graceful restart.
	NonstopRouting bool
	// DaemonLacksGracefulRestart disables it on the daemon's sessions with nsfr.
	DaemonLacksGracefulRestart bool
	// HoldTime and GracePeriod replace the defaults of nsfr, unless they are 0.
	HoldTime, GracePeriod time.Duration
	// LinkLocal makes the IPv6 session use link-local addresses.
	LinkLocal bool
	// Internal puts the whole chain in one AS, with nsfr and the daemon as route
	// reflectors. The daemon is the client of nsfr, and the monitor of the daemon.
	Internal bool
	// DaemonRestartSeconds defaults to 120.
	DaemonRestartSeconds int
	// sourcePrefixes defaults to defaultPrefixCount generated prefixes per family.
	sourcePrefixes []route.Prefix

	DaemonLink, SourceLink, MonitorLink link
}

// HasBFD reports whether BFD runs in the family of address.
func (s chainSettings) HasBFD(address netip.Addr) bool {
	return s.BFDFamily == "both" || s.BFDFamily == route.FamilyOf(address).String()
}

// daemonSession is one session between nsfr (Local) and the daemon (Remote).
type daemonSession struct {
	Local, Remote netip.Addr
	Families      []route.Family
}

// ListDaemonSessions returns the sessions on DaemonLink.
func (s chainSettings) ListDaemonSessions() []daemonSession {
	newSession := func(families ...route.Family) daemonSession {
		return daemonSession{s.DaemonLink.Local[families[0]], s.DaemonLink.Remote[families[0]], families}
	}
	if s.SingleSession {
		return []daemonSession{newSession(route.IPv4, route.IPv6)}
	}
	return []daemonSession{newSession(route.IPv4), newSession(route.IPv6)}
}

func (s chainSettings) selectAS(externalAS uint32) uint32 {
	if s.Internal {
		return routerAS
	}
	return externalAS
}

// startChain returns once source and monitor hold each other's routes.
func startChain(t *testing.T, d daemon, settings chainSettings) *chain {
	c := newChain(t, d, settings)
	c.configureDaemon(c.chainSettings)
	c.startProcesses()
	c.waitUntilConverged()
	return c
}

// newChain creates the links and the speakers.
func newChain(t *testing.T, d daemon, settings chainSettings) *chain {
	c := &chain{t: t, daemon: d, chainSettings: settings}
	c.router, c.daemonNamespace = &testbed.Router{Namespace: testbed.NewNamespace(t, "router")}, testbed.NewNamespace(t, d.name)
	sourceNamespace, monitorNamespace := testbed.NewNamespace(t, "source"), testbed.NewNamespace(t, "monitor")
	c.DaemonRestartSeconds = cmp.Or(c.DaemonRestartSeconds, 120)
	c.DaemonLink = newLink(0, c.router.Namespace, c.daemonNamespace, c.selectAS(daemonAS))
	if c.LinkLocal {
		c.DaemonLink.useLinkLocalAddresses(c.router.Namespace, c.daemonNamespace)
	}
	c.SourceLink = newLink(1, c.router.Namespace, sourceNamespace, c.selectAS(sourceAS))
	c.MonitorLink = newLink(2, c.daemonNamespace, monitorNamespace, c.selectAS(monitorAS))
	if c.sourcePrefixes == nil {
		c.sourcePrefixes = generatePrefixes(0)
	}
	c.source = startSite(sourceNamespace, c.SourceLink, routerAS, c.sourcePrefixes)
	c.monitor = startSite(monitorNamespace, c.MonitorLink, c.DaemonLink.RemoteAS, generatePrefixes(defaultPrefixCount))
	return c
}

func (c *chain) configureDaemon(settings chainSettings) {
	c.daemonNamespace.WriteFile(c.daemon.configFile, renderTemplate(c.t, c.daemon.configFile, settings))
}

func (c *chain) startProcesses() {
	if c.daemon.prepare != nil {
		c.daemon.prepare(c.daemonNamespace)
	}
	c.startDaemon()
	testbed.StartRouter(c.router.Namespace, renderTemplate(c.t, "router.yaml", c.chainSettings))
}

// waitUntilConverged returns the router's sessions with the daemon.
func (c *chain) waitUntilConverged() []api.Neighbor {
	c.t.Helper()
	c.waitForAllRoutes()
	return c.waitForDaemonSessions("both sides have sent End-of-RIB", isSynchronized)
}

func (c *chain) waitForAllRoutes() {
	c.t.Helper()
	c.monitor.waitForRoutes(c.source)
	c.source.waitForRoutes(c.monitor)
}

func (c *chain) startDaemon(flags ...string) {
	c.killDaemon = c.daemonNamespace.Start(c.daemon.name+".log", append(c.daemon.getCommand(c.daemonNamespace), flags...)...)
}

// waitForDaemonSessions waits until all of the router's sessions with the
// daemon satisfy condition, and returns them.
func (c *chain) waitForDaemonSessions(description string, condition func(api.Neighbor) bool) []api.Neighbor {
	c.t.Helper()
	var sessions []api.Neighbor
	testbed.WaitForResult(c.router, description, func(summary api.BGPSummary) bool {
		sessions = slices.DeleteFunc(summary.Neighbors, func(n api.Neighbor) bool {
			return !slices.Contains(c.DaemonLink.Remote[:], n.Address) || !condition(n)
		})
		return len(sessions) == len(c.ListDaemonSessions())
	}, "show", "bgp", "summary")
	return sessions
}

func isSynchronized(neighbor api.Neighbor) bool {
	return neighbor.State == api.StateEstablished && !slices.ContainsFunc(neighbor.Families, func(family api.NeighborFamily) bool {
		return !family.EndOfRIBReceived || !family.EndOfRIBSent
	})
}

// checkHitless verifies that exactly the vanished routes were withdrawn, that no
// other route changed, and that no session with the daemon went down.
func (c *chain) checkHitless() {
	c.t.Helper()
	for _, neighbor := range c.waitUntilConverged() {
		if neighbor.FlapCount != 0 || neighbor.RestartRefusal != "" {
			c.t.Errorf("session with %s has flap count %d and refusal %q", neighbor.Address, neighbor.FlapCount, neighbor.RestartRefusal)
		}
	}
	time.Sleep(quietPeriod)
	c.monitor.checkWithdrawals(c.source.vanished)
	c.source.checkWithdrawals(c.monitor.vanished)
}

// generatePrefixes returns defaultPrefixCount private prefixes of each family.
func generatePrefixes(firstIndex int) []route.Prefix {
	var prefixes []route.Prefix
	for index := firstIndex; index < firstIndex+defaultPrefixCount; index++ {
		prefixes = append(prefixes,
			route.MustParsePrefix(fmt.Sprintf("10.%d.%d.0/24", index/256, index%256)),
			route.MustParsePrefix(fmt.Sprintf("fd00:0:%x::/48", index)))
	}
	return prefixes
}

type prefixesByFamily [route.FamilyCount][]route.Prefix

// site is one end of a chain.
type site struct {
	*testbed.Namespace
	speakers           [route.FamilyCount]*speaker
	prefixes, vanished prefixesByFamily
}

func startSite(n *testbed.Namespace, l link, neighborAS uint32, prefixes []route.Prefix) *site {
	s := &site{Namespace: n}
	for _, prefix := range prefixes {
		s.prefixes[prefix.Family] = append(s.prefixes[prefix.Family], prefix)
	}
	for _, family := range route.Families {
		s.speakers[family] = startSpeaker(n, l, family, l.Remote[route.IPv4], neighborAS)
	}
	s.releaseTransfer(0)
	return s
}

func (s *site) holdTransfer() {
	for _, speaker := range s.speakers {
		speaker.holdTransfer()
	}
}

// releaseTransfer omits omittedCount routes of each family without withdrawing them.
func (s *site) releaseTransfer(omittedCount int) {
	for family, speaker := range s.speakers {
		s.removePrefixes(family, omittedCount)
		speaker.releaseTransfer(speaker.encodeFeed(s.prefixes[family]))
	}
}

// removePrefixes moves the last count prefixes to vanished, and returns them.
func (s *site) removePrefixes(family, count int) []route.Prefix {
	keptCount := len(s.prefixes[family]) - count
	s.vanished[family] = slices.Concat(s.prefixes[family][keptCount:], s.vanished[family])
	s.prefixes[family] = s.prefixes[family][:keptCount]
	return s.vanished[family][:count]
}

// waitForRoutes waits until s holds as many routes as origin announces.
func (s *site) waitForRoutes(origin *site) {
	s.T.Helper()
	for family, prefixes := range origin.prefixes {
		s.waitForRouteCount(route.Family(family), len(prefixes))
	}
}

func (s *site) waitForRouteCount(family route.Family, expected int) observation {
	s.T.Helper()
	speaker := s.speakers[family]
	testbed.WaitUntil(s.T, fmt.Sprintf("AS %d holds %d %s routes", speaker.as, expected, family), func() bool {
		return speaker.getObservation().routeCount == expected
	})
	return speaker.getObservation()
}

func (s *site) checkWithdrawals(expected prefixesByFamily) {
	s.T.Helper()
	for family, speaker := range s.speakers {
		observed := speaker.getObservation()
		var withdrawn []route.Prefix
		for _, withdrawal := range observed.withdrawals {
			withdrawn = append(withdrawn, withdrawal.prefix)
		}
		slices.SortFunc(withdrawn, route.Prefix.Compare)
		if !slices.Equal(withdrawn, expected[family]) || observed.changeCount > 0 {
			s.T.Errorf("AS %d saw %d %s withdrawals and %d changes, expected the withdrawal of %d vanished routes",
				speaker.as, len(withdrawn), speaker.family, observed.changeCount, len(expected[family]))
		}
	}
}
