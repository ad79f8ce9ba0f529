//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkRollbackOfPortReplacement replaces idleCount ports and a feed's port with --confirmed, and crashes the active
// processor before the deadline. With hasAbsentNeighbor, an unrelated neighbor does not reconnect. The rollback must restore the feed.
func checkRollbackOfPortReplacement(t *testing.T, idleCount int, hasAbsentNeighbor bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	observer, unrelated, feed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	prefixes := generatePrefixes(0, 2)
	feed.announcePrefixes(prefixes[0])
	unrelated.announcePrefixes(prefixes[1])
	setIdlePorts := func(firstLinkIndex int) {
		r.extraPorts = nil
		for index := range idleCount {
			addresses := fields{"address": r.getHost(100, 1), "peer": r.getHost(byte(firstLinkIndex+index/250), byte(1+index%250))}
			r.extraPorts = append(r.extraPorts, fields{"name": fmt.Sprintf("idle-%d-%d", firstLinkIndex, index), "ipv4": addresses, "disabled": true})
		}
	}
	setIdlePorts(101)
	r.startRouter()
	observer.waitForRoute(prefixes[0])
	r.waitUntilReady()

	setIdlePorts(111)
	feed.isPortOmitted = true
	deadline := queryJSON[struct {
		Deadline time.Time `json:"confirm_deadline"`
	}](r, "config", "commit", r.writeConfig(), "--confirmed", "8s")[0].Deadline
	observer.waitForWithdrawal(prefixes[0])
	time.Sleep(2 * time.Second)
	unrelated.setOffline(hasAbsentNeighbor)
	r.killProcesses(r.getActiveProcessorName())
	time.Sleep(time.Until(deadline))
	if !pollCondition(defaultTimeout, feed.isEstablished) {
		t.Fatalf("the feed has no session %v after the deadline\n%s", time.Since(deadline), r.describeCommand("show", "bgp", "summary"))
	}
}

func TestRollbackOfPortReplacementInRecovery(t *testing.T) {
	checkRollbackOfPortReplacement(t, 600, true)
}

func TestRollbackOfPortReplacementInRecoveryControl(t *testing.T) {
	t.Parallel()
	t.Run("FewerPorts", func(t *testing.T) { checkRollbackOfPortReplacement(t, 400, true) })
	t.Run("NoAbsentNeighbor", func(t *testing.T) { checkRollbackOfPortReplacement(t, 600, false) })
}
