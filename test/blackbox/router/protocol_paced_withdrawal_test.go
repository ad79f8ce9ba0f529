//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func requireTimelyWithdrawal(t *testing.T, target *speaker, prefix netip.Prefix) {
	startTime, routeCount := time.Now(), target.countRoutes()
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the withdrawal arrived after %v and %d further routes, expected less than 2 s", delay.Round(100*time.Millisecond), target.countRoutes()-routeCount)
	}
	target.requireFirstSession()
}

// checkImplicitWithdrawal calls change for a prefix that target has received in a first table transfer of about 10 s.
// The export policy rejects the paths through AS 666.
func checkImplicitWithdrawal(t *testing.T, change func(source, target *speaker, prefix netip.Prefix)) {
	r := newRouter(t)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{isOffline: true})
	target.port["bgp_bandwidth_mbps"], target.neighbor["export"] = 0.5, "to-peer"
	r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": "_666_"}, "action": "reject"}, {"action": "accept"}}}
	r.startRouter()
	prefixes := generatePrefixes(0, 50_000)
	source.sendFullTable(prefixes)
	waitForValue(t, "the path count", r.countPaths, len(prefixes))
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "the first routes", func() bool { return target.countRoutes() > 1000 })
	sentPrefix := readState(target, func(state *speakerState) (prefix netip.Prefix) {
		for prefix = range state.Routes {
			break
		}
		return prefix
	})
	change(source, target, sentPrefix)
	requireTimelyWithdrawal(t, target, sentPrefix)
}

func TestImplicitWithdrawalOvertakesTransfer(t *testing.T) {
	for name, change := range map[string]func(source, target *speaker, prefix netip.Prefix){
		"NoExport": func(source, _ *speaker, prefix netip.Prefix) {
			attributes := source.buildAttributes(wire.AFIIPv4)
			attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(0xffffff01)}
			source.announceRoutes(attributes, prefix)
		},
		"RejectedByExportPolicy": func(source, _ *speaker, prefix netip.Prefix) {
			source.announceRoutes(source.buildAttributes(wire.AFIIPv4, 666), prefix)
		},
		"BestPathFromReceiver": func(_, target *speaker, prefix netip.Prefix) { target.announcePrefixes(prefix) },
	} {
		t.Run(name, func(t *testing.T) { checkImplicitWithdrawal(t, change) })
	}
}

func TestImplicitWithdrawalOvertakesTransferControl(t *testing.T) {
	checkImplicitWithdrawal(t, func(source, _ *speaker, prefix netip.Prefix) { source.withdrawPrefixes(prefix) })
}

// checkWithdrawalAfterSmallUpdates withdraws a route 1 s after a feed has begun to reach 16 neighbors that share totalMbps.
// They have been sent 8 single routes before.
func checkWithdrawalAfterSmallUpdates(t *testing.T, totalMbps int) {
	r := newRouter(t)
	r.config["bgp"].(fields)["total_bandwidth_mbps"] = totalMbps
	source := r.addSpeaker(64501, speakerOptions{})
	for index := range uint32(16) {
		r.addSpeaker(64600+index, speakerOptions{}).port["bgp_bandwidth_mbps"] = 1
	}
	prefix := netip.MustParsePrefix("203.0.113.0/24")
	source.announcePrefixes(prefix)
	r.startRouter()
	for _, target := range r.speakers[1:] {
		target.waitForRoute(prefix)
	}
	for _, other := range generatePrefixes(100_000, 8) {
		source.announcePrefixes(other)
		time.Sleep(100 * time.Millisecond)
	}
	source.sendFullTable(generatePrefixes(0, 60_000))
	time.Sleep(time.Second)
	source.withdrawPrefixes(prefix)
	startTime := time.Now()
	for _, target := range r.speakers[1:] {
		pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	}
	if delay := time.Since(startTime); delay > 4*time.Second {
		t.Errorf("the last neighbor got the withdrawal after %v, expected less than 4 s", delay.Round(100*time.Millisecond))
	}
}

func TestWithdrawalUnderTotalBandwidth(t *testing.T) { checkWithdrawalAfterSmallUpdates(t, 2) }
func TestWithdrawalUnderTotalBandwidthControl(t *testing.T) {
	checkWithdrawalAfterSmallUpdates(t, 1000)
}
