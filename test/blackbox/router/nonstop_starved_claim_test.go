//go:build blackbox

package router

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// starveProcess moves the ordinary threads of a process to one CPU that runs loopCount busy loops, until stop is called.
func (r *router) starveProcess(processName string, loopCount int) (stop func()) {
	pid := r.signalProcess(processName, syscall.SIGCONT)
	var allCPUs, lastCPU unix.CPUSet
	unix.SchedGetaffinity(0, &allCPUs)
	cpuIndex := 1023
	for !allCPUs.IsSet(cpuIndex) {
		cpuIndex--
	}
	lastCPU.Set(cpuIndex)
	setAffinity := func(cpus *unix.CPUSet) {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy != unix.SCHED_FIFO {
				unix.SchedSetaffinity(threadID, cpus)
				unix.Setpriority(unix.PRIO_PROCESS, threadID, 19)
			}
		}
	}
	setAffinity(&lastCPU)
	ctx, cancel := context.WithCancel(r.t.Context())
	for range loopCount {
		go exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(cpuIndex), "nice", "-n", "-20", "sh", "-c", "while :; do :; done").Run()
	}
	return func() {
		cancel()
		setAffinity(&allCPUs)
	}
}

// runCrashesWithStarvedStandby kills the active processor while the standby lacks CPU time until the election, at most for 1.5 s.
func runCrashesWithStarvedStandby(t *testing.T, loopCount int) {
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, receiver := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	source.announcePrefixes(generatePrefixes(0, 1000)...)
	r.startRouter()
	for attempt := 1; attempt <= 30; attempt++ {
		r.waitUntilReady()
		previous := r.getRedundancy()
		stop := r.starveProcess(processorNames[1-previous.Slot], loopCount)
		time.Sleep(300 * time.Millisecond)
		killTime, activationCount := formatTime(), len(r.listLogLines(`"msg":"processor is active"`))
		r.killProcesses(processorNames[previous.Slot])
		pollCondition(1500*time.Millisecond, func() bool { return len(r.listLogLines(`"msg":"processor is active"`)) > activationCount })
		stop()
		r.waitForTakeover(previous)
		if closeCount := source.countDisconnects() + receiver.countDisconnects(); closeCount > 0 {
			t.Fatalf("attempt %d at %s: %d protected sessions closed, expected 0 (epoch %d, then %d)\n%s", attempt, killTime, closeCount,
				previous.Epoch.Counter, r.getRedundancy().Epoch.Counter, strings.Join(r.listLogLines(`"continued_session_count":0`, "cannot continue"), "\n"))
		}
	}
}

func TestReplacementWaitsForAStarvedCandidate(t *testing.T) {
	runCrashesWithStarvedStandby(t, getIntegerSetting("LOOP_COUNT", 1))
}

func TestReplacementWaitsForAStarvedCandidateControl(t *testing.T) {
	runCrashesWithStarvedStandby(t, 0)
}
