//go:build blackbox

package router

import (
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runCrashDuringApply commits a new import policy for the feeds together with IPv6 and a
// hold time for another neighbor. It kills the active processor killDelay after the revision
// is committed. Once the commit is acknowledged, the session must have the new settings.
func runCrashDuringApply(t *testing.T, killDelay time.Duration) {
	r := newSerialFullRouter(t)
	customer := r.addSpeaker(64501, speakerOptions{})
	customer.neighbor["families"], customer.neighbor["export"] = []string{"ipv4"}, "reject"
	customerPrefix := generateIPv6Prefixes(0, 1)[0]
	customer.announcePrefixes(customerPrefix)
	setPolicy := func(localPreference int) {
		r.config["policies"] = fields{"from-transit": []fields{
			{"match": fields{"as_path": "_6666_"}, "action": "reject"},
			{"set": fields{"local_preference": localPreference}, "action": "accept"},
		}}
	}
	setPolicy(80)
	prefixes := generatePrefixes(0, getIntegerSetting("PREFIX_COUNT", 1_000_000))
	for index := range getIntegerSetting("FEED_COUNT", 6) {
		feed := r.addSpeaker(uint32(64510+index), speakerOptions{})
		feed.neighbor["import"], feed.neighbor["export"] = "from-transit", "reject"
		originAS := uint32(100_000)
		for chunk := range slices.Chunk(prefixes, 8) {
			originAS++
			feed.announceRoutes(feed.buildAttributes(wire.AFIIPv4, 3356, originAS), chunk...)
		}
	}
	r.startRouter()
	time.Sleep(2 * time.Second)
	r.waitUntilReady()
	before := r.getRedundancy()

	setPolicy(90)
	customer.neighbor["families"], customer.neighbor["hold_time"] = []string{"ipv4", "ipv6"}, "30s"
	path, commitResult := r.writeConfig(), make(chan error, 1)
	go func() {
		output, err := r.tryCommand("config", "commit", path)
		t.Logf("%s", output)
		commitResult <- err
	}()
	for deadline := time.Now().Add(defaultTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		var status redundancyStatus
		if r.callAPI(time.Second, 1-before.Slot, "/v1/redundancy", nil, &status); status.ConfigRevision == 2 {
			break
		}
	}
	time.Sleep(killDelay)
	r.killProcesses(processorNames[before.Slot])
	if err := <-commitResult; err != nil {
		t.Fatal(err)
	}
	r.waitForTakeover(before)

	pollCondition(20*time.Second, func() bool { return customer.getLastOpen().HoldSeconds == 30 })
	time.Sleep(time.Second)
	assertEqual(t, "the hold time of the session in seconds", customer.getLastOpen().HoldSeconds, 30)
	assertEqual(t, "the number of families of the session", len(customer.getLastOpen().Families), 2)
	if _, err := r.tryCommand("show", "route", customerPrefix.String()); err != nil {
		t.Errorf("the neighbor's IPv6 route is missing: %v", err)
	}
	if t.Failed() {
		t.Log(r.describeCommand("config", "commit", path), r.describeCommand("show", "bgp", "neighbor", customer.link.peerIPv4.String()))
	}
}

func TestCrashDuringApply(t *testing.T) {
	runCrashDuringApply(t, time.Duration(getIntegerSetting("KILL_DELAY_MS", 30))*time.Millisecond)
}

func TestCrashDuringApplyControl(t *testing.T) { runCrashDuringApply(t, 5*time.Second) }

// runSwitchoverDuringRollback commits an import policy and the removal of a neighbor's IPv6 with a
// confirmation timeout. It requests a planned switchover switchoverDelay after the automatic rollback.
func runSwitchoverDuringRollback(t *testing.T, switchoverDelay time.Duration) {
	r := newSerialFullRouter(t)
	customer := r.addSpeaker(64501, speakerOptions{})
	customer.neighbor["export"] = "reject"
	r.config["policies"] = fields{"from-transit": []fields{{"set": fields{"local_preference": 80}, "action": "accept"}}}
	for index := range getIntegerSetting("FEED_COUNT", 6) {
		feed := r.addSpeaker(uint32(64510+index), speakerOptions{})
		feed.neighbor["import"], feed.neighbor["export"] = "from-transit", "reject"
		feed.announceGeneratedTable(0, getIntegerSetting("PREFIX_COUNT", 1_000_000))
	}
	r.startRouter()
	time.Sleep(2 * time.Second)
	r.waitUntilReady()
	before := r.getRedundancy()

	r.config["policies"] = fields{"from-transit": []fields{{"set": fields{"local_preference": 90}, "action": "accept"}}}
	customer.neighbor["families"] = []string{"ipv4"}
	startTime := time.Now()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "8s")
	t.Logf("the commit took %v", time.Since(startTime))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		var status redundancyStatus
		if r.callAPI(time.Second, 1-before.Slot, "/v1/redundancy", nil, &status); status.ConfigRevision == 3 {
			break
		}
	}
	time.Sleep(switchoverDelay)
	var result revisionResponse
	if status, err := r.callAPI(defaultTimeout, before.Slot, "/v1/switchover", fields{}, &result); status == 200 {
		r.waitForTakeover(before)
	} else {
		t.Logf("the switchover has status %d: %s %v", status, result.Message, err)
	}
	pollCondition(20*time.Second, func() bool { return len(customer.getLastOpen().Families) == 2 })
	assertEqual(t, "the number of families of the session after the rollback", len(customer.getLastOpen().Families), 2)
}

func TestSwitchoverDuringRollback(t *testing.T) { runSwitchoverDuringRollback(t, 30*time.Millisecond) }

func TestSwitchoverDuringRollbackControl(t *testing.T) { runSwitchoverDuringRollback(t, 5*time.Second) }
