package policy

import (
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
)

// mustCompilePattern also sets the expression of a pattern with a DFA, as a reference.
func mustCompilePattern(t testing.TB, expression string) *pathPattern {
	pattern, err := compilePathPattern(new(pathpattern.Compiler), expression, nil)
	if err != nil {
		t.Fatal(err)
	}
	pattern.expression = regexp.MustCompile(strings.ReplaceAll(expression, "_", `(?:^|[ ,{}]|$)`))
	return pattern
}

func buildPath(sequence, set []uint32) []byte {
	path := bgp.AppendASSequence(nil, sequence...)
	if len(set) == 0 {
		return path
	}
	return append(append(path, byte(bgp.SegmentSet)), bgp.AppendASSequence(nil, set...)[1:]...)
}

func TestPatternSyntax(t *testing.T) {
	path := buildPath([]uint32{64501, 174, 4200000001}, []uint32{7, 1000})
	for expression, expected := range map[string]bool{
		"^64501_": true, "_174_": true, "_17_": false, "17": true, "^174_": false, "^$": false,
		"_174_4200000001_": true, "_7_": true, `\{7,1000\}$`: true, "_1000$": false, "_42[0-9]{8}_": true,
		"1.{21}$": false, "1.{22}$": true, // These are too large for a DFA.
	} {
		if actual := mustCompilePattern(t, expression).matches(path); actual != expected {
			t.Errorf("pattern %q: got %t, expected %t", expression, actual, expected)
		}
	}
}

func TestDFAAgreesWithRegexp(t *testing.T) {
	fragments := rapid.SampledFrom([]string{
		"_", "^", "$", "1", "0", "12", "00", " ", ".", ".*", "[0-9]+", "(1|20)", "(_1)*", `\b`, `\B`, `\{`, "[^1]", "2?", "|",
	})
	numbers := rapid.SliceOfN(rapid.SampledFrom([]uint32{1, 2, 12, 20, 100, 1000, 1001, 12012, 1000000, 4200000012}), 0, 3)
	rapid.Check(t, func(property *rapid.T) {
		pattern := mustCompilePattern(t, strings.Join(rapid.SliceOfN(fragments, 1, 6).Draw(property, "pattern"), ""))
		for range 30 {
			path := buildPath(numbers.Draw(property, "sequence"), numbers.Draw(property, "set"))
			if text := bgp.AppendASPathText(nil, path); pattern.matches(path) != pattern.expression.Match(text) {
				property.Fatalf("path %q: the DFA reports %t", text, pattern.matches(path))
			}
		}
	})
}

func TestNumberFilterAgreesWithRegexp(t *testing.T) {
	numbers := []uint32{1, 17, 174, 1740, 3356, 64496, 64499, 64500, 174 + filterBitCount, 4294967295}
	for _, expression := range []string{"_174_", "^174_", "_174$", "^174$", "_174_3356_", "_(17|6449[6-9]|4294967295)_", "^$"} {
		pattern := mustCompilePattern(t, expression)
		if pattern.filter == nil {
			t.Errorf("pattern %q has no filter", expression)
		}
		for index := range 3000 {
			path := buildPath([]uint32{numbers[index%10], numbers[index/10%10], numbers[index/100%10]}[index/1000:], nil)
			if text := bgp.AppendASPathText(nil, path); pattern.matches(path) != pattern.expression.Match(text) {
				t.Fatalf("pattern %q reports %t for path %q", expression, pattern.matches(path), text)
			}
		}
	}
}

func buildAlternation(count int) string {
	random, numbers := rand.New(rand.NewPCG(1, 1)), make([]string, count)
	for index := range numbers {
		numbers[index] = strconv.Itoa(1 + random.IntN(65000))
	}
	return "_(" + strings.Join(numbers, "|") + ")_"
}

func TestLargeAlternationFitsDFA(t *testing.T) {
	if mustCompilePattern(t, buildAlternation(1000)).states == nil {
		t.Error("an alternation of 1000 AS numbers has no DFA")
	}
}

func BenchmarkPattern(b *testing.B) {
	random, paths := rand.New(rand.NewPCG(2, 2)), make([][]byte, 1<<14)
	for index := range paths {
		numbers := make([]uint32, 3+random.IntN(4))
		for position := range numbers {
			numbers[position] = 1 + random.Uint32N(65000)
		}
		paths[index] = buildPath(numbers, nil)
	}
	for _, count := range []int{1, 20, 1000} {
		compiled := mustCompilePattern(b, buildAlternation(count))
		for name, pattern := range map[string]*pathPattern{"dfa": compiled, "regexp": {expression: compiled.expression}} {
			b.Run(name+"/"+strconv.Itoa(count), func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					pattern.matches(paths[index%len(paths)])
				}
			})
		}
	}
}

func TestBatchAgreesWithEachPattern(t *testing.T) {
	random, evaluator := rand.New(rand.NewPCG(3, 3)), new(Evaluator)
	for range 50 {
		terms, candidates := make([]term, patternBatchSize), make([]uint32, patternBatchSize)
		for index := range terms {
			terms[index].pattern, candidates[index] = mustCompilePattern(t, generateTerm(random, index).Match.ASPath), uint32(index)
		}
		for range 100 {
			path := generateIndexedAttributes(random).ASPath
			if !isOneSequence(path) {
				continue
			}
			mismatches := evaluator.findMismatches(terms, candidates, path)
			for index := range terms {
				pattern := terms[index].pattern
				if isMatch := mismatches>>index&1 == 0; isMatch != pattern.matches(path) {
					t.Fatalf("pattern %q reports %t for path %q in a batch", pattern.expression, isMatch, bgp.AppendASPathText(nil, path))
				}
			}
		}
	}
}

// BenchmarkCostliestPolicy reports the time of 256 patterns that no filter excludes.
func BenchmarkCostliestPolicy(b *testing.B) {
	terms, candidates, evaluator := make([]term, 256), make([]uint32, 256), new(Evaluator)
	for index := range terms {
		terms[index].pattern, candidates[index] = mustCompilePattern(b, "_174_.*"+strconv.Itoa(900_001+index)), uint32(index)
	}
	paths := make([][]byte, 1<<14)
	for index := range paths {
		paths[index] = buildPath([]uint32{64600, 174, 3356, 1299, 300_000 + uint32(index)}, nil)
	}
	b.Run("single", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			for position := range terms {
				terms[position].pattern.matches(paths[index%len(paths)])
			}
		}
	})
	b.Run("batch", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			for position := 0; position < len(terms); position += patternBatchSize {
				evaluator.findMismatches(terms, candidates[position:], paths[index%len(paths)])
			}
		}
	})
}
