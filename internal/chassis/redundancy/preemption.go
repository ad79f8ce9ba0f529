package redundancy

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/wait"
)

// A processor that cannot work yields to one that can. It cannot be asked to, so the cards
// report its starvation, and the standby measures its own CPU time and then preempts it.
const (
	starvationPollInterval = 100 * time.Millisecond
	// The standby needs probeCPUTime in each of probeCycleCount cycles, and may be maxProbeDelay late in all.
	// That takes more than half of a CPU, which a shortage of the whole machine denies. The cycles also
	// outlast the cards' reports after such a shortage has ended.
	probeCycleDuration, probeCPUTime = 100 * time.Millisecond, 20 * time.Millisecond
	probeCycleCount, maxProbeDelay   = 16, 250 * time.Millisecond
	probeRetryDelay                  = time.Second
)

// reportStarvation keeps a card's consensus.Starvation current.
func (n *Node) reportStarvation() {
	getShortageStart := func(view View) time.Time {
		if !view.ProcessorLive {
			return time.Time{}
		}
		return n.starvation[view.Epoch.Holder()].getShortageStart(time.Now())
	}
	for n.waitUntil(n.ctx, func() bool { return !getShortageStart(n.view).IsZero() }) == nil {
		for n.ctx.Err() == nil {
			startTime := getShortageStart(n.GetView())
			if startTime.IsZero() {
				break
			}
			starvation := n.options.JudgeStarvation(startTime)
			n.update(func() { n.machine.ReportStarvation(starvation) })
			_ = wait.Sleep(n.ctx, starvationPollInterval) // The loop condition covers its error.
		}
		n.update(func() { n.machine.ReportStarvation(consensus.StarvationNone) })
	}
}

// preemptStarvedProcessor runs on each processor, and acts while that is the standby.
func (n *Node) preemptStarvedProcessor() {
	mayPreempt := func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.machine.MayPreempt()
	}
	for n.ctx.Err() == nil && n.waitUntil(n.ctx, n.machine.MayPreempt) == nil {
		epoch := n.GetView().Epoch
		if hasSpareCPU(mayPreempt) {
			n.update(func() {
				if n.view.Epoch == epoch {
					n.logger.Warn("replacing the active processor, which lacks CPU time", "epoch", epoch.String())
					n.machine.Preempt()
				}
			})
		}
		if mayPreempt() {
			_ = wait.Sleep(n.ctx, probeRetryDelay) // The loop condition covers its error.
		}
	}
}

// hasSpareCPU uses CPU time to find out whether this process gets it. A punctual wakeup would prove
// nothing, since the kernel favors a thread that mostly sleeps. It gives up once isNeeded is false.
func hasSpareCPU(isNeeded func() bool) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	deadline := time.Now().Add(maxProbeDelay)
	for range probeCycleCount {
		deadline = deadline.Add(probeCycleDuration)
		for end := getThreadCPUTime() + probeCPUTime; getThreadCPUTime() < end && time.Now().Before(deadline); {
			continue
		}
		time.Sleep(probeCycleDuration - probeCPUTime)
		if time.Now().After(deadline) || !isNeeded() {
			return false
		}
	}
	return true
}

func getThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It cannot fail.
	return time.Duration(reading.Nano())
}
