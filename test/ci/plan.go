package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"nsfr/internal/lab/scenario"
	"nsfr/test/blackbox/suite"
	"nsfr/test/jobs"
)

// plan collects the jobs of one stage, and the errors of building them.
type plan struct {
	outputDirectory string
	// probeJobs bound the delay of every probe. They run last, and share no CPUs.
	ordinaryJobs, probeJobs []jobs.Job
	err                     error
}

func (p *plan) addError(err error) { p.err = errors.Join(p.err, err) }

func (p *plan) runCommand(arguments ...string) { p.addError(jobs.RunCommand(arguments...)) }

// withCgo is the default of a machine with a C compiler. The race detector needs it.
const withCgo = "CGO_ENABLED=1"

// compileTests fills the build cache for "go test" with arguments, and runs no test.
func (p *plan) compileTests(cgoSetting string, arguments ...string) {
	p.runCommand(slices.Concat([]string{"env", cgoSetting, "go", "test", "-exec", "true"}, arguments)...)
}

// newGoTest returns a job of "go test" with CPUs of its own, since the tests of one package can use every CPU.
func newGoTest(name string, cpuCount int, cgoSetting string, arguments ...string) jobs.Job {
	arguments = slices.Concat([]string{"env", cgoSetting, "go", "test", "-count=1"}, arguments)
	return jobs.Job{Name: name, Arguments: arguments, CPUCount: cpuCount, IsExclusive: true}
}

// listTestedPackages returns the directories of the packages that have tests without a build tag.
func (p *plan) listTestedPackages() []string {
	output, err := exec.Command("go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./...").Output()
	p.addError(err)
	return strings.Fields(strings.ReplaceAll(string(output), "nsfr/", ""))
}

func (p *plan) addBlackBoxTests(isSelected func(suite.Test) bool) {
	tests, err := suite.ListTests(isSelected)
	p.addError(err)
	testJobs, err := suite.BuildJobs(tests, p.outputDirectory)
	p.addError(err)
	p.ordinaryJobs = append(p.ordinaryJobs, testJobs...)
}

// addScenarios adds the files that match the patterns in both recovery modes, and some also without the standby's tables.
func (p *plan) addScenarios(cpuCount int, patterns ...string) {
	binaryPath := filepath.Join(p.outputDirectory, "nsfr")
	p.runCommand("env", jobs.WithoutCgo, "go", "build", "-tags", "failpoints", "-o", binaryPath, "./cmd/nsfr")
	withoutTables, err := os.ReadFile("scenarios/without-tables.txt")
	p.addError(err)
	addJob := func(path, variant string, isNonstop bool, environment ...string) {
		name := strings.TrimSuffix(path, ".yaml") + "/" + variant
		directory := filepath.Join(p.outputDirectory, strings.ReplaceAll(name, "/", "-"))
		p.probeJobs = append(p.probeJobs, jobs.Job{
			Name:      name,
			Arguments: []string{binaryPath, "lab", "run", path, fmt.Sprintf("--nonstop-routing=%t", isNonstop), "--directory", directory},
			CPUCount:  cpuCount, BusyCPUCount: wideCPUCount, IsExclusive: true, Environment: environment,
			Judge: func(output []byte, exitError error) jobs.Verdict { return judgeScenario(output, exitError, directory) },
		})
	}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(pattern)
		if len(paths) == 0 {
			p.addError(errors.Join(fmt.Errorf("no scenario matches %s", pattern), err))
		}
		for _, path := range paths {
			addJob(path, "nonstop", true)
			addJob(path, "graceful", false)
			if slices.Contains(strings.Fields(string(withoutTables)), path) {
				addJob(path, "without-tables", false, "NSFR_FAILPOINT=discard-standby-tables")
			}
		}
	}
}

var (
	probeGapPattern = regexp.MustCompile(`longest probe gap [0-9.]+ ms`)
	// stalledEndPattern does not match if another error follows, such as one of the lab's shutdown.
	stalledEndPattern = regexp.MustCompile(regexp.QuoteMeta(scenario.ErrCardsStalled.Error()) + `\n.*1 of 1 scenarios failed: \S+\n$`)
)

// judgeScenario keeps the record in directory only after a failure.
func judgeScenario(output []byte, exitError error, directory string) jobs.Verdict {
	if exitError != nil && stalledEndPattern.Match(output) {
		return jobs.Verdict{Outcome: jobs.Stalled, Remark: string(probeGapPattern.Find(output))}
	}
	if exitError != nil {
		return jobs.Verdict{Outcome: jobs.Failed, Remark: exitError.Error()}
	}
	_ = os.RemoveAll(directory) // A remainder only takes space.
	if strings.HasPrefix(string(output), "SKIP") {
		return jobs.Verdict{Outcome: jobs.Skipped, Remark: "the scenario does not apply to this mode"}
	}
	return jobs.Verdict{Outcome: jobs.Passed, Remark: string(probeGapPattern.Find(output))}
}
