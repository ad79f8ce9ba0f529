package linecard

import (
	"net/netip"
	"testing"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/route"
)

func TestDualStackSessionKeepsTheOtherPathOnlyDuringARestart(t *testing.T) {
	neighbor, isRestarting := netip.IPv6Loopback(), false
	p := &port{neighbors: []netip.Addr{neighbor}}
	p.paths[route.IPv4].status.Failed, p.paths[route.IPv6].status.Failed = true, true
	entries := map[netip.Addr]fib.Neighbor{neighbor: {Families: [route.FamilyCount]fib.NeighborFamily{{Up: true}, {Up: true}}}}
	sessions := sessionView{func() map[netip.Addr]fib.Neighbor { return entries }, func(netip.Addr) bool { return isRestarting }}
	for index, expected := range []bool{false, true, true, false} {
		isRestarting = index == 1
		if actual := p.hasBGPSession(&p.paths[route.IPv4], sessions, monotonic.Time(index)*monotonic.Time(bfdStartTimeout/2)); actual != expected {
			t.Errorf("step %d: the IPv4 path is kept: %t, expected %t", index, actual, expected)
		}
	}
}
