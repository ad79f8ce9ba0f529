package rib

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"nsfr/internal/wire/route"
)

// Four neighbors announce paths of equal preference. The first has a MED, and
// the lowest BGP Identifier of the first three.
func TestTiedPathCausesSelectionOnlyIfItCanChangeTheEntry(t *testing.T) {
	type sender struct {
		routerID         byte
		as, firstAS, med uint32
	}
	for name, test := range map[string]struct {
		first, last sender
		bestIndex   int
	}{
		"higher identifier":      {sender{2, 1, 1, 5}, sender{9, 4, 4, 0}, 0},
		"lower identifier":       {sender{2, 1, 1, 5}, sender{1, 4, 4, 0}, 3},
		"same neighbor AS":       {sender{2, 1, 1, 5}, sender{9, 1, 1, 0}, 1},
		"last has a foreign AS":  {sender{2, 1, 1, 5}, sender{9, 4, 1, 0}, 1},
		"first has a foreign AS": {sender{2, 1, 4, 5}, sender{9, 4, 4, 0}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			fib, prefix := newMapFIB(), makePrefix(route.IPv4, 0)
			r := New(Options{Settings: testSettings, FIB: fib})
			defer r.Close()
			r.SetPorts(makePorts(4))
			var isDirty bool
			for index, sender := range []sender{test.first, {3, 2, 2, 0}, {4, 3, 3, 0}, test.last} {
				config := makeNeighborConfig(index)
				config.AS = sender.as
				parameters := SessionParameters{RouterID: netip.AddrFrom4([4]byte{3: sender.routerID}), Families: bothFamilies, FourByteAS: true}
				session := openSession(r.AddNeighbor(config), parameters)
				t.Cleanup(session.close)
				r.runBetweenBatches(func() {
					session.announce(t, testPath{port: config.Port, asPath: []uint32{sender.firstAS}, med: sender.med}, prefix)
					isDirty = r.tables[route.IPv4].hasDirty.Load()
				})
				waitUntilIdle()
			}
			assertEqual(t, name+": hasDirty", isDirty, test.bestIndex != 0)
			assertEqual(t, name+": source", fib.getEntries()[prefix].Source, makeNeighborConfig(test.bestIndex).Source)
		})
	}
}
