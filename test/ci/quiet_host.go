package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"nsfr/test/jobs"
)

// Until hostWaitTimeout into the run, a job starts only while the hypervisor takes at most maxStealShare of the CPUs.
const hostWaitTimeout, maxStealShare = 45 * time.Minute, 0.03

// runOnQuietHost runs jobs that bound the delay of every probe. A hypervisor can take tens of milliseconds to wake
// a halted virtual CPU (journal/bugs/hypervisor-delays-probes-in-ci.md), so a loop at idle priority occupies each.
func runOnQuietHost(runner *jobs.Runner, probeJobs []jobs.Job) error {
	cpus, err := jobs.ListCPUs()
	if err != nil {
		return err
	}
	ctx, stopLoops := context.WithCancel(context.Background())
	defer stopLoops()
	for _, cpu := range cpus {
		loop := exec.CommandContext(ctx, "chrt", "--idle", "0", "taskset", "-c", strconv.Itoa(cpu),
			"setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done")
		if err := loop.Start(); err != nil {
			return err
		}
	}
	runner.BeforeStart = waitForQuietHost
	return runner.Run(probeJobs)
}

// waitForQuietHost delays the start of a job, and never repeats one. After a noisy sample it requires a longer quiet one.
func waitForQuietHost() {
	for sampleTime := 500 * time.Millisecond; time.Since(startTime) < hostWaitTimeout; sampleTime = 5 * time.Second {
		stealBefore, totalBefore := readCPUSeconds()
		time.Sleep(sampleTime)
		steal, total := readCPUSeconds()
		if steal-stealBefore <= maxStealShare*(total-totalBefore) {
			return
		}
		fmt.Printf("waiting, because steal time is %.0f%%\n", 100*(steal-stealBefore)/(total-totalBefore))
	}
}

// readCPUSeconds returns zeros if /proc/stat is unreadable, which delays no job.
func readCPUSeconds() (steal, total float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return 0, 0
	}
	t := statistics.CPUTotal
	return t.Steal, t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal
}
