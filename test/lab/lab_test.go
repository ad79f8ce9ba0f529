//go:build endtoend

// Package lab_test runs the lab commands as a user does.
package lab_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/rogpeppe/go-internal/testscript"

	"nsfr/internal/cli"
	"nsfr/internal/lab/control"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/runner"
	"nsfr/internal/testutil"
)

const smallTopology = "{workload: {ipv4_prefixes: 500}, routers: [{name: edge, card_count: 3, neighbors: [count: 2]}]}"

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"nsfr": func() { os.Exit(cli.Execute()) }})
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// expectOutput runs nsfr, which must succeed and print expected.
func expectOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("nsfr", arguments...).CombinedOutput(); err != nil || !bytes.Contains(output, []byte(expected)) {
		t.Errorf("nsfr %s: %v, expected %q in:\n%s", strings.Join(arguments, " "), err, expected, output)
	}
}

// findProcesses returns the IDs of the processes that run a binary in directory, by subcommand.
func findProcesses(t *testing.T, directory string) map[string][]int {
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	found := map[string][]int{}
	for _, process := range processes {
		if arguments, _ := process.CmdLine(); len(arguments) > 1 && strings.HasPrefix(arguments[0], directory+"/") {
			found[arguments[1]] = append(found[arguments[1]], process.PID)
		}
	}
	return found
}

func TestTwoLabsRunSideBySide(t *testing.T) {
	topology, directories := writeFile(t, smallTopology), []string{t.TempDir(), t.TempDir()}
	for _, directory := range directories {
		expectOutput(t, "the lab is up", "lab", "up", topology, "-d", directory)
	}
	expectOutput(t, "Done", "lab", "fault", "stop", "edge/processors", "-d", directories[0])
	expectOutput(t, "no active processor", "lab", "status", "-d", directories[0])
	expectOutput(t, "ready", "lab", "status", "-d", directories[1])
	for _, directory := range directories {
		expectOutput(t, "The lab is down", "lab", "down", "-d", directory)
		if remaining := findProcesses(t, directory); len(remaining) > 0 {
			t.Errorf("processes %v remain", remaining)
		}
		expectOutput(t, "0 routes withdrawn", "lab", "check", directory)
	}
}

func TestHealEndsAnExternalFault(t *testing.T) {
	directory := t.TempDir()
	expectOutput(t, "the lab is up", "lab", "up", writeFile(t, smallTopology), "-d", directory)
	expectOutput(t, "Done", "lab", "fault", "external", "edge", "degradation", "-d", directory)
	expectOutput(t, "external edge", "lab", "status", "-d", directory)
	expectOutput(t, "Done", "lab", "fault", "heal", "edge", "-d", directory)
	expectOutput(t, "The lab is down", "lab", "down", "-d", directory)
	saved, err := record.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if len(saved.Faults) != 1 || saved.Faults[0].End == 0 {
		t.Errorf("faults are %+v, expected one that has ended", saved.Faults)
	}
}

func TestThreadEstimateCoversARunningLab(t *testing.T) {
	const text = "{workload: {ipv4_prefixes: 5000}, routers: [{name: a, neighbors: [count: 8]}, {name: b, neighbors: [count: 8]}], links: [between: [a, b]]}"
	directory := t.TempDir()
	expectOutput(t, "the lab is up", "lab", "up", writeFile(t, text), "-d", directory)
	expectOutput(t, "Done", "lab", "fault", "switchover", "a", "-d", directory)
	threadCount, processes := 0, findProcesses(t, directory)
	for _, pid := range slices.Concat(slices.Collect(maps.Values(processes))...) {
		threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
		threadCount += len(threads)
	}
	expectOutput(t, "The lab is down", "lab", "down", "-d", directory)
	saved, err := record.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	estimate := runner.EstimateResources(saved.Topology, 0, saved.Universe.Len())
	if cardCount := len(processes["linecard"]); cardCount != 16 || threadCount > estimate.ThreadCount {
		t.Errorf("the lab has %d cards and %d threads, expected 16 and at most the estimate of %d", cardCount, threadCount, estimate.ThreadCount)
	}
}

func TestNoProcessOutlivesItsLab(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			directory := t.TempDir()
			command := exec.CommandContext(t.Context(), "nsfr", "lab", "up", writeFile(t, smallTopology), "--foreground", "-d", directory)
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			testutil.WaitWithin(t, time.Minute, "the lab is up", control.Client{Directory: directory}.IsRunning)
			expectOutput(t, "Done", "lab", "fault", "stop", "edge/supervisor", "-d", directory)
			expectOutput(t, "Done", "lab", "fault", "pause", "edge/card-1", "-d", directory)
			if running := findProcesses(t, directory); len(running["linecard"]) != 3 || len(running["router"]) != 0 {
				t.Errorf("processes are %v, expected three cards and no supervisor", running)
			}
			if err := command.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if err := command.Wait(); (err == nil) != (signal == syscall.SIGINT) {
				t.Errorf("the lab ended with %v", err)
			}
			testutil.WaitUntil(t, "no process remains", func() bool { return len(findProcesses(t, directory)) == 0 })
		})
	}
}

func TestMachinesFollowOneScheduleAndMergeTheirRecords(t *testing.T) {
	scenario := writeFile(t, `
carrier: {router_count: 3, machine_count: 2, neighbor_count: 6, card_count: 3, workload: {ipv4_prefixes: 500}}
probes: {flows: 2}
steps:
  - {fault: kill, target: role=core/active, pick: 1}
  - {wait: recovered}
expect: {held: [P2, P3], measurements: {epoch_change_count: {min: 3, max: 3}}}
`)
	runOnTwoMachines(t, scenario)
}

// Each link is cut from another end, since only the machine of a fault's router applies it.
func TestBackboneOnTwoMachinesIsTimedAndLosesALinkBetweenThem(t *testing.T) {
	directory := runOnTwoMachines(t, writeFile(t, `
backbone:
  {router_count: 6, machine_count: 2, neighbor_count: 12, card_count: 2, machine_link_mbps: 60, policy: carrier,
   workload: {ipv4_prefixes: 2000, markers: true}}
probes: {flows: 2}
steps:
  - {churn: 200, target: site0-edge-0}
  - {fault: kill, target: site0-core-0/active}
  - {wait: recovered}
  - {churn: 0, target: site0-edge-0}
  - {fault: switchover, target: site1-edge-0}
  - {dump: converged}
  - {fault: cut-link, target: site0-core-0/site1-core-0, for: 2s}
  - {sleep: 2s}
  - {wait: quiet}
  - {fault: cut-link, target: site1-core-0/site0-core-0, for: 2s}
  - {sleep: 2s}
  - {wait: quiet}
expect:
  held: [P2, P3, IGP]
  measurements:
    unobserved_takeover_count: {max: 0}
    observed_recovery_seconds: {min: 0.001, max: 5}
`))
	logs, _ := filepath.Glob(filepath.Join(directory, "1/routers/site1-core-0/state/card-*/log")) // The pattern is valid.
	failureCount := 0
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		failureCount += len(regexp.MustCompile(`"port":"site0-core-0".*"state":"Down"`).FindAll(text, -1))
	}
	if failureCount < 2 {
		t.Errorf("site1-core-0 logged %d BFD failures of its link to site0-core-0, expected 2", failureCount)
	}
}

func runOnTwoMachines(t *testing.T, scenario string) (directory string) {
	t.Helper()
	directory, hosts := t.TempDir(), fmt.Sprintf("127.29.%d.1,127.29.%[1]d.2", rand.IntN(256))
	var machines sync.WaitGroup
	for machine := range 2 {
		index := strconv.Itoa(machine)
		machines.Go(func() {
			expectOutput(t, "DONE", "lab", "run", scenario, "--hosts", hosts, "--machine", index, "-d", filepath.Join(directory, index))
		})
	}
	machines.Wait()
	expectOutput(t, "2 of 2 machines", "lab", "check", directory, "--scenario", scenario)
	return directory
}

// Processors of different builds copy their tables in another format than those of one build.
func TestUpgradeToAnotherBuildContinuesEverySession(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "nsfr")
	if output, err := exec.Command("go", "build", "-o", binary, "nsfr/cmd/nsfr").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	scenario := writeFile(t, fmt.Sprintf(`
topology:
  workload: {ipv4_prefixes: 50000, ipv6_prefixes: 5000, single_homed_fraction: 0.2}
  routers: [{name: edge, neighbors: [count: 8]}]
steps:
  - {churn: 5000, target: edge}
  - {fault: upgrade, value: %q, target: edge}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
`, binary))
	expectOutput(t, "8 sessions continued", "lab", "run", scenario, "-d", t.TempDir())
}

func TestDemoComparesThreeModesOnOneScreen(t *testing.T) {
	t.Chdir(t.TempDir())
	output, err := exec.Command("nsfr", "demo").CombinedOutput()
	expected := regexp.MustCompile(`(?s)Routes that neighbors lost +[1-9]\d* +0 +0\n.*Every promise held +no +yes +yes\n`)
	if err != nil || !expected.Match(output) || bytes.Count(output, []byte("\n")) > 24 {
		t.Errorf("nsfr demo: %v, expected at most 24 lines that match %s:\n%s", err, expected, output)
	}
}
