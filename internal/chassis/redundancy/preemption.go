package redundancy

import (
	"cmp"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/workload"
)

// A processor that cannot work yields to one that can. It cannot be asked to, so the cards
// report its starvation, and the standby measures its own CPU time and then preempts it.
const (
	starvationPollInterval = 100 * time.Millisecond
	// A processor that uses 1/busyDivisor of a CPU is busy, and not starved.
	busyDivisor = 20
	// For probeDuration, the standby alternates between probeCPUTime of work and probeSleepTime. Each round may
	// be maxProbeDelay late on average, which takes a fifth of a CPU. A shortage of the whole machine that leaves it
	// so much leaves the active processor busy, and when one ends, that has probeDuration to become punctual again.
	probeDuration, probeRetryDelay              = 1500 * time.Millisecond, 500 * time.Millisecond
	probeCPUTime, probeSleepTime, maxProbeDelay = 15 * time.Millisecond, 60 * time.Millisecond, 60 * time.Millisecond
)

// reportStarvation keeps a card's consensus.Starvation current.
func (n *Node) reportStarvation() {
	isStarved := func() bool { return n.machine.GetUnreadDuration() > 0 }
	for n.ctx.Err() == nil && n.waitUntil(n.ctx, isStarved) == nil {
		n.reportShortage()
	}
}

// reportShortage returns once the processor has been punctual for consensus.ShortagePause, or is replaced.
// While it is punctual, the card reports only an objection to its replacement.
func (n *Node) reportShortage() {
	var startTime time.Time
	epoch, isCurrent := n.GetView().Epoch, true
	for lateTime := time.Now(); isCurrent && time.Since(lateTime) < consensus.ShortagePause && n.ctx.Err() == nil; {
		n.mutex.Lock()
		unreadDuration, starvation := n.machine.GetUnreadDuration(), consensus.StarvationNone
		idleTime := n.startTime.Add(n.machine.GetIdleTime())
		isCurrent = n.view.Epoch == epoch
		n.mutex.Unlock()
		if unreadDuration > 0 {
			lateTime = time.Now()
			startTime = cmp.Or(startTime, lateTime.Add(-unreadDuration))
		}
		verdict := n.options.JudgeStarvation(startTime, idleTime)
		if isCurrent && (unreadDuration > 0 || verdict == consensus.StarvationTolerated) {
			starvation = verdict
		}
		n.update(func() { n.machine.ReportStarvation(starvation) })
		_ = wait.Sleep(n.ctx, starvationPollInterval) // The loop condition covers its error.
	}
	n.update(func() { n.machine.ReportStarvation(consensus.StarvationNone) })
}

// preemptStarvedProcessor runs on each processor, and acts while that is the standby.
func (n *Node) preemptStarvedProcessor() {
	for n.ctx.Err() == nil && n.waitUntil(n.ctx, n.machine.MayPreempt) == nil {
		n.probeAndPreempt()
		_ = wait.Sleep(n.ctx, probeRetryDelay) // The loop condition covers its error.
	}
}

// probeAndPreempt uses CPU time to find out whether this process gets it. A punctual wakeup would prove nothing,
// since the kernel favors a thread that mostly sleeps. A starved processor can be punctual for a moment,
// so the probe outlasts a pause of the reports.
func (n *Node) probeAndPreempt() {
	if !workload.IsSimulated() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
	}
	epoch := n.GetView().Epoch
	// Earlier rounds leave at most maxSlack for a later one, so the probe fails soon after a shortage has begun.
	const roundTimeout, maxSlack = probeCPUTime + probeSleepTime + maxProbeDelay, 4 * maxProbeDelay
	startTime := time.Now()
	reportTime, deadline := startTime, startTime.Add(maxSlack)
	for isDone := false; !isDone && time.Since(reportTime) < consensus.ShortagePause; {
		deadline = wait.GetEarlierDeadline(deadline, time.Now().Add(maxSlack)).Add(roundTimeout)
		spendCPUTime(probeCPUTime, deadline)
		if wait.Sleep(n.ctx, probeSleepTime) != nil || time.Now().After(deadline) {
			return
		}
		n.update(func() {
			isDone = n.view.Epoch != epoch
			if isDone || !n.machine.MayPreempt() {
				return
			}
			reportTime, isDone = time.Now(), time.Since(startTime) >= probeDuration
			if isDone {
				n.logger.Warn("replacing the active processor, which lacks CPU time", "epoch", epoch.String())
				n.machine.Preempt()
			}
		})
	}
}

// spendCPUTime needs a locked thread. It gives up at deadline.
func spendCPUTime(duration time.Duration, deadline time.Time) {
	if workload.IsSimulated() {
		time.Sleep(duration)
		return
	}
	end := readClock(unix.CLOCK_THREAD_CPUTIME_ID) + duration
	for readClock(unix.CLOCK_THREAD_CPUTIME_ID) < end && time.Now().Before(deadline) {
		continue
	}
}

// cpuSample is the CPU time of this process at one time since its start.
type cpuSample struct{ time, cpuTime time.Duration }

// updateBusyState measures an active processor once per heartbeat. It is called under the mutex only.
func (n *Node) updateBusyState(now time.Duration) {
	previous := n.cpuSample
	// Without a heartbeat sender, a starved processor times out.
	if n.options.HeartbeatSender == nil || n.processorState == nil || n.term == nil || now-previous.time < consensus.HeartbeatInterval {
		return
	}
	n.cpuSample = cpuSample{now, readClock(unix.CLOCK_PROCESS_CPUTIME_ID)}
	n.machine.SetBusy(busyDivisor*(n.cpuSample.cpuTime-previous.cpuTime) >= now-previous.time)
}

func readClock(clockID int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(clockID, &reading) // It cannot fail.
	return time.Duration(reading.Nano())
}
