//go:build blackbox

package router

import (
	"strings"
	"testing"
	"time"
)

// runTakeoverAfterCommit commits a changed description in a config with a prefix list of
// rangeCount ranges, waits for delay, and replaces the active processor. The router is ready before the
// commit. After it, a planned switchover waits for `ready`, and a crash does not.
func runTakeoverAfterCommit(t *testing.T, rangeCount int, delay time.Duration, isCrash bool) {
	r := newSerialFullRouter(t)
	r.setGracePeriod(120 * time.Second)
	source := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	receiver := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	r.config["prefix_lists"] = fields{"customers": generatePrefixes(0, rangeCount)}
	r.config["policies"] = fields{"from-customers": []fields{{"match": fields{"prefix_list": "customers"}, "action": "accept"}}}
	source.neighbor["import"] = "from-customers"
	source.announcePrefixes(generatePrefixes(0, 1000)...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, 1000)
	r.waitUntilReady()

	previous := r.getRedundancy()
	receiver.neighbor["description"] = "changed"
	r.commitConfig()
	time.Sleep(delay)
	if isCrash {
		r.killProcesses(processorNames[previous.Slot])
	} else {
		r.waitUntilReady()
		r.runCommand("switchover")
	}
	startTime := time.Now()
	r.waitForTakeover(previous)
	t.Logf("ready again after %v\n%s", time.Since(startTime), strings.Join(r.listLogLines("cannot continue", "cannot use"), "\n"))
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of closed sessions", source.countDisconnects()+receiver.countDisconnects(), 0)
	assertEqual(t, "the number of routes that the receiver deleted", receiver.countDeletions(), 0)
}

func TestSwitchoverAfterCommitOfLargeConfig(t *testing.T) {
	runTakeoverAfterCommit(t, getIntegerSetting("RANGE_COUNT", 500_000), 0, false)
}

func TestCrashAfterCommitOfLargeConfig(t *testing.T) {
	runTakeoverAfterCommit(t, getIntegerSetting("RANGE_COUNT", 500_000), 0, true)
}

func TestSwitchoverAfterCommitOfLargeConfigControl(t *testing.T) {
	runTakeoverAfterCommit(t, getIntegerSetting("RANGE_COUNT", 500_000), 10*time.Second, false)
}

func TestCrashAfterCommitOfLargeConfigControl(t *testing.T) {
	runTakeoverAfterCommit(t, getIntegerSetting("RANGE_COUNT", 500_000), 10*time.Second, true)
}
