package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestCompareNamesChangesAndResets(t *testing.T) {
	for _, test := range []struct{ old, replacement, changes, resets string }{
		{"# RFC 1918", "# edited", "[]", "[]"},
		{"10.0.0.0/8 le 32, 192.168.0.0/16", "192.168.0.0/16, 10.0.0.0/8 ge 8", "[]", "[]"},
		{"card: 0", "card: 0\n    bfd: {interval: 50ms}", "[{ports[a].bfd.interval  50ms}]", "[]"},
		{"card: 0", "card: 0\n    bfd: {interval: 1s}", "[{ports[a].bfd.interval 50ms 1s}]", "[]"},
		{"local_preference: 80", "local_preference: 0", "[{policies[in][1].set.local_preference 80 0}]", "[]"},
		{"192.168.0.0/16", "172.16.0.0/12", "[{prefix_lists[private].entries [192.168.0.0/16] } {prefix_lists[private].entries  [172.16.0.0/12]}]", "[]"},
		{"card: 1", "card: 0", "[{ports[b].card 1 0}]", "[{192.0.2.6 port card changed}]"},
		{"card: 1", "card: 1\n    disabled: true", "[{ports[b].disabled false true}]", "[{192.0.2.6 port disabled}]"},
		{"as: 64501", "as: 64502", "[{neighbors[192.0.2.2].as 64501 64502}]", "[{192.0.2.2 as changed}]"},
		{"own-secret", "new-secret", "[{neighbors[192.0.2.6].password <redacted> <redacted>}]", "[{192.0.2.6 password changed}]"},
		{"30s", "9s", "[{peer_groups[transit].hold_time 30s 9s} {neighbors[192.0.2.2].hold_time 30s 9s}]", "[{192.0.2.2 hold_time changed}]"},
	} {
		diff := Compare(mustParse(t, baseText), mustParse(t, editBase(t, test.old, test.replacement)))
		if fmt.Sprint(diff.Changes) != test.changes || fmt.Sprint(diff.Resets) != test.resets {
			t.Errorf("with %q: diff = %v, expected %s and %s", test.replacement, diff, test.changes, test.resets)
		}
	}
}

// hasEqualSettings ignores which settings the texts of the two complete configs have left to the defaults.
func hasEqualSettings(a, b *Router) bool {
	copied := *a
	copied.written = b.written
	return reflect.DeepEqual(&copied, b)
}

func TestCompareHidesThePasswordOfARemovedNeighbor(t *testing.T) {
	diff := fmt.Sprint(Compare(mustParse(t, baseText), mustParse(t, editBase(t, "  - {address: 192.0.2.6", "#"))))
	if strings.Contains(diff, "secret") || !strings.Contains(diff, "{192.0.2.6 neighbor removed}") {
		t.Errorf("diff = %s", diff)
	}
}

func TestCheckCommitRefusesIdentityAndChassisChanges(t *testing.T) {
	after := mustParse(t, editBase(t, "as: 64500\nrouter_id: 192.0.2.1", "as: 1\nrouter_id: 192.0.2.9\nchassis: {card_count: 2}"))
	err := CheckCommit(mustParse(t, baseText), after)
	for _, field := range []string{"as", "router_id", "chassis.card_count"} {
		if !strings.Contains(fmt.Sprint(err), field+": a commit cannot change it") {
			t.Errorf("error = %v, expected it to name %s", err, field)
		}
	}
}

func TestRedactedTextCanBeCommitted(t *testing.T) {
	for _, text := range []string{
		baseText + "# password: old-secret\n",
		editBase(t, "password: own", "Password: own"),
		strings.NewReplacer("group-secret", "&key shared-secret", "own-secret", "*key").Replace(baseText),
	} {
		current := mustParse(t, text)
		redacted, err := Redact([]byte(text))
		if err != nil || strings.Contains(string(redacted), "secret") || !strings.Contains(string(redacted), "# RFC 1918") {
			t.Fatalf("Redact = %s, %v", redacted, err)
		}
		restored, err := RestoreSecrets("f", redacted, current)
		if err != nil {
			t.Fatal(err)
		}
		if diff := Compare(current, mustParse(t, string(restored))); len(diff.Changes) > 0 {
			t.Errorf("changes after restoring: %v", diff.Changes)
		}
		if _, err := RestoreSecrets("f", redacted, new(Router)); err == nil {
			t.Error("RestoreSecrets accepted a placeholder without a committed password")
		}
	}
}

func TestPrefixRangeText(t *testing.T) {
	for text, expected := range map[string]string{
		"10.0.0.0/8":               "10.0.0.0/8",
		"10.0.0.0/8 ge 16":         "10.0.0.0/8 ge 16 le 32",
		"2001:DB8::/32  LE 48":     "2001:db8::/32 le 48",
		"10.0.0.0/8 le 24 ge 24":   "10.0.0.0/8 ge 24 le 24",
		"10.0.0.0/8 ge 24 le 16":   "error",
		"10.0.0.0/8 le 24 le 25":   "error",
		"10.0.0.0/8 ge 4":          "error",
		"10.0.0.0/8 172.16.0.0/12": "error",
		"10.0.0.1/8":               "error",
	} {
		var parsed PrefixRange
		actual := "error"
		if parsed.UnmarshalText([]byte(text)) == nil {
			actual = parsed.String()
		}
		if actual != expected {
			t.Errorf("%q gives %q, expected %q", text, actual, expected)
		}
	}
}
