// Command blackbox runs the tests of the packages below it against the release binary.
// Each test gets CPUs and network, mount and PID namespaces of its own, which needs root.
//
//	go run ./test/blackbox [-controls | -long] [PATTERN]
//
// PATTERN is a regular expression for names such as router/TestUsedCardDisk. See docs/blackbox.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const failureLogBytes = 4 << 10

func main() {
	selectsControls := flag.Bool("controls", false, "run the controls, which omit the trigger of a test")
	selectsLong := flag.Bool("long", false, "run the tests of "+longTestsPath)
	flag.Parse()
	selectedKind := kindRegression
	switch {
	case *selectsLong:
		selectedKind = kindLong
	case *selectsControls:
		selectedKind = kindControl
	}
	if err := runSelectedTests(selectedKind, flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(1)
	}
}

func runSelectedTests(selectedKind testKind, pattern string) error {
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	tests, err := listTests()
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(test testCase) bool {
		return test.kind != selectedKind || !expression.MatchString(test.String())
	})
	if len(tests) == 0 {
		return fmt.Errorf("no test matches the pattern %q", pattern)
	}
	cpuSets, err := partitionCPUs()
	if err != nil {
		return err
	}
	r, err := newRunner(tests)
	if err != nil {
		return err
	}
	var failureCount atomic.Int32
	var workers sync.WaitGroup
	queue := make(chan testCase)
	for _, cpus := range cpuSets {
		workers.Go(func() {
			for test := range queue {
				if !runAndReport(r, test, cpus) {
					failureCount.Add(1)
				}
			}
		})
	}
	for _, test := range tests {
		queue <- test
	}
	close(queue)
	workers.Wait()
	if failureCount.Load() > 0 {
		return fmt.Errorf("%d of %d tests failed; the logs are in %s", failureCount.Load(), len(tests), r.outputDirectory)
	}
	return os.RemoveAll(r.outputDirectory)
}

// runAndReport prints the verdict of test. An expected failure is acceptable whether it fails or passes.
func runAndReport(r *runner, test testCase, cpus []int) (isAcceptable bool) {
	startTime := time.Now()
	output, err := r.runTest(test, cpus)
	verdict, details := "ok   ", ""
	switch {
	case errors.Is(err, errReleaseMissing):
		verdict = "skip (" + err.Error() + ")"
	case test.isExpectedToFail && err == nil:
		verdict = "xpass"
	case test.isExpectedToFail && errors.Is(err, errTestFailed):
		verdict = "xfail"
	case err != nil:
		verdict, details = "FAIL ", fmt.Sprintf("%v\n%s", err, output[max(0, len(output)-failureLogBytes):])
	}
	fmt.Printf("%s %v (%.0f s)\n%s", verdict, test, time.Since(startTime).Seconds(), details)
	return details == ""
}
