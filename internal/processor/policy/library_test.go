package policy

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// testRoute is the input of a policy.
type testRoute struct {
	prefix      string
	path        []uint32
	state       config.OriginState
	communities []config.Community
	otc         uint32
}

// applyPolicy returns the deciding term and, for an accepted route, its attributes.
func (r testRoute) applyPolicy(policy *Policy, senderAS uint32) (string, *bgp.Attributes) {
	attributes := &bgp.Attributes{
		ASPath: bgp.AppendASSequence(nil, r.path...), PathLength: len(r.path),
		Communities: newCommunitySet(r.communities).elements, OnlyToCustomer: r.otc,
	}
	if r.otc != 0 {
		attributes.Present.Add(bgp.AttributeOnlyToCustomer)
	}
	var evaluator Evaluator
	prefix := route.MustParsePrefix(cmp.Or(r.prefix, "192.0.2.0/24"))
	isAccepted := evaluator.Apply(policy, attributes, policy.GetListMask(prefix)|policy.GetStateMask(r.state), senderAS)
	decision := evaluator.GetRejection()
	if terms := evaluator.ListMatchedTerms(); len(terms) > 0 && terms[len(terms)-1].Action != "" {
		decision = strings.TrimSpace(terms[len(terms)-1].Policy + " " + terms[len(terms)-1].Name)
	}
	if !isAccepted {
		return decision, nil
	}
	if nextHop := evaluator.GetNextHop(prefix.Family); nextHop != nil && nextHop.IsDiscard {
		decision += ", discard"
	}
	return decision, attributes
}

func TestCarrierEdgeExample(t *testing.T) {
	router, _, err := config.Load("../../../examples/carrier-edge.yaml")
	if err != nil {
		t.Fatal(err)
	}
	library := mustCompile(t, router, nil)
	customer, peer, internal := &router.Neighbors[0], &router.Neighbors[2], &router.Neighbors[6]
	const blackhole, invalid = config.Community(0xffff029a), config.OriginInvalid
	own, tagged := []uint32{64510}, []config.Community{blackhole, customerTag}
	for _, test := range []struct {
		from     *config.Neighbor
		route    testRoute
		expected string
	}{
		{customer, testRoute{prefix: "198.18.7.0/24", path: own, communities: tagged}, "from-customer registered: 200 fbf40064"},
		{customer, testRoute{prefix: "2001:db8:1001::/48", path: own}, "from-customer registered: 200 fbf40064"},
		{customer, testRoute{prefix: "198.18.7.0/24", path: own, state: invalid}, "sanity origin"},
		{customer, testRoute{prefix: "198.19.0.0/24", path: own}, "from-customer unregistered"},
		{customer, testRoute{prefix: "198.18.7.0/24", path: []uint32{64510, 7}}, "from-customer unregistered"},
		{customer, testRoute{prefix: "198.18.7.0/24", path: []uint32{64510, 174, 64510}}, "no-transit-leaks leak"},
		{customer, testRoute{prefix: "198.18.7.0/24", path: own, otc: 64510}, ReasonLeak},
		{customer, testRoute{prefix: "198.18.7.9/32", path: own}, "from-customer unregistered"},
		{
			customer, testRoute{prefix: "198.18.7.9/32", path: own, state: invalid, communities: tagged},
			"blackhole own-host, discard: 300 ffff029affffff01",
		},
		{customer, testRoute{prefix: "198.19.0.9/32", path: own, communities: tagged}, "from-customer unregistered"},
		{peer, testRoute{prefix: "198.19.0.0/24", path: []uint32{64502}, communities: tagged}, "accept: 150 fbf400c8"},
		{peer, testRoute{prefix: "198.19.0.0/24", path: []uint32{64502}, communities: []config.Community{0xffff0000}},
			"accept: 0 ffff0000fbf400c8"},
		{peer, testRoute{prefix: "198.19.0.9/32", path: []uint32{64502}, communities: tagged}, "no-small-prefixes too-long"},
		{peer, testRoute{prefix: "2a00::/32", path: []uint32{64502}}, "accept: 150 fbf400c8"},
		{peer, testRoute{prefix: "2a00::/49", path: []uint32{64502}}, "no-small-prefixes too-long"},
		{peer, testRoute{prefix: "fc00::/48", path: []uint32{64502}}, "sanity bogon-prefix"},
		{peer, testRoute{prefix: "198.51.100.128/25", path: []uint32{64502}}, "sanity own-prefix"},
		{peer, testRoute{prefix: "198.19.0.0/24", path: []uint32{64502, 4200000000, 7}}, "sanity bogon-as"},
		{peer, testRoute{prefix: "198.19.0.0/24", path: slices.Repeat([]uint32{64502}, 100)}, "sanity long-path"},
		{internal, testRoute{prefix: "198.18.7.9/32", path: own, communities: tagged[:1]}, "from-internal, discard: 0 ffff029a"},
	} {
		actual, attributes := test.route.applyPolicy(library.GetImportPolicy(test.from), test.from.AS)
		if attributes != nil {
			actual += fmt.Sprintf(": %d %x", attributes.LocalPreference, attributes.Communities)
		}
		if actual != test.expected {
			t.Errorf("%+v from AS %d gives %q, expected %q", test.route, test.from.AS, actual, test.expected)
		}
	}
}

// compileText takes the sections of a config that concern policies.
func compileText(t *testing.T, text string) *Library {
	router, err := config.Parse("test.yaml", []byte("as: 64500\nrouter_id: 192.0.2.1\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	return mustCompile(t, router, nil)
}

func TestNeighborsShareTermsButNotLists(t *testing.T) {
	library := compileText(t, `
prefix_lists: {a: [10.0.0.0/8 ge 16 le 16], b: [11.0.0.0/8], copy: [11.0.0.0/8]}
policies: {p: [{match: {covered_by: $neighbor}, action: accept}]}`)
	policies := map[string]*Policy{}
	for _, name := range []string{"a", "b", "copy"} {
		policies[name] = library.GetImportPolicy(&config.Neighbor{Peering: config.Peering{Import: "p", PrefixList: name}})
	}
	for prefix, expected := range map[string]string{"10.1.0.0/16": "a", "10.1.2.3/32": "a", "10.0.0.0/15": "", "11.1.0.0/16": "b",
		"10.0.0.0/7": ""} {
		for _, name := range []string{"a", "b"} {
			if _, attributes := (testRoute{prefix: prefix}).applyPolicy(policies[name], 1); (attributes != nil) != (name == expected) {
				t.Errorf("with list %s, whether %s is accepted is %t", name, prefix, attributes != nil)
			}
		}
	}
	if policies["a"].fingerprint == policies["b"].fingerprint || policies["b"].fingerprint != policies["copy"].fingerprint {
		t.Error("the fingerprints must differ exactly if the lists' ranges do")
	}
}

// The expected values are those of RFC 9234 section 5. The neighbor is in AS 2, and the router in AS 1.
func TestRolesAddAndCheckOnlyToCustomer(t *testing.T) {
	const rejected = 0xffff
	library := compileText(t, "")
	for role, expected := range map[bgp.Role][2][3]uint32{ // By direction, and for no OTC, 2 and 3.
		bgp.NoRole:                {{0, 2, 3}, {0, 2, 3}},
		bgp.RoleProvider:          {{0, rejected, rejected}, {1, 2, 3}},
		bgp.RoleRouteServer:       {{0, rejected, rejected}, {1, 2, 3}},
		bgp.RolePeer:              {{2, 2, rejected}, {1, rejected, rejected}},
		bgp.RoleCustomer:          {{2, 2, 3}, {0, rejected, rejected}},
		bgp.RoleRouteServerClient: {{2, 2, 3}, {0, rejected, rejected}},
	} {
		neighbor := &config.Neighbor{Peering: config.Peering{AS: 2, Import: "accept", Export: "accept", Role: role}}
		var actual [2][3]uint32
		for direction, policy := range []*Policy{library.GetImportPolicy(neighbor), library.GetExportPolicy(neighbor)} {
			for index, otc := range []uint32{0, 2, 3} {
				actual[direction][index] = rejected
				if _, attributes := (testRoute{otc: otc}).applyPolicy(policy, uint32(2-direction)); attributes != nil {
					actual[direction][index] = attributes.OnlyToCustomer
				}
			}
		}
		if actual != expected {
			t.Errorf("the role %s gives %v, expected %v", role, actual, expected)
		}
	}
}

func TestSettingsChangeThePath(t *testing.T) {
	library := compileText(t, "policies: {p: [{match: {as_path: _65001_}, set: {prepend: 1}, action: accept}]}")
	neighbor := &config.Neighbor{Address: netip.MustParseAddr("192.0.2.2")}
	neighbor.Peering = config.Peering{AS: 65002, Import: "accept", Export: "p", LocalAS: 65000, RemovePrivateAS: new(true)}
	export := library.GetExportPolicy(neighbor)
	_, attributes := testRoute{path: []uint32{65001, 7, 4200000000, 65002, 65535}}.applyPolicy(export, export.GetLocalAS(64500))
	if actual := string(bgp.AppendASPathText(nil, attributes.ASPath)); actual != "65000 7 65002 65535" {
		t.Errorf("the exported path is %q, expected the local AS, the public numbers and the neighbor's own", actual)
	}
	if decision, _ := (testRoute{path: []uint32{65002, 65000, 7}}).applyPolicy(library.GetImportPolicy(neighbor),
		65002); decision != ReasonLoop {
		t.Errorf("a path with local_as gives %q, expected a loop", decision)
	}
}

func TestSetRemovesRangesAndAttributes(t *testing.T) {
	library := compileText(t, `policies: {p: [{action: accept, match: {extended_communities: ["rt:7:1"]},
  set: {remove_attributes: [4, 6, 40],
  remove_large_communities: ["1:2-3:*"], remove_extended_communities: ["rt:7:1", "soo:*:*"], add_extended_communities: ["rt:70000:2"]}}]}`)
	appendUnknown := func(block []byte, code bgp.AttributeType) []byte {
		return bgp.AppendAttribute(block, 0xe0, code, []byte{1})
	}
	keptExtended := []byte{0, 2, 0, 7, 0, 0, 0, 2}
	attributes := &bgp.Attributes{
		Present: 1<<bgp.AttributeMED | 1<<bgp.AttributeAtomicAggregate, MED: 5, Unknown: appendUnknown(appendUnknown(nil, 40), 99),
		LargeCommunities: newCommunitySet([]config.LargeCommunity{{1, 3, 9}, {1, 4, 9}}).elements,
		// The first is rt:7:1 with a four-byte AS number.
		ExtendedCommunities: append([]byte{2, 2, 0, 0, 0, 7, 0, 1, 0, 3, 0, 9, 0, 0, 0, 9}, keptExtended...),
	}
	expected := &bgp.Attributes{
		Unknown: appendUnknown(nil, 99), LargeCommunities: newCommunitySet([]config.LargeCommunity{{1, 4, 9}}).elements,
		ExtendedCommunities: append(keptExtended, 2, 2, 0, 1, 0x11, 0x70, 0, 2),
	}
	isAccepted := new(Evaluator).Apply(library.GetPolicy("p"), attributes, 0, 1)
	if actual := attributes.Append(nil, true); !isAccepted || string(actual) != string(expected.Append(nil, true)) || attributes.MED != 0 {
		t.Errorf("the result is %t and %x, expected %x", isAccepted, actual, expected.Append(nil, true))
	}
}
