// Command ci builds and runs the stages of the project's CI, which needs root. .ci/run installs its tools and calls it.
//
//	go run ./test/ci [-record] [-run PATTERN] [-skip PATTERN] [STAGE...]
//
// See docs/testing.md.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/test/jobs"
)

var startTime = time.Now()

func main() {
	recordsCosts := flag.Bool("record", false, "record each job's duration and CPU time")
	var runPattern, skipPattern regexp.Regexp
	flag.TextVar(&runPattern, "run", regexp.MustCompile(""), "run only the jobs whose name matches this regular expression")
	flag.TextVar(&skipPattern, "skip", regexp.MustCompile("^$"), "run no job whose name matches this regular expression")
	flag.Parse()
	stageNames := flag.Args()
	if len(stageNames) == 0 {
		stageNames = defaultStageNames
	}
	isUnselected := func(job jobs.Job) bool { return !runPattern.MatchString(job.Name) || skipPattern.MatchString(job.Name) }
	if err := runStages(stageNames, isUnselected, *recordsCosts); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
	printHeading("all stages passed")
}

func printHeading(text string) {
	fmt.Printf("== %s, at %.0f s\n", text, time.Since(startTime).Seconds())
}

// runStages builds every stage before it starts any job, so that no compiler competes with a test.
func runStages(stageNames []string, isUnselected func(jobs.Job) bool, recordsCosts bool) error {
	for _, name := range stageNames {
		if _, exists := stages[name]; !exists {
			return fmt.Errorf("there is no stage %q, expected one of %v", name, slices.Sorted(maps.Keys(stages)))
		}
	}
	outputDirectory, err := os.MkdirTemp("", "ci-")
	if err != nil {
		return err
	}
	printHeading("building " + strings.Join(stageNames, ", "))
	var builds errgroup.Group
	plans := make([]plan, len(stageNames))
	for index, name := range stageNames {
		builds.Go(func() (err error) {
			if plans[index].outputDirectory, err = os.MkdirTemp(outputDirectory, name+"-"); err != nil {
				return err
			}
			stages[name](&plans[index])
			return plans[index].err
		})
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	var ordinaryJobs, probeJobs []jobs.Job
	for _, p := range plans {
		ordinaryJobs, probeJobs = append(ordinaryJobs, p.ordinaryJobs...), append(probeJobs, p.probeJobs...)
	}
	runner := &jobs.Runner{LogDirectory: outputDirectory, RecordsCosts: recordsCosts}
	if ordinaryJobs = slices.DeleteFunc(ordinaryJobs, isUnselected); len(ordinaryJobs) > 0 {
		printHeading(fmt.Sprintf("running %d jobs", len(ordinaryJobs)))
		if err := runner.Run(ordinaryJobs); err != nil {
			return err
		}
	}
	if probeJobs = slices.DeleteFunc(probeJobs, isUnselected); len(probeJobs) > 0 {
		printHeading(fmt.Sprintf("running %d jobs that bound the delay of probes", len(probeJobs)))
		if err := runOnQuietHost(runner, probeJobs); err != nil {
			return err
		}
	}
	printHeading("finished")
	return runner.Summarize()
}
