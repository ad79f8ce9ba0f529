package jobs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const failureLogBytes = 4 << 10

// Runner runs jobs and prints a line for each.
type Runner struct {
	// LogDirectory gets the output of each job that fails.
	LogDirectory string
	// RecordsCosts is set if Run updates the file of costs.
	RecordsCosts bool
	// BeforeStart, if set, is called on a job's goroutine, and delays its start.
	BeforeStart func()

	counts map[Outcome]int
	// failures has the name of each failed job, with an excerpt of its output.
	failures []string
	// notableLines has the report's line of each job that has stalled or passed unexpectedly.
	notableLines []string
}

type result struct {
	task    *task
	verdict Verdict
	cost    Cost
	output  []byte
}

// ListCPUs returns the CPU affinity of this process.
func ListCPUs() (cpus []int, err error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, err
	}
	for cpu := 0; len(cpus) < affinity.Count(); cpu++ {
		if affinity.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// Run runs each job once. A failed job is no error of Run, but of Summarize.
func (r *Runner) Run(jobs []Job) error {
	costs, err := readCosts(costsPath)
	if err != nil {
		return err
	}
	cpus, err := ListCPUs()
	if err != nil {
		return err
	}
	unix.Sync() // Otherwise a job's fsync can wait for the compiler's writes.
	s := newScheduler(cpus, jobs, costs)
	results := make(chan result, len(jobs))
	for range jobs {
		for _, t := range s.takeStartable() {
			jobCPUs := s.getCPUs(t)
			go func() { results <- r.runTask(t, jobCPUs) }()
		}
		finished := <-results
		s.finish(finished.task)
		r.report(finished)
		if finished.verdict.Outcome != Failed {
			costs[finished.task.Name] = finished.cost
		}
	}
	if r.RecordsCosts {
		return writeCosts(costsPath, costs)
	}
	return nil
}

// namespaceSetup stays the first process of the job's PID namespace, so that the CPU time of orphans counts as the job's.
const namespaceSetup = `ip link set lo up && "$@"; exit $?`

func (r *Runner) runTask(t *task, cpus []int) result {
	if r.BeforeStart != nil {
		r.BeforeStart()
	}
	var cpuList []string
	for _, cpu := range cpus {
		cpuList = append(cpuList, strconv.Itoa(cpu))
	}
	command := exec.Command("taskset", "-c", strings.Join(cpuList, ","),
		"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", namespaceSetup, "sh")
	command.Args, command.Dir = append(command.Args, t.Arguments...), t.Directory
	command.Env = append(os.Environ(), t.Environment...)
	startTime := time.Now()
	output, err := command.CombinedOutput()
	finished := result{task: t, output: output, verdict: Verdict{Outcome: Passed}, cost: Cost{Duration: time.Since(startTime)}}
	if state := command.ProcessState; state != nil {
		finished.cost.CPUTime = state.UserTime() + state.SystemTime()
	}
	if t.Judge != nil {
		finished.verdict = t.Judge(output, err)
	} else if err != nil {
		finished.verdict = Verdict{Outcome: Failed, Remark: err.Error()}
	}
	return finished
}

func (r *Runner) report(finished result) {
	name, verdict := finished.task.Name, finished.verdict
	if r.counts == nil {
		r.counts = map[Outcome]int{}
	}
	r.counts[verdict.Outcome]++
	line := fmt.Sprintf("%-5s %s (%.0f s) %s", verdict.Outcome, name, finished.cost.Duration.Seconds(), verdict.Remark)
	fmt.Println(strings.TrimSpace(line))
	if verdict.Outcome == Failed {
		r.failures = append(r.failures, name+getExcerpt(finished.output))
		fmt.Printf("%s\n", finished.output[max(0, len(finished.output)-failureLogBytes):])
	}
	if verdict.Outcome == Stalled || verdict.Outcome == PassedUnexpectedly {
		r.notableLines = append(r.notableLines, strings.TrimSpace(line))
	}
	if verdict.Outcome == Stalled {
		fmt.Println(strings.TrimPrefix(getExcerpt(finished.output), "\n"))
	}
	if verdict.Outcome == Failed || verdict.Outcome == FailedAsExpected || os.Getenv("NSFR_KEEP_LOGS") != "" {
		path := filepath.Join(r.LogDirectory, strings.ReplaceAll(name, "/", "-")+".log")
		if err := os.WriteFile(path, finished.output, 0o600); err != nil {
			fmt.Println("the log was not saved:", err)
		}
	}
}

// Summarize prints the totals of all calls of Run, and returns an error that names the failed jobs.
// It removes LogDirectory unless a job has failed or NSFR_KEEP_LOGS is set.
func (r *Runner) Summarize() error {
	for _, line := range r.notableLines {
		fmt.Println(line)
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", r.counts[Passed]+r.counts[PassedUnexpectedly], r.counts[Failed], r.counts[Skipped])
	if count := r.counts[FailedAsExpected]; count > 0 {
		fmt.Printf("%d failed as expected\n", count)
	}
	if count := r.counts[Stalled]; count > 0 {
		fmt.Printf("%d had probes that were late only by measured stalls of the machine\n", count)
	}
	if len(r.failures) > 0 {
		return fmt.Errorf("these jobs failed, and their logs are in %s:\n%s", r.LogDirectory, strings.Join(r.failures, "\n"))
	}
	if os.Getenv("NSFR_KEEP_LOGS") != "" {
		fmt.Println("the logs are in", r.LogDirectory)
		return nil
	}
	return os.RemoveAll(r.LogDirectory)
}
