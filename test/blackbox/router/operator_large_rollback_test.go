//go:build blackbox

package router

import (
	"testing"
	"time"
)

// startLargeConfigRouter starts a router whose import policy has a prefix list of rangeCount ranges.
func startLargeConfigRouter(t *testing.T, rangeCount int) (r *router, source, receiver *speaker) {
	r = newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, receiver = r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	r.config["prefix_lists"] = fields{"customers": generatePrefixes(0, rangeCount)}
	r.config["policies"] = fields{"from-customers": []fields{{"match": fields{"prefix_list": "customers"}, "action": "accept"}}}
	source.neighbor["import"] = "from-customers"
	source.announcePrefixes(generatePrefixes(0, 100)...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, 100)
	r.waitUntilReady()
	return r, source, receiver
}

const (
	largeRangeCount = 1_000_000
	maxRoutingDelay = 2 * time.Second
)

// commitUnconfirmedRoute commits staticPrefix with --confirmed, and returns the deadline.
func (r *router) commitUnconfirmedRoute(timeout time.Duration) time.Time {
	r.addDiscardRoute()
	return queryJSON[struct {
		Deadline time.Time `json:"confirm_deadline"`
	}](r, "config", "commit", r.writeConfig(), "--confirmed", timeout.String())[0].Deadline
}

// runLargeRollback lets a commit expire. comparesFile runs `config diff` of an edited file before the deadline.
func runLargeRollback(t *testing.T, comparesFile bool) {
	r, _, receiver := startLargeConfigRouter(t, largeRangeCount)
	deadline := r.commitUnconfirmedRoute(20 * time.Second)
	receiver.waitForRoute(staticPrefix)
	if comparesFile {
		receiver.neighbor["description"] = "edited"
		r.runCommand("config", "diff", r.writeConfig())
	}
	time.Sleep(time.Until(deadline))
	startTime := time.Now()
	waitUntil(t, time.Minute, "the rollback", func() bool { return receiver.getRoute(staticPrefix) == nil })
	if delay := time.Since(startTime); delay > maxRoutingDelay {
		t.Errorf("the unconfirmed route was withdrawn %v after the deadline", delay)
	}
}

func TestLargeRollbackAfterDiff(t *testing.T)        { runLargeRollback(t, true) }
func TestLargeRollbackAfterDiffControl(t *testing.T) { runLargeRollback(t, false) }

// checkWithdrawalAfterCrash kills the active processor, and requires that a withdrawal of source reaches receiver.
func checkWithdrawalAfterCrash(r *router, source, receiver *speaker) {
	status, prefix := r.getRedundancy(), generatePrefixes(0, 1)[0]
	r.killProcesses(processorNames[status.Slot])
	startTime := time.Now()
	source.withdrawPrefixes(prefix)
	waitUntil(r.t, time.Minute, "the withdrawal", func() bool { return receiver.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > maxRoutingDelay {
		r.t.Errorf("a withdrawal took %v; ready before the crash: %v; closed sessions: %d", delay, status.Ready, source.countDisconnects()+receiver.countDisconnects())
	}
}

// runCrashAtLargeRollback kills the active processor just after an automatic rollback.
// replacesStandby restarts the standby while the revision awaits confirmation.
func runCrashAtLargeRollback(t *testing.T, replacesStandby bool) {
	r, source, receiver := startLargeConfigRouter(t, largeRangeCount)
	deadline := r.commitUnconfirmedRoute(20 * time.Second)
	if replacesStandby {
		r.killProcesses("processor-1")
		time.Sleep(time.Second)
	}
	r.waitUntilReady()
	time.Sleep(time.Until(deadline) + 100*time.Millisecond)
	checkWithdrawalAfterCrash(r, source, receiver)
}

func TestCrashAtLargeRollback(t *testing.T)        { runCrashAtLargeRollback(t, true) }
func TestCrashAtLargeRollbackControl(t *testing.T) { runCrashAtLargeRollback(t, false) }

func runCrashAfterLargeConfirmedCommit(t *testing.T, timeout time.Duration) {
	r, source, receiver := startLargeConfigRouter(t, largeRangeCount)
	r.commitUnconfirmedRoute(timeout)
	checkWithdrawalAfterCrash(r, source, receiver)
}

func TestCrashAfterShortConfirmedCommit(t *testing.T) {
	runCrashAfterLargeConfirmedCommit(t, 10*time.Second)
}

func TestCrashAfterShortConfirmedCommitControl(t *testing.T) {
	runCrashAfterLargeConfirmedCommit(t, 5*time.Minute)
}
