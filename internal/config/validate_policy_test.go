package config

import (
	"encoding"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

// parseWithNeighbor takes further settings of an external neighbor, and the terms of the policy "p".
func parseWithNeighbor(settings, terms string) (*Router, error) {
	return Parse("test.yaml", fmt.Appendf(nil, `as: 64500
router_id: 192.0.2.1
ports: [{name: a, ipv4: {address: 192.0.2.1, peer: 192.0.2.2}}]
peer_groups: {external: {as: 64501}}
neighbors: [{address: 192.0.2.2, peer_group: external, %s}]
prefix_lists: {own: [10.0.0.0/8]}
as_lists: {private: [64496-131071], one: [7], none: []}
policies:
  p:
%s
`, settings, terms))
}

func TestPolicyErrorsNameTheirField(t *testing.T) {
	const accept = "    - action: accept"
	for _, test := range []struct{ settings, terms, expected string }{
		{"import: [p, missing]", accept, `neighbors[0].import: policy "missing" is not defined`},
		{"import: []", accept, "neighbors[0].import: is empty"},
		{"import: p", "    - match: {covered_by: $neighbor}", "neighbors[0].prefix_list: is required"},
		{"export: [reject, p]", "    - match: {origin_as_list: $neighbor}", "neighbors[0].as_list: is required"},
		{"prefix_list: other", accept, `prefix list "other" is not defined`},
		{"export: p", "    - match: {rpki: valid}", "applies only on import"},
		{"export: p", "    - set: {next_hop: discard}", "applies only on import"},
		{"import: p", "    - set: {next_hop: self}", "applies only on export"},
		{"", "    - set: {next_hop: [10.0.0.1, 10.0.0.2]}", "neither one value nor an address of each family"},
		{"", "    - set: {next_hop: 'fe80::1'}", "not link-local"},
		{"", "    - set: {add_communities: ['1:*']}", "1:* is a range"},
		{"", "    - set: {remove_communities: ['1:9-3']}", "is not a community"},
		{"", "    - set: {remove_attributes: [2]}", "2 is AS_PATH"},
		{"", "    - set: {remove_attributes: [256]}", "is not a type code"},
		{"", "    - set: {add_extended_communities: ['rt:70000:70000']}", "is not an extended community"},
		{"", "    - match: {rpki: unknown}", "is not valid, invalid or not-found"},
		{"", "    - match: {prefix_length: {ipv4: 33}}", "33 exceeds the longest prefix, 32"},
		{"", "    - match: {prefix_length: []}", "prefix_length: is empty"},
		{"", "    - match: {as_path_length: {ge: 5, le: 4}}", "ge 5 exceeds le 4"},
		{"", "    - {match: {as_list: none}, action: reject}", `AS list "none" is empty`},
		{"", "    - {name: a}\n    - {name: a}", "an earlier term is named"},
		{"local_as: 64501", accept, "the neighbor's own AS"},
		{"as: 64500, role: peer", accept, "role: applies only to eBGP"},
		{"require_role: true", accept, "needs a role"},
		{"import: [p, p]", formatTerms(40, "{match: {as_path_length: {ge: %d, le: %d}}}"),
			"neighbors[0].import: every route is tested against 80"},
		{"", formatTerms(40, "{match: {as_list: private}, set: {med: %d, local_preference: %d}}"), "cost 80 units"},
		{"", formatTerms(70, "{match: {large_communities: ['*:%d:%d']}}"), "every route is tested against 70"},
		{"", formatTerms(300, "{match: {large_communities: ['7:%d-%d:1']}}"), "a route with a community of 7 is tested against 300"},
		{"", formatTerms(300, "{match: {rpki: valid}, set: {med: %d, local_preference: %d}}"), "tested against 300"},
		{"", "    - match: {communities: [" + strings.Repeat("'*:1', ", 600) + "]}", "cost 76 units"},
	} {
		if _, err := parseWithNeighbor(test.settings, test.terms); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q with %.80q gives the error %v, expected %q", test.settings, test.terms, err, test.expected)
		}
	}
}

func TestCostLimitAdmitsIndexedConditions(t *testing.T) {
	for _, format := range []string{
		"{match: {large_communities: ['%d:*:*', '%d:1:2-5']}}", "{match: {extended_communities: ['rt:%d:1', 'soo:%d:*']}}",
	} {
		if _, err := parseWithNeighbor("import: [p, p]", formatTerms(1000, format)); err != nil {
			t.Errorf("%s: %v", format, err)
		}
	}
}

func TestEveryPolicySettingSurvivesMarshal(t *testing.T) {
	router, err := parseWithNeighbor(
		"import: [p, ACCEPT], prefix_list: own, as_list: one, role: Route_Server, local_as: 7, "+
			"default_originate: true, remove_private_as: true", `
    - name: all
      match: {covered_by: $neighbor, prefix_length: [24-64], rpki: [valid, not_found], as_path_length: {le: 0}, as_list: private,
              communities: ['*', '1:2-3'], large_communities: '1:*:3', extended_communities: ['rt:1:*', '*']}
      set: {next_hop: [10.0.0.1, '2001:db8::1'], remove_attributes: [4, 40], add_extended_communities: [soo:192.0.2.1:7]}`)
	if err != nil {
		t.Fatal(err)
	}
	text, err := Marshal(router)
	if err != nil {
		t.Fatal(err)
	}
	if parsed, err := Parse("marshaled", text); err != nil || !hasEqualSettings(parsed, router) {
		t.Fatalf("the config differs, with error %v:\n%s", err, text)
	}
	changed, _ := parseWithNeighbor("import: [p, ACCEPT], role: peer", "    - action: accept")
	if reason := GetResetReason(router, changed, netip.MustParseAddr("192.0.2.2")); reason != "local_as, role changed" {
		t.Errorf("the reason of the reset is %q", reason)
	}
}

func TestCommunitiesMatchTheirWireForm(t *testing.T) {
	type community interface {
		encoding.TextUnmarshaler
		fmt.Stringer
		GetRange() CommunityRange
		AppendWire([]byte) []byte
	}
	for _, test := range []struct {
		parsed               community
		text, first, outside string
	}{
		{new(Community), "64500:100-199", "fbf40064", "fbf400c8"},
		{new(Community), "*:666", "0000029a", "0001029b"},
		{new(LargeCommunity), "1:2-3:*", "000000010000000200000000", "000000010000000400000000"},
		{new(ExtendedCommunity), "rt:64500:70000", "0002fbf400011170", "0003fbf400011170"},
		{new(ExtendedCommunity), "rt:70000:*", "0202000111700000", "0102000111700000"},
		{new(ExtendedCommunity), "soo:192.0.2.1:7", "0103c00002010007", "0203c00002010007"},
		{new(ExtendedCommunity), "0x4300000000000002", "4300000000000002", "4300000000000001"},
	} {
		outside, _ := hex.DecodeString(test.outside)
		err := test.parsed.UnmarshalText([]byte(test.text))
		first, fields := test.parsed.AppendWire(nil), test.parsed.GetRange()
		if err != nil || test.parsed.String() != test.text || hex.EncodeToString(first) != test.first {
			t.Errorf("%s gives %s, %x and error %v, expected %s", test.text, test.parsed, first, err, test.first)
		}
		if !fields.Contains(SplitCommunity(first)) || fields.Contains(SplitCommunity(outside)) {
			t.Errorf("%s must contain %s and not %s", test.text, test.first, test.outside)
		}
	}
}
