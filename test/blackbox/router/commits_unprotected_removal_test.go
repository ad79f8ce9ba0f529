//go:build blackbox

package router

import (
	"testing"
	"time"
)

// runCrashBeforeRemoval commits the removal of an unprotected neighbor with a prefix list that takes time to
// compile, and kills the active processor killDelay after the standby has learned of the commit.
func runCrashBeforeRemoval(t *testing.T, killDelay time.Duration) {
	r := newSerialRouter(t)
	r.setNonstopRouting(false)
	source, removed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the route count", removed.countRoutes, 10)
	r.waitUntilReady()
	previous := r.getRedundancy()
	removed.neighbor = nil
	removed.setOffline(true)
	r.config["prefix_lists"] = fields{"customers": generatePrefixes(0, 100_000)}
	r.config["policies"] = fields{"from-customers": []fields{{"match": fields{"prefix_list": "customers"}, "action": "accept"}}}
	source.neighbor["import"] = "from-customers"
	path, commitResult := r.writeConfig(), make(chan error, 1)
	go func() {
		_, err := r.tryCommand("config", "commit", path)
		commitResult <- err
	}()
	var status redundancyStatus
	for deadline := time.Now().Add(defaultTimeout); status.ConfigRevision <= previous.ConfigRevision && time.Now().Before(deadline); {
		_, _ = r.callAPI(time.Second, previous.Slot, "/v1/redundancy", nil, &status)
	}
	time.Sleep(killDelay)
	r.killProcesses(processorNames[previous.Slot])
	if err := <-commitResult; err != nil {
		t.Fatal(err)
	}
	r.waitForTakeover(previous)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the removed neighbor's NOTIFICATION count", removed.countNotifications(), 1)
	assertEqual(t, "the removed neighbor's route count", removed.countRoutes(), 0)
}

func TestCrashBeforeRemovalOfUnprotectedNeighbor(t *testing.T) { runCrashBeforeRemoval(t, 0) }

func TestCrashBeforeRemovalOfUnprotectedNeighborControl(t *testing.T) {
	runCrashBeforeRemoval(t, 2*time.Second)
}
