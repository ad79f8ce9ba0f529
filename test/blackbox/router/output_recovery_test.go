//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func TestThirdPathDuringRecovery(t *testing.T)        { checkThirdPath(t, true) }
func TestThirdPathDuringRecoveryControl(t *testing.T) { checkThirdPath(t, false) }

// Three neighbors announce the same prefixes. After a takeover the best withdraws them. One of
// the others resends its table 1 s later, and one never does. A live path exists throughout.
func checkThirdPath(t *testing.T, isBackupLate bool) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) {
		r := newRouter(t)
		r.setGracePeriod(60 * time.Second)
		r.config["bgp"].(fields)["nonstop_routing"] = false
		prefixes := generatePrefixes(0, 500)
		path := []uint32{64540, 64541, 64542}
		for index := range path {
			source := r.addSpeaker(uint32(64501+index), speakerOptions{})
			source.announceRoutes(source.buildAttributes(wire.AFIIPv4, path[:index+1]...), prefixes...)
		}
		best, alternative, late := r.speakers[0], r.speakers[1], r.speakers[2]
		if isBackupLate {
			alternative, late = late, alternative
		}
		observer := r.addSpeaker(64510, speakerOptions{})
		r.startRouter()
		waitForValue(t, "route count", observer.countRoutes, len(prefixes))
		time.Sleep(time.Second)
		r.waitUntilReady()

		for _, s := range []*speaker{alternative, late} {
			s.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
		}
		crash(r)
		for _, s := range r.speakers {
			waitForValue(t, "OPEN count", s.countOpens, 2)
		}
		time.Sleep(time.Second)
		best.withdrawPrefixes(prefixes...)
		time.Sleep(time.Second)
		alternative.sendTable()
		time.Sleep(20 * time.Second)
		assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
	})
}
