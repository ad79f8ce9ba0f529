package linecard

import (
	"net/netip"
	"testing"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/route"
)

func TestDualStackSessionKeepsTheOtherPathOnlyDuringARestart(t *testing.T) {
	neighbor, isRestarting, isInspecting := netip.IPv6Loopback(), false, false
	p := &port{neighbors: []netip.Addr{neighbor}}
	p.paths[route.IPv4].status.Failed, p.paths[route.IPv6].status.Failed = true, true
	entries := map[netip.Addr]fib.Neighbor{neighbor: {Families: [route.FamilyCount]fib.NeighborFamily{{Up: true}, {Up: true}}}}
	sessions := sessionView{getEntries: func() map[netip.Addr]fib.Neighbor { return entries }, mayBeRestarting: func(netip.Addr) (bool, bool) { return isRestarting, isInspecting }}
	for index, expected := range []bool{false, true, true, false, true, false} {
		isRestarting, isInspecting = index == 1, index == 4
		if actual := p.hasBGPSession(&p.paths[route.IPv4], sessions, monotonic.Time(index)*monotonic.Time(bfdStartTimeout/2)); actual != expected {
			t.Errorf("step %d: the IPv4 path is kept: %t, expected %t", index, actual, expected)
		}
	}
}
