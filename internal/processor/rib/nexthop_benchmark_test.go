package rib

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

// reflectedTable is the RIB of an edge router whose two reflectors send a full table through 400 exits.
// They choose different exits for a tenth of the prefixes.
type reflectedTable struct {
	*RIB
	// exits has one more element, which no path uses.
	exits []Port
}

func newReflectedTable(b *testing.B) *reflectedTable {
	const prefixCount, prefixesPerSet, exitCount, firstExit = 1_000_000, 5, 400, 100
	settings := Settings{AS: localAS, RouterID: localRouterID, NonstopRouting: true}
	r := &reflectedTable{RIB: New(Options{Settings: settings, FIB: discardFIB{}})}
	b.Cleanup(r.Close)
	for index := range route.PortID(exitCount + 1) {
		r.exits = append(r.exits, makeIGPPort(index, firstExit+index, 32, 1000+10*uint32(index)))
	}
	r.SetPorts(r.exits)
	for reflector := range 2 {
		config, random := makeNeighborConfig(reflector), rand.New(rand.NewPCG(1, 1))
		config.AS, config.Port, config.IsLoopback = localAS, route.NoPort, true
		stream := r.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
		var updates []byte
		for start := 0; start < prefixCount; start += prefixesPerSet {
			exit := random.IntN(exitCount)
			if random.IntN(10) == 0 {
				exit = (exit + reflector) % exitCount
			}
			path := testPath{
				port: route.PortID(firstExit + exit), asPath: slices.Repeat([]uint32{65536 + uint32(start)}, 1+random.IntN(8)),
				localPreference: 100 + 10*random.Uint32N(3), originator: encodeIdentifier(netip.AddrFrom4([4]byte{10, 255})) + uint32(exit),
				clusterList: []uint32{uint32(reflector) + 1},
			}
			updates = path.appendUpdates(updates, true, makePrefixes(start, prefixesPerSet))
		}
		importRuns(b, stream, [][]byte{updates})
	}
	_ = r.Sync(b.Context())
	return r
}

// BenchmarkIGPChange reports the CPU time of one change of the IGP at the edge of a backbone.
func BenchmarkIGPChange(b *testing.B) {
	r := newReflectedTable(b)
	for _, test := range []struct {
		name string
		edit func(exits []Port)
	}{
		{"unused-exit-fails", func(exits []Port) { exits[len(exits)-1].Up = false }},
		{"used-exit-fails", func(exits []Port) { exits[0].Up = false }},
		{"one-cost-changes", func(exits []Port) { exits[0].Cost *= 10 }},
		{"all-costs-rise", func(exits []Port) {
			for index := range exits {
				exits[index].Cost += 100
			}
		}},
		{"all-costs-reverse", func(exits []Port) {
			for index := range exits {
				exits[index].Cost = 10_000 - exits[index].Cost
			}
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			changed := slices.Clone(r.exits)
			test.edit(changed)
			var cpuTime time.Duration
			for b.Loop() {
				start := getCPUTime(b)
				r.SetPorts(changed)
				_ = r.Sync(b.Context())
				cpuTime += getCPUTime(b) - start
				r.SetPorts(r.exits)
				_ = r.Sync(b.Context())
			}
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "core-ms/op")
			b.ReportMetric(float64(r.GetTableBytes()>>20), "table-MiB")
		})
	}
}
