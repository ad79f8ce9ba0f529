package bench

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// newTestOptions returns a small load that shares all CPUs.
func newTestOptions(t *testing.T) Options {
	return Options{
		NeighborCount: 3, Workload: workload.Spec{IPv4Prefixes: 2000}, Policy: RealisticPolicy, ChangesPerSecond: 100,
		RouterCoreCount: 1 << 20, Timeout: time.Minute, Directory: t.TempDir(),
	}
}

func TestSplitCPUs(t *testing.T) {
	available := []int{2, 5, 7}
	for routerCoreCount, expected := range map[int]CPUs{2: {[]int{2, 5}, []int{7}}, 3: {available, available}, 8: {available, available}} {
		if actual := splitCPUs(available, routerCoreCount); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%d router cores give %v, expected %v", routerCoreCount, actual, expected)
		}
	}
}

func TestResultReportsWorstRun(t *testing.T) {
	result := &Result{Options: Options{Progress: io.Discard}}
	for _, seconds := range []float64{2, 3, 1} {
		result.addRun(Figures{{"recovery_seconds", seconds}})
	}
	var decoded struct {
		RecoverySeconds float64 `json:"recovery_seconds"`
		Runs            []map[string]float64
	}
	encoded, _ := json.Marshal(result)
	if err := json.Unmarshal(encoded, &decoded); err != nil || decoded.RecoverySeconds != 3 || len(decoded.Runs) != 3 {
		t.Errorf("JSON %s (error %v), expected 3 seconds and three runs", encoded, err)
	}
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !strings.HasSuffix(strings.Join(strings.Fields(text.String()), " "), "recovery_seconds 3.000 2.000 1.000") {
		t.Errorf("text %q (error %v) lacks the maximum, median and minimum", text.String(), err)
	}
}

func TestPerNeighborPoliciesDiffer(t *testing.T) {
	options := newTestOptions(t)
	options.Policy, options.PartialFeedCount = PerNeighborPolicy, 1
	file, err := options.buildTopology()
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Expand(file, topology.Placement{LoopbackNetwork: standaloneNetwork})
	if err != nil {
		t.Fatal(err)
	}
	router := network.Routers[0].Config
	if reflect.DeepEqual(router.JoinPolicies(router.Neighbors[0].Export), router.JoinPolicies(router.Neighbors[1].Export)) {
		t.Error("neighbors 0 and 1 have equal export policies")
	}
	if full, partial := network.Neighbors[1].Feed, network.Neighbors[2].Feed; full.Fraction != 0 || partial.Fraction != partialFeedFraction {
		t.Errorf("feeds %+v and %+v, expected a full and a partial one", full, partial)
	}
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"neighbor count 0":     func(o *Options) { o.NeighborCount = 0 },
		"partial feed count 3": func(o *Options) { o.PartialFeedCount = 3 },
		"churn -1":             func(o *Options) { o.ChangesPerSecond = -1 },
		`policy "strict"`:      func(o *Options) { o.Policy = "strict" },
		"are both 0":           func(o *Options) { o.Workload.IPv4Prefixes = 0 },
	} {
		options := newTestOptions(t)
		edit(&options)
		if _, err := RunSwitchover(t.Context(), options, SwitchoverOptions{KillCount: 1}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("RunSwitchover returned %v, expected %q", err, expected)
		}
	}
}

func TestLateMarkerStandsForOmittedOnes(t *testing.T) {
	if actual, expected := addOmittedLatencies([]float64{3, 40, 3, 3, 4}), []float64{3, 3, 3, 4, 10, 20, 30, 40}; !slices.Equal(actual, expected) {
		t.Errorf("latencies are %v, expected %v", actual, expected)
	}
}

func runMockDaemon(t *testing.T, script string, timeout time.Duration) (*Result, error) {
	options, binary := newTestOptions(t), filepath.Join(t.TempDir(), "daemon")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	options.Timeout = timeout
	return RunDaemonRestart(t.Context(), options, SwitchoverOptions{KillCount: 1}, "bird", binary)
}

func TestDaemonTimeoutHasNoFigure(t *testing.T) {
	result, err := runMockDaemon(t, "exec sleep 60", 100*time.Millisecond)
	if err != nil || result.TimedOut != "cold start" || len(result.Figures) > 0 {
		t.Errorf("result %+v and error %v, expected a timeout of the cold start and no figure", result, err)
	}
}

func TestDaemonExitIsAnError(t *testing.T) {
	if _, err := runMockDaemon(t, "exit 3", time.Minute); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("error %v does not name the exit status", err)
	}
}
