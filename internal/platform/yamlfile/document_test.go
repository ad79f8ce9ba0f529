package yamlfile

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

type Timers struct {
	HoldTime *time.Duration `yaml:"hold_time,omitempty"`
}

type sample struct {
	Name     string              `yaml:"name,omitempty"`
	Count    uint8               `yaml:"count,omitempty"`
	Share    float64             `yaml:"share,omitempty"`
	Enabled  bool                `yaml:"enabled,omitempty"`
	Address  netip.Addr          `yaml:"address,omitempty"`
	Labels   map[string][]string `yaml:"labels,omitempty,flow"`
	Children []sample            `yaml:"children,omitempty"`
	Timers   `yaml:",inline"`
}

const sampleText = "name: no\ncount: 10\nenabled: true\nchildren:\n  - address: 192.0.2.1\n    hold_time: 90s\n"

func TestLoadAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	expected := sample{Name: "no", Count: 10, Enabled: true, Children: []sample{{Address: netip.MustParseAddr("192.0.2.1"), Timers: Timers{new(90 * time.Second)}}}}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleText)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":            sampleText,
		"CRLF":             strings.ReplaceAll(sampleText, "\n", " \r\n\r\n"),
		"byte-order mark":  "\ufeff" + sampleText,
		"UTF-16":           utf16Text,
		"document markers": "---\n" + sampleText + "---\n",
		"spelling":         strings.NewReplacer("hold_time", "Hold-Time", "90s", "90 S", "true", "Yes", "10", "010").Replace(sampleText),
		"merge key":        "<<: [{name: no}, {name: other, count: 3}]\n" + strings.TrimPrefix(sampleText, "name: no\n"),
	} {
		path := filepath.Join(t.TempDir(), "sample.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var actual sample
		if _, err := Load(path, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: loaded %+v, %v", name, actual, err)
		}
	}
}

func TestDecodeErrorsNameLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# only a comment\n":               "f:1: the file is empty",
		"name: a\ncuont: 1\n":              `f:2: unknown field "cuont" (valid fields: name, count,`,
		"name: a\nName: b\n":               `f:2: key "Name" is already set on line 1`,
		"count: 256\n":                     `f:1: count: "256" is not a decimal integer from 0 to 255`,
		"share: 0,5\n":                     `f:1: share: "0,5" is not a number`,
		"count: 1\nname:\n":                "f:2: name: the value is missing",
		"name: !secret\n":                  `f:1: name: a value that starts with "!" needs quotes`,
		"children:\n  - address: 1.2.3\n":  `f:2: children[0].address: "1.2.3" is not an IP address`,
		"children:\n  address: 1.2.3.4\n":  "f:2: children: expected a list",
		"name: a\nchildren:\n\t- name: b":  "f:3: invalid YAML: found character that cannot start any token; line 3 is indented with a tab",
		"count: 1\n\nname: caf\xe9 noir\n": "f:3: invalid YAML",
		"name: a\n---\nname: b\n":          "f:2: a second YAML document",
	} {
		if _, err := Decode("f", []byte(text), new(sample)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected %s", text, err, expected)
		}
	}
}

func TestDecodeBoundsAliasExpansion(t *testing.T) {
	exponential := "children:\n  - &a0 {name: x}\n"
	for level := range 25 {
		exponential += fmt.Sprintf("  - &a%d {children: [*a%[2]d, *a%[2]d, *a%[2]d]}\n", level+1, level)
	}
	for _, text := range []string{exponential, "&self {children: [*self]}"} {
		if _, err := Decode("f", []byte(text), new(sample)); err == nil || !strings.Contains(err.Error(), "alias") {
			t.Errorf("error = %v, expected the alias limit", err)
		}
	}
}

func TestLocateFindsTheFieldOrItsAncestor(t *testing.T) {
	document, err := Decode("f", []byte(sampleText), new(sample))
	if err != nil {
		t.Fatal(err)
	}
	err = document.Locate(errors.Join(Errorf(Path{"children", 0, "hold_time"}, "too long"), Errorf(Path{"children", 0, "name"}, "missing"), errors.New("other")))
	if expected := "f:6: children[0].hold_time: too long\nf:5: children[0].name: missing\nf: other"; err.Error() != expected {
		t.Errorf("error = %q, expected %q", err, expected)
	}
}

func TestMarshalRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.StringMatching(`[ -~é]*`), rapid.SampledFrom([]string{"null", "~", "<<", "1:2", "010", "::"}))
		expected := sample{
			Name:     text.Draw(t, "name"),
			Share:    rapid.Float64().Draw(t, "share"),
			Labels:   map[string][]string{text.Draw(t, "key"): {text.Draw(t, "value")}},
			Children: []sample{{Address: netip.MustParseAddr("2001:db8::"), Timers: Timers{new(time.Duration(rapid.Int64().Draw(t, "hold_time")))}}},
		}
		marshaled, err := Marshal(expected)
		var actual sample
		if err == nil {
			_, err = Decode("f", marshaled, &actual)
		}
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, %v from:\n%s", actual, err, marshaled)
		}
	})
}
