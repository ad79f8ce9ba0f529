//go:build blackbox

package router

import (
	"strings"
	"testing"
	"time"
)

// checkResentRouteQuery shows a route that its source has resent, while another neighbor's End-of-RIB is pending.
func checkResentRouteQuery(t *testing.T, commitsPolicy bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, late := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefix := generatePrefixes(0, 1)[0]
	source.announcePrefixes(prefix)
	r.startRouter()
	late.waitForRoute(prefix)
	for _, s := range r.speakers {
		s.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and a new session", func() bool {
		return r.findActive().StandbySynchronized && source.countOpens() > 1 && source.isEstablished()
	})
	if commitsPolicy {
		r.config["policies"], source.neighbor["import"] = fields{"in": []fields{{"set": fields{"med": 5}, "action": "accept"}}}, "in"
		r.commitConfig()
	}
	source.sendTable()
	time.Sleep(time.Second)
	if output := r.describeRoute(prefix); strings.Count(output, "Best:") != 1 || strings.Contains(output, "not yet resent") {
		t.Errorf("expected one best path, which has been resent:\n%s", output)
	}
}

func TestResentRouteHasOneBestPath(t *testing.T)        { checkResentRouteQuery(t, true) }
func TestResentRouteHasOneBestPathControl(t *testing.T) { checkResentRouteQuery(t, false) }

// TestAdvertisedDumpListsUnresolvedRoute dumps the routes of a neighbor that retains one whose source has yet to resend it.
func TestAdvertisedDumpListsUnresolvedRoute(t *testing.T) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefix := generatePrefixes(0, 1)[0]
	source.announcePrefixes(prefix)
	r.startRouter()
	target.waitForRoute(prefix)
	source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and a new session", func() bool {
		return r.findActive().StandbySynchronized && target.countOpens() > 1 && target.isEstablished()
	})
	dump, err := r.requestAPI(r.getRedundancy().Slot, defaultTimeout, "/v1/routes?advertised_to="+target.link.peerIPv4.String(), nil)
	if err == nil {
		assertEqual(t, "the number of routes in a complete dump", strings.Count(string(dump), "\n"), target.countRoutes())
	}
}
