//go:build blackbox

package router

import "testing"

// A rate limit may reject the excess SYNs with ICMP instead of dropping them. The link works, so the routes must stay.
func TestRejectingRateLimitKeepsRoutes(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 24/minute burst 12 packets reject")
}

func TestRejectingRateLimitKeepsRoutesControl(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 24/minute burst 1000 packets reject")
}
