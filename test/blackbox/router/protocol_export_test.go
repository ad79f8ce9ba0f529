//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkPacedWithdrawal withdraws a route during a table transfer of 2 Mbit/s to a neighbor that reads at full speed.
func checkPacedWithdrawal(t *testing.T, portMbps, totalMbps int) {
	r := newRouter(t)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{isOffline: true})
	target.port["bgp_bandwidth_mbps"], r.config["bgp"].(fields)["total_bandwidth_mbps"] = portMbps, totalMbps
	r.startRouter()
	prefixes := generatePrefixes(0, 500_000)
	source.sendFullFeed(prefixes)
	waitForValue(t, "the path count", r.countPaths, len(prefixes))
	target.setOffline(false)
	time.Sleep(4 * time.Second)
	sentPrefix := readState(target, func(state *speakerState) (prefix netip.Prefix) {
		for prefix = range state.Routes {
			break
		}
		return prefix
	})
	withdrawalTime, routeCount := time.Now(), target.countRoutes()
	source.withdrawPrefixes(sentPrefix)
	pollCondition(time.Minute, func() bool { return target.getRoute(sentPrefix) == nil })
	if delay := time.Since(withdrawalTime); delay > 2*time.Second {
		t.Errorf("the withdrawal arrived after %v and %d further routes, expected less than 2 s", delay.Round(100*time.Millisecond), target.countRoutes()-routeCount)
	}
}

func TestWithdrawalOvertakesPacedTransfer(t *testing.T)        { checkPacedWithdrawal(t, 2, 1000) }
func TestWithdrawalOvertakesPacedTransferControl(t *testing.T) { checkPacedWithdrawal(t, 1000, 2) }

// checkConsecutiveCommits adds one prefix to a rejecting export list in each of 4 commits, with pause between them.
func checkConsecutiveCommits(t *testing.T, pause time.Duration) {
	const commitCount = 4
	r := newSerialRouter(t)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1_000_000)
	r.config["prefix_lists"], target.neighbor["export"] = fields{"hidden": prefixes[:1]}, "to-customer"
	r.config["policies"] = fields{"to-customer": []fields{{"match": fields{"prefix_list": "hidden"}, "action": "reject"}, {"action": "accept"}}}
	r.startRouter()
	source.sendFullFeed(prefixes)
	waitForValue(t, "the route count", target.countRoutes, len(prefixes)-1)
	resentCount := target.startAnnouncementCounter(func(netip.Prefix) bool { return true })
	for index := range commitCount {
		r.config["prefix_lists"] = fields{"hidden": prefixes[:2+index]}
		r.commitConfig()
		time.Sleep(pause)
	}
	waitForValue(t, "the route count", target.countRoutes, len(prefixes)-1-commitCount)
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of unchanged routes that were sent again", resentCount.Load(), 0)
}

func TestConsecutiveCommitsSendOnlyChanges(t *testing.T) { checkConsecutiveCommits(t, 0) }
func TestConsecutiveCommitsSendOnlyChangesControl(t *testing.T) {
	checkConsecutiveCommits(t, time.Second)
}
