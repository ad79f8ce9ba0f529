//go:build blackbox

package router

import (
	"os"
	"testing"
	"time"
)

// checkCrashBeforeLowerLimit commits limit as the maximum_prefixes of a restarting neighbor with 100 stale routes, with a
// prefix list that takes time to compile. It kills the active processor or both as soon as the commit has been stored.
// Each of failpoints then crashes each processor once.
func checkCrashBeforeLowerLimit(t *testing.T, limit, expectedCount int, killsStandby bool, failpoints ...string) {
	r := newSerialRouter(t)
	if len(failpoints) > 0 {
		r.useFailpointsBinary()
	}
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 100)...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, 100)
	source.disconnectSession()
	waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(source).State }, "Restarting")
	r.waitUntilReady()
	for _, failpoint := range failpoints {
		for _, name := range processorNames {
			if err := os.WriteFile(r.getStatePath(name, "failpoint-"+failpoint), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	previous := r.getRedundancy()
	source.neighbor["maximum_prefixes"], target.neighbor["import"] = limit, "from-customers"
	r.config["prefix_lists"] = fields{"customers": generatePrefixes(0, 100_000)}
	r.config["policies"] = fields{"from-customers": []fields{{"match": fields{"prefix_list": "customers"}, "action": "accept"}}}
	path, commitResult := r.writeConfig(), make(chan error, 1)
	go func() {
		_, err := r.tryCommand("config", "commit", path)
		commitResult <- err
	}()
	var status redundancyStatus
	for deadline := time.Now().Add(defaultTimeout); status.ConfigRevision <= previous.ConfigRevision && time.Now().Before(deadline); {
		_, _ = r.callAPI(time.Second, previous.Slot, "/v1/redundancy", nil, &status)
	}
	if killsStandby {
		r.killBothProcessors()
	} else {
		r.killProcesses(processorNames[previous.Slot])
	}
	if err := <-commitResult; err != nil {
		t.Fatal(err)
	}
	waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
	if expectedCount > 0 {
		time.Sleep(time.Second)
	}
	waitForValue(t, "the FIB size", r.countFIBEntries, expectedCount)
	waitForValue(t, "the route count", target.countRoutes, expectedCount)
}

func TestCrashBeforeLowerPrefixLimit(t *testing.T) {
	t.Run("ActiveKilled", func(t *testing.T) { checkCrashBeforeLowerLimit(t, 49, 0, false) })
	t.Run("BothProcessorsKilled", func(t *testing.T) { checkCrashBeforeLowerLimit(t, 49, 0, true) })
	t.Run("SuccessorsKilled", func(t *testing.T) { checkCrashBeforeLowerLimit(t, 49, 0, true, "takeover-sessions-started") })
}

func TestCrashBeforeLowerPrefixLimitControl(t *testing.T) {
	t.Run("ActiveKilled", func(t *testing.T) { checkCrashBeforeLowerLimit(t, 50, 100, false) })
	t.Run("BothProcessorsKilled", func(t *testing.T) { checkCrashBeforeLowerLimit(t, 50, 100, true) })
}
