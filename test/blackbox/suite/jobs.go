package suite

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"nsfr/test/jobs"
)

// releaseCommits has the commit of the binary that each environment variable of the upgrade tests names.
var releaseCommits = map[string]string{
	"NSFR_OLD_BINARY": "01f17d4", "NSFR_PREVIOUS_BINARY": "bc31373", "NSFR_LAST_BINARY": "1e3181e", "NSFR_PROTOCOL_4_BINARY": "00381d8b",
}

// buildTags has the tags of the checkout's build that each environment variable names.
var buildTags = map[string]string{"NSFR_BINARY": "", "NSFR_FAILPOINTS_BINARY": "failpoints"}

// defaultEnvironment has the settings without which a test does not run. The caller's environment overrides them.
var defaultEnvironment = []string{"NSFR_TEST_NAMESPACE=1", "FLEET_MODE=hitless", "RECORD_SEED=1"}

// namespaceSetup runs in a test's namespaces. The routing daemons need the directories, and a fabric with TLS needs the address.
const namespaceSetup = `ip address add 192.0.2.200/32 dev lo &&
mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /var/tmp && mkdir /run/openbgpd /run/frr && exec "$@"`

// fuseDevicePath is needed by the tests of a disk that does not answer.
const fuseDevicePath = "/dev/fuse"

// BuildJobs builds the packages of tests in outputDirectory, and each router binary that no environment variable names.
func BuildJobs(tests []Test, outputDirectory string) ([]jobs.Job, error) {
	environment := slices.Concat(defaultEnvironment, os.Environ(), []string{jobs.WithoutCgo})
	var builds errgroup.Group
	provideBinary := func(variable string, buildBinary func(path string) error) {
		if os.Getenv(variable) == "" {
			path := filepath.Join(outputDirectory, strings.ToLower(variable))
			environment = append(environment, variable+"="+path)
			builds.Go(func() error { return buildBinary(path) })
		}
	}
	for variable, tags := range buildTags {
		provideBinary(variable, func(path string) error {
			return jobs.RunCommand("env", jobs.WithoutCgo, "go", "build", "-tags="+tags, "-o", path, "./cmd/nsfr")
		})
	}
	var missingRequirements []string
	if _, err := os.Stat(fuseDevicePath); err != nil {
		missingRequirements = append(missingRequirements, fuseDevicePath)
	}
	for variable, commit := range releaseCommits {
		if os.Getenv(variable) == "" && jobs.RunCommand("git", "cat-file", "-e", commit) != nil {
			missingRequirements = append(missingRequirements, variable)
			continue
		}
		provideBinary(variable, func(path string) error { return buildRelease(commit, path) })
	}
	var testJobs []jobs.Job
	isBuilt := map[string]bool{}
	for _, test := range tests {
		path := filepath.Join(outputDirectory, filepath.Base(test.directory))
		if !isBuilt[path] {
			isBuilt[path] = true
			builds.Go(func() error {
				return jobs.RunCommand("env", jobs.WithoutCgo, "go", "test", "-c", "-tags=blackbox,interop",
					"-o", path, "./"+test.directory)
			})
		}
		job := jobs.Job{
			Name:      test.String(),
			Arguments: []string{"sh", "-c", namespaceSetup, "sh", path, "-test.v", "-test.timeout=15m", "-test.run=^" + test.name + "$"},
			Directory: outputDirectory, Environment: environment, CPUCount: test.cpuCount, IsExclusive: test.isExclusive,
			Judge: func(output []byte, exitError error) jobs.Verdict {
				return test.judge(output, exitError, missingRequirements)
			},
		}
		if test.directory == backboneDirectory { // These tests read the examples, and some run many networks in parallel.
			job.Directory, job.BusyCPUCount = backboneDirectory, 2*jobs.GroupSize
		}
		testJobs = append(testJobs, job)
	}
	return testJobs, builds.Wait()
}

func buildRelease(commit, path string) error {
	const script = `mkdir "$1.source" && git archive "$0" | tar -x -C "$1.source" && go build -C "$1.source" -trimpath -o "$1" ./cmd/nsfr`
	return jobs.RunCommand("env", jobs.WithoutCgo, "sh", "-c", script, commit, path)
}

// judge fails a skipped test, unless its output names one of missingRequirements: a device or an earlier release's variable.
func (test Test) judge(output []byte, exitError error, missingRequirements []string) jobs.Verdict {
	hasPassed := exitError == nil && bytes.Contains(output, []byte("--- PASS: "+test.name+" "))
	missingIndex := slices.IndexFunc(missingRequirements, func(name string) bool { return bytes.Contains(output, []byte(name)) })
	switch {
	case hasPassed && test.isExpectedToFail:
		return jobs.Verdict{Outcome: jobs.PassedUnexpectedly}
	case hasPassed:
		return jobs.Verdict{Outcome: jobs.Passed}
	case exitError == nil && missingIndex >= 0:
		return jobs.Verdict{Outcome: jobs.Skipped, Remark: "it needs " + missingRequirements[missingIndex]}
	case !bytes.Contains(output, []byte("=== RUN   "+test.name+"\n")):
		return jobs.Verdict{Outcome: jobs.Failed, Remark: "the test did not start"}
	case test.isExpectedToFail:
		return jobs.Verdict{Outcome: jobs.FailedAsExpected}
	}
	return jobs.Verdict{Outcome: jobs.Failed}
}
