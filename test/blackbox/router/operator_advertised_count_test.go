//go:build blackbox

package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkAdvertisedCountAfterCrash sends routes that a costly export policy rejects, restarts the standby, and
// kills the active processor crashDelay into the standby's copy. Without awaitsReadiness, the successor
// is still evaluating that policy. The delay at which it does so depends on the number of CPUs.
func checkAdvertisedCountAfterCrash(t *testing.T, crashDelay time.Duration, awaitsReadiness bool) {
	const rejectedCount = 50_000
	r := newRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	var terms []fields
	for digit := 1; digit <= 4; digit++ {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprint(digit, ".{22}$")}, "set": fields{"med": digit}})
	}
	terms = append(terms, fields{"match": fields{"as_path": "^64501$"}, "action": "accept"})
	r.config["policies"], receiver.neighbor["export"] = fields{"own-routes": terms}, "own-routes"
	r.startRouter()
	r.waitUntilReady()
	source.sendGroups(generatePrefixes(1, rejectedCount), 1, func(index int) wire.AttributeSet {
		return source.buildAttributes(wire.AFIIPv4, 121212, 343434, 1122334, uint32(100_000+index), 3356, 2143)
	})
	time.Sleep(time.Second)
	source.announcePrefixes(generatePrefixes(0, 1)...)
	waitForValue(t, "the receiver's route count", receiver.countRoutes, 1)
	time.Sleep(3 * time.Second)
	previous := r.getRedundancy()
	r.killProcesses(processorNames[1-previous.Slot])
	waitUntil(t, defaultTimeout, "the copy of the routes", func() bool {
		return strings.Contains(r.findActive().Reason, "loading its routes")
	})
	time.Sleep(crashDelay)
	if awaitsReadiness {
		r.waitUntilReady()
	}
	t.Logf("readiness at the crash: %q", r.findActive().Reason)
	r.killProcesses(processorNames[previous.Slot])
	r.waitForTakeover(previous)
	receiver.requireFirstSession()
	waitForValue(t, "advertised_count", func() int { return r.getNeighbor(receiver).Families[0].AdvertisedCount }, receiver.countRoutes())
}

func TestAdvertisedCountAfterCrash(t *testing.T) {
	checkAdvertisedCountAfterCrash(t, 500*time.Millisecond, false)
}

func TestAdvertisedCountAfterEarlyCrash(t *testing.T) {
	checkAdvertisedCountAfterCrash(t, 100*time.Millisecond, false)
}

func TestAdvertisedCountAfterCrashControl(t *testing.T) {
	checkAdvertisedCountAfterCrash(t, 500*time.Millisecond, true)
}
