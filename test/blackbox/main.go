// Command blackbox runs the tests of the packages below it against the release binary.
// Each test gets network, mount and PID namespaces of its own, which needs root.
//
//	go run ./test/blackbox [-controls | -long] [-record] [PATTERN]
//
// PATTERN is a regular expression for names such as router/TestUsedCardDisk. See docs/blackbox.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"

	"nsfr/test/blackbox/suite"
	"nsfr/test/jobs"
)

func main() {
	selectsControls := flag.Bool("controls", false, "run the controls, which omit the trigger of a test")
	selectsLong := flag.Bool("long", false, "run the tests of long_tests.txt")
	recordsCosts := flag.Bool("record", false, "record each test's duration and CPU time")
	flag.Parse()
	selectedKind := suite.Regression
	switch {
	case *selectsLong:
		selectedKind = suite.Long
	case *selectsControls:
		selectedKind = suite.Control
	}
	if err := runSelectedTests(selectedKind, flag.Arg(0), *recordsCosts); err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(1)
	}
}

func runSelectedTests(selectedKind suite.Kind, pattern string, recordsCosts bool) error {
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	tests, err := suite.ListTests(func(test suite.Test) bool { return test.Kind == selectedKind && expression.MatchString(test.String()) })
	if err != nil {
		return err
	}
	if len(tests) == 0 {
		return fmt.Errorf("no test matches the pattern %q", pattern)
	}
	outputDirectory, err := os.MkdirTemp("", "blackbox-")
	if err != nil {
		return err
	}
	testJobs, err := suite.BuildJobs(tests, outputDirectory)
	if err != nil {
		return err
	}
	runner := jobs.Runner{LogDirectory: outputDirectory, RecordsCosts: recordsCosts}
	if err := runner.Run(testJobs); err != nil {
		return err
	}
	return runner.Summarize()
}
