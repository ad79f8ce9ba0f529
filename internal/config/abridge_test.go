package config

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const listConfigStart = "as: 64500\nrouter_id: 192.0.2.1\npeer_groups: {group: {password: secret}}\n"

// generateListConfig returns lists in several styles, which together exceed minAbridgedSize.
func generateListConfig(random *rand.Rand) []byte {
	text := []byte(listConfigStart + "prefix_lists:\n")
	for listIndex := 0; len(text) < 2*minAbridgedSize; listIndex++ {
		var items []string
		for index := range 1 + random.IntN(200) {
			format := []string{"10.%d.%d.0/24", `"10.%d.%d.0/24 le 26"`, "'2001:db8:%x:%x::/64 GE 65'",
				"2001:db8:%x:%x::/64"}[random.IntN(4)]
			items = append(items, fmt.Sprintf(format, listIndex, index))
		}
		style := [][3]string{
			{"\n    - ", "\n    - ", "\n"}, {"\r\n  -  ", " \r\n  -  ", " # the last\r\n"}, {" [", ", ", "]\n"},
			{" [\n    ", ",\n    ", ",\n  ]\n"},
		}[random.IntN(4)]
		text = fmt.Appendf(text, "  list%d:%s%s%s", listIndex, style[0], strings.Join(items, style[1]), style[2])
	}
	return text
}

func TestAbridgedTextParsesLikeTheWholeText(t *testing.T) {
	insertions := []string{"", "\n", " ", ",", "#", " # ", "- ", "[", "]", `"`, "'", "|\n", "\n      le 30\n", "&a ", "! ",
		"\n    - ::/0\n", ": "}
	random, abridgedCount, validCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	const textCount = 300
	for range textCount {
		text := generateListConfig(random)
		position := random.IntN(len(text))
		if random.IntN(2) == 0 { // Most changes within an item are errors.
			position += max(bytes.IndexAny(text[position:], "\n,"), 0)
		}
		text = slices.Insert(text, position, []byte(insertions[random.IntN(len(insertions))])...)
		expected, expectedError := (&abridgedText{text: text}).parse("test")
		actual, err := ParseCommitted("test", text)
		if fmt.Sprint(err) != fmt.Sprint(expectedError) || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the result differs with error %v, expected %v, near %q", err, expectedError, text[max(position-60, 0):][:100])
		}
		if err != nil || actual.CheckNew() != nil {
			continue
		}
		validCount++
		if abridgeText(text) != nil {
			abridgedCount++
		}
		checkRedactedLists(t, text, expected)
	}
	if validCount < textCount/10 || abridgedCount < validCount*9/10 {
		t.Errorf("%d of %d texts are valid and %d abridged, expected nearly all valid ones to be abridged", validCount, textCount,
			abridgedCount)
	}
}

func checkRedactedLists(t *testing.T, text []byte, expected *Router) {
	redacted, err := Redact(text)
	if err != nil || bytes.Contains(redacted, []byte("secret")) {
		t.Fatalf("Redact fails with %v, or keeps the password", err)
	}
	restored, err := RestoreSecrets("test", redacted, expected)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := (&abridgedText{text: restored}).parse("test"); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the restored config differs, with error %v:\n%s", err, restored)
	}
}

func writeListFiles(t *testing.T, files map[string]string) (configPath string) {
	directory := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(directory, "router.yaml")
}

func TestListFilesAreInlined(t *testing.T) {
	router, text, err := Load(writeListFiles(t, map[string]string{
		"router.yaml": listConfigStart +
			"prefix_lists: {customer: {FILE: [4.json, 6.json, empty.json]}}\nas_lists:\n  cone: {file: as.json}\n",
		"4.json": "\ufeff{ \"NN\": [\r\n" + `{ "prefix": "192.0.2.0\/24", "exact": true },
			{ "prefix": "10.0.0.0\/8", "exact": false, "greater-equal": 16, "less-equal": 24 } ] }`,
		"6.json":     `{ "NN": [ { "prefix": "::\/0", "exact": false, "less-equal": 48 } ] }`,
		"empty.json": `{ "NN": [ ] }`,
		"as.json":    `{"NN": [ 64501, 4200000000 ]}`,
	}))
	if err != nil {
		t.Fatal(err)
	}
	const expected = "[192.0.2.0/24 10.0.0.0/8 ge 16 le 24 ::/0 le 48] [64501 4200000000]"
	if actual := fmt.Sprint(router.PrefixLists["customer"], router.ASLists["cone"]); actual != expected ||
		bytes.Contains(text, []byte(".json")) {
		t.Errorf("the lists are %s, expected %s, in the text\n%s", actual, expected, text)
	}
}

func TestListFileErrorsNameTheirCause(t *testing.T) {
	const valid = `{"NN": [{"prefix": "10.0.0.0/8", "exact": true}, {"prefix": "11.0.0.0/8", "exact": true}]}`
	for content, expected := range map[string]string{
		"":                                    "list.json: not the output of bgpq4 -j",
		"{ \"NN\": [\n{ \"prefix\": \"10.0.":  "list.json: not the output of bgpq4 -j: line 2",
		valid + valid:                         "not the output of bgpq4 -j: line 1",
		"ip prefix-list NN permit 10.0.0.0/8": "not the output of bgpq4 -j: line 1",
		`{"NN": [64501]}`:                     "not the output of bgpq4 -j",
		`{"NN": []}`:                          "have no entry",
		`{"a": [], "b": []}`:                  "has 2 lists",
		`{"NN": [{"prefix": "10.0.0.1/8", "exact": true}]}`:    `entry 1, "10.0.0.1/8"`,
		`{"NN": [{"prefix": "10.0.0.0/8", "less-equal": 33}]}`: `entry 1, "10.0.0.0/8"`,
		valid: `router.yaml:9: policies.p[0].match.prefix_list: prefix list "other" is not defined`,
	} {
		text := listConfigStart + "prefix_lists:\n  list: {file: list.json}\n\npolicies:\n  p:\n    - match: {prefix_list: other}\n"
		_, _, err := Load(writeListFiles(t, map[string]string{"router.yaml": text, "list.json": content}))
		if message := fmt.Sprint(err); !strings.Contains(message, expected) || content != valid &&
			!strings.Contains(message, "router.yaml:5: ") {
			t.Errorf("%q gives the error %v, expected %q", content, err, expected)
		}
	}
	if _, err := Parse("candidate", []byte(listConfigStart+"prefix_lists: {list: {file: /etc/hosts}}")); err == nil {
		t.Error("a text that names a file is accepted")
	}
}
