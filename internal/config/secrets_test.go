package config

import "testing"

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
