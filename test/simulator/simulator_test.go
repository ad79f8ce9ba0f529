package main

import (
	"bytes"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"nsfr/test/simulator/schedule"
)

// TestSeeds runs a few seeds, with the race detector if the test has it, and requires that each repeats exactly.
func TestSeeds(t *testing.T) {
	const seedCount, replayCount = 8, 3
	build, _ := debug.ReadBuildInfo()
	r := runner{directory: t.TempDir(), detectsRaces: slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})}
	if err := r.build(os.Stderr); err != nil {
		t.Fatal(err)
	}
	if r.omitsOverlay {
		t.Skip("without the runtime overlay, the result of a seed varies")
	}
	err := r.runSeeds(1, seedCount, 2, func(seed uint64, result schedule.Result) bool {
		if result.Check != "" {
			t.Errorf("seed %d violates %s: %s\n%s", seed, result.Check, result.Violation, result.Trace)
		}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= replayCount; seed++ {
		first, firstErr := r.runSeed(seed, true)
		second, secondErr := r.runSeed(seed, true)
		if firstErr != nil || secondErr != nil || len(first.Trace) == 0 || !bytes.Equal(first.Trace, second.Trace) {
			t.Errorf("seed %d has traces of %d and %d bytes that differ, errors %v and %v",
				seed, len(first.Trace), len(second.Trace), firstErr, secondErr)
		}
	}
}
