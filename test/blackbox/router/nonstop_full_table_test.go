//go:build blackbox

package router

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// sendFeed sends prefixes with one attribute set for each 6 of them, as in a full table.
// The speaker does not repeat them after a reconnection.
func (s *speaker) sendFeed(prefixes []netip.Prefix) {
	var output []byte
	setIndex := uint32(0)
	for chunk := range slices.Chunk(prefixes, 6) {
		setIndex++
		attributes := s.buildAttributes(wire.GetFamily(chunk[0]), 1000+setIndex%977, 3000+setIndex%7919, 100000+setIndex)
		attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: wire.NetworkOrder.AppendUint32(nil, 65000<<16|setIndex%4)}
		output = append(output, wire.EncodeAnnouncement(attributes, chunk)...)
	}
	s.sendMessage(output)
}

// waitUntilIdleAndReady waits until the active processor has no pending changes and is ready, 10 times in a row.
func (r *router) waitUntilIdleAndReady() {
	r.t.Helper()
	idleCount := 0
	waitUntil(r.t, 2*time.Minute, "an idle and ready router", func() bool {
		var summary struct {
			HasPendingChanges bool `json:"has_pending_changes"`
		}
		status := r.findActive()
		output, err := r.requestAPI(status.Slot, defaultTimeout, "/v1/bgp/summary", nil)
		if idleCount++; err != nil || json.Unmarshal(output, &summary) != nil || summary.HasPendingChanges || !status.Ready {
			idleCount = 0
		}
		time.Sleep(150 * time.Millisecond)
		return idleCount >= 10
	})
}

// addFeeds adds neighbors that are sent no routes.
func (r *router) addFeeds(count int) (feeds []*speaker) {
	for index := range count {
		feed := r.addSpeaker(uint32(64601+index), speakerOptions{})
		feed.neighbor["export"], feeds = "reject", append(feeds, feed)
	}
	return feeds
}

func (r *router) countDisconnects() (count int) {
	for _, s := range r.speakers {
		count += s.countDisconnects()
	}
	return count
}

// commitAndKillActive commits the config, and kills the active processor delay after the start of the command.
func (r *router) commitAndKillActive(delay time.Duration) {
	previous := r.findActive()
	committed, startTime := make(chan error), time.Now()
	go func() {
		_, err := r.tryCommand("config", "commit", r.writeConfig())
		r.t.Logf("nsfr config commit returned after %v", time.Since(startTime))
		committed <- err
	}()
	time.Sleep(delay)
	r.killProcesses(processorNames[previous.Slot])
	r.t.Logf("killed the active processor after %v, at %s", time.Since(startTime), formatTime())
	if err := <-committed; err != nil {
		r.t.Fatal(err)
	}
	r.waitForTakeover(previous.redundancyStatus)
}

func runCrashDuringImportPolicyCommit(t *testing.T, delay time.Duration) {
	r := newSerialFullRouter(t)
	r.config["policies"], r.config["prefix_lists"] = buildModelPolicies(), fields{"listed": []string{listedRange.String() + " le 32"}}
	feeds, prefixes := r.addFeeds(getIntegerSetting("FEED_COUNT", 60)), generatePrefixes(0, 1_000_000)
	r.startRouter()
	for _, feed := range feeds {
		feed.sendFeed(prefixes)
	}
	r.waitUntilIdleAndReady()
	r.config["policies"].(fields)["reject-bogons"] = []fields{
		{"match": fields{"prefix_list": "listed"}, "action": "reject"},
		{"match": fields{"as_path": "_(174|1299|2914|3356)_"}, "action": "reject"},
		{"set": fields{"local_preference": 150, "add_communities": []string{"64500:200"}}, "action": "accept"},
	}
	for _, feed := range feeds {
		feed.neighbor["import"] = "reject-bogons"
	}
	r.commitAndKillActive(delay)
	t.Log(r.listLogLines("recovery started"))
	if closeCount := r.countDisconnects(); closeCount > 0 {
		lines := r.listLogLines("cannot continue", "cannot use")
		t.Errorf("%d of %d protected sessions closed, expected 0\n%s", closeCount, len(feeds), strings.Join(lines[:min(len(lines), 2)], "\n"))
	}
}

func TestCrashDuringImportPolicyCommit(t *testing.T) {
	runCrashDuringImportPolicyCommit(t, time.Duration(getIntegerSetting("DELAY_MILLISECONDS", 500))*time.Millisecond)
}

func TestCrashDuringImportPolicyCommitControl(t *testing.T) {
	runCrashDuringImportPolicyCommit(t, 15*time.Second)
}

// runCrashDuringFamilyRemoval commits new import policies together with the removal of IPv6 from one neighbor.
func runCrashDuringFamilyRemoval(t *testing.T, delays ...time.Duration) {
	r := newSerialFullRouter(t)
	r.config["policies"], r.config["prefix_lists"] = buildModelPolicies(), fields{"listed": []string{listedRange.String() + " le 32"}}
	feeds, prefixes := r.addFeeds(getIntegerSetting("FEED_COUNT", 10)), generatePrefixes(0, 1_000_000)
	changed, receiver := r.addFeeds(1)[0], r.addSpeaker(64502, speakerOptions{})
	receiver.neighbor["families"] = []string{"ipv6"}
	receiver.setOffline(true)
	changed.announcePrefixes(generateIPv6Prefixes(0, 100)...)
	r.startRouter()
	receiver.setOffline(false)
	waitForValue(t, "the receiver's IPv6 route count", receiver.countRoutes, 100)
	for _, feed := range feeds {
		feed.sendFeed(prefixes)
	}
	configure := func(importPolicy string, families ...string) {
		for _, feed := range feeds {
			feed.neighbor["import"] = importPolicy
		}
		changed.neighbor["families"] = families
	}
	for _, delay := range delays {
		configure("accept", "ipv4", "ipv6")
		r.commitConfig()
		waitUntil(t, time.Minute, "the IPv6 routes", func() bool { return receiver.countRoutes() >= 100 })
		r.waitUntilIdleAndReady()
		configure("reject-list", "ipv4")
		closeCount := changed.countDisconnects()
		r.commitAndKillActive(delay)
		changed.announcePrefixes(generateIPv6Prefixes(100, 50)...)
		if !pollCondition(25*time.Second, func() bool { return receiver.countRoutes() == 0 }) {
			t.Fatalf("the router advertises %d IPv6 routes of a neighbor with families [ipv4], expected 0; its session closed %d times\nconfig diff: %s\n%s",
				receiver.countRoutes(), changed.countDisconnects()-closeCount,
				r.describeCommand("config", "diff", r.writeConfig()), r.describeRoute(generateIPv6Prefixes(149, 1)[0]))
		}
	}
}

// The kill must follow the layout frame and precede the end of the policy evaluation, so several delays are tried.
func TestCrashDuringFamilyRemoval(t *testing.T) {
	runCrashDuringFamilyRemoval(t, 350*time.Millisecond, 450*time.Millisecond, 250*time.Millisecond, 600*time.Millisecond, 150*time.Millisecond, 100*time.Millisecond)
}

func TestCrashDuringFamilyRemovalControl(t *testing.T) { runCrashDuringFamilyRemoval(t, 5*time.Second) }

func (r *router) countFIBChanges() int {
	var status struct {
		ChangeCount int `json:"fib_change_count"`
	}
	output, _ := r.requestAPI(len(processorNames), defaultTimeout, "/v1/card", nil)
	json.Unmarshal(output, &status)
	return status.ChangeCount
}

// runSwitchoverAfterLossOfFeed ends the session that is best for prefixCount prefixes. The standby
// is stopped for at most 600 ms. When card 0 has moved 90% of the prefixes, it requests an unforced switchover.
func runSwitchoverAfterLossOfFeed(t *testing.T, prefixCount int) {
	r := newSerialFullRouter(t)
	feeds := r.addFeeds(getIntegerSetting("FEED_COUNT", 3))
	ipv4Prefixes, ipv6Prefixes := generatePrefixes(0, prefixCount*4/5), generateIPv6Prefixes(0, prefixCount/5)
	feeds[0].setOptions(func(options *speakerOptions) { options.noGracefulRestart = true })
	r.startRouter()
	openCounts := make([]int, len(feeds))
	for attempt := range getIntegerSetting("ATTEMPT_COUNT", 6) {
		for index, feed := range feeds {
			feed.setOffline(false)
			if waitUntil(t, time.Minute, "the session of a feed", feed.isEstablished); openCounts[index] != feed.countOpens() {
				openCounts[index] = feed.countOpens()
				feed.sendFeed(ipv4Prefixes)
				feed.sendFeed(ipv6Prefixes)
			}
		}
		r.waitUntilIdleAndReady()
		previous, closeCount, changeCount := r.getRedundancy(), r.countDisconnects()+1, r.countFIBChanges()
		resumeStandby := func() { r.signalProcessIfRunning(processorNames[1-previous.Slot], syscall.SIGCONT) }
		r.signalProcessIfRunning(processorNames[1-previous.Slot], syscall.SIGSTOP)
		resumeTimer, startTime := time.AfterFunc(600*time.Millisecond, resumeStandby), time.Now()
		feeds[0].disconnectSession()
		for deadline := time.Now().Add(defaultTimeout); r.countFIBChanges() < changeCount+prefixCount*9/10; time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("card 0 has not changed its FIB after %v", defaultTimeout)
			}
		}
		resumeTimer.Stop()
		resumeStandby()
		t.Logf("attempt %d: the FIB changed in %v", attempt, time.Since(startTime))
		if _, err := r.requestAPI(previous.Slot, defaultTimeout, "/v1/switchover", fields{}); err != nil {
			t.Logf("attempt %d: %v", attempt, err)
			continue
		}
		r.waitForTakeover(previous)
		if closeCount = r.countDisconnects() - closeCount; closeCount > 0 {
			lastLine := slices.Max(append(r.listLogLines("cannot continue", "cannot use"), ""))
			t.Errorf("attempt %d: %d other sessions closed although the router was ready, expected 0\n%s", attempt, closeCount, lastLine)
		}
	}
}

func TestSwitchoverAfterLossOfFeed(t *testing.T) { runSwitchoverAfterLossOfFeed(t, 1_000_000) }

// The changes of 400,000 prefixes fit into the journal of a card.
func TestSwitchoverAfterLossOfFeedControl(t *testing.T) {
	runSwitchoverAfterLossOfFeed(t, 400_000)
}
