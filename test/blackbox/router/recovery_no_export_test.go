//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkNoExportInRecovery resends a route with no-export after the loss of both processors, while a silent
// neighbor delays End-of-RIB. With isResentUnchanged, the route is first resent as it was.
func checkNoExportInRecovery(t *testing.T, isResentUnchanged bool) {
	const noExport = 0xffffff01
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target, silent := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	prefix := generatePrefixes(0, 1)[0]
	source.announcePrefixes(prefix)
	r.startRouter()
	target.waitForRoute(prefix)
	r.waitUntilReady()
	for _, s := range []*speaker{source, silent} {
		s.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "new sessions", func() bool {
		return source.countOpens() > 1 && source.isEstablished() && target.countOpens() > 1 && target.isEstablished()
	})
	if isResentUnchanged {
		source.announcePrefixes(prefix)
		waitForValue(t, "the count of resent routes", target.countNonStaleRoutes, 1)
	}
	attributes := source.buildAttributes(wire.AFIIPv4)
	attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(noExport)}
	source.announceRoutes(attributes, prefix)
	waitUntil(t, 15*time.Second, "the withdrawal", func() bool { return target.getRoute(prefix) == nil })
}

func TestRouteFirstResentWithNoExport(t *testing.T)        { checkNoExportInRecovery(t, false) }
func TestRouteFirstResentWithNoExportControl(t *testing.T) { checkNoExportInRecovery(t, true) }
