//go:build blackbox

package router

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkFlapAfterFilterCommit commits a costly policy together with a filter for a customer's prefixes. After the
// filter has withdrawn them, the customer flaps them. With hasFreeIDs, other prefixes have left before the commit.
func checkFlapAfterFilterCommit(t *testing.T, hasFreeIDs bool) {
	const count = 1000
	r, observer, feeds := startStalledCommitRouter(t, 3000)
	customer := feeds[0]
	filtered, departed := generatePrefixes(2*costlyTableSize, count), generatePrefixes(4*costlyTableSize, count)
	others, added := generatePrefixes(3*costlyTableSize, count), generatePrefixes(5*costlyTableSize, count)
	countFiltered := func() int {
		return len(slices.DeleteFunc(slices.Clone(filtered), func(prefix netip.Prefix) bool { return observer.getRoute(prefix) == nil }))
	}
	customer.announcePrefixes(slices.Concat(others, filtered)...)
	waitForValue(t, "the number of advertised prefixes of the customer", countFiltered, count)
	if hasFreeIDs {
		customer.announcePrefixes(departed...)
		observer.waitForRoute(departed[count-1])
		customer.withdrawPrefixes(departed...)
		observer.waitForWithdrawal(departed[count-1])
		time.Sleep(time.Second)
	}
	r.config["prefix_lists"] = fields{"filtered": filtered}
	r.config["policies"].(fields)["to-observer"] = []fields{{"match": fields{"prefix_list": "filtered"}, "action": "reject"}, {"action": "accept"}}
	observer.neighbor["export"] = "to-observer"
	r.commitConfig()
	time.Sleep(time.Second)
	r.requireUnfinishedCommit()
	// A change moves the prefixes to the new config.
	customer.announceRoutes(customer.buildAttributes(wire.AFIIPv4, 70000), filtered...)
	waitForValue(t, "the number of advertised prefixes that the commit filters", countFiltered, 0)

	var leakCount atomic.Int64
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			for _, prefix := range update.Announced {
				if prefix.Addr().Compare(filtered[0].Addr()) >= 0 && prefix.Addr().Compare(filtered[count-1].Addr()) <= 0 {
					leakCount.Add(1)
				}
			}
		}
	})
	// The IDs of withdrawn prefixes are freed at the next withdrawal, and the added prefixes take those of filtered.
	customer.withdrawPrefixes(filtered...)
	time.Sleep(500 * time.Millisecond)
	customer.withdrawPrefixes(others...)
	time.Sleep(500 * time.Millisecond)
	customer.announcePrefixes(added...)
	observer.waitForRoute(added[count-1])
	// The withdrawal of best paths in the same write makes the selection pass take over 100 ms.
	var messages []byte
	for chunk := range slices.Chunk(generatePrefixes(costlyTableSize-4000, 4000), prefixesPerUpdate) {
		messages = append(messages, wire.EncodeWithdrawal(wire.AFIIPv4, chunk)...)
	}
	for chunk := range slices.Chunk(filtered, prefixesPerUpdate) {
		messages = append(messages, wire.EncodeAnnouncement(customer.buildAttributes(wire.AFIIPv4), chunk)...)
	}
	customer.sendMessage(messages)
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of filtered prefixes announced after their withdrawal by the filter", leakCount.Load(), 0)
	assertEqual(t, "the number of filtered prefixes advertised 3 s later", countFiltered(), 0)
}

func TestFlapAfterFilterCommit(t *testing.T)        { checkFlapAfterFilterCommit(t, true) }
func TestFlapAfterFilterCommitControl(t *testing.T) { checkFlapAfterFilterCommit(t, false) }

// checkEventAfterTakeover commits a costly import policy and an export policy that adds a community and filters
// a tenth of the prefixes. The standby
// falls behind in the evaluation. runEvent follows the optional takeover.
func checkEventAfterTakeover(t *testing.T, hasTakeover bool, runEvent func(observer, bestFeed *speaker)) {
	r, observer, feeds := startCostlyPolicyRouter(t, 3000)
	r.config["policies"].(fields)["to-observer"] = []fields{
		{"match": fields{"prefix_list": "filtered"}, "action": "reject"},
		{"set": fields{"add_communities": []string{"64500:2"}}, "action": "accept"},
	}
	prefixes, isFiltered := generatePrefixes(0, costlyTableSize), map[netip.Prefix]bool{}
	for index := 0; index < len(prefixes); index += 10 {
		isFiltered[prefixes[index]] = true
	}
	r.config["prefix_lists"] = fields{"filtered": slices.Collect(maps.Keys(isFiltered))}
	observer.neighbor["export"] = "to-observer"
	var olderCount, leakCount, newCount atomic.Int64
	hasNewConfig := map[netip.Prefix]bool{}
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			isNew := bytes.HasSuffix(update.Attributes[wire.AttributeCommunities].Value, []byte{0, 2})
			for _, prefix := range update.Withdrawn {
				hasNewConfig[prefix] = true
			}
			for _, prefix := range update.Announced {
				if isNew {
					hasNewConfig[prefix] = true
				} else if hasNewConfig[prefix] && isFiltered[prefix] {
					leakCount.Add(1)
				} else if hasNewConfig[prefix] {
					olderCount.Add(1)
				}
			}
			newCount.Store(int64(len(hasNewConfig)))
		}
	})
	r.commitConfig()
	previous := r.getRedundancy()
	for range getIntegerSetting("PAUSE_COUNT", 20) {
		r.signalProcess(processorNames[1-previous.Slot], syscall.SIGSTOP)
		time.Sleep(100 * time.Millisecond)
		r.signalProcess(processorNames[1-previous.Slot], syscall.SIGCONT)
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	t.Logf("%d prefixes follow the new config, ready: %t", newCount.Load(), r.getRedundancy().Ready)
	r.requireUnfinishedCommit()
	if hasTakeover {
		r.killActive()
	}
	runEvent(observer, feeds[0])
	time.Sleep(4 * time.Second)
	assertEqual(t, "the number of prefixes announced under the old config after the new one", olderCount.Load(), 0)
	assertEqual(t, "the number of filtered prefixes announced after their withdrawal by the filter", leakCount.Load(), 0)
}

func withdrawBestFeed(_, bestFeed *speaker) {
	bestFeed.withdrawPrefixes(generatePrefixes(0, costlyTableSize)...)
}

func restartObserver(observer, _ *speaker) {
	time.Sleep(500 * time.Millisecond)
	observer.disconnectSession()
	observer.setOffline(false)
}

func TestFeedLossAfterTakeoverInCommit(t *testing.T) {
	checkEventAfterTakeover(t, true, withdrawBestFeed)
}
func TestFeedLossAfterTakeoverInCommitControl(t *testing.T) {
	checkEventAfterTakeover(t, false, withdrawBestFeed)
}
func TestTransferAfterTakeoverInCommit(t *testing.T) {
	checkEventAfterTakeover(t, true, restartObserver)
}
func TestTransferAfterTakeoverInCommitControl(t *testing.T) {
	checkEventAfterTakeover(t, false, restartObserver)
}

// checkFailoverToResetNeighbor commits a costly policy for a feed whose routes both configs reject. commit may also
// end the session of the backup feed. After that has resent its table, the best feed withdraws.
func checkFailoverToResetNeighbor(t *testing.T, commit func(r *router, backup *speaker)) {
	const tableSize = 20_000
	r := newUnindexedRouter(t)
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	best, backup, rejected := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{}), r.addSpeaker(64602, speakerOptions{})
	best.announcePrefixes(prefixes...)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 70000), prefixes...)
	rejected.neighbor["import"], rejected.sendRoutes = "reject", func() { rejected.sendFullFeed(prefixes) }
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 3*tableSize)
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	r.waitUntilReady()

	r.config["policies"], rejected.neighbor["import"] = fields{"costly": buildCostlyTerms(2000)}, "costly"
	commit(r, backup)
	waitForValue(t, "the path count", r.countPaths, 3*tableSize)
	time.Sleep(time.Second)
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		best.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv4, chunk))
	}
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of FIB entries", r.countFIBEntries(), tableSize)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestFailoverToResetNeighborInCommit(t *testing.T) {
	checkFailoverToResetNeighbor(t, func(r *router, backup *speaker) {
		backup.neighbor["hold_time"] = "60s"
		r.commitConfig()
		waitForValue(t, "the backup's OPEN count", backup.countOpens, 2)
	})
}

func TestFailoverToResetNeighborInCommitControl(t *testing.T) {
	checkFailoverToResetNeighbor(t, func(r *router, _ *speaker) { r.commitConfig() })
}

func TestFailoverToReenabledPortInCommit(t *testing.T) {
	checkFailoverToResetNeighbor(t, func(r *router, backup *speaker) {
		r.commitConfig()
		for _, isDisabled := range []bool{true, false} {
			backup.port["disabled"] = isDisabled
			r.commitConfig()
		}
		waitForValue(t, "the backup's OPEN count", backup.countOpens, 2)
	})
}

func TestFailoverToRestoredNeighborInCommit(t *testing.T) {
	checkFailoverToResetNeighbor(t, func(r *router, backup *speaker) {
		r.commitConfig()
		neighbor := backup.neighbor
		backup.neighbor = nil
		r.commitConfig()
		backup.neighbor = neighbor
		r.commitConfig()
		waitForValue(t, "the backup's OPEN count", backup.countOpens, 2)
	})
}
