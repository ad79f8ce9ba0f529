//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runOverloadedExport gives each receiver a costly export policy of its own. One feed then withdraws its best paths, while
// another announces addedCount new prefixes and a third withdraws a prefix every 100 ms. disturb runs after 4 s.
func runOverloadedExport(t *testing.T, addedCount int, disturb func(*router)) {
	const probeCount = 100
	tableSize, receiverCount := getIntegerSetting("TABLE_SIZE", 20_000), getIntegerSetting("RECEIVER_COUNT", 60)
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	var feeds, receivers []*speaker
	for index := range 4 {
		feed := r.addSpeaker(uint32(64600+index), speakerOptions{})
		feed.neighbor["export"] = "reject"
		feeds = append(feeds, feed)
	}
	best, backup, adding, probing := feeds[0], feeds[1], feeds[2], feeds[3]
	policies := fields{}
	for index := range receiverCount {
		var terms []fields
		for term := range getIntegerSetting("TERM_COUNT", 600) {
			terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+term+index)}, "action": "reject"})
		}
		receiver, name := r.addSpeaker(uint32(64700+index), speakerOptions{}), fmt.Sprintf("export-%d", index)
		policies[name], receiver.neighbor["export"] = append(terms, fields{"action": "accept"}), name
		receivers = append(receivers, receiver)
	}
	r.config["policies"] = policies
	table, added, probes := generatePrefixes(0, tableSize), generatePrefixes(tableSize, addedCount), generatePrefixes(tableSize+addedCount, probeCount)
	sendPaths := func(s *speaker, prefixes []netip.Prefix, path ...uint32) {
		s.sendGroups(prefixes, 1, func(index int) wire.AttributeSet {
			return s.buildAttributes(wire.AFIIPv4, append(path, uint32(300_000+index))...)
		})
	}
	best.announcePrefixes(table...)
	probing.announcePrefixes(probes...)
	r.startRouter()
	sendPaths(backup, table, 7)
	waitForValue(t, "the path count", r.countPaths, 2*tableSize+probeCount)
	for _, receiver := range receivers {
		waitForValue(t, "the route count", receiver.countRoutes, tableSize+probeCount)
	}
	r.waitUntilReady()
	epoch := r.getRedundancy()
	start := time.Now()
	sendPaths(adding, added)
	best.sendWithdrawals(table)
	var sendTimes []time.Time
	for index := range probes {
		if index == 40 && disturb != nil {
			disturb(r)
		}
		sendTimes = append(sendTimes, time.Now())
		probing.sendWithdrawals(probes[index : index+1])
		time.Sleep(100 * time.Millisecond)
	}
	isConverged := func(receiver *speaker) bool {
		return readState(receiver, func(state *speakerState) bool {
			if len(state.Routes) != tableSize+addedCount {
				return false
			}
			for _, prefix := range table {
				if len(state.Routes[prefix][wire.AttributeASPath].Value) != 2+4*4 {
					return false
				}
			}
			return true
		})
	}
	delays := make([]time.Duration, probeCount)
	for _, receiver := range receivers {
		for !isConverged(receiver) {
			if time.Sleep(200 * time.Millisecond); time.Since(start) > 100*time.Second {
				t.Fatalf("a receiver has %d routes after 100 s", receiver.countRoutes())
			}
		}
		readState(receiver, func(state *speakerState) bool {
			for index, prefix := range probes {
				delays[index] = max(delays[index], state.deletionTimes[prefix].Sub(sendTimes[index]).Round(10*time.Millisecond))
			}
			return true
		})
		assertEqual(t, "the deletion count", receiver.countDeletions(), probeCount)
		assertEqual(t, "the disconnect count", receiver.countDisconnects(), 0)
	}
	longestDelay := slices.Max(delays)
	t.Logf("delay of each withdrawal at the last receiver: %v", delays)
	t.Logf("converged after %s, longest withdrawal delay %s, slot %d then %d", time.Since(start), longestDelay, epoch.Slot, r.getRedundancy().Slot)
	if longestDelay > 2*time.Second && disturb == nil {
		t.Errorf("a withdrawal took %s, expected at most 2 s", longestDelay)
	}
}

func TestWithdrawalDuringRepairsAndAdditions(t *testing.T) {
	runOverloadedExport(t, getIntegerSetting("TABLE_SIZE", 20_000), nil)
}
func TestWithdrawalDuringRepairsAndAdditionsControl(t *testing.T) { runOverloadedExport(t, 0, nil) }
func TestCrashDuringRepairsAndAdditions(t *testing.T) {
	runOverloadedExport(t, getIntegerSetting("TABLE_SIZE", 20_000), func(r *router) { r.killProcesses(r.getActiveProcessorName()) })
}
