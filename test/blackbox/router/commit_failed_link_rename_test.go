//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkCommitOnFailedLink fails the BFD of an originated static route's next hop, and then commits
// three edits of its port. The route must not be advertised again.
func checkCommitOnFailedLink(t *testing.T, editPort func(port fields, index int)) {
	r := newRouter(t)
	observer, failed := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64501, speakerOptions{isOffline: true})
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4, "originate": true}}
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	observer.waitForRoute(prefix)
	time.Sleep(time.Second)
	bfd.setStopped(true)
	observer.waitForWithdrawal(prefix)
	for index := range 3 {
		editPort(failed.port, index)
		r.commitConfig()
		time.Sleep(time.Second)
	}
	assertEqual(t, "the number of announcements", readState(observer, func(state *speakerState) int { return state.announcedCount }), 1)
}

func TestRenameOfFailedPortAdvertisesNoRoute(t *testing.T) {
	checkCommitOnFailedLink(t, func(port fields, index int) { port["name"] = fmt.Sprint("renamed-", index) })
}

func TestRenameOfFailedPortAdvertisesNoRouteControl(t *testing.T) {
	checkCommitOnFailedLink(t, func(port fields, index int) { port["bfd"].(fields)["multiplier"] = 6 + index })
}
