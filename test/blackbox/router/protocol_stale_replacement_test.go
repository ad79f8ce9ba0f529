//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkLostRouteWhileDisconnected withdraws a customer's route while a paced neighbor that retains it is
// disconnected. addBackup gives the prefix another path, which the router does not send to target.
func checkLostRouteWhileDisconnected(t *testing.T, addBackup func(peer, target *speaker) *speaker) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	customer, target, peer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	r.config["policies"] = fields{"customers-only": []fields{{"match": fields{"as_path": "^64501_"}, "action": "accept"}}}
	target.neighbor["export"], peer.neighbor["export"] = "customers-only", "reject"
	prefixes := generatePrefixes(0, 50_000)
	prefix := prefixes[100]
	customer.sendRoutes = func() { customer.sendFullTable(prefixes) }
	if backup := addBackup(peer, target); backup != nil {
		backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10), prefix)
	}
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()
	target.disconnectSession()
	time.Sleep(300 * time.Millisecond)
	customer.withdrawPrefixes(prefix)
	time.Sleep(300 * time.Millisecond)
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	startTime := time.Now()
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the customer's withdrawn route for %v of the transfer, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
}

func TestRejectedBackupWhileDisconnected(t *testing.T) {
	checkLostRouteWhileDisconnected(t, func(peer, _ *speaker) *speaker { return peer })
}

func TestOwnBackupWhileDisconnected(t *testing.T) {
	checkLostRouteWhileDisconnected(t, func(_, target *speaker) *speaker { return target })
}

func TestRejectedBackupWhileDisconnectedControl(t *testing.T) {
	checkLostRouteWhileDisconnected(t, func(_, _ *speaker) *speaker { return nil })
}

// checkChangeDuringResend ends the advertisement of a route that a paced neighbor retains and has not been resent.
func checkChangeDuringResend(t *testing.T, changeRoute func(source *speaker, prefix netip.Prefix)) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 50_000)
	source.sendRoutes = func() { source.sendFullTable(prefixes) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()
	target.disconnectSession()
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	prefix, startTime := prefixes[49_000], time.Now()
	changeRoute(source, prefix)
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the route for %v, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
}

func TestNoExportCommunityDuringResend(t *testing.T) {
	checkChangeDuringResend(t, func(source *speaker, prefix netip.Prefix) {
		const noExport = 0xffffff01
		attributes := source.buildAttributes(wire.AFIIPv4)
		attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(noExport)}
		source.announceRoutes(attributes, prefix)
	})
}

func TestNoExportCommunityDuringResendControl(t *testing.T) {
	checkChangeDuringResend(t, func(source *speaker, prefix netip.Prefix) { source.withdrawPrefixes(prefix) })
}
