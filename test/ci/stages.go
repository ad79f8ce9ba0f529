package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"nsfr/test/blackbox/suite"
	"nsfr/test/jobs"
)

var stages = map[string]func(*plan){
	"lint": runLinters, "unit": planUnit, "race": planRace, "interop": planInterop, "blackbox": planBlackBox, "simulator": planSimulator,
	"audit": planAudit, "expiry": planExpiry, "endtoend": planEndToEnd, "scenarios": planScenarios,
	"quick": planQuick, "long": planLong,
}

var defaultStageNames = []string{"lint", "unit", "race", "interop", "blackbox", "simulator", "audit", "expiry", "endtoend", "scenarios"}

const (
	narrowCPUCount, wideCPUCount = jobs.GroupSize, 2 * jobs.GroupSize
	// wholeMachine is more CPUs than a job can get.
	wholeMachine = 1 << 16
	// lineLengthBase is the last commit whose lines may exceed the limit of the linter lll.
	lineLengthBase = "1e3181e"
)

func runLinters(p *plan) {
	p.runCommand("bin/golangci-lint", "run")
	p.runCommand("bin/golangci-lint", "run", "--build-tags", "failpoints", "./internal/platform/failpoint")
	if jobs.RunCommand("git", "cat-file", "-e", lineLengthBase) == nil {
		p.runCommand("bin/golangci-lint", "run", "--enable-only", "lll", "--new-from-rev", lineLengthBase)
	}
	p.runCommand("go", "vet", "-tags", "audit,blackbox,browser,endtoend,interop,preemption", "./...")
	p.runCommand("env", "GOARCH=arm64", "go", "vet", "./...")
}

// planUnit adds the README's test command. With a package for each CPU, threads would wait for
// longer than the 1 s heartbeat timeout of the routers that other tests run.
func planUnit(p *plan) {
	p.compileTests(withCgo, "./...")
	p.ordinaryJobs = append(p.ordinaryJobs, newGoTest("unit", wideCPUCount, withCgo, "-p=3", "./..."))
	preemption := []string{"-tags=preemption", "-ldflags=-checklinkname=0", "-run=Preemption", "./internal/platform/fastpath"}
	p.compileTests(jobs.WithoutCgo, preemption...)
	p.ordinaryJobs = append(p.ordinaryJobs, newGoTest("unit/preemption", narrowCPUCount, jobs.WithoutCgo, preemption...))
}

// The tests of these packages take minutes with the race detector, so several jobs divide them by name.
var (
	slowRacePackages = []string{"internal/processor", "internal/processor/rib"}
	raceSelections   = []string{"-run=^Test[A-D]", "-run=^Test[E-M]", "-run=^Test[N-R]", "-skip=^Test[A-R]"}
)

func planRace(p *plan) {
	p.compileTests(withCgo, "-race", "./...")
	for _, directory := range p.listTestedPackages() {
		arguments := []string{"-race", "-timeout=30m", "./" + directory}
		if !slices.Contains(slowRacePackages, directory) {
			p.ordinaryJobs = append(p.ordinaryJobs, newGoTest("race/"+directory, narrowCPUCount, withCgo, arguments...))
			continue
		}
		for index, selection := range raceSelections {
			name := fmt.Sprintf("race/%s/%d", directory, index+1)
			p.ordinaryJobs = append(p.ordinaryJobs, newGoTest(name, narrowCPUCount, withCgo, append(arguments, selection)...))
		}
	}
}

func planInterop(p *plan) {
	for _, directory := range []string{"test/interop", "test/manual", "internal/lab/bench"} {
		arguments := []string{"-tags=interop", "-timeout=20m", "./" + directory}
		p.compileTests(jobs.WithoutCgo, arguments...)
		p.ordinaryJobs = append(p.ordinaryJobs, newGoTest("interop/"+directory, wideCPUCount, jobs.WithoutCgo, arguments...))
	}
}

func planBlackBox(p *plan) {
	p.addBlackBoxTests(func(test suite.Test) bool { return test.Kind == suite.Regression })
}

// addSimulations adds a job for each range of seeds.
func (p *plan) addSimulations(seedRanges ...string) {
	path := filepath.Join(p.outputDirectory, "simulator")
	p.runCommand("go", "build", "-o", path, "./test/simulator")
	p.runCommand(path, "-worker", path+"-worker", "-seeds=1-1")
	for _, seeds := range seedRanges {
		arguments := []string{path, "-worker", path + "-worker", "-seeds=" + seeds}
		p.ordinaryJobs = append(p.ordinaryJobs, jobs.Job{Name: "simulator/" + seeds, Arguments: arguments, CPUCount: narrowCPUCount})
	}
}

func planSimulator(p *plan) { p.addSimulations("1-500", "501-1500", "1501-2500") }

var smallAuditFlags = []string{"-neighbors=16", "-prefixes=50000", "-churn=5000"}

// addAudits adds one job for each recovery mode.
func (p *plan) addAudits(name string, cpuCount int, flags ...string) {
	p.compileTests(jobs.WithoutCgo, "-tags=audit", "./test/audit")
	for mode, isNonstop := range map[string]bool{"nonstop": true, "graceful": false} {
		arguments := append([]string{"-tags=audit", "./test/audit", fmt.Sprintf("-nonstop-routing=%t", isNonstop)}, flags...)
		p.probeJobs = append(p.probeJobs, newGoTest(name+"/"+mode, cpuCount, jobs.WithoutCgo, arguments...))
	}
}

func planAudit(p *plan) { p.addAudits("audit", 2*wideCPUCount, append(smallAuditFlags, "-short")...) }

func planExpiry(p *plan) {
	const selection = "-run=TestAudit/(expir|markers-missing|both-processors-dead)"
	p.addAudits("expiry", wideCPUCount, append(smallAuditFlags, "-timeout=20m", selection)...)
}

func planEndToEnd(p *plan) {
	for directory, tag := range map[string]string{"test/commands": "endtoend", "test/lab": "endtoend", "internal/lab/report": "browser"} {
		p.compileTests(jobs.WithoutCgo, "-tags="+tag, "./"+directory)
		p.probeJobs = append(p.probeJobs, newGoTest("endtoend/"+directory, wideCPUCount, jobs.WithoutCgo, "-tags="+tag, "./"+directory))
	}
}

func planScenarios(p *plan) {
	p.addScenarios(narrowCPUCount, "scenarios/*.yaml", "scenarios/broken/*.yaml")
}

// planQuick adds the checks to run before each merge.
func planQuick(p *plan) {
	runLinters(p)
	planUnit(p)
	p.addSimulations("1-500")
	p.addScenarios(wideCPUCount, "scenarios/nonstop-kill.yaml", "scenarios/f1-changes-during-outage.yaml", "scenarios/random.yaml")
}

func planLong(p *plan) {
	p.addBlackBoxTests(func(test suite.Test) bool { return test.Kind != suite.Regression })
	p.addScenarios(wideCPUCount, "scenarios/long/*.yaml")
	p.addAudits("long/audit", wholeMachine, "-timeout=1h")
	p.addAudits("long/backbone-audit", wholeMachine, "-timeout=1h", "-backbone")
}
