// Package suite lists the black-box tests and those of test/backbone, and builds the jobs that run them.
package suite

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"nsfr/test/jobs"
)

// The paths are relative to the project's root, which is the working directory.
const (
	rootDirectory        = "test/blackbox"
	backboneDirectory    = "test/backbone"
	expectedFailuresPath = rootDirectory + "/expected_failures.txt"
	longTestsPath        = rootDirectory + "/long_tests.txt"
)

// Kind decides which stage runs a test.
type Kind int

const (
	// Regression is a test of a bug.
	Regression Kind = iota
	// Control omits the trigger of such a test.
	Control
	// Long is a load or random fault test.
	Long
)

// Some bugs show only if work outlasts a timeout, so the tests of these files get the 3 CPUs on which they first failed.
var threeCPUFilePattern = regexp.MustCompile(`/(commits|operator|protocol)_[^/]*$`)

// The tests of a file with one of these names bound the delay of probes, starve a CPU or saturate
// their CPUs with an unindexed policy or with input that races a timer, so they share no CPUs.
var exclusiveSourcePattern = regexp.MustCompile(
	`\.maxGap|starveMember|startBusyLoop|"taskset"|newUnindexedRouter|startCostlyPolicyRouter|checkClearedReplays`)

var testFunctionPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(\w+ \*testing\.T\)`)

// Test is one test function.
type Test struct {
	Kind             Kind
	directory, name  string
	cpuCount         int
	isExclusive      bool
	isExpectedToFail bool
}

func (test Test) String() string { return filepath.Base(test.directory) + "/" + test.name }

// ListTests returns the tests for which isSelected reports true.
func ListTests(isSelected func(Test) bool) ([]Test, error) {
	paths, err := filepath.Glob(rootDirectory + "/*/*_test.go")
	if err != nil {
		return nil, err
	}
	backbonePaths, err := filepath.Glob(backboneDirectory + "/*_test.go")
	if err != nil {
		return nil, err
	}
	var tests []Test
	for _, path := range slices.Concat(paths, backbonePaths) {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, match := range testFunctionPattern.FindAllStringSubmatch(string(source), -1) {
			test := Test{directory: filepath.Dir(path), name: match[1], cpuCount: jobs.GroupSize}
			test.isExclusive = exclusiveSourcePattern.Match(source)
			if threeCPUFilePattern.MatchString(path) {
				test.cpuCount = 3
			}
			if strings.HasSuffix(test.name, "Control") {
				test.Kind = Control
			}
			tests = append(tests, test)
		}
	}
	for path, markTest := range map[string]func(*Test){
		expectedFailuresPath: func(test *Test) { test.isExpectedToFail = true },
		longTestsPath:        func(test *Test) { test.Kind = Long },
	} {
		if err := markListedTests(tests, path, markTest); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(tests, func(test Test) bool { return !isSelected(test) }), nil
}

// markListedTests calls markTest for the test that each line of the file at path names. A # starts a comment.
func markListedTests(tests []Test, path string, markTest func(*Test)) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for lineIndex, line := range strings.Split(string(text), "\n") {
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		index := slices.IndexFunc(tests, func(test Test) bool { return test.String() == name })
		if index < 0 {
			return fmt.Errorf("%s:%d: there is no test %q", path, lineIndex+1, name)
		}
		markTest(&tests[index])
	}
	return nil
}
