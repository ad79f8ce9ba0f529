package policy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

var indexedNumbers = []uint32{0, 1, 7, 17, 174, 1740, 3356, 64512, 64519, 200001, 4200000001}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func generateTerm(random *rand.Rand, index int) (term config.Term) {
	if random.IntN(4) > 0 {
		format := chooseElement(random, "_%d_", "^%d_", "_%d$", "%d", "^$|_%d_", "^%[1]d(_%[1]d)*$", "_%d_.*_174_", "^[0-9]+_%d_",
			"_6451[2-9]_|^%d$", "_%d[0-9]_", "^(%d_)*$", "^7(_[0-9]+)*_(%d|3356)$", "_17_%d_1_", "[{]%d,",
			"^7(_7)*(_%d)*$", "^(7_)+(%d_)*$", "^7(_7)?(_%d)*$", "^(7_)*(7_%d)?$", "^7(_7_7)*(_%d_.*)?$")
		term.Match.ASPath = fmt.Sprintf(format, chooseElement(random, indexedNumbers...))
	}
	if random.IntN(3) == 0 {
		term.Match.Communities = []config.Community{config.Community(random.IntN(9)), config.Community(random.IntN(9))}
	}
	if random.IntN(6) == 0 {
		term.Match.LargeCommunities = []config.LargeCommunity{{0, 0, random.Uint32N(3)}}
	}
	addFurtherCondition(random, &term.Match)
	term.Match.PrefixList = chooseElement(random, "", "", "a", "b")
	term.Set = config.Set{MED: new(uint32(index)), AddCommunities: []config.Community{config.Community(100 + index)}}
	term.Action = chooseElement(random, "", "", "", "", config.Accept, config.Reject)
	return term
}

func addFurtherCondition(random *rand.Rand, match *config.Match) {
	administrator := random.Uint32N(2)
	switch random.IntN(24) {
	case 0:
		match.ASList = chooseElement(random, "short", "long")
	case 1:
		match.OriginASList = chooseElement(random, "short", "long")
	case 2:
		match.ASPathLength.Min = 3
	case 3:
		match.CoveredBy = "a"
	case 4:
		match.RPKI = []config.OriginState{config.OriginState(random.IntN(config.OriginStateCount))}
	case 5: // The range is 0:2-5, or 0-1:2-5.
		match.Communities = append(match.Communities, config.Community(administrator<<16|3)<<32|2)
	case 6:
		match.LargeCommunities = append(match.LargeCommunities, config.LargeCommunity{administrator, 0, 1, 0, 0, 1})
	case 7:
		values := config.NumberRange{Min: 1, Max: 1 + random.Uint32N(2)}
		match.ExtendedCommunities = []config.ExtendedCommunity{{{Min: administrator, Max: administrator}, values, {Min: 2, Max: 2}}}
	}
}

func generateIndexedAttributes(random *rand.Rand) (attributes bgp.Attributes) {
	for range random.IntN(3) {
		path, start := make([]uint32, 1+random.IntN(4)), len(attributes.ASPath)
		for index := range path {
			path[index] = chooseElement(random, 7, chooseElement(random, indexedNumbers...))
		}
		attributes.ASPath = bgp.AppendASSequence(attributes.ASPath, path...)
		if random.IntN(10) == 0 {
			attributes.ASPath[start] = byte(bgp.SegmentSet)
		}
	}
	for range random.IntN(3) {
		attributes.Communities = append(attributes.Communities, 0, 0, 0, byte(random.IntN(12)))
	}
	if random.IntN(2) == 0 {
		attributes.LargeCommunities = append(make([]byte, largeCommunitySize-1), byte(random.IntN(4)))
	}
	for range random.IntN(3) { // A route target has either form of its AS number.
		as, value := byte(random.IntN(2)), byte(random.IntN(3))
		target := chooseElement(random, []byte{0, 2, 0, as, 0, 0, 0, value}, []byte{2, 2, 0, 0, 0, as, 0, value})
		attributes.ExtendedCommunities = append(attributes.ExtendedCommunities, target...)
	}
	attributes.PathLength = len(attributes.ASPath) / 4
	return attributes
}

// removeShortcuts returns policy without its index and without the filters of its patterns.
func removeShortcuts(policy Policy) *Policy {
	terms := make([]term, len(policy.terms))
	for index, copied := range policy.terms {
		if copied.pattern != nil {
			copied.pattern = new(*copied.pattern)
			copied.pattern.filter = nil
		}
		terms[index] = copied
	}
	policy.terms, policy.index = terms, nil
	return &policy
}

func TestIndexGivesTheResultOfEveryTerm(t *testing.T) {
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	const policyCount, routeCount = 40, 1000
	for range policyCount {
		terms := make(config.Policy, minIndexedTermCount+random.IntN(40))
		for index := range terms {
			terms[index] = generateTerm(random, index)
		}
		router := config.Router{PrefixLists: map[string]config.PrefixList{"a": {}, "b": {}}, Policies: map[string]config.Policy{"p": terms}}
		router.ASLists = map[string]config.ASList{"short": {{Min: 7, Max: 17}}, "long": {{Min: 174, Max: 64512}}}
		library, err := Compile(&router, nil)
		if err != nil {
			t.Fatal(err)
		}
		indexed := library.GetPolicy("p")
		plain := removeShortcuts(*indexed)
		for range routeCount {
			actual, listMask := generateIndexedAttributes(random), random.Uint64N(1<<len(indexed.conditions))
			expected := actual
			isAccepted := new(Evaluator).Apply(indexed, &actual, listMask, 1)
			isExpected := new(Evaluator).Apply(plain, &expected, listMask, 1)
			if isAccepted != isExpected || !bytes.Equal(actual.Append(nil, true), expected.Append(nil, true)) {
				t.Fatalf("the result of %+v is %t and %+v, expected %t and %+v", terms, isAccepted, actual, isExpected, expected)
			}
			if isAccepted {
				acceptedCount++
			}
		}
	}
	if totalCount := policyCount * routeCount; acceptedCount < totalCount/10 || acceptedCount > totalCount*9/10 {
		t.Errorf("%d of %d routes were accepted, expected both results to be common", acceptedCount, totalCount)
	}
}

func TestDownstreamFilterTestsOneTermForEachPath(t *testing.T) {
	for _, format := range []string{"^64501(_64501)*(_%d)*$", "^(64501_)+(%d_)*$"} {
		var terms config.Policy
		for origin := 200_000; origin < 200_100; origin++ {
			terms = append(terms, config.Term{Match: config.Match{ASPath: fmt.Sprintf(format, origin)}, Action: config.Accept})
		}
		library, err := Compile(&config.Router{Policies: map[string]config.Policy{"p": terms}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for expected, path := range map[string][]uint32{"[0]": {64501, 64501}, "[7]": {64501, 200_007, 200_007}, "[]": {64501, 174}} {
			attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, path...)}
			candidates := new(Evaluator).findCandidates(library.GetPolicy("p").index, &attributes, 0)
			if fmt.Sprint(candidates) != expected {
				t.Errorf("the candidates of %v under %q are %v, expected %s", path, format, candidates, expected)
			}
		}
	}
}

func TestOriginFilterTestsOnlyTheTermOfTheOrigin(t *testing.T) {
	var terms config.Policy
	for origin := 200_000; origin < 200_400; origin += 2 {
		pattern := fmt.Sprintf("^64501(_[0-9]+)*_(%d|%d)$", origin, origin+1)
		terms = append(terms, config.Term{Match: config.Match{ASPath: pattern}, Action: config.Accept})
	}
	library, err := Compile(&config.Router{Policies: map[string]config.Policy{"p": terms}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, 64501, 174, 200_015)}
	if candidates := new(Evaluator).findCandidates(library.GetPolicy("p").index, &attributes, 0); fmt.Sprint(candidates) != "[7]" {
		t.Errorf("the candidates are %v, expected [7]", candidates)
	}
}
