//go:build blackbox

package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const singleRouterTopology = `
  grace_period: 20s
  workload: {ipv4_prefixes: 2000, ipv6_prefixes: 200}
  routers: [{name: a, card_count: 3, neighbors: [{name: p, count: 2, behavior: {routes_per_second: 2000}}]}]
`

const twoRouterTopology = `
  grace_period: 10s
  machine_count: %d
  workload: {ipv4_prefixes: 2000, ipv6_prefixes: 200}
  routers:
    - {name: a, card_count: 3, neighbors: [{name: p, count: 2}]}
    - {name: b, card_count: 3, machine: %d, neighbors: [{name: p, count: 2, feed: {fraction: 0.1}}]}
  links: [{between: [a, b]}]
`

func writeLabFile(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func runLabCommand(arguments ...string) (string, error) {
	output, err := exec.Command(os.Getenv("NSFR_BINARY"), append([]string{"lab"}, arguments...)...).CombinedOutput()
	return string(output), err
}

func requireScenarioPass(t *testing.T, topology string, steps ...string) {
	path := writeLabFile(t, "topology:"+topology+"steps: ["+strings.Join(steps, ", ")+"]\n")
	if output, err := runLabCommand("run", path, "--directory", t.TempDir()); err != nil {
		t.Errorf("nsfr lab run: %v, expected a pass\n%s", err, output)
	}
}

// The fault heals in the second between the final wait and the final dump, which then catches the recovery.
func TestLabFaultHealsBeforeDump(t *testing.T) {
	requireScenarioPass(t, singleRouterTopology, "{fault: kill, target: a/processors, for: 700ms}", "{wait: recovered}")
}

func TestLabFaultHealsBeforeDumpControl(t *testing.T) {
	requireScenarioPass(t, singleRouterTopology, "{fault: kill, target: a/processors, for: 700ms}", "{sleep: 800ms}", "{wait: recovered}")
}

func TestLabLoweredPrefixLimit(t *testing.T) {
	requireScenarioPass(t, singleRouterTopology, "{fault: commit, target: a, config: {sessions: [{ports: p-0, maximum_prefixes: 10}]}}")
}

func TestLabLoweredPrefixLimitControl(t *testing.T) {
	requireScenarioPass(t, singleRouterTopology, "{fault: commit, target: a, config: {sessions: [{ports: p-0, disabled: true}]}}")
}

func TestLabOneFamilyAtOneEnd(t *testing.T) {
	requireScenarioPass(t, fmt.Sprintf(twoRouterTopology, 1, 0),
		"{fault: commit, target: b, config: {sessions: [{ports: links, families: [ipv4]}]}}", "{wait: recovered, timeout: 8s}")
}

func TestLabOneFamilyAtOneEndControl(t *testing.T) {
	requireScenarioPass(t, fmt.Sprintf(twoRouterTopology, 1, 0),
		"{fault: commit, target: 'a,b', config: {sessions: [{ports: links, families: [ipv4]}]}}", "{wait: recovered, timeout: 8s}")
}

// checkTwoMachines runs a scenario on two machines, both on loopback, and returns the result of "lab check --scenario".
func checkTwoMachines(t *testing.T, expectedEpoch int) (output string, err error) {
	path := writeLabFile(t, "topology:"+fmt.Sprintf(twoRouterTopology, 2, 1)+fmt.Sprintf(`steps:
  - {fault: kill, target: b/active}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == %d, target: b}
  - {fault: kill, target: a/active}
  - {wait: recovered}
expect: {held: [P1, P2]}
`, expectedEpoch))
	directory := t.TempDir()
	var group sync.WaitGroup
	for _, machine := range []string{"0", "1"} {
		group.Go(func() {
			_, err := runLabCommand("run", path, "--hosts", "127.0.0.1,127.0.0.2", "--machine", machine, "--ports", "10000-10999", "--directory", filepath.Join(directory, machine))
			t.Logf("lab run on machine %s: error %v", machine, err)
		})
	}
	group.Wait()
	return runLabCommand("check", directory, "--scenario", path)
}

func TestLabCheckOfAbortedRun(t *testing.T) {
	if output, err := checkTwoMachines(t, 99); err == nil && !strings.Contains(output, "abort") {
		t.Errorf("lab check exits with 0 and does not mention the abort of the run\n%s", output)
	}
}

func TestLabCheckOfAbortedRunControl(t *testing.T) {
	if output, err := checkTwoMachines(t, 2); err != nil {
		t.Errorf("lab check: %v\n%s", err, output)
	}
}

// listLabProcesses maps the pid of each process whose executable is in directory to its command line.
func listLabProcesses(directory string) map[int]string {
	processes := map[int]string{}
	paths, _ := filepath.Glob("/proc/[0-9]*")
	for _, path := range paths {
		if executable, _ := os.Readlink(path + "/exe"); strings.HasPrefix(executable, directory+"/") {
			var pid int
			fmt.Sscanf(path, "/proc/%d", &pid)
			commandLine, _ := os.ReadFile(path + "/cmdline")
			processes[pid] = string(commandLine)
		}
	}
	return processes
}

func killLab(t *testing.T, killsLauncher bool) {
	directory := t.TempDir()
	lab := exec.Command(os.Getenv("NSFR_BINARY"), "lab", "up", writeLabFile(t, singleRouterTopology), "--foreground", "--directory", directory)
	if err := lab.Start(); err != nil {
		t.Fatal(err)
	}
	defer pollCondition(5*time.Second, func() bool {
		for pid := range listLabProcesses(directory) {
			syscall.Kill(pid, syscall.SIGKILL)
		}
		return len(listLabProcesses(directory)) == 0
	})
	if !pollCondition(30*time.Second, func() bool { _, err := runLabCommand("status", "--directory", directory); return err == nil }) {
		t.Error("the lab is not up after 30 s")
	}
	for pid, commandLine := range listLabProcesses(directory) {
		if killsLauncher && strings.Contains(commandLine, "lab\x00launcher") {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}
	lab.Process.Kill()
	lab.Wait()
	if !pollCondition(10*time.Second, func() bool { return len(listLabProcesses(directory)) == 0 }) {
		output, _ := runLabCommand("down", "--directory", directory)
		t.Errorf("%d processes run 10 s after SIGKILL, expected 0; lab down: %s", len(listLabProcesses(directory)), output)
	}
}

func TestLabKilledWithLauncher(t *testing.T)        { killLab(t, true) }
func TestLabKilledWithLauncherControl(t *testing.T) { killLab(t, false) }
