package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The paths are relative to the project's root, which is the working directory.
const (
	rootDirectory        = "test/blackbox"
	expectedFailuresPath = rootDirectory + "/expected_failures.txt"
	longTestsPath        = rootDirectory + "/long_tests.txt"
	slowTestsPath        = rootDirectory + "/slow_tests.txt"
)

type testKind int

const (
	kindRegression testKind = iota
	kindControl
	kindLong
)

const maxCPUsPerTest = 4

// Some bugs show only if work outlasts a timeout, so the tests of these files get the 3 CPUs on which they first failed.
var threeCPUFilePattern = regexp.MustCompile(`/(commits|operator|protocol)_[^/]*$`)

var testFunctionPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(\w+ \*testing\.T\)`)

type testCase struct {
	packageName, name string
	kind              testKind
	cpuCount          int
	isExpectedToFail  bool
	startOrder        int
}

func (test testCase) String() string { return test.packageName + "/" + test.name }

// listTests returns all tests, in the order in which they should start.
func listTests() ([]testCase, error) {
	paths, err := filepath.Glob(rootDirectory + "/*/*_test.go")
	if err != nil {
		return nil, err
	}
	var tests []testCase
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, match := range testFunctionPattern.FindAllStringSubmatch(string(source), -1) {
			test := testCase{packageName: filepath.Base(filepath.Dir(path)), name: match[1], cpuCount: maxCPUsPerTest}
			if threeCPUFilePattern.MatchString(path) {
				test.cpuCount = 3
			}
			if strings.HasSuffix(test.name, "Control") {
				test.kind = kindControl
			}
			tests = append(tests, test)
		}
	}
	for path, markTest := range map[string]func(*testCase){
		expectedFailuresPath: func(test *testCase) { test.isExpectedToFail = true },
		longTestsPath:        func(test *testCase) { test.kind = kindLong },
		slowTestsPath:        func(test *testCase) { test.startOrder = -1 },
	} {
		if err := markListedTests(tests, path, markTest); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(tests, func(a, b testCase) int { return cmp.Compare(a.startOrder, b.startOrder) })
	return tests, nil
}

// markListedTests calls markTest for the test that each line of the file at path names. A # starts a comment.
func markListedTests(tests []testCase, path string, markTest func(*testCase)) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for lineIndex, line := range strings.Split(string(text), "\n") {
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		index := slices.IndexFunc(tests, func(test testCase) bool { return test.String() == name })
		if index < 0 {
			return fmt.Errorf("%s:%d: there is no test %q", path, lineIndex+1, name)
		}
		markTest(&tests[index])
	}
	return nil
}
