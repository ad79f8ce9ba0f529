//go:build blackbox

package router

import (
	"strings"
	"testing"
	"time"
)

// checkLimitDuringRestart commits limit as the maximum_prefixes of a restarting neighbor with 100 stale routes.
func checkLimitDuringRestart(t *testing.T, limit int, expectsReset bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target, prefixes := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, 100)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	source.disconnectSession()
	waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(source).State }, "Restarting")
	source.neighbor["maximum_prefixes"] = limit
	output := string(r.runCommand("config", "commit", r.writeConfig()))
	assertEqual(t, "whether the commit lists a reset", strings.Contains(output, "routes exceed maximum_prefixes"), expectsReset)
	if !expectsReset {
		time.Sleep(time.Second)
		assertEqual(t, "the route count", target.countRoutes(), len(prefixes))
		return
	}
	waitForValue(t, "the route count", target.countRoutes, 0)
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
	waitForValue(t, "whether the neighbor is restarting", func() bool { return r.getNeighbor(source).State == "Restarting" }, false)
}

func TestLowerPrefixLimitDuringRestart(t *testing.T)        { checkLimitDuringRestart(t, 49, true) }
func TestLowerPrefixLimitDuringRestartControl(t *testing.T) { checkLimitDuringRestart(t, 50, false) }
