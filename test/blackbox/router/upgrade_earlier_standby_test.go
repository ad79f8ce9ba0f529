//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// addLoopbackSession connects two routers with IS-IS, and with iBGP between their loopbacks.
func addLoopbackSession(routers ...*router) {
	addISISLink(100, routers...)
	for side, r := range routers {
		ends := link{routerHost: r.getHost(200, 1), speakerHost: routers[1-side].getHost(200, 1)}
		r.config["router_id"], r.config["loopback"] = fmt.Sprint("10.255.0.", 1+side), fields{"ipv4": fmt.Sprint("10.255.0.", 1+side)}
		r.extraNeighbors = append(r.extraNeighbors, fields{
			"address": fmt.Sprint("10.255.0.", 2-side), "as": routerAS, "update_source": "loopback",
			"transport": ends.buildTransport(bgpPort),
		})
	}
}

// checkStandbyDuringLoopbackRestart lets a loopback neighbor restart gracefully until shortly before its deadline. With
// isEarlier, the standby runs the previous release, as during an upgrade. It must keep protecting the sessions.
func checkStandbyDuringLoopbackRestart(t *testing.T, isEarlier bool) {
	const gracePeriod = 8 * time.Second
	r, reflector := newSerialRouter(t), newSerialRouter(t)
	ownPath, standbyPath := r.binary, r.binary
	if isEarlier {
		if standbyPath = os.Getenv("NSFR_PROTOCOL_4_BINARY"); standbyPath == "" {
			t.Skip("NSFR_PROTOCOL_4_BINARY must name the build of commit 00381d8b")
		}
	}
	install := func(source string) {
		content, err := os.ReadFile(source)
		if err != nil {
			t.Fatal(err)
		}
		installExecutable(t, r.binary, content)
	}
	r.binary = filepath.Join(r.directory, "nsfr")
	install(ownPath)
	addLoopbackSession(r, reflector)
	r.setGracePeriod(gracePeriod)
	reflector.setGracePeriod(4 * gracePeriod)
	prefix := netip.MustParsePrefix("198.51.100.0/24")
	reflector.config["routes"] = []fields{{"prefix": prefix, "discard": true, "originate": true}}
	customer := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	reflector.startRouter()
	r.startRouter()
	customer.waitForRoute(prefix)
	install(standbyPath)
	r.killProcesses(processorNames[1-r.getRedundancy().Slot])
	time.Sleep(time.Second)
	r.waitUntilReady()
	reflector.setHeld(true, processorNames[:]...)
	reflector.killBothProcessors()
	for start := time.Now(); time.Since(start) < gracePeriod+time.Second; {
		if reason := r.getRedundancy().Reason; strings.Contains(reason, "no standby is connected") {
			t.Fatalf("the standby runs, but %v after the neighbor's failure %s", time.Since(start), reason)
		}
	}
}

func TestEarlierStandbyDuringLoopbackRestart(t *testing.T) {
	checkStandbyDuringLoopbackRestart(t, true)
}
func TestEarlierStandbyDuringLoopbackRestartControl(t *testing.T) {
	checkStandbyDuringLoopbackRestart(t, false)
}
