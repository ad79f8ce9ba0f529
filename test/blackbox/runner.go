package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// releaseCommits has the commit of the binary that each environment variable of the upgrade tests names.
var releaseCommits = map[string]string{"NSFR_OLD_BINARY": "01f17d4", "NSFR_PREVIOUS_BINARY": "bc31373"}

// defaultEnvironment has the settings without which a test does not run. The caller's environment overrides them.
var defaultEnvironment = []string{"NSFR_TEST_NAMESPACE=1", "FLEET_MODE=hitless", "RECORD_SEED=1"}

// namespaceSetup runs in a test's namespaces. The routing daemons need the directories, and a fabric with TLS needs the address.
const namespaceSetup = `ip link set lo up && ip address add 192.0.2.200/32 dev lo &&
mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /var/tmp && mkdir /run/openbgpd /run/frr && "$@"`

// errTestFailed means that a test started, and then failed or was skipped.
var errTestFailed = errors.New("the test did not pass")

// errReleaseMissing means that an upgrade test was skipped in a checkout without the git history.
var errReleaseMissing = errors.New("the checkout lacks the commit of an earlier release")

// runner has the binaries and the logs of one run in outputDirectory.
type runner struct {
	outputDirectory string
	environment     []string
	// unsetVariables are the keys of releaseCommits whose commit this checkout lacks.
	unsetVariables []string
}

// newRunner builds the packages of tests, and each router binary that no environment variable names.
func newRunner(tests []testCase) (*runner, error) {
	outputDirectory, err := os.MkdirTemp("", "blackbox-")
	if err != nil {
		return nil, err
	}
	r := &runner{outputDirectory: outputDirectory, environment: slices.Concat(defaultEnvironment, os.Environ())}
	var builds errgroup.Group
	provideBinary := func(variable string, buildBinary func(path string) error) {
		if os.Getenv(variable) == "" {
			path := filepath.Join(outputDirectory, strings.ToLower(variable))
			r.environment = append(r.environment, variable+"="+path)
			builds.Go(func() error { return buildBinary(path) })
		}
	}
	provideBinary("NSFR_BINARY", func(path string) error { return runCommand("go", "build", "-o", path, "./cmd/nsfr") })
	provideBinary("NSFR_FAILPOINTS_BINARY", func(path string) error {
		return runCommand("go", "build", "-tags", "failpoints", "-o", path, "./cmd/nsfr")
	})
	for variable, commit := range releaseCommits {
		if os.Getenv(variable) == "" && runCommand("git", "cat-file", "-e", commit) != nil {
			r.unsetVariables = append(r.unsetVariables, variable)
			continue
		}
		provideBinary(variable, func(path string) error { return buildRelease(commit, path) })
	}
	isBuilt := map[string]bool{}
	for _, test := range tests {
		if name := test.packageName; !isBuilt[name] {
			isBuilt[name] = true
			builds.Go(func() error {
				return runCommand("go", "test", "-c", "-tags", "blackbox", "-o", filepath.Join(outputDirectory, name), "./"+rootDirectory+"/"+name)
			})
		}
	}
	return r, builds.Wait()
}

func buildRelease(commit, path string) error {
	const script = `mkdir "$1.source" && git archive "$0" | tar -x -C "$1.source" && go build -C "$1.source" -trimpath -o "$1" ./cmd/nsfr`
	return runCommand("sh", "-c", script, commit, path)
}

func runCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// partitionCPUs divides the CPUs of this process into sets of maxCPUsPerTest, or returns one smaller set.
func partitionCPUs() ([][]int, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < affinity.Count(); cpu++ {
		if affinity.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return slices.Collect(slices.Chunk(cpus, maxCPUsPerTest))[:max(1, len(cpus)/maxCPUsPerTest)], nil
}

// runTest runs test on the first of cpus, and saves its output as a log.
func (r *runner) runTest(test testCase, cpus []int) (output []byte, err error) {
	var cpuList []string
	for _, cpu := range cpus[:min(len(cpus), test.cpuCount)] {
		cpuList = append(cpuList, strconv.Itoa(cpu))
	}
	command := exec.Command("taskset", "-c", strings.Join(cpuList, ","),
		"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", namespaceSetup, "sh",
		filepath.Join(r.outputDirectory, test.packageName), "-test.v", "-test.timeout=15m", "-test.run=^"+test.name+"$")
	command.Env, command.Dir = r.environment, r.outputDirectory
	output, err = command.CombinedOutput()
	if err := os.WriteFile(filepath.Join(r.outputDirectory, test.packageName+"-"+test.name+".log"), output, 0o600); err != nil {
		return output, err
	}
	switch {
	case err == nil && bytes.Contains(output, []byte("--- PASS: "+test.name+" ")):
		return output, nil
	case err == nil && slices.ContainsFunc(r.unsetVariables, func(name string) bool { return bytes.Contains(output, []byte(name)) }):
		return output, errReleaseMissing
	case bytes.Contains(output, []byte("=== RUN   "+test.name+"\n")):
		return output, errTestFailed
	}
	return output, errors.Join(errors.New("the test did not start"), err)
}
