package redundancy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime/pprof"
	"syscall"
	"time"

	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/watchdog"
)

const (
	// ProgressTimeout is the usual timeout of Node.Watch.
	ProgressTimeout = 10 * time.Second
	// configTimeout is the timeout of OnConfig, which may parse and compile 64 MiB.
	configTimeout = 2 * time.Minute
	// resignationDelay lets a stalled processor announce and save its resignation.
	resignationDelay = 500 * time.Millisecond

	// A probe opens the vote file, which costs no I/O but several wakeups, so cards
	// probe less often. It also flushes the file once in each flushInterval.
	probeInterval     = time.Second
	cardProbeInterval = 5 * time.Second
	flushInterval     = 10 * time.Second
	// diskStallTimeout is the running time from which an access to the disk counts as stalled.
	diskStallTimeout = 3 * time.Second
	// diskYieldDelay is how long the active processor reports a stalled disk before it
	// resigns. The others flush meanwhile, and report in time if they share the stall.
	diskYieldDelay = diskStallTimeout + 3*probeInterval
)

var errDiskStalled = errors.New("its disk does not respond")

// Watch polls getProgress once a second until stop is called. The work is stalled
// when it is pending and its counter stays the same, or getProgress blocks, for
// timeout. Time in which the process waits for a CPU does not count. A process with
// stalled work resigns, prints its goroutines and exits, so only work that depends on
// no other process may be reported as pending.
func (n *Node) Watch(name string, timeout time.Duration, getProgress func() (counter uint64, isPending bool)) (stop func()) {
	return n.watchdog.Watch(name, timeout, getProgress)
}

func (n *Node) startHealthChecks() {
	n.Watch("the election protocol", ProgressTimeout, func() (uint64, bool) {
		n.GetView()
		return 0, false
	})
	n.tasks.Go(func() {
		if stall, isStall := errors.AsType[*watchdog.StallError](n.watchdog.Run(n.ctx)); isStall {
			n.handleStall(stall)
		}
	})
	n.tasks.Go(n.probeDisk)
}

func (n *Node) handleStall(reason error) {
	n.logger.Error("exiting because the process is stuck", "reason", reason)
	if n.processorState != nil {
		go func() { n.Resign(n.GetView().Epoch, reason) }() // The mutex may be what is stuck.
	}
	if n.options.OnStall != nil {
		n.options.OnStall(reason)
		return
	}
	// Unlike a panic, this also ends a process whose standard error blocks.
	go func() { _ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) }()
	go crashreport.RecordStall(reason)
	time.Sleep(resignationDelay)
	os.Exit(1)
}

// probeDisk finds out before an election whether this process could vote.
// A probe that changes nothing is no event, because it would trigger early heartbeats.
func (n *Node) probeDisk() {
	var probeTime, flushTime time.Time
	var lastError error
	for wait.Sleep(n.ctx, probeInterval) == nil {
		n.mutex.Lock()
		active, _ := n.machine.GetMemberState(n.view.Epoch.Holder())
		n.mutex.Unlock()
		if n.processorState == nil && !active.DiskStalled && lastError == nil && time.Since(probeTime) < cardProbeInterval {
			continue
		}
		probeTime = time.Now()
		flushes := active.DiskStalled || probeTime.Sub(flushTime) >= flushInterval
		if flushes {
			flushTime = probeTime
		}
		err := n.accessDisk(func() error { return n.voteFile.probe(flushes) })
		if errors.Is(err, fs.ErrNotExist) {
			err = nil // The next write creates the file.
			n.update(n.machine.ReportRecordLoss)
		}
		if err != nil || lastError != nil {
			n.update(func() { n.reportProbe(err) })
		}
		lastError = err
	}
}

// reportProbe is called under the mutex only.
func (n *Node) reportProbe(err error) {
	n.health.OutOfDescriptors = errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
	if n.machine.SetHealth(n.health); err != nil {
		n.logDiskFailure(err)
		n.machine.ReportDiskFailure()
	}
}

// yieldOnDiskStall resigns term if this processor's disk stays stalled, which blocks
// every commit, and a switchover would be hitless.
func (n *Node) yieldOnDiskStall(term *activeTerm) {
	for term.ctx.Err() == nil && n.waitUntil(term.ctx, func() bool { return n.health.DiskStalled }) == nil {
		ctx, cancel := context.WithTimeoutCause(term.ctx, diskYieldDelay, errDiskStalled)
		err := n.waitUntil(ctx, func() bool { return !n.health.DiskStalled })
		if cancel(); errors.Is(err, errDiskStalled) && n.GetStatus().SwitchoverError == nil {
			n.Resign(term.Epoch, err)
		}
	}
}

// logDiskFailure is called under the mutex only.
func (n *Node) logDiskFailure(err error) {
	if !n.machine.GetState().DiskFailed {
		n.logger.Error("not voting until the vote file can be written", "error", err)
	}
}

// accessDisk calls access, and reports a stalled disk while that takes too long.
func (n *Node) accessDisk(access func() error) error {
	timer := wait.AfterRunning(diskStallTimeout, func() { n.countStalledAccesses(1) })
	err := access()
	if !timer.Stop() {
		n.countStalledAccesses(-1)
	}
	return err
}

func (n *Node) countStalledAccesses(change int) {
	n.update(func() {
		if n.stalledAccessCount += change; n.stalledAccessCount == 1 && change > 0 {
			n.logger.Error("the disk does not respond", "timeout", diskStallTimeout.String())
		}
		n.health.DiskStalled = n.stalledAccessCount > 0
		n.machine.SetHealth(n.health)
	})
}
