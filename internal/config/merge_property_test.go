package config

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"nsfr/internal/platform/yamlfile"
)

// sampleTexts has at least one value of each type that a merge replaces as a whole, in each of its notations.
var sampleTexts = []string{
	`"7"`, `"9"`, `"true"`, `"false"`, `"7s"`, `"9s"`, `"192.0.2.1"`, `"2001:db8::1"`, `"192.0.2.1:7"`, `"192.0.2.1:9"`,
	`"192.0.2.0/24"`, `"198.51.100.0/24"`, `"ipv4"`, `"provider"`, `"customer"`, `"read"`, `"admin"`, `"strict"`, `"post-policy"`,
	`"` + HashToken("a").String() + `"`, `"` + HashToken("b").String() + `"`,
	`["7", "9"]`, `["ipv4", "ipv6"]`, `["192.0.2.1", "192.0.2.2"]`, `["192.0.2.1:7"]`, `["192.0.2.0/24"]`, `["pre-policy"]`,
	`[{"action": "accept"}]`, `[{"action": "reject", "match": {"prefix_length": "24-32"}}]`, `[{"from": "a", "to": "b"}]`,
}

// textGenerator writes random values of the config's types, which need not satisfy validation.
type textGenerator struct {
	t             *testing.T
	random        *rand.Rand
	samplesByType map[reflect.Type][]string
	// removedPaths is nil for a text without removals.
	removedPaths map[string]bool
}

func (g *textGenerator) listSamples(valueType reflect.Type) []string {
	if _, isKnown := g.samplesByType[valueType]; !isKnown {
		g.samplesByType[valueType] = nil
		for _, text := range sampleTexts {
			value := reflect.New(valueType)
			if _, err := yamlfile.Decode("sample", []byte(text), value.Interface()); err == nil && !value.Elem().IsZero() {
				g.samplesByType[valueType] = append(g.samplesByType[valueType], text)
			}
		}
	}
	return g.samplesByType[valueType]
}

func isMergedByParts(valueType reflect.Type) bool {
	if valueType.Kind() == reflect.Slice {
		return mergeKeys[valueType.Elem()] != ""
	}
	return !yamlfile.IsScalarType(valueType)
}

// generateValue returns a text, and the same without its removals, which is "" if it has nothing else.
func (g *textGenerator) generateValue(field string, valueType reflect.Type) (text, additions string) {
	// A mapping has samples if it has a shorthand.
	if samples := g.listSamples(valueType); !isMergedByParts(valueType) ||
		valueType.Kind() == reflect.Struct && len(samples) > 0 && g.random.IntN(2) == 0 {
		if len(samples) == 0 {
			g.t.Fatalf("sampleTexts has no value for %s, of type %s", field, valueType)
		}
		text = samples[g.random.IntN(len(samples))]
		return text, text
	}
	switch valueType.Kind() {
	case reflect.Pointer:
		return g.generateValue(field, valueType.Elem())
	case reflect.Slice:
		return g.generateItems(field, valueType.Elem())
	}
	texts, added := g.generateEntries(field, valueType, "")
	if len(texts) > 0 && len(added) == 0 {
		return "{" + strings.Join(texts, ", ") + "}", ""
	}
	return "{" + strings.Join(texts, ", ") + "}", "{" + strings.Join(added, ", ") + "}"
}

func (g *textGenerator) generateEntries(field string, valueType reflect.Type, keyName string) (texts, added []string) {
	addEntry := func(name string, entryType reflect.Type) {
		switch choice := g.random.IntN(8); {
		case name == keyName || choice >= 4:
		case choice == 0 && g.removedPaths != nil:
			g.removedPaths[field+name+"|"], texts = true, append(texts, name+": null")
		default:
			text, additions := g.generateValue(field+name+"|", entryType)
			if texts = append(texts, name+": "+text); additions != "" {
				added = append(added, name+": "+additions)
			}
		}
	}
	if valueType.Kind() == reflect.Map {
		addEntry("first", valueType.Elem())
		addEntry("First", valueType.Elem())
		return texts, added
	}
	for tag, value := range yamlfile.IterateFields(reflect.New(valueType).Elem()) {
		addEntry(tag.Name, value.Type())
	}
	return texts, added
}

func findKeyField(item reflect.Value) reflect.Value {
	for tag, value := range yamlfile.IterateFields(item) {
		if tag.Name == mergeKeys[item.Type()] {
			return value
		}
	}
	return reflect.Value{}
}

func (g *textGenerator) generateItems(field string, itemType reflect.Type) (text, additions string) {
	keyName := mergeKeys[itemType]
	var items, addedItems []string
	for _, key := range g.listSamples(findKeyField(reflect.New(itemType).Elem()).Type())[g.random.IntN(2):2] {
		itemField, start := field+strings.Trim(key, `"`)+"|", []string{keyName + ": " + key}
		if g.removedPaths != nil && g.random.IntN(4) == 0 {
			g.removedPaths[itemField], items = true, append(items, "{"+start[0]+", delete: true}")
			continue
		}
		texts, added := g.generateEntries(itemField, itemType, keyName)
		items = append(items, "{"+strings.Join(append(start, texts...), ", ")+"}")
		addedItems = append(addedItems, "{"+strings.Join(append(start, added...), ", ")+"}")
	}
	return "[" + strings.Join(items, ", ") + "]", "[" + strings.Join(addedItems, ", ") + "]"
}

// collectSettings records each field that is set, and the presence of each optional value, map entry and item.
func collectSettings(settings map[string]string, field string, value reflect.Value) {
	switch {
	case value.IsZero():
	case !isMergedByParts(value.Type()):
		encoded, _ := json.Marshal(value.Interface())
		settings[field] = string(encoded)
	case value.Kind() == reflect.Pointer:
		settings[field] = "present"
		collectSettings(settings, field, value.Elem())
	case value.Kind() == reflect.Struct:
		for tag, child := range yamlfile.IterateFields(value) {
			collectSettings(settings, field+tag.Name+"|", child)
		}
	default:
		for key, child := range value.Seq2() {
			if value.Kind() == reflect.Slice {
				key = findKeyField(child)
			}
			childField := fmt.Sprint(field, key, "|")
			settings[childField] = "present"
			collectSettings(settings, childField, child)
		}
	}
}

func decodeSettings(t *testing.T, text string) map[string]string {
	var router Router
	if _, err := yamlfile.Decode("config", []byte(text), &router); err != nil {
		t.Fatalf("%v in\n%s", err, text)
	}
	settings := map[string]string{}
	collectSettings(settings, "", reflect.ValueOf(router))
	return settings
}

func TestMergeOfRandomTextsChangesExactlyWhatTheyName(t *testing.T) {
	g := textGenerator{t: t, samplesByType: map[reflect.Type][]string{}}
	for seed := range uint64(600) {
		g.random, g.removedPaths = rand.New(rand.NewPCG(seed, 0)), nil
		base, _ := g.generateValue("", reflect.TypeFor[Router]())
		g.removedPaths = map[string]bool{}
		change, additions := g.generateValue("", reflect.TypeFor[Router]())
		expected := decodeSettings(t, base)
		for removed := range g.removedPaths {
			maps.DeleteFunc(expected, func(field, _ string) bool { return strings.HasPrefix(field, removed) })
		}
		if additions != "" {
			maps.Copy(expected, decodeSettings(t, additions))
		}
		actual := decodeSettings(t, string(mergeTexts(t, base, change).Text))
		for _, settings := range []map[string]string{expected, actual} {
			for field := range settings {
				if actual[field] != expected[field] {
					t.Fatalf("seed %d: %s is %q, expected %q\nbase: %s\nchange: %s",
						seed, field, actual[field], expected[field], base, change)
				}
			}
		}
	}
}
