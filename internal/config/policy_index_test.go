package config

import (
	"fmt"
	"strings"
	"testing"
)

// formatTerms returns count lines of a policy. Each replaces the verbs of format with consecutive numbers from 200,000.
func formatTerms(count int, format string) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, "    - "+format+"\n", 200_000+2*index, 200_001+2*index)
	}
	return text.String()
}

func parsePolicy(t *testing.T, terms string) *Router {
	t.Helper()
	text := "as: 64500\nrouter_id: 192.0.2.1\nprefix_lists: {bogons: [10.0.0.0/8 le 32], small: [0.0.0.0/0 ge 25]}\npolicies:\n  p:\n"
	router, err := ParseCommitted("test.yaml", []byte(text+terms+"    - {action: accept}\n"))
	if err != nil {
		t.Fatal(err)
	}
	return router
}

// sanityTerms reject reserved AS numbers and prefixes, long paths and leaks of large networks, and honor RFC 8326.
const sanityTerms = `    - {match: {prefix_list: bogons}, action: reject}
    - {match: {prefix_list: small}, action: reject}
    - {match: {as_path: "_(0|23456)_"}, action: reject}
    - {match: {as_path: "_(6449[6-9]|64[5-9][0-9]{2}|6[5-9][0-9]{3})_"}, action: reject}
    - {match: {as_path: "_([7-9][0-9]{4}|1[0-2][0-9]{4}|130[0-9]{3}|1310[0-6][0-9]|13107[01])_"}, action: reject}
    - {match: {as_path: "_42[0-9]{8}_"}, action: reject}
    - {match: {as_path: "^([0-9]+ ){100}"}, action: reject}
    - {match: {as_path: "_(174|701|1299|2914|3257|3320|3356|3491|5511|6453|6461|6762|6830|7018)_"}, action: reject}
    - {match: {communities: ["65535:0"]}, set: {local_preference: 0}}
`

func TestCostLimitAdmitsCarrierPolicies(t *testing.T) {
	originTerms := formatTerms(1000, `{match: {as_path: "^64501(_[0-9]+)*_(%d|%d)$"}, action: accept}`)
	actionTerms := formatTerms(500, `{match: {large_communities: ["64500:1:%d", "64500:2:%d"]}, set: {prepend: 1}}`)
	for name, terms := range map[string]string{
		"a chain of filters": sanityTerms + sanityTerms + actionTerms + originTerms,
		"a term for each AS": formatTerms(3000, `{match: {as_path: "_%d_"}, set: {med: %d}}`),
		"a shared AS":        formatTerms(500, `{match: {as_path: "_%[1]d_.*_174_"}, set: {med: %[2]d}}`),
		"a shared list":      formatTerms(500, `{match: {prefix_list: small, as_path: "_%d$"}, set: {med: %d}}`),
		"downstream ASes":    formatTerms(500, `{match: {as_path: "^64501(_64501)*(_%d)*$"}, set: {med: %d}, action: accept}`),
		"downstream ASes in a list": formatTerms(500,
			`{match: {prefix_list: small, as_path: "^(64501_)+(%d_)*$"}, set: {med: %d}, action: accept}`),
		"unreachable terms": "    - {action: reject}\n" + formatTerms(500, `{set: {local_preference: %d, med: %d}}`),
		"the limit":         formatTerms(MaximumPolicyCost-1, `{match: {as_path: "%d"}, set: {med: %d}}`),
	} {
		if err := parsePolicy(t, terms).CheckNew(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCostLimitAddsTheKeysOfOneRoute(t *testing.T) {
	const keyCount, termsPerKey = 8, 60
	for _, test := range []struct {
		match, ranges string
		isAdmitted    bool
	}{
		{`communities: ["1:%d"]`, "10.%d.0.0/16", false},
		{`large_communities: ["1:1:%d"]`, "10.%d.0.0/16", false},
		{`as_path: "_17%d_"`, "10.%d.0.0/16", false},
		{`prefix_list: list%d`, "10.%d.0.0/16 le 24", true},
		{`prefix_list: list%d`, "10.0.0.0/8 ge 2%[1]d le 2%[1]d", true},
		{`prefix_list: list%d`, "10.0.0.0/1%d le 24", false},
		{`prefix_list: list%d`, "10.%d.0.0/16, 2001:db8::/32", false},
	} {
		lists, terms := "as: 64500\nrouter_id: 192.0.2.1\nprefix_lists:\n", "policies:\n  p:\n"
		for index := range keyCount {
			lists += fmt.Sprintf("  list%d: [%s]\n", index, fmt.Sprintf(test.ranges, index))
			terms += formatTerms(termsPerKey, "{match: {"+fmt.Sprintf(test.match, index)+"}, set: {local_preference: %d, med: %d}}")
		}
		router, err := ParseCommitted("test.yaml", []byte(lists+terms+"    - {action: accept}\n"))
		if err != nil {
			t.Fatal(err)
		}
		err = router.CheckNew()
		if (err == nil) != test.isAdmitted || err != nil && !strings.Contains(err.Error(), "the limit is 128") {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestCostLimitNamesTheTerms(t *testing.T) {
	for _, test := range []struct {
		termCount       int
		match, expected string
	}{
		{MaximumPolicyCost, `as_path: "%[1]d"`, "65 terms ([0], [1], [2], [3], [4], and more up to [64]), which cost 65 units"},
		{7, `as_path: "1.{22}%[1]d$"`, "every route is tested against 8 terms"},
		{MaximumRouteCost, `as_path: "_174_.*%[1]d"`, "a route through AS 174 is tested against 129 terms"},
		{MaximumRouteCost, `communities: ["1:2"]`, "a route with the community 1:2 is tested against 129 terms"},
	} {
		err := parsePolicy(t, formatTerms(test.termCount, "{match: {"+test.match+"}, set: {med: %[2]d}}")).CheckNew()
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected %q", err, test.expected)
		}
	}
}
