package policy

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const customerTag, backupTag = 64500<<16 | 100, 64500<<16 | 80

func loadExample(t *testing.T) *config.Router {
	router, _, err := config.Load("../../../examples/customer-peer-transit.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return router
}

func mustCompile(t testing.TB, router *config.Router, previous *Library) *Library {
	library, err := Compile(router, previous)
	if err != nil {
		t.Fatal(err)
	}
	return library
}

func describeRoute(attributes *bgp.Attributes) string {
	return fmt.Sprintf("preference %d, path %s, communities %x",
		attributes.LocalPreference, bgp.AppendASPathText(nil, attributes.ASPath), attributes.Communities)
}

// A committed config may exceed the budget, and must still run.
func TestPatternsBeyondTheBudgetMatchWithBoundedMemory(t *testing.T) {
	var terms config.Policy
	for index := range 1000 {
		terms = append(terms, config.Term{Match: config.Match{ASPath: fmt.Sprintf("1.{9}%d$", 1000+index)}, Action: config.Accept})
	}
	library, err := Compile(&config.Router{Policies: map[string]config.Policy{"in": terms}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	stateCount := 0
	for _, pattern := range library.patterns {
		stateCount += len(pattern.groups)
	}
	if stateCount > pathpattern.MaximumStateCount {
		t.Errorf("the patterns have %d states, expected at most %d", stateCount, pathpattern.MaximumStateCount)
	}
	for origin, expected := range map[uint32]bool{1999: true, 2000: false} {
		attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, 1, 7777777, origin)}
		if actual := new(Evaluator).Apply(library.GetPolicy("in"), &attributes, 0, 0); actual != expected {
			t.Errorf("origin %d: got %t, expected %t", origin, actual, expected)
		}
	}
}

func TestCustomerPeerTransitExample(t *testing.T) {
	router := loadExample(t)
	library := mustCompile(t, router, nil)
	customer, peer, transit := &router.Neighbors[0], &router.Neighbors[1], &router.Neighbors[2]
	const customerPrefix, otherPrefix, rejected = "203.0.113.0/24", "198.18.0.0/16", "rejected"
	for name, test := range map[string]struct {
		from, to *config.Neighbor
		prefix   string
		path     []uint32
		tags     config.Match
		expected string
	}{
		"customer to peer": {customer, peer, customerPrefix, []uint32{64501, 64501}, config.Match{},
			"preference 200, path 64501 64501, communities fbf40064"},
		"backup route": {customer, peer, customerPrefix, []uint32{64501}, config.Match{Communities: []config.Community{backupTag, customerTag}},
			"preference 70, path 64501, communities fbf40050fbf40064"},
		"requested prepending": {customer, transit, customerPrefix, []uint32{64501}, config.Match{LargeCommunities: []config.LargeCommunity{{64500, 2, 64503}}},
			"preference 200, path 64500 64500 64501, communities fbf40064"},
		"transit to customer": {transit, customer, otherPrefix, []uint32{64503, 1}, config.Match{},
			"preference 80, path 64503 1, communities fbf4012c"},
		"foreign prefix":      {customer, peer, otherPrefix, []uint32{64501}, config.Match{}, rejected},
		"foreign origin":      {customer, peer, customerPrefix, []uint32{64501, 1}, config.Match{}, rejected},
		"leak":                {peer, customer, otherPrefix, []uint32{64502, 64503, 1}, config.Match{}, rejected},
		"too specific":        {peer, customer, "198.18.0.0/25", []uint32{64502}, config.Match{}, rejected},
		"forged customer tag": {peer, transit, otherPrefix, []uint32{64502}, config.Match{Communities: []config.Community{customerTag}}, rejected},
	} {
		attributes := &bgp.Attributes{
			ASPath:           bgp.AppendASSequence(nil, test.path...),
			Communities:      newCommunitySet(test.tags.Communities).elements,
			LargeCommunities: newCommunitySet(test.tags.LargeCommunities).elements,
		}
		apply := func(policy *Policy, prependAS uint32) bool {
			return new(Evaluator).Apply(policy, attributes, policy.GetListMask(route.MustParsePrefix(test.prefix)), prependAS)
		}
		result := rejected
		if apply(library.GetImportPolicy(test.from), test.from.AS) && apply(library.GetExportPolicy(test.to), router.AS) {
			result = describeRoute(attributes)
		}
		if result != test.expected {
			t.Errorf("%s: got %q, expected %q", name, result, test.expected)
		}
	}
}

func TestTermsMatchTheOriginalRoute(t *testing.T) {
	tag := []config.Community{customerTag}
	library := mustCompile(t, &config.Router{Policies: map[string]config.Policy{"tag": {
		{Set: config.Set{AddCommunities: tag}},
		{Match: config.Match{Communities: tag}, Action: config.Accept},
	}}}, nil)
	var attributes bgp.Attributes
	if new(Evaluator).Apply(library.GetPolicy("tag"), &attributes, 0, 1) || len(attributes.Communities) > 0 {
		t.Errorf("expected an unchanged, rejected route, got communities %x", attributes.Communities)
	}
}

func TestOnlyInternalNeighborsPassRoutesWithoutPolicy(t *testing.T) {
	library := mustCompile(t, &config.Router{AS: 64500}, nil)
	for as, expected := range map[uint32]*Policy{64500: AcceptAll, 64501: RejectAll} {
		neighbor := &config.Neighbor{Peering: config.Peering{AS: as}}
		if library.GetImportPolicy(neighbor) != expected || library.GetExportPolicy(neighbor) != expected {
			t.Errorf("neighbor in AS %d has the wrong default policy", as)
		}
	}
}

func TestFingerprintCoversEveryField(t *testing.T) {
	before := mustCompile(t, loadExample(t), nil)
	isUnchangedAfter := func(edit func(*config.Router, *config.Term)) bool {
		router := loadExample(t)
		edit(router, &router.Policies["from-peer"][2])
		return mustCompile(t, router, before).GetPolicy("from-peer").GetFingerprint() == before.GetPolicy("from-peer").GetFingerprint()
	}
	if !isUnchangedAfter(func(router *config.Router, _ *config.Term) { router.PrefixLists["own"] = nil }) {
		t.Error("an unrelated prefix list changes the fingerprint")
	}
	for name, edit := range map[string]func(*config.Router, *config.Term){
		"prefix range": func(router *config.Router, _ *config.Term) { router.PrefixLists["unacceptable"][1].MinLength++ },
		"pattern":      func(_ *config.Router, term *config.Term) { term.Match.ASPath = "^1" },
		"community":    func(_ *config.Router, term *config.Term) { term.Match.Communities = []config.Community{1} },
		"preference":   func(_ *config.Router, term *config.Term) { *term.Set.LocalPreference++ },
		"MED":          func(_ *config.Router, term *config.Term) { term.Set.MED = new(uint32) },
		"removal":      func(_ *config.Router, term *config.Term) { term.Set.RemoveCommunities = nil },
		"action":       func(_ *config.Router, term *config.Term) { term.Action = config.Reject },
	} {
		if isUnchangedAfter(edit) {
			t.Errorf("a different %s leaves the fingerprint unchanged", name)
		}
	}
}

func TestCompileRejectsTooManyPrefixLists(t *testing.T) {
	router := &config.Router{PrefixLists: map[string]config.PrefixList{}, Policies: map[string]config.Policy{}}
	for index := range MaxPrefixLists + 1 {
		name := fmt.Sprint(index)
		router.PrefixLists[name] = nil
		router.Policies["wide"] = append(router.Policies["wide"], config.Term{Match: config.Match{PrefixList: name}})
	}
	if _, err := Compile(router, nil); err == nil || !strings.Contains(err.Error(), `policy "wide": 65 prefix lists`) {
		t.Errorf("got error %v", err)
	}
}

func TestWellKnownCommunities(t *testing.T) {
	for community, expected := range map[uint32]struct{ internal, external bool }{
		customerTag:                    {true, true},
		bgp.CommunityNoExport:          {true, false},
		bgp.CommunityNoExportSubconfed: {true, false},
		bgp.CommunityNoAdvertise:       {false, false},
	} {
		attributes := &bgp.Attributes{Communities: newCommunitySet([]config.Community{1, config.Community(community)}).elements}
		if IsExportAllowed(attributes, false) != expected.internal || IsExportAllowed(attributes, true) != expected.external {
			t.Errorf("community %#x: expected export %+v", community, expected)
		}
	}
}

func TestApplyDoesNotAllocate(t *testing.T) {
	policy, evaluator := mustCompile(t, loadExample(t), nil).GetPolicy("from-peer"), new(Evaluator)
	received, attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, 64502, 4200000000)}, new(bgp.Attributes)
	allocationCount := testing.AllocsPerRun(10, func() {
		if *attributes = received; !evaluator.Apply(policy, attributes, 0, 64502) {
			t.Fatal("route is rejected")
		}
	})
	if allocationCount != 0 {
		t.Errorf("got %v allocations, expected 0", allocationCount)
	}
}

func TestSmallAndLargeCommunitySetsEditAlike(t *testing.T) {
	listRange := func(start, end int) (communities []config.Community) {
		for value := start; value < end; value++ {
			communities = append(communities, config.Community(value))
		}
		return communities
	}
	for count, isAccepted := range map[int]bool{2: true, 1000: true, 20_000: false} {
		library := mustCompile(t, &config.Router{Policies: map[string]config.Policy{"tag": {{
			Match:  config.Match{Communities: listRange(3*count-1, 4*count)},
			Set:    config.Set{RemoveCommunities: listRange(0, count), AddCommunities: append(listRange(2*count, 4*count), listRange(3*count, 4*count)...)},
			Action: config.Accept,
		}}}}, nil)
		attributes := bgp.Attributes{Communities: newCommunitySet(listRange(0, 3*count)).elements}
		if actual := new(Evaluator).Apply(library.GetPolicy("tag"), &attributes, 0, 0); actual != isAccepted {
			t.Errorf("count %d: Apply returned %t, expected %t", count, actual, isAccepted)
		} else if expected := newCommunitySet(listRange(count, 4*count)).elements; actual && string(attributes.Communities) != string(expected) {
			t.Errorf("count %d: communities are %x, expected %x", count, attributes.Communities, expected)
		}
	}
}

func TestConsecutiveLibrariesShareTheirPatterns(t *testing.T) {
	first := mustCompile(t, loadExample(t), nil)
	second := mustCompile(t, loadExample(t), first)
	if len(first.patterns) == 0 || !maps.Equal(first.patterns, second.patterns) {
		t.Errorf("patterns are %v, expected the pointers %v", second.patterns, first.patterns)
	}
}
