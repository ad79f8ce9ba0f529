//go:build blackbox

package router

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"
)

func generatePrefixList(entryCount int) []string {
	entries := make([]string, entryCount)
	for index := range entries {
		entries[index] = fmt.Sprintf("%d.%d.%d.0/24", 20+index>>16, index>>8&255, index&255)
	}
	return entries
}

// runSwitchoverAfterCommit changes one description in a config with a large prefix list,
// waits for delay, and requests a planned switchover, which must be hitless or refused.
func runSwitchoverAfterCommit(t *testing.T, delay time.Duration) {
	r := newSerialFullRouter(t)
	source := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	receiver := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	r.config["prefix_lists"] = fields{"customers": append(generatePrefixList(getIntegerSetting("ENTRY_COUNT", 800_000)), "10.0.0.0/8 le 32")}
	r.config["policies"] = fields{"from-customer": []fields{{"match": fields{"prefix_list": "customers"}, "action": "accept"}}}
	source.neighbor["import"] = "from-customer"
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(prefixes))
	time.Sleep(3 * time.Second)
	r.waitUntilReady()
	stopProbes := startProbes(receiver, source, prefixes[0].Addr())

	source.neighbor["description"] = "changed"
	r.commitConfig()
	time.Sleep(delay)
	r.waitUntilReady()
	before := r.getRedundancy()
	r.runCommand("switchover")
	r.waitForTakeover(before)
	time.Sleep(time.Second)

	sentCount, receivedCount := stopProbes()
	assertEqual(t, "the number of closed sessions", source.countDisconnects()+receiver.countDisconnects(), 0)
	assertEqual(t, "the number of routes that the receiver deleted", receiver.countDeletions(), 0)
	assertEqual(t, "the number of lost probes (one every 20 ms)", sentCount-receivedCount, 0)
	if t.Failed() {
		t.Log(r.describeCommand("show", "redundancy"))
	}
}

func TestSwitchoverAfterLargeCommit(t *testing.T) { runSwitchoverAfterCommit(t, 0) }

func TestSwitchoverAfterLargeCommitControl(t *testing.T) { runSwitchoverAfterCommit(t, 10*time.Second) }

// runCrashAfterPolicyCommit changes the import policy of full feeds, and kills the active processor
// killDelay after the revision is committed, once for each of killDelays. The router is ready before
// each commit, and the kill does not wait for `ready`.
func runCrashAfterPolicyCommit(t *testing.T, killDelays ...time.Duration) {
	r := newSerialFullRouter(t)
	r.disablePolicyIndex()
	customer := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	customer.neighbor["export"] = "reject"
	setPolicy := func(localPreference int) {
		var terms []fields
		for index := range 20 {
			terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 6660+index)}, "action": "reject"})
		}
		r.config["prefix_lists"] = fields{"own": generatePrefixList(1000)}
		r.config["policies"] = fields{"from-transit": append(terms,
			fields{"match": fields{"prefix_list": "own"}, "action": "reject"}, fields{"set": fields{"local_preference": localPreference}, "action": "accept"})}
	}
	setPolicy(80)
	for index := range getIntegerSetting("FEED_COUNT", 59) {
		feed := r.addSpeaker(64510, speakerOptions{})
		if feed.neighbor["import"], feed.neighbor["export"] = "from-transit", "reject"; index == 0 {
			feed.announceGeneratedTable(0, 1_000_000)
		}
		feed.table = r.speakers[1].table
	}
	r.startRouter()
	for _, feed := range r.speakers[1:] {
		waitUntil(t, 2*time.Minute, "a whole table", func() bool { return r.getNeighbor(feed).Families[0].ReceivedCount == 1_000_000 })
	}
	for index, killDelay := range killDelays {
		time.Sleep(3 * time.Second)
		r.waitUntilReady()
		before := r.getRedundancy()

		setPolicy(90 + index)
		go r.tryCommand("config", "commit", r.writeConfig())
		waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, before.ConfigRevision+1)
		time.Sleep(killDelay)
		r.killProcesses(processorNames[before.Slot])
		time.Sleep(15 * time.Second)
		if closeCount := customer.countDisconnects(); closeCount > 0 {
			text, _ := os.ReadFile(r.getStatePath(processorNames[1-before.Slot], "log"))
			t.Fatalf("a crash %v after the commit closed %d sessions of the customer, expected 0\n%q\n%s", killDelay, closeCount,
				regexp.MustCompile(`.*(ERROR|processor is active|recovery started|panic).*`).FindAll(text, 16), r.describeCommand("show", "redundancy"))
		}
	}
}

// The kill must coincide with the standby's evaluation of the policy, so several delays are tried.
func TestCrashAfterPolicyCommit(t *testing.T) {
	runCrashAfterPolicyCommit(t, 200*time.Millisecond, 500*time.Millisecond, 0, 100*time.Millisecond, 350*time.Millisecond, time.Second)
}

func TestCrashAfterPolicyCommitControl(t *testing.T) { runCrashAfterPolicyCommit(t, 20*time.Second) }
