package rib

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/tablecopy"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const validTag = localAS<<16 | 7

// validatingPolicy rejects invalid paths and tags valid ones.
var validatingPolicy = compilePolicy(
	config.Term{Name: "origin", Match: config.Match{RPKI: []config.OriginState{config.OriginInvalid}}, Action: config.Reject},
	config.Term{
		Match: config.Match{RPKI: []config.OriginState{config.OriginValid}}, Set: config.Set{AddCommunities: []config.Community{validTag}},
	},
)

func reconfigureNeighbors(r *RIB, neighbors []*Neighbor, edit func(*NeighborConfig)) {
	r.Commit(func(tx *Transaction) {
		for _, neighbor := range neighbors {
			changed := neighbor.config
			edit(&changed)
			tx.Reconfigure(neighbor, changed)
		}
	})
	waitUntilIdle()
}

func enableValidation(config *NeighborConfig) { config.Import = validatingPolicy }

func makeRecord(prefix route.Prefix, maxLength uint8, as uint32) rpki.Record {
	return rpki.Record{Prefix: prefix, Value: rpki.Authorization{AS: as, MaxLength: maxLength}}
}

// validateOrigin is RFC 6811 section 2, without an index.
func validateOrigin(records map[rpki.Record]bool, prefix route.Prefix, originAS uint32) (state config.OriginState) {
	for record := range records {
		if record.Prefix.Length > prefix.Length || !record.Prefix.NetIP().Contains(prefix.Addr()) {
			continue
		}
		if record.Value.AS == originAS && prefix.Length <= record.Value.MaxLength {
			return config.OriginValid
		}
		state = config.OriginInvalid
	}
	return state
}

// originModel holds the records, and the origin of each path of the first two neighbors.
type originModel struct {
	records map[rpki.Record]bool
	origins [2]map[route.Prefix]uint32
}

func (m *originModel) makeRandomChange(random *rand.Rand, r *testRouter, prefixes []route.Prefix) {
	start, index, as := random.IntN(len(prefixes)), random.IntN(2), 100+random.Uint32N(4)
	switch prefix := prefixes[start]; random.IntN(4) {
	case 0:
		path, announced := makePath(index, 1+index), prefixes[start:min(start+8, len(prefixes))]
		announced = slices.DeleteFunc(slices.Clone(announced), func(other route.Prefix) bool { return other.Family != prefix.Family })
		path.asPath = append(path.asPath, as)
		r.sessions[index].announce(r.t, path, announced...)
		for _, prefix := range announced {
			m.origins[index][prefix] = as
		}
		return
	case 1:
		maps.DeleteFunc(m.records, func(record rpki.Record, _ bool) bool { return record.Value.AS == as && record.Prefix == prefix })
	default:
		covering := route.PrefixFrom(netip.PrefixFrom(prefix.Addr(), int(prefix.Length)-random.IntN(8)/6))
		m.records[makeRecord(covering, max(covering.Length, prefix.Length-uint8(random.IntN(2))), as)] = true
	}
	r.SetRecords(rpki.NewTable(slices.Collect(maps.Keys(m.records))))
}

func (m *originModel) check(t *testing.T, r *testRouter, prefixes []route.Prefix) {
	waitUntilIdle()
	entries, sent := r.fib.getEntries(), r.sessions[2].receiver.getRoutes()
	invalidPaths := map[string]bool{}
	for _, prefix := range prefixes {
		expectedSource, expectedRoute := route.NoSource, ""
		for index, origins := range slices.Backward(m.origins[:]) {
			state := validateOrigin(m.records, prefix, origins[prefix])
			if origins[prefix] != 0 && state == config.OriginInvalid {
				invalidPaths[fmt.Sprint(prefix, r.neighbors[index].source)] = true
			} else if origins[prefix] != 0 {
				path := testPath{asPath: slices.Concat([]uint32{localAS}, makePath(index, 1+index).asPath, []uint32{origins[prefix]})}
				if state == config.OriginValid {
					path.communities = []uint32{validTag}
				}
				expectedSource = r.neighbors[index].source
				expectedRoute = formatAttributes(r.neighbors[2].config.LocalNextHops[prefix.Family].AsSlice(), path.getAttributes())
			}
		}
		assertEqual(t, "the source of "+prefix.String(), entries[prefix].Source, expectedSource)
		assertEqual(t, "the advertised route of "+prefix.String(), sent[prefix], expectedRoute)
	}
	found := findPaths(t, r.RIB, config.Match{RPKI: []config.OriginState{config.OriginInvalid}}, Search{})
	assertEqual(t, "the invalid paths", fmt.Sprint(found), fmt.Sprint(invalidPaths))
}

// findPaths returns the prefix and source of each match in both families.
func findPaths(t *testing.T, r *RIB, match config.Match, search Search) map[string]bool {
	var err error
	search.Match, err = policy.CompileMatch(match)
	assertEqual(t, "the error of CompileMatch", err, nil)
	paths := map[string]bool{}
	for _, search.Within.Family = range route.Families {
		for found := range r.WalkMatches(search) {
			for _, path := range found.Paths {
				paths[fmt.Sprint(found.Prefix, path.Source)] = true
			}
		}
	}
	return paths
}

func TestRoutesFollowRandomChangesOfRecordsAndPaths(t *testing.T) {
	prefixes := makePrefixes(0, 24)
	for index := range 24 {
		prefixes = append(prefixes, makePrefix(route.IPv6, index))
	}
	for seed := range uint64(10) {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			random := rand.New(rand.NewPCG(seed, 1))
			model := originModel{records: map[rpki.Record]bool{}, origins: [2]map[route.Prefix]uint32{{}, {}}}
			reconfigureNeighbors(r.RIB, r.neighbors[:2], enableValidation)
			for range 40 {
				for range 1 + random.IntN(10) {
					model.makeRandomChange(random, r, prefixes)
				}
				model.check(t, r, prefixes)
			}
		})
	}
}

func TestPromotionKeepsValidationStates(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		records := rpki.NewTable([]rpki.Record{
			makeRecord(prefixes[0], 24, 2), makeRecord(prefixes[1], 24, 0), makeRecord(prefixes[2], 24, 1),
		})
		reconfigureNeighbors(s.RIB, s.neighbors[:2], enableValidation)
		reconfigureNeighbors(r.RIB, r.neighbors[:2], enableValidation)
		s.SetRecords(records)
		r.SetRecords(records)
		waitUntilIdle()
		r.promote(s)
		r.assertSent(0, 0)
		assertEqual(t, "the number of FIB changes", r.fib.changeCount, 0)
		for index, expected := range []int{1, -1, 0, 0} {
			assertEqual(t, "the source of "+prefixes[index].String(), r.getSourceIndex(prefixes[index]), expected)
		}
		found, _ := r.LookupExact(prefixes[1])
		assertEqual(t, "the rejecting term", found.Paths[0].Terms[0].Name, "origin")
	})
}

// A standby adopts the classes of a copy only under an equal digest.
func TestRulesDigestCoversTheRecords(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		reconfigureNeighbors(r.RIB, r.neighbors[:1], enableValidation)
		getDigests := func() (digests [2]tablecopy.Digest) {
			for index := range digests {
				digests[index] = r.neighbors[index].received[route.IPv4].rules.ComputeDigest("build")
			}
			return digests
		}
		before := getDigests()
		r.SetRecords(rpki.NewTable([]rpki.Record{makeRecord(makePrefix(route.IPv4, 0), 24, 2)}))
		after := getDigests()
		assertEqual(t, "the digest with RPKI is unchanged", before[0] == after[0], false)
		assertEqual(t, "the digest without RPKI is unchanged", before[1] == after[1], true)
	})
}

func bindExportPolicy(t *testing.T, neighbor config.Neighbor, terms ...config.Term) *policy.Policy {
	library, err := policy.Compile(&config.Router{AS: localAS, Policies: map[string]config.Policy{"test": terms}}, nil)
	assertEqual(t, "the error of Compile", err, nil)
	neighbor.Export = "test"
	return library.GetExportPolicy(&neighbor)
}

func TestOriginatedDefaultRouteReachesOnlyItsNeighbor(t *testing.T) {
	defaultRoute := route.Prefix{}
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		originate := func(changed *NeighborConfig) {
			changed.Export = bindExportPolicy(t, config.Neighbor{Peering: config.Peering{DefaultOriginate: new(true)}})
		}
		assertReceivers := func(expected [3]bool) {
			t.Helper()
			waitUntilIdle()
			var actual [3]bool
			for index, session := range r.sessions {
				_, actual[index] = session.receiver.getRoutes()[defaultRoute]
			}
			assertEqual(t, "the receivers of the default route", actual, expected)
		}
		reconfigureNeighbors(r.RIB, r.neighbors[2:], originate)
		reconfigureNeighbors(s.RIB, s.neighbors[2:], originate)
		assertReceivers([3]bool{2: true})
		attributes := &bgp.Attributes{ASPath: bgp.AppendASSequence(nil, localAS)}
		expected := formatAttributes(r.neighbors[2].config.LocalNextHops[route.IPv4].AsSlice(), attributes)
		assertEqual(t, "the route", r.sessions[2].receiver.getRoutes()[defaultRoute], expected)
		assertEqual(t, "the entry", r.fib.getEntries()[defaultRoute], route.Entry{Source: route.LocalSource})

		r.promote(s)
		r.assertSent(0, 0)
		r.announce(0, defaultRoute)
		assertReceivers([3]bool{1: true, 2: true})
		assertEqual(t, "the route beside a learned one", r.sessions[2].receiver.getRoutes()[defaultRoute], expected)
		assertEqual(t, "the source", r.getSourceIndex(defaultRoute), 0)
		r.neighbors[0].Flush(route.IPv4)
		assertReceivers([3]bool{2: true})
		assertEqual(t, "the number of withdrawals", r.sessions[2].receiver.withdrawalCount, 0)

		reconfigureNeighbors(r.RIB, r.neighbors[2:], func(changed *NeighborConfig) { changed.Export = policy.AcceptAll })
		assertReceivers([3]bool{})
		assertEqual(t, "the entry", r.fib.getEntries()[defaultRoute], route.Entry{})
	})
}

func TestPolicySetsTheNextHop(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, other := makePrefix(route.IPv4, 1), r.neighbors[1].config
		setNextHop := func(nextHop config.NextHop) *policy.Policy {
			return compilePolicy(config.Term{Set: config.Set{NextHop: []config.NextHop{nextHop}}})
		}
		r.announce(0, prefix)
		for nextHop, expected := range map[config.NextHop]route.PortID{
			{Keyword: config.NextHopDiscard}: route.DiscardPort, {Address: other.Address}: other.Port,
			{Address: netip.MustParseAddr("192.0.2.99")}: route.NoPort, {Address: netip.MustParseAddr("2001:db8::99")}: route.FirstPort,
		} {
			reconfigureNeighbors(r.RIB, r.neighbors[:1], func(changed *NeighborConfig) { changed.Import = setNextHop(nextHop) })
			assertEqual(t, "the port with the next hop "+nextHop.String(), r.fib.getEntries()[prefix].Port, expected)
		}
		reconfigureNeighbors(r.RIB, r.neighbors[:], func(changed *NeighborConfig) {
			changed.Import, changed.Export = policy.AcceptAll, setNextHop(config.NextHop{Address: other.Address})
		})
		attributes := &bgp.Attributes{ASPath: bgp.AppendASSequence(nil, localAS, 1)}
		assertEqual(t, "the route", r.sessions[2].receiver.getRoutes()[prefix], formatAttributes(other.Address.AsSlice(), attributes))
	})
}

func TestExplainExportNamesTheReason(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		rejected, passed, noExport := listedPrefixes[0], makePrefix(route.IPv4, 1), makePrefix(route.IPv4, 2)
		r.setExportPolicy(compilePolicy(config.Term{Name: "listed", Match: matchListed, Action: config.Reject}))
		r.sessions[0].announce(t, makeNoExportPath(0), noExport)
		r.announce(0, rejected, passed)
		for prefix, expected := range map[route.Prefix]string{
			rejected: export.ReasonExportPolicy + " 0", passed: " 1", noExport: export.ReasonWellKnown,
			makePrefix(route.IPv4, 4): export.ReasonNoBestPath,
		} {
			path := r.neighbors[2].ExplainExport(prefix)
			for _, term := range path.Terms {
				path.Reason += fmt.Sprint(" ", term.Index)
			}
			assertEqual(t, "the explanation of "+prefix.String(), path.Reason, expected)
		}
		assertEqual(t, "the reason for the source", r.neighbors[0].ExplainExport(passed).Reason, export.ReasonSource)
	})
}

func TestSearchMatchesTheAttributesAfterImport(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, tags := makePrefixes(0, 2*searchBatchSize), []config.Community{validTag}
		reconfigureNeighbors(r.RIB, r.neighbors[:2], func(changed *NeighborConfig) {
			changed.Import = compilePolicy(config.Term{Match: matchListed, Set: config.Set{AddCommunities: tags}})
		})
		r.announce(0, prefixes...)
		r.announce(1, prefixes...)
		const listedCount = 100
		for name, test := range map[string]struct {
			match         config.Match
			search        Search
			expectedCount int
		}{
			"all paths":    {config.Match{Communities: tags}, Search{}, 2 * listedCount},
			"one neighbor": {config.Match{Communities: tags}, Search{Source: r.neighbors[1].source}, listedCount},
			"best paths":   {config.Match{Communities: tags}, Search{BestOnly: true}, listedCount},
			"advertised":   {config.Match{Communities: tags}, Search{Receiver: r.neighbors[2]}, listedCount},
			"AS path":      {config.Match{ASPath: "_2_"}, Search{}, len(prefixes)},
			"no best path": {config.Match{ASPath: "_2_"}, Search{BestOnly: true}, 0},
			"one prefix":   {config.Match{ASPath: "_2_"}, Search{Within: prefixes[5]}, 1},
		} {
			assertEqual(t, "the number of matches of "+name, len(findPaths(t, r.RIB, test.match, test.search)), test.expectedCount)
		}
	})
}
