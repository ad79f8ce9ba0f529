package rib

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	simulatedPortCount     = 5
	simulatedNeighborCount = 7
	simulatedPrefixCount   = 48
)

type simulationOptions struct {
	prefixCount int
	// hasRegularPaths gives each neighbor an AS of its own, with which all
	// its paths start. Selection can then rank ties by their class alone.
	hasRegularPaths   bool
	hasNonstopRouting bool
	// hasSmallLimits makes small tables split batches and writes, and overflow queues.
	hasSmallLimits bool
	// hasReflectedPaths makes most neighbors internal, and most of their paths copies of a few.
	hasReflectedPaths bool
}

// simulation applies the same random operations to a RIB and to the model.
type simulation struct {
	model
	simulationOptions
	t         failer
	random    *rand.Rand
	fib       *mapFIB
	rib       *RIB
	handles   [simulatedNeighborCount]*Neighbor
	sessions  [simulatedNeighborCount]*testSession
	importers sync.WaitGroup
	// firstPrefixIndex advances, so that prefix IDs are freed and reused.
	firstPrefixIndex int
}

var simulatedOperations = map[string]func(s *simulation, neighborIndex int){
	"import":             func(s *simulation, index int) { s.importUpdates(index) },
	"importConcurrently": func(s *simulation, _ int) { s.importConcurrently() },
	"restartNeighbor":    (*simulation).restartNeighbor,
	"publishStaleMarks":  (*simulation).publishStaleMarks,
	"sweepStale":         func(s *simulation, index int) { s.deletePaths(index, true) },
	"flush":              func(s *simulation, index int) { s.deletePaths(index, false) },
	"reconfigure":        (*simulation).reconfigure,
	"replaceNeighbor":    (*simulation).replaceNeighbor,
	"togglePort":         (*simulation).togglePort,
	"setLocalRoutes":     func(s *simulation, _ int) { s.setLocalRoutes() },
	"toggleCompareMED":   func(s *simulation, _ int) { s.toggleCompareMED() },
	"replacePrefixes":    func(s *simulation, _ int) { s.replacePrefixes() },
	"switchOver":         func(s *simulation, _ int) { s.switchOver() },
	"selectAll":          func(s *simulation, index int) { s.rib.SelectAll(route.Families[index%2]) },
	"refresh":            func(s *simulation, index int) { s.sessions[index].Refresh(route.IPv4) },
	"blockReader":        func(s *simulation, index int) { s.sessions[index].receiver.setBlocked(true) },
	"blockFIB":           func(s *simulation, index int) { s.fib.setBlocked(index%2 == 0) },
	"holdWithdrawals":    func(s *simulation, index int) { s.rib.HoldWithdrawals(route.Families[index%2], true) },
	"wait":               func(*simulation, int) { waitUntilIdle() },
	"verify":             func(s *simulation, _ int) { s.verify() },
}

func TestRIBMatchesModel(t *testing.T) { checkRIBAgainstModel(t, false) }

func TestReflectedPathsMatchModel(t *testing.T) { checkRIBAgainstModel(t, true) }

func checkRIBAgainstModel(t *testing.T, hasReflectedPaths bool) {
	names := slices.Sorted(maps.Keys(simulatedOperations))
	names = append(names, slices.Repeat([]string{"import", "importConcurrently", "wait"}, 3)...)
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		options := simulationOptions{
			simulatedPrefixCount, rapid.Bool().Draw(t, "hasRegularPaths"), rapid.Bool().Draw(t, "hasNonstopRouting"),
			rapid.Bool().Draw(t, "hasSmallLimits"), hasReflectedPaths,
		}
		operations := rapid.SliceOfN(rapid.SampledFrom(names), 20, 80).Draw(t, "operations")
		rapid.SyncTest(t, func(t *rapid.T) {
			s := newSimulation(t, seed, options)
			defer s.stopRIB()
			for _, name := range operations {
				simulatedOperations[name](s, s.random.IntN(simulatedNeighborCount))
			}
			s.verify()
		})
	})
}

// The columns become dense, and a pass has several batches and workers.
func TestLargeTablesMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, seed, simulationOptions{prefixCount: 5000, hasRegularPaths: seed%2 == 0})
			defer s.stopRIB()
			if seed >= 2 {
				s.toggleCompareMED()
			}
			for !s.handles[0].received[route.IPv4].paths.IsDense() {
				s.importConcurrently()
			}
			waitUntilIdle()
			s.importUpdates(0)
			s.verify()
		})
	}
}

func choose[T any](random *rand.Rand, values ...T) T {
	return values[random.IntN(len(values))]
}

func newRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, 0))
}

func newSimulation(t failer, seed uint64, options simulationOptions) *simulation {
	s := &simulation{simulationOptions: options, t: t, random: newRandom(seed), fib: newMapFIB()}
	s.ports = makePorts(simulatedPortCount)
	for index := range simulatedNeighborCount {
		s.neighbors = append(s.neighbors, s.drawNeighbor(index))
	}
	s.startRIB(Options{})
	s.importConcurrently()
	return s
}

func (s *simulation) drawNeighbor(index int) *modelNeighbor {
	port := s.drawPort()
	neighbor := &modelNeighbor{
		paths:   make(map[route.Prefix]testPath),
		isStale: make(map[route.Prefix]bool),
		config: NeighborConfig{
			Source:        route.FirstNeighborSource + route.SourceID(index),
			Address:       netip.AddrFrom4([4]byte{10, 0, byte(s.random.IntN(256)), byte(index)}),
			AS:            choose[uint32](s.random, localAS, localAS, 1, 1, 2, 70000),
			Port:          port,
			LocalNextHops: getLinkAddresses(port, 1),
		},
	}
	if s.hasRegularPaths {
		neighbor.config.AS = 100 + uint32(index)
	}
	if s.hasReflectedPaths && s.random.IntN(3) > 0 {
		neighbor.config.AS = localAS
	}
	s.drawPeering(neighbor)
	return neighbor
}

func (s *simulation) drawPeering(neighbor *modelNeighbor) {
	neighbor.importPolicy, neighbor.exportPolicy = choose(s.random, testPolicies...), choose(s.random, testPolicies...)
	neighbor.config.Import, neighbor.config.Export = neighbor.importPolicy.compiled, neighbor.exportPolicy.compiled
	neighbor.config.ReflectorClient, neighbor.config.NextHopSelf = choose(s.random, true, false), choose(s.random, true, false)
}

func (s *simulation) drawPort() route.PortID {
	return choose(s.random, s.ports...).ID
}

// drawPrefixes returns scattered or consecutive prefixes of one family.
func (s *simulation) drawPrefixes() []route.Prefix {
	family, prefixes := choose(s.random, route.IPv4, route.IPv6), make([]route.Prefix, 1+s.random.IntN(s.prefixCount/6))
	offset, maxStep := s.random.IntN(s.prefixCount), choose(s.random, 1, 2, s.prefixCount)
	for index := range prefixes {
		offset += 1 + s.random.IntN(maxStep)
		prefixes[index] = makePrefix(family, s.firstPrefixIndex+offset%s.prefixCount)
	}
	return prefixes
}

// drawPath favors ties, so that the late steps of the decision process run.
func (s *simulation) drawPath(config *NeighborConfig) testPath {
	drawRarely := func(usual uint32, others ...uint32) uint32 {
		return choose(s.random, usual, usual, usual, usual, choose(s.random, others...))
	}
	drawList := func(values ...uint32) []uint32 {
		return slices.DeleteFunc(values, func(value uint32) bool { return value == 0 })
	}
	firstAS, localID := config.AS, encodeIdentifier(localRouterID)
	if firstAS == localAS {
		firstAS = 1
	}
	path := testPath{
		port:            route.PortID(drawRarely(uint32(config.Port), uint32(s.drawPort()), uint32(s.drawPort()), 99)),
		asPath:          drawList(drawRarely(firstAS, 0, 1, 2), drawRarely(9, 0, 80000, localAS)),
		origin:          bgp.Origin(drawRarely(0, 1, 2)),
		med:             s.random.Uint32N(4),
		localPreference: drawRarely(100, 99, 200, 1<<30, 1<<31),
		originator:      drawRarely(0, 1, 2, 3, localID),
		clusterList:     drawList(drawRarely(0, 7, 7, localID), drawRarely(0, 8)),
		communities:     drawList(drawRarely(0, testCommunity), drawRarely(0, 5, bgp.CommunityNoExport, bgp.CommunityNoAdvertise)),
	}
	if s.random.IntN(20) == 0 {
		path.asPath = slices.Repeat([]uint32{firstAS}, 250)
	}
	if s.hasReflectedPaths && config.AS == localAS && s.random.IntN(8) > 0 {
		path.port, path.asPath, path.origin, path.med, path.localPreference = s.ports[0].ID, []uint32{1}, 0, 0, 150
		path.communities = drawList(drawRarely(0, testCommunity, bgp.CommunityNoExport))
	}
	return path
}

func (s *simulation) getSettings() Settings {
	return Settings{AS: localAS, RouterID: localRouterID, AlwaysCompareMED: s.alwaysCompareMED, NonstopRouting: s.hasNonstopRouting}
}

func (s *simulation) newRIB(options Options) *RIB {
	options.Settings = s.getSettings()
	r := New(options)
	if s.hasSmallLimits {
		r.exporter.Limits = export.Limits{
			BatchSize: 4, SmallBatchSize: 2, MaxBatchBytes: 120, MinLagSize: 2000, MinWriteSize: 50, MaxWriteSize: 200,
		}
	}
	return r
}

func (s *simulation) startRIB(options Options) {
	options.FIB = s.fib
	s.rib = s.newRIB(options)
	s.rib.SetPorts(s.ports)
	s.applyLocalRoutes()
	for index, neighbor := range s.neighbors {
		s.handles[index] = s.rib.AddNeighbor(neighbor.config)
		s.openSession(index)
	}
}

func (s *simulation) stopRIB() {
	s.rib.Close()
	for _, session := range s.sessions {
		session.close()
	}
}

func (s *simulation) openSession(index int) {
	s.neighbors[index].routerID = 1 + s.random.Uint32N(6)
	s.sessions[index] = openSession(s.handles[index], SessionParameters{
		RouterID:   netip.AddrFrom4([4]byte{3: byte(s.neighbors[index].routerID)}),
		Families:   bothFamilies,
		FourByteAS: s.random.IntN(4) > 0,
	})
}

// drawUpdates applies random UPDATEs to the model and returns them.
func (s *simulation) drawUpdates(index int) (updates []byte) {
	neighbor := s.neighbors[index]
	for range s.random.IntN(40) {
		prefixes, path, isWithdrawal := s.drawPrefixes(), s.drawPath(&neighbor.config), s.random.IntN(4) == 0
		for _, prefix := range prefixes {
			delete(neighbor.isStale, prefix)
			if neighbor.paths[prefix] = path; isWithdrawal {
				delete(neighbor.paths, prefix)
			}
		}
		if isWithdrawal {
			updates = bgp.AppendWithdrawals(updates, prefixes, bgp.MaxMessageLength)
		} else {
			updates = path.appendUpdates(updates, s.sessions[index].parameters.FourByteAS, prefixes)
		}
	}
	return updates
}

func (s *simulation) importUpdates(index int) {
	s.sessions[index].importUpdates(s.t, s.drawUpdates(index))
}

func (s *simulation) importConcurrently() {
	for index, session := range s.sessions {
		updates := s.drawUpdates(index)
		s.importers.Go(func() { session.importUpdates(s.t, updates) })
	}
	s.importers.Wait()
}

// resendPaths announces most of the neighbor's paths again, and returns the others.
func (s *simulation) resendPaths(index int) (omitted []route.Prefix) {
	paths := s.neighbors[index].paths
	for _, prefix := range slices.SortedFunc(maps.Keys(paths), route.Prefix.Compare) {
		if s.random.IntN(4) == 0 {
			omitted = append(omitted, prefix)
		} else {
			s.sessions[index].announce(s.t, paths[prefix], prefix)
		}
	}
	return omitted
}

func (s *simulation) restartNeighbor(index int) {
	s.sessions[index].close()
	for _, family := range route.Families {
		s.handles[index].MarkStale(family)
	}
	s.openSession(index)
	clear(s.neighbors[index].isStale)
	for _, prefix := range s.resendPaths(index) {
		s.neighbors[index].isStale[prefix] = true
	}
}

func (s *simulation) publishStaleMarks(index int) {
	s.restartNeighbor(index)
	family := choose(s.random, route.IPv4, route.IPv6)
	s.neighbors[index].publishesMarks[family] = true
	s.handles[index].PublishStaleMarks(family)
}

func (s *simulation) deletePaths(index int, isOnlyStale bool) {
	neighbor, family := s.neighbors[index], choose(s.random, route.IPv4, route.IPv6)
	neighbor.publishesMarks[family] = false
	deletedCount := 0
	for prefix := range neighbor.paths {
		if prefix.Family == family && (!isOnlyStale || neighbor.isStale[prefix]) {
			delete(neighbor.paths, prefix)
			delete(neighbor.isStale, prefix)
			deletedCount++
		}
	}
	if !isOnlyStale {
		s.handles[index].Flush(family)
	} else if sweptCount := s.handles[index].SweepStale(family); sweptCount != deletedCount {
		s.t.Fatalf("SweepStale returned %d, expected %d", sweptCount, deletedCount)
	}
}

func (s *simulation) reconfigure(index int) {
	s.drawPeering(s.neighbors[index])
	s.handles[index].Reconfigure(s.neighbors[index].config)
}

func (s *simulation) replaceNeighbor(index int) {
	s.handles[index].Remove()
	s.sessions[index].close()
	s.neighbors[index] = s.drawNeighbor(index)
	s.handles[index] = s.rib.AddNeighbor(s.neighbors[index].config)
	s.openSession(index)
	s.importUpdates(index)
}

func (s *simulation) togglePort(index int) {
	port := &s.ports[index%len(s.ports)]
	port.Up = !port.Up
	s.rib.SetPorts(s.ports)
}

func (s *simulation) toggleCompareMED() {
	s.alwaysCompareMED = !s.alwaysCompareMED
	s.rib.SetSettings(s.getSettings())
}

func (s *simulation) setLocalRoutes() {
	s.localRoutes = nil
	for _, prefix := range slices.Compact(slices.SortedFunc(slices.Values(s.drawPrefixes()), route.Prefix.Compare)) {
		s.localRoutes = append(s.localRoutes, LocalRoute{prefix, choose(s.random, route.DiscardPort, s.drawPort()), choose(s.random, true, false)})
	}
	s.applyLocalRoutes()
}

func (s *simulation) applyLocalRoutes() {
	if err := s.rib.SetLocalRoutes(s.localRoutes); err != nil {
		s.t.Fatalf("SetLocalRoutes: %v", err)
	}
}

func (s *simulation) replacePrefixes() {
	for index, neighbor := range s.neighbors {
		for prefix := range neighbor.paths {
			s.sessions[index].withdraw(s.t, prefix)
		}
		clear(neighbor.paths)
		clear(neighbor.isStale)
	}
	waitUntilIdle()
	s.firstPrefixIndex += s.prefixCount / 2
	s.importConcurrently()
}

// switchOver leaves the new RIB in recovery mode until the next verify.
func (s *simulation) switchOver() {
	s.stopRIB()
	s.startRIB(Options{Recovering: true})
	loadIndex := s.random.IntN(simulatedNeighborCount)
	for index, neighbor := range s.neighbors {
		if index == loadIndex {
			if err := s.rib.LoadInstalled(s.fib.readBack()); err != nil {
				s.t.Fatalf("LoadInstalled: %v", err)
			}
			s.rib.FinishLoading()
		}
		clear(neighbor.isStale)
		neighbor.publishesMarks = route.FamilySet{}
		for _, prefix := range s.resendPaths(index) {
			delete(neighbor.paths, prefix)
		}
	}
}

// converge ends recovery mode and every delay, and waits for the result.
func (s *simulation) converge() {
	s.fib.setBlocked(false)
	for _, family := range route.Families {
		s.rib.HoldWithdrawals(family, false)
		s.rib.SelectAll(family)
		for index, handle := range s.handles {
			handle.received[family].stopAwaiting()
			s.sessions[index].receiver.setBlocked(false)
		}
	}
	waitUntilIdle()
}

func (s *simulation) iteratePrefixes(yield func(route.Prefix) bool) {
	for index := range 2 * (s.firstPrefixIndex + s.prefixCount) {
		if !yield(makePrefix(route.Families[index%2], index/2)) {
			return
		}
	}
}

func (s *simulation) verify() {
	s.converge()
	s.verifyFIB()
	for index := range s.neighbors {
		s.verifyNeighbor(index)
	}
}

func (s *simulation) verifyFIB() {
	entries := make(map[route.Prefix]route.Entry)
	for prefix := range s.iteratePrefixes {
		entry, _ := s.selectRoute(prefix)
		if entry.Source == route.NoSource {
			continue
		}
		entries[prefix] = entry
		if found, _ := s.rib.LookupExact(prefix); found.Entry != entry || !found.Paths[0].Best || found.Paths[0].Source != entry.Source {
			s.t.Fatalf("LookupExact(%s) returned %+v, expected entry %+v", prefix, found, entry)
		}
	}
	assertEqualMaps(s.t, "the FIB", s.fib.getEntries(), entries)
	ipv4, ipv6 := s.rib.GetCounters(route.IPv4), s.rib.GetCounters(route.IPv6)
	if ipv4.Installed+ipv6.Installed != len(entries) || ipv4.Unresolved+ipv6.Unresolved != 0 {
		s.t.Fatalf("counters are %+v and %+v, expected %d installed entries", ipv4, ipv6, len(entries))
	}
}

func (s *simulation) verifyNeighbor(index int) {
	neighbor, expected := s.neighbors[index], make(map[route.Prefix]string)
	for prefix := range s.iteratePrefixes {
		if advertisement := s.getAdvertisement(prefix, neighbor); advertisement != "" {
			expected[prefix] = advertisement
		}
	}
	assertEqualMaps(s.t, fmt.Sprintf("neighbor %d", index), s.sessions[index].receiver.getRoutes(), expected)
	assertEqualMaps(s.t, fmt.Sprintf("WalkAdvertised of neighbor %d", index), listAdvertised(s.handles[index]), expected)
	var counts [3]int
	for _, family := range s.handles[index].GetCounters().Families {
		counts = [...]int{counts[0] + family.Received, counts[1] + family.Stale, counts[2] + family.Advertised}
	}
	if expectedCounts := [...]int{len(neighbor.paths), len(neighbor.isStale), len(expected)}; counts != expectedCounts {
		s.t.Fatalf("neighbor %d has %v received, stale and advertised routes, expected %v", index, counts, expectedCounts)
	}
}
