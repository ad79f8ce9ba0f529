// Command worker runs one seed of the simulator, and prints its result as JSON. The command in the parent directory
// builds it with the runtime overlay and starts it once for each seed, so that no seed depends on an earlier one.
package main

import (
	"encoding/json"
	"flag"
	"os"
	"testing"
	"testing/synctest"

	"nsfr/test/simulator/schedule"
)

func main() {
	var options schedule.Options
	flag.Uint64Var(&options.Seed, "seed", 1, "the seed")
	flag.StringVar(&options.Directory, "directory", "", "an empty directory for the router's state")
	flag.StringVar(&options.FrequentEvent, "event", "", "make the event with this name half of all events")
	printsTrace := flag.Bool("trace", false, "write the trace to standard error")
	run := func(*testing.T) {
		result := schedule.Run(options)
		if *printsTrace {
			_, _ = os.Stderr.Write(result.Trace) // The result matters more.
		}
		if json.NewEncoder(os.Stdout).Encode(result) != nil {
			os.Exit(1)
		}
		os.Exit(0) // The goroutines of the router never end.
	}
	// Virtual time is available only to a test.
	tests := []testing.InternalTest{{Name: "Seed", F: func(t *testing.T) { synctest.Test(t, run) }}}
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, tests, nil, nil)
}
