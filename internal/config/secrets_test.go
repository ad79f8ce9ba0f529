package config

import (
	"fmt"
	"strings"
	"testing"
)

const passwordPrefix = "as: 1\nrouter_id: 192.0.2.1\npeer_groups:\n  a:\n    password: "

func TestEverySpellingOfRedactedKeepsThePassword(t *testing.T) {
	current := mustParse(t, passwordPrefix+"S3cret")
	for _, spelling := range []string{`"\u003credacted\u003e"`, `"\x3credacted>"`, "\"<reda\\\n      cted>\"", `'<redacted>'`, ">-\n      <redacted>"} {
		restored, err := RestoreSecrets("f", []byte(passwordPrefix+spelling), current)
		if err != nil || mustParse(t, string(restored)).PeerGroups["a"].Password != "S3cret" {
			t.Errorf("RestoreSecrets of %s = %s, %v", spelling, restored, err)
		}
		if _, err := RestoreSecrets("f", []byte(passwordPrefix+spelling), new(Router)); err == nil {
			t.Errorf("RestoreSecrets accepted %s without a committed password", spelling)
		}
	}
	text := passwordPrefix + `   "\x41bc"`
	if restored, err := RestoreSecrets("f", []byte(text), current); err != nil || string(restored) != text {
		t.Errorf("RestoreSecrets = %q, %v, expected the unchanged text", restored, err)
	}
}

// A comment is inserted at the end of each line of a text in turn.
func TestRedactionOfEveryCommentPosition(t *testing.T) {
	const text = `as: 1
router_id: 192.0.2.1
peer_groups:
  a: &a
    %s: S3cret
    families:
      [ ipv4,
        ipv6 ]
  f: &f
    as: 4
  g: *f
  b: *a
  c: {
    as: 2,
    families: [
      ipv4
      ]
    }
  d:
    families: &d
      - ipv4
  e:
    families:
      *d
`
	for _, key := range []string{"password", "description"} {
		original := strings.Replace(fmt.Sprintf(text, key), "description: S3cret", "as: 3", 1)
		current := mustParse(t, original)
		for index, character := range original {
			commented := original[:index] + " # password: S3cret" + original[index:]
			if character != '\n' {
				continue
			}
			redacted, err := Redact([]byte(commented))
			if err != nil || strings.Contains(string(redacted), "S3cret") {
				t.Errorf("Redact = %s, %v", redacted, err)
			}
			restored, err := RestoreSecrets("f", redacted, current)
			if err != nil {
				t.Errorf("RestoreSecrets of %s: %v", redacted, err)
			} else if changes := Compare(current, mustParse(t, string(restored))).Changes; len(changes) > 0 {
				t.Errorf("changes after restoring %s: %v", redacted, changes)
			}
		}
	}
}

func TestErrorsHideAPasswordThatIsJoinedToOtherText(t *testing.T) {
	for _, text := range []string{
		"peer_groups: {a: {as: 64501 password:S3cret}}", "peer_groups: {a: {hold_time: 30s Password S3cret}}",
		"peer_groups: {a: {families: ipv4 password=S3cret}}", "peer_groups: {a: {password S3cret: x}}", "peer_groups: {password:S3cret: 1}",
		"peer_groups: {a: {import: reject password:S3cret}}", "peer_groups:\n  a:\n    as: 64501\n      password:S3cret",
		"policies: {p: [{match: {communities: [1 password:S3cret]}}]}", "policies: {p: [{match: {as_path: ( password:S3cret}}]}",
	} {
		if _, err := Parse("f", []byte("as: 1\nrouter_id: 192.0.2.1\n"+text)); err == nil || strings.Contains(strings.ToLower(err.Error()), "s3cret") {
			t.Errorf("with %q: error = %v", text, err)
		}
	}
}

func TestRedactedPasswordOfANeighborWithAZone(t *testing.T) {
	const text = `{as: 1, router_id: 192.0.2.1, ports: [{name: a, ipv6: {address: "fe80::1%lo", peer: "fe80::2"}}],
  neighbors: [{address: "fe80::2%lo", as: 2, password: S3cret}]}`
	restored, err := RestoreSecrets("f", []byte(strings.Replace(text, "S3cret", Redacted, 1)), mustParse(t, text))
	if err != nil || !strings.Contains(string(restored), "S3cret") {
		t.Errorf("RestoreSecrets = %s, %v", restored, err)
	}
}

func TestConfigWhoseRedactedTextExceedsTheLimitIsRefused(t *testing.T) {
	for size, isAccepted := range map[int]bool{46 << 20: true, 47 << 20: false} {
		text := "&" + strings.Repeat("x", size-len("& {password: a}")) + " {password: a}"
		if err := CheckRedactedSize("f", []byte(text)); (err == nil) != isAccepted {
			t.Errorf("a text of %d bytes: error %v, expected acceptance: %v", size, err, isAccepted)
		}
	}
}
