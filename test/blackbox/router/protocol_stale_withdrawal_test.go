//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkWithdrawalOfRetainedRoute withdraws a route that a paced neighbor retains, 2 s into a repeated transfer of about 10 s.
// The transfer has either resent that route already, or does so last.
func checkWithdrawalOfRetainedRoute(t *testing.T, isResent bool, options speakerOptions, restartSession func(*router, *speaker)) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, options)
	prefixes := generatePrefixes(0, 50_000)
	source.sendRoutes = func() { source.sendFullTable(prefixes) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()
	restartSession(r, target)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	time.Sleep(2 * time.Second)
	prefix := readState(target, func(state *speakerState) (chosen netip.Prefix) {
		for _, prefix := range prefixes {
			if state.StalePrefixes[prefix] != isResent {
				chosen = prefix
			}
		}
		return chosen
	})
	startTime := time.Now()
	source.withdrawPrefixes(prefix)
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the withdrawn route %v for %v, expected less than 2 s", prefix, delay.Round(100*time.Millisecond))
	}
	assertEqual(t, "the deletion count", target.countDeletions(), 1)
}

func runRetainedRouteCases(t *testing.T, isResent bool) {
	t.Run("BothProcessorsKilled", func(t *testing.T) {
		checkWithdrawalOfRetainedRoute(t, isResent, speakerOptions{}, func(r *router, _ *speaker) { r.killBothProcessors() })
	})
	t.Run("GracefulClear", func(t *testing.T) {
		checkWithdrawalOfRetainedRoute(t, isResent, speakerOptions{}, func(r *router, s *speaker) { r.runCommand("clear", "bgp", s.link.peerIPv4.String(), "graceful") })
	})
	t.Run("HelperReconnects", func(t *testing.T) {
		checkWithdrawalOfRetainedRoute(t, isResent, speakerOptions{isHelperOnly: true}, func(_ *router, s *speaker) {
			s.disconnectSession()
			s.setOffline(false)
		})
	})
}

func TestWithdrawalOfRetainedRouteOvertakesTransfer(t *testing.T) { runRetainedRouteCases(t, false) }
func TestWithdrawalOfRetainedRouteOvertakesTransferControl(t *testing.T) {
	runRetainedRouteCases(t, true)
}
