// Command simulator runs the router in virtual time, under seeded faults. See docs/simulator.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"nsfr/test/simulator/schedule"
)

func main() {
	var r runner
	seeds := flag.String("seeds", "1-200", "the range of seeds, as FIRST-LAST")
	replayedSeed := flag.Uint64("replay", 0, "run only this seed, and print its trace")
	jobCount := flag.Int("jobs", runtime.NumCPU(), "the number of seeds that run at once")
	maxViolationCount := flag.Int("max-violations", 20, "stop after this number of violations")
	printsCounts := flag.Bool("counts", false, "print how often each event and situation occurred")
	flag.StringVar(&r.frequentEvent, "event", "", "make the event with this name half of all events")
	flag.BoolVar(&r.detectsRaces, "race", false, "build with the race detector")
	flag.BoolVar(&r.omitsOverlay, "no-overlay", false, "use the stock runtime, without delays, pauses or replay")
	flag.StringVar(&r.workerPath, "worker", "", "use the worker at this path, and build it there if it does not exist")
	flag.Parse()
	err := r.runWithWorker(func() error {
		if *replayedSeed != 0 {
			return r.replay(*replayedSeed)
		}
		return r.runRange(*seeds, *jobCount, *maxViolationCount, *printsCounts)
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (r *runner) runWithWorker(run func() error) (err error) {
	if flag.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	if r.directory, err = os.MkdirTemp("", "nsfr-simulator-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.directory)
	if _, err := os.Stat(r.workerPath); err != nil {
		if err := r.build(os.Stderr); err != nil {
			return err
		}
	}
	return run()
}

func (r *runner) replay(seed uint64) error {
	result, err := r.runSeed(seed, true)
	if _, writeErr := os.Stdout.Write(result.Trace); err != nil || writeErr != nil {
		return errors.Join(err, writeErr)
	}
	if result.Check != "" {
		return fmt.Errorf("seed %d violates %s", seed, result.Check)
	}
	return nil
}

func (r *runner) runRange(seeds string, jobCount, maxViolationCount int, printsCounts bool) error {
	var first, last uint64
	if _, err := fmt.Sscanf(seeds, "%d-%d", &first, &last); err != nil || first == 0 || last < first || jobCount < 1 {
		return fmt.Errorf("-seeds is %q and -jobs %d, expected FIRST-LAST with 1 <= FIRST <= LAST, and at least 1 job", seeds, jobCount)
	}
	var seedCount, violationCount int
	var virtualTime time.Duration
	counts, startTime := map[string]int{}, time.Now()
	err := r.runSeeds(first, last, jobCount, func(seed uint64, result schedule.Result) bool {
		seedCount++
		virtualTime += result.Duration
		for name, count := range result.Counts {
			counts[name] += count
		}
		if result.Check != "" {
			violationCount++
			line, _, _ := strings.Cut(result.Violation, "\n")
			fmt.Printf("seed %d at %.1f s: %s: %s\n", seed, result.Duration.Seconds(), result.Check, line)
		}
		return violationCount < maxViolationCount
	})
	if printsCounts {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Printf("%8d %s\n", counts[name], name)
		}
	}
	fmt.Printf("%d seeds, %d violations, %.1f virtual hours in %.0f s\n",
		seedCount, violationCount, virtualTime.Hours(), time.Since(startTime).Seconds())
	if err == nil && violationCount > 0 {
		return errors.New("to see a trace: go run ./test/simulator -replay SEED")
	}
	return err
}
