package config

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

const firstTerm = "{match: {prefix_list: private}, action: reject}"

// checkOnlyCommittedOpens returns the meaning of a text that CheckNew must refuse with expectedError.
func checkOnlyCommittedOpens(t *testing.T, text, expectedError string) *Router {
	t.Helper()
	router, err := ParseCommitted("f", []byte(text))
	if err != nil {
		t.Fatalf("a committed config does not open: %v", err)
	}
	if err := router.CheckNew(); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Errorf("CheckNew = %v, expected %s", err, expectedError)
	}
	return router
}

func TestDoubtfulConditionsAreRefusedAndFailClosed(t *testing.T) {
	for match, expectedError := range map[string]string{
		"{communities: []}":                 "f:21: policies.in[0].match.communities: is empty",
		"{communities: }":                   "match.communities: is empty",
		"{large_communities: []}":           "match.large_communities: is empty",
		`{as_path: ""}`:                     "match.as_path: is empty",
		`{prefix_list: ""}`:                 "match.prefix_list: is empty",
		`{<<: {prefix_list: ""}}`:           "f:21: policies.in[0].match.prefix_list: is empty",
		"null":                              "match: is empty",
		"{as_path: ! _64999_}":              `match.as_path: a value that starts with "!"`,
		"{as_path: !!1 _64999_}":            `starts with "!"`,
		"{prefix_list: ! private}":          `starts with "!"`,
		"{communities: ! [no-export]}":      `starts with "!"`,
		"{communities: [! no-export]}":      `starts with "!"`,
		"! {communities: [no-export]}":      `starts with "!"`,
		`{as_path: "[= * 64999 * =]"}`:      `write "_64999_"`,
		`{as_path: __}`:                     "matches every path",
		`{as_path: ".*_(174|)_.*"}`:         "matches every path",
		`{as_path: ".*__.*"}`:               "matches every path",
		`{as_path: "^(64501|)(_[0-9]+)*$"}`: "matches every path",
		`{as_path: "^(_[0-9]+)*$"}`:         "matches every path",
		`{as_path: "^(174)?[0-9]+_"}`:       "matches every path",
		`{as_path: "^_.*"}`:                 "matches every path",
		`{as_path: "_174_|."}`:              "matches every path",
		`{as_path: "[1-1023]"}`:             "is a character class",
		`{as_path: "_[1-1023]+_"}`:          "is a character class",
		`{as_path: "_[23-45]$"}`:            "is a character class",
		`{as_path: "_(174|[1-49])_"}`:       "is a character class",
		`{as_path: "[1-1023](_[0-9]+)*$"}`:  "is a character class",
		`{as_path: "[1-1023,4567]"}`:        "is a character class",
		`{as_path: "[174|3209]"}`:           "is a character class",
		`{as_path: "_645[01|23]_"}`:         "is a character class",
		`{as_path: "[1-1023]{1,3}"}`:        "is a character class",
		`{as_path: "^64.*[1-1023]$"}`:       "is a character class",
		`{as_path: ".*[1-37].*"}`:           "is a character class",
		`{as_path: "[174 3209]"}`:           "is a character class",
		`{as_path: ".*[1-1023].*"}`:         "is a character class",
		`{as_path: ".*_$"}`:                 "matches every path",
		`{as_path: "_$"}`:                   "matches every path",
		`{as_path: "_(64501|)_"}`:           "matches every path",
		`{as_path: "_[64512-65534]_"}`:      `"_6451[2-9]_" for a range`,
		`{as_path: "^[64501 64502]( |$)"}`:  "is a character class",
	} {
		t.Run(match, func(t *testing.T) {
			accepting := checkOnlyCommittedOpens(t, editBase(t, firstTerm, "{match: "+match+", action: accept}"), expectedError)
			if terms := accepting.Policies["in"]; len(terms) != 1 || terms[0].Set.LocalPreference == nil {
				t.Errorf("terms = %+v, expected only the second", terms)
			}
			rejecting := checkOnlyCommittedOpens(t, editBase(t, firstTerm, "{match: "+match+", action: reject}"), expectedError)
			term := rejecting.Policies["in"][0]
			if term.Action != Reject || term.Match.PrefixList != "" || len(term.Match.Communities) > 0 || term.Match.ASPath == "_64999_" {
				t.Errorf("term = %+v, expected it to reject without the condition", term)
			}
		})
	}
}

func TestWildcardsAndDigitClassesAreAccepted(t *testing.T) {
	for _, pattern := range []string{
		".*", "^.*$", ".+", "^$", "^[0-9]+_", "_[1-9][0-9]*$", "^(64501|)$", "^(64501_)*$", "^([0-9]+_){10,}",
		"_.*_", "_.*", "^([0-9]+_)*$", "^[0-9]*(_[0-9]+)*$", "^645.[1-37]_", "_[1-37].._", "_([1-37])[0-9]_", "_[1-35-79]_",
		"_6450[1-37]_", "_6450[02-9]_", "_6450(0|[2-46])_", "_[1-37][0-9]_", "_[1-35-9]_", "^[1-9][0-9]{0,4}_",
		"^64.*[1-37]$", "[0-479]$", "_[1-37]{2}_", "_[0-9]+_[1-37]{2,}$", "_6450[1|2]_",
	} {
		if _, err := Parse("f", []byte(editBase(t, firstTerm, `{match: {as_path: "`+pattern+`"}, action: accept}`))); err != nil {
			t.Errorf("as_path %q: %v", pattern, err)
		}
	}
}

func TestEmptyAndTruncatedValuesAreRefused(t *testing.T) {
	for _, test := range []struct{ old, replacement, expectedError string }{
		{"own-secret", `""`, "f:14: neighbors[1].password: is empty"},
		{"own-secret", `" "`, "password: is empty"},
		{"own-secret", "&abc def", `f:14: neighbors[1].password: a value that starts with "&"`},
		{"own-secret", "!!abc def", `starts with "!"`},
		{"own-secret", `"abc\n"`, "password: contains a line break"},
		{"own-secret", "Secret #Tail\n  ", `f:14: password: YAML ends the value at " #"`},
		{"as: 64501", "as: 64501, maximum_prefixes: 0", "maximum_prefixes: is empty or 0"},
		{"as: 64501", "as: 64501, maximum_attribute_bytes: 0", "maximum_attribute_bytes: is empty or 0"},
		{"as: 64501", "as: 64501, families: []", "families: is empty"},
		{"64501, peer_group: transit", `64501, peer_group: ""`, "peer_group: is empty"},
		{"ports:", "bgp: {grace_period: 0s}\nports:", "grace_period: is empty or 0"},
		{"ports:", "bgp: {card_input_mbps: 0}\nports:", "card_input_mbps: is empty or 0"},
		{"ports:", "chassis: {api: ''}\nports:", "api: is empty"},
		{"card: 1", "card: 1\n    bfd: {multiplier: 0}", "multiplier: is empty or 0"},
		{"[no-export]", "[]", "add_communities: is empty"},
		{"{prefix_list: private}", "{}", "match: is empty"},
		{"prefix_list: private", "as_path: AS64999", `'A' never occurs in a path`},
		{"prefix_list: private", `as_path: "!_64999_"`, `'!' never occurs in a path`},
		{"[10.0.0.0/8 le 32, 192.168.0.0/16]", "[]", "is empty, so the term rejects nothing"},
		{"198.51.100.0/24", "127.0.0.0/8, originate: true", "is not a routable unicast prefix"},
	} {
		t.Run(test.replacement, func(t *testing.T) {
			router := checkOnlyCommittedOpens(t, editBase(t, test.old, test.replacement), test.expectedError)
			if neighbor := router.Neighbors[0]; !neighbor.HasDefaultPrefixLimit() ||
				neighbor.MaximumAttributeBytes != DefaultMaximumAttributeBytes {
				t.Errorf("limits = %v and %d, expected the defaults", neighbor.MaximumPrefixes, neighbor.MaximumAttributeBytes)
			}
		})
	}
}

func TestEmptyPolicyNameAndActionReject(t *testing.T) {
	router := checkOnlyCommittedOpens(t, editBase(t, "export: accept", `export: ""`), "export: is empty")
	if internal := router.Neighbors[1]; internal.Export != PolicyChain(Reject) {
		t.Errorf("export = %q, expected reject", internal.Export)
	}
	router = checkOnlyCommittedOpens(t, editBase(t, "action: reject", `action: ""`), "action: is empty")
	if action := router.Policies["in"][0].Action; action != Reject {
		t.Errorf("action = %q, expected reject", action)
	}
}

func TestMeaningfulEmptyValuesAndUsualPatternsAreAccepted(t *testing.T) {
	for _, edit := range [][2]string{
		{"as: 64501", `as: 64501, description: "", passive: false`},
		{"local_preference: 80", "local_preference: 0, med: 0, prepend: 0"},
		{"{prefix_list: private}", `{<<: {prefix_list: ""}, prefix_list: private}`},
		{"  - {prefix: 198.51.100.0/24, discard: true}", ""},
		{"prefix_list: private", "as_path: '.*'"},
		{"prefix_list: private", "as_path: '^(64501_)*$'"},
		{"prefix_list: private", "as_path: '^$'"},
		{"own-secret", "'Secret #Tail'"},
		{"own-secret", "secret # a comment\n  "},
		{"prefix_list: private", `as_path: '^(6451[2-9]|[0-13-9]\d*|[^ ]+)([ ,][[:digit:]]{1,5})*\s?$'`},
	} {
		mustParse(t, editBase(t, edit[0], edit[1]))
	}
}

func TestFirstASIsEnforcedByDefault(t *testing.T) {
	if !*mustParse(t, baseText).Neighbors[0].EnforceFirstAS {
		t.Error("enforce_first_as is false")
	}
}

func TestPatternsBeyondTheBudgetAreRefused(t *testing.T) {
	for format, expectedError := range map[string]string{
		"1.{9}%d$":                         "automaton states",
		"(%d1234567){1000}":                "exceed the budget",
		"%d" + strings.Repeat("(?:)", 500): "budget of 1048576 bytes",
	} {
		var terms strings.Builder
		for index := range 1000 {
			fmt.Fprintf(&terms, "    - {match: {as_path: '"+format+"'}, action: reject}\n", index)
		}
		checkOnlyCommittedOpens(t, baseText+terms.String(), expectedError)
	}
	var terms strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&terms, "    - {match: {as_path: _%d$}, action: accept}\n", 200_000+index)
	}
	mustParse(t, baseText+terms.String())
}

func TestZonesMoveToTheTransports(t *testing.T) {
	const text = `{as: 1, router_id: 192.0.2.1, ports: [{name: a, ipv6: {address: "%s", peer: "%s"}}], neighbors: [{address: "%[2]s", as: 2}]}`
	for _, addresses := range [][]any{{"fe80::1%eth0", "fe80::2"}, {"fe80::1", "fe80::2%eth0"}} {
		router := mustParse(t, fmt.Sprintf(text, addresses...))
		port, neighbor := router.Ports[0], router.Neighbors[0]
		actual := fmt.Sprint(port.IPv6, port.Transport, port.BFD.Transport, neighbor.Transport)
		expected := "{fe80::1 fe80::2} {[fe80::1%eth0]:4754 [fe80::2%eth0]:4754} {[fe80::1%eth0]:3784 [fe80::2%eth0]:3784} {[fe80::1%eth0]:179 [fe80::2%eth0]:179}"
		if actual != expected || neighbor.Address != netip.MustParseAddr("fe80::2") {
			t.Errorf("neighbor %s has %s, expected %s", neighbor.Address, actual, expected)
		}
	}
	checkOnlyCommittedOpens(t, fmt.Sprintf(text, "fe80::1", "fe80::2"), "need one interface as their zone")
}

func TestErrorsSayWhatToWriteAndHideSecrets(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"as: 64501", "as: 1.10", "write the asdot number 1.10 as 65546"},
		{"address: 192.0.2.5", "address: 192.0.2.5/30", "write 192.0.2.5, without a prefix length"},
		{"local_preference: 80", "prepend: 64500", "the number of copies, not an AS number"},
		{"name: b", "name: Transit: Example", `f:7: invalid YAML: mapping values are not allowed in this context; a value that contains ": " needs quotes`},
		{"own-secret", "@S3cret", `a value that starts with "@" needs quotes`},
		{"own-secret", "*S3cret", `a value that starts with "*" needs quotes`},
		{"own-secret", "my,S3cret", `a value that contains "," needs quotes`},
	} {
		_, err := Parse("f", []byte(editBase(t, test.old, test.replacement)))
		if message := fmt.Sprint(err); !strings.Contains(message, test.expected) || strings.Contains(message, "S3cret") {
			t.Errorf("with %q: error = %v, expected %s", test.replacement, err, test.expected)
		}
	}
}

func TestRedactFindsEverySpellingOfAPassword(t *testing.T) {
	const start = "as: 1\nrouter_id: 192.0.2.1\npeer_groups:\n  a:\n    "
	for _, text := range []string{
		"as: 1\nrouter_id: 192.0.2.1\npeer_groups: {a: {\"pass\\x77ord\": S3cret}}",
		"name: &key Password\n" + start + "*key : S3cret",
		"name: &text S3cret\n" + start + "password: *text",
		start + "password: abc #S3cret",
		start + "password: # S3cret\n      abc",
		start + "password: &S3cret abc",
		start + "password: !!S3cret abc",
		start + "password: S3cret\n    # It has been S3cret since May.\n    as: 2",
		start + "<<: {password: S3cret}",
	} {
		current, err := ParseCommitted("f", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		redacted, err := Redact([]byte(text))
		if err != nil || strings.Contains(string(redacted), "S3cret") {
			t.Errorf("Redact = %s, %v", redacted, err)
		}
		restored, err := RestoreSecrets("f", redacted, current)
		if err != nil {
			t.Fatal(err)
		}
		if changes := Compare(current, mustParse(t, string(restored))).Changes; len(changes) > 0 {
			t.Errorf("changes after restoring %s: %v", redacted, changes)
		}
	}
}

func TestCommunitiesThatFitNoUpdateAreRefused(t *testing.T) {
	formatTerm := func(match string, group, count int) string {
		communities := make([]string, count)
		for index := range communities {
			communities[index] = fmt.Sprintf(`"1:%d:%d"`, group, index)
		}
		return fmt.Sprintf("{%sset: {add_large_communities: [%s]}}", match, strings.Join(communities, ","))
	}
	formatConfig := func(terms ...string) string {
		return "as: 1\nrouter_id: 192.0.2.1\npolicies: {tag: [" + strings.Join(terms, ",") + "]}"
	}
	checkOnlyCommittedOpens(t, formatConfig(formatTerm("", 1, 6000)), "f:3: policies.tag[0].set: a route would get 72000 bytes")
	checkOnlyCommittedOpens(t, formatConfig(formatTerm("", 1, 3000), formatTerm("", 2, 3000)), "policies.tag[1].set: a route would get 72000 bytes")
	mustParse(t, formatConfig(formatTerm("", 1, 3000), formatTerm("", 1, 3000)))
	mustParse(t, formatConfig(formatTerm("match: {as_path: _1_}, ", 1, 3000), formatTerm("", 2, 3000)))
}
