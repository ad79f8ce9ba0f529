//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkRejectionOfRetainedRoute calls change for a route that a paced neighbor retains after a graceful clear, 1 s into
// a repeated transfer of about 10 s. isResent selects a route that the transfer has already sent.
// The export policy rejects the paths through AS 64666.
func checkRejectionOfRetainedRoute(t *testing.T, isResent bool, change func(source, target *speaker, prefix netip.Prefix)) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	target.neighbor["export"] = "to-peer"
	r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": "_64666_"}, "action": "reject"}, {"action": "accept"}}}
	prefixes := generatePrefixes(0, 50_000)
	source.sendRoutes = func() { source.sendFullTable(prefixes) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.runCommand("clear", "bgp", target.link.peerIPv4.String(), "graceful")
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	time.Sleep(time.Second)
	prefix := readState(target, func(state *speakerState) (chosen netip.Prefix) {
		for _, prefix := range prefixes {
			if state.StalePrefixes[prefix] != isResent {
				chosen = prefix
			}
		}
		return chosen
	})
	startTime := time.Now()
	change(source, target, prefix)
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the route %v for %v, expected less than 2 s", prefix, delay.Round(100*time.Millisecond))
	}
}

func runRetainedRejectionCases(t *testing.T, isResent bool) {
	for name, change := range map[string]func(source, target *speaker, prefix netip.Prefix){
		"NoExport": func(source, _ *speaker, prefix netip.Prefix) {
			attributes := source.buildAttributes(wire.AFIIPv4)
			attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(0xffffff01)}
			source.announceRoutes(attributes, prefix)
		},
		"RejectedByExportPolicy": func(source, _ *speaker, prefix netip.Prefix) {
			source.announceRoutes(source.buildAttributes(wire.AFIIPv4, 64666), prefix)
		},
		"BestPathFromReceiver": func(_, target *speaker, prefix netip.Prefix) { target.announcePrefixes(prefix) },
	} {
		t.Run(name, func(t *testing.T) { checkRejectionOfRetainedRoute(t, isResent, change) })
	}
}

func TestImplicitWithdrawalOfRetainedRoute(t *testing.T)        { runRetainedRejectionCases(t, false) }
func TestImplicitWithdrawalOfRetainedRouteControl(t *testing.T) { runRetainedRejectionCases(t, true) }
