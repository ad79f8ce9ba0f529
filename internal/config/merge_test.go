package config

import (
	"fmt"
	"strings"
	"testing"

	"nsfr/internal/platform/yamlfile"
)

const mergeBase = `# The edge.
as: 64500
router_id: 192.0.2.1
ports:
  - {name: first, ipv4: {address: 192.0.2.1, peer: 192.0.2.2}}
  - {name: second, ipv6: {address: "2001:db8::1", peer: "2001:db8::2"}}
neighbors:
  - &common {address: 192.0.2.2, as: 64501, Hold-Time: 30s, import: inbound, password: secret}
  - {<<: *common, address: "2001:db8::2"}
routes:
  - {prefix: 198.51.100.0/24, discard: true}
policies:
  inbound: [{action: accept}]
`

func TestMergeChangesOnlyWhatItNames(t *testing.T) {
	before, err := Parse("base", []byte(mergeBase))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range [][2]string{
		{"name: edge", "[{name  edge}]"},
		{"BGP: {Grace-Period: 60s}\r\n", "[{bgp.grace_period 2m0s 1m0s}]"},
		{"neighbors: [{address: 192.0.2.2, hold_time: 9s}]", "[{neighbors[192.0.2.2].hold_time 30s 9s}]"},
		{"neighbors: [{address: '2001:DB8:0::2', hold_time: null}]", "[{neighbors[2001:db8::2].hold_time 30s 1m30s}]"},
		{"routes: [{prefix: 198.51.100.0/24, delete: true}]", "[{routes[198.51.100.0/24] {prefix: 198.51.100.0/24, discard: true} }]"},
		{"routes: [{prefix: 203.0.113.0/24, discard: true, next_hop: ~}]",
			"[{routes[203.0.113.0/24]  {prefix: 203.0.113.0/24, discard: true}}]"},
		{"policies: {inbound: [{action: reject}]}", "[{policies[inbound][0].action accept reject}]"},
		{"policies: {Inbound: [{action: reject}]}", "[{policies[Inbound]  [{action: reject}]}]"},
		{"management: {tokens: [{name: absent, delete: true}], listen: ~}", "[]"},
		{"neighbors: [{address: 192.0.2.9, delete: true}]\nisis: null\n", "[]"},
		{"bmp: {stations: [{address: '192.0.2.7:1790', delete: true}]}\n\n", "[]"},
	} {
		change, expected := test[0], test[1]
		merge, err := Merge([]byte(mergeBase), "change", []byte(change))
		if err != nil {
			t.Errorf("Merge(%q): %v", change, err)
			continue
		}
		text := merge.Text
		after, err := Parse("merged", text)
		if err != nil {
			t.Errorf("the result of %q is invalid: %v\n%s", change, err, text)
		} else if actual := fmt.Sprint(Compare(before, after).Changes); actual != expected || text[0] != '#' {
			t.Errorf("changes of %q = %s, expected %s\n%s", change, actual, expected, text)
		}
	}
}

func TestMergeRefusesAmbiguousChanges(t *testing.T) {
	for change, expected := range map[string]string{
		"":                                "change:1: the file is empty",
		"- name":                          "change:1: expected a mapping",
		"name: a\ntitle: b":               `change:2: unknown field "title"`,
		"name: a\nName: b":                `change:2: key "Name" is already set on line 1`,
		"neighbors:\n":                    "change:1: neighbors: the value is missing",
		"neighbors: []":                   "change:1: neighbors: an empty list changes nothing",
		"neighbors:\n  - {as: 1}":         `change:2: neighbors[0]: the field "address" is required`,
		"ports: [{name: a}, {name: a}]":   "change:1: ports[1]: the item with name a is already on line 1",
		"ports: [{name: a, delete: no}]":  `change:1: ports[0]: expected only "name" and "delete: true"`,
		"&self {bgp: *self}":              "the aliases are recursive",
		"name: !tag value":                "needs quotes",
		"name: &start rest":               "quotes",
		"bgp: 5":                          "bgp: expected a mapping",
		"management: {listen: 192.0.2.1}": "management.listen",
		"management: {listen: '127.0.0.1:17805'}":                 "overlaps the 10 ports of chassis.api",
		"management: {tokens: [{name: a, role: root}]}":           `"root" is neither read nor admin`,
		"management: {tokens: [{name: 'a:b', role: read}]}":       "is not a word",
		"management: {tokens: [{name: a, sha256: THE-SECRET}]}":   "hexadecimal digits",
		"bmp: {stations: [{address: '0.0.0.0:1790'}]}":            "not a unicast address",
		"bmp: {stations: [{address: '[::1]:1', monitor: [all]}]}": `"all" is neither pre-policy nor post-policy`,
	} {
		merge, err := Merge([]byte(mergeBase), "change", []byte(change))
		if err == nil {
			_, err = Parse("merged", merge.Text)
		}
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("error for %q = %v, expected %s", change, err, expected)
		}
	}
}

func mergeTexts(t *testing.T, base, change string) *yamlfile.MergeResult {
	t.Helper()
	merge, err := Merge([]byte(base), "change", []byte(change))
	if err != nil {
		t.Fatalf("Merge(%q): %v", change, err)
	}
	return merge
}

func TestMergeWarnsOfRemovalsThatMatchNothing(t *testing.T) {
	const noItem = `neighbors: no item has the address 192.0.2.22, so "delete" removes nothing`
	for change, expected := range map[string]string{
		"neighbors: [{address: 192.0.2.22, delete: true}]":     noItem,
		"policies: {inbuond: null}":                            `policies: no entry has the name "inbuond", so null removes nothing`,
		"neighbors: [{address: 192.0.2.2, delete: true}]":      "",
		"neighbors: [{address: 192.0.2.2, description: null}]": "",
		"policies: {inbound: null}":                            "",
	} {
		if actual := strings.Join(mergeTexts(t, mergeBase, change).Warnings, "\n"); actual != expected {
			t.Errorf("warnings for %q = %q, expected %q", change, actual, expected)
		}
	}
}

func TestMergeLocatesErrorsInTheChange(t *testing.T) {
	for change, expected := range map[string]string{
		"neighbors:\n  - address: 2001:db8::2\n\n    import: absent":                                "change:4: neighbors[0].import: ",
		"neighbors:\n  - {address: 192.0.2.2, delete: true}\n  - {address: 2001:db8::2, export: x}": "change:3: neighbors[1].export: ",
		"name: a\nneighbors:\n  - {address: 2001:db8::2, as: null}":                                 "change:3: neighbors[0].as: ",
		"policies:\n  new:\n    - {action: accept}\n    - {action: maybe}":                          "change:4: policies.new[1].action: ",
		"policies: {inbound: null}\nneighbors: [{address: 2001:db8::2, import: accept}]":            "merged:8: neighbors[0].import: ",
	} {
		merge := mergeTexts(t, mergeBase, change)
		_, err := Parse("merged", merge.Text)
		if err = merge.Locate(err); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected %s", change, err, expected)
		}
	}
}

func TestMergeOfCRLFEqualsThatOfLF(t *testing.T) {
	const base, change = "# First.\n# Second.\n" + mergeBase + "# Third.\n# Fourth.\nname: a # Fifth.\n", "# Sixth.\n# Seventh.\nbgp: {}\n"
	convert := strings.NewReplacer("\n", "\r\n").Replace
	expected := string(mergeTexts(t, base, change).Text)
	if actual := string(mergeTexts(t, convert(base), convert(change)).Text); actual != expected {
		t.Errorf("the merge of CRLF texts is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestMergeKeepsEntriesOfAMergeKeyWhoseNamesAreSimilar(t *testing.T) {
	const base = "as: 1\nrouter_id: 192.0.2.1\npeer_groups: {<<: {to_a: {as: 2}}, to-a: {as: 3}}\n"
	if groups := mustParse(t, string(mergeTexts(t, base, "name: a").Text)).PeerGroups; len(groups) != 2 {
		t.Errorf("the peer groups are %v, expected to_a and to-a", groups)
	}
}

func TestSettingThatEqualsItsDefaultIsAChange(t *testing.T) {
	for change, expected := range map[string]string{
		"neighbors: [{address: 192.0.2.2, graceful_restart: true}]": "[{neighbors[192.0.2.2].graceful_restart  true}]",
		"bgp: {cluster_id: 192.0.2.1}":                              "[{bgp.cluster_id  192.0.2.1}]",
		"ports: [{name: first, bfd: {multiplier: 3}}]":              "[{ports[first].bfd.multiplier  3}]",
		"neighbors: [{address: 192.0.2.2, hold_time: 30000ms}]":     "[]",
	} {
		diff := Compare(mustParse(t, mergeBase), mustParse(t, string(mergeTexts(t, mergeBase, change).Text)))
		if actual := fmt.Sprint(diff.Changes); actual != expected || len(diff.Resets) > 0 {
			t.Errorf("%q has the changes %s and the resets %v, expected %s and none", change, actual, diff.Resets, expected)
		}
	}
}

func TestOnlyAnExplicitNullCircuitIsRefused(t *testing.T) {
	const text = "as: 1\nrouter_id: 192.0.2.1\nisis: {net: 49.0001.0000.0000.0001.00}\nports:\n" +
		"  - name: a\n    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}\n    isis:"
	for value, isAccepted := range map[string]bool{"": true, " {}": true, " null": false, " ~": false} {
		if _, err := Parse("config", []byte(text+value+"\n")); (err == nil) != isAccepted {
			t.Errorf("isis:%s has the error %v, expected acceptance: %t", value, err, isAccepted)
		}
	}
}
