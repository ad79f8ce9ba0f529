//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkWorsenedPathInRecovery has a customer with two links, and a transit provider that is sent its routes. The customer makes
// its first link a backup with no-export, so the best path moves to the second one, and the provider must keep the routes.
// With hasRecovery, that happens while both processors restart, and the provider is the last to send its table.
func checkWorsenedPathInRecovery(t *testing.T, hasRecovery bool) {
	const prefixCount = 100
	r := newRouter(t)
	r.setGracePeriod(60 * time.Second)
	first, second := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64501, speakerOptions{})
	transit := r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, prefixCount)
	first.announcePrefixes(prefixes...)
	second.announceRoutes(second.buildAttributes(wire.AFIIPv4, 64501), prefixes...)
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*prefixCount)
	waitForValue(t, "the provider's route count", transit.countRoutes, prefixCount)
	r.waitUntilReady()

	if hasRecovery {
		transit.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
		first.setOffline(true)
		r.killBothProcessors()
		waitUntil(t, defaultTimeout, "the end of the first link's session", func() bool { return !first.isEstablished() })
	}
	backup := first.buildAttributes(wire.AFIIPv4, 64501, 64501, 64501)
	backup[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: []byte{0xff, 0xff, 0xff, 1}}
	if hasRecovery {
		first.withdrawPrefixes(prefixes...) // It is not connected, so this only edits its table.
	}
	first.announceRoutes(backup, prefixes...)
	if hasRecovery {
		first.setOffline(false)
		waitUntil(t, defaultTimeout, "the new sessions", func() bool {
			return first.isEstablished() && transit.countOpens() > 1 && transit.isEstablished()
		})
		// The router may send its End-of-RIB before or after the provider's.
		pollCondition(3*time.Second, func() bool { return transit.countEndOfRIBs() > 1 })
		transit.sendTable()
		waitForValue(t, "the provider's End-of-RIB count", transit.countEndOfRIBs, 2)
	}
	waitForValue(t, "the length of the provider's AS path", func() int {
		path, _ := wire.ParseASPath(4, transit.getRoute(prefixes[prefixCount-1])[wire.AttributeASPath].Value)
		return len(path)
	}, 3)
	assertEqual(t, "the number of routes that the provider has deleted", transit.countDeletions(), 0)
}

func TestWorsenedPathInRecovery(t *testing.T)        { checkWorsenedPathInRecovery(t, true) }
func TestWorsenedPathInRecoveryControl(t *testing.T) { checkWorsenedPathInRecovery(t, false) }
