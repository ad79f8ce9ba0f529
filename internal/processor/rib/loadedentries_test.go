package rib

import (
	"net/netip"
	"testing"

	"nsfr/internal/wire/route"
)

func TestRecoveryAbandonsAPortWhosePeerChanges(t *testing.T) {
	for name, changePeer := range map[string]func(*testRouter){
		"replaced during the recovery": func(r *testRouter) {
			r.switchOver()
			r.ports[1].Peers[route.IPv4] = netip.MustParseAddr("192.0.2.99")
			r.SetPorts(r.ports)
		},
		"removed before the takeover": func(r *testRouter) {
			r.ports[1].Peers[route.IPv4] = netip.Addr{}
			r.switchOver()
			r.AbandonUnreachableEntries()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				lostBest, lostBackup, ipv6 := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1), makePrefix(route.IPv6, 0)
				r.announce(0, lostBackup)
				r.announce(1, lostBest, lostBackup)
				r.announce(1, ipv6)
				r.announce(2, lostBest)
				changePeer(r)
				assertEqual(t, "source of the entry on the port", r.getSourceIndex(lostBest), 2)
				assertEqual(t, "source of the entry on another port", r.getSourceIndex(lostBackup), 0)
				assertEqual(t, "its backup port", r.fib.getEntries()[lostBackup].Backup, route.NoPort)
				assertEqual(t, "source in the other family", r.getSourceIndex(ipv6), 1)
			})
		})
	}
}

func TestLowerPrefixLimitCountsNoEntryWithAGuessedSource(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const ownCount, appliedLimit = 3, 100
		guessed := makePrefixes(0, 10)
		r.announce(0, guessed...)
		r.announce(1, makePrefixes(0, len(guessed)+ownCount)...)
		r.switchOver()
		r.sessions[0].withdraw(t, guessed...)
		assertEqual(t, "source on the backup port", r.getSourceIndex(guessed[0]), 1)
		r.switchOver()
		assertEqual(t, "exceeds the limit 2", r.neighbors[1].CheckUnresolvedPrefixes(makeLimits(appliedLimit), makeLimits(2)) != nil, false)
		assertEqual(t, "exceeds the limit 1", r.neighbors[1].CheckUnresolvedPrefixes(makeLimits(appliedLimit), makeLimits(1)) != nil, true)
	})
}
