//go:build blackbox

package router

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkAdvertisedDumpDuringChurn dumps the routes of a neighbor for up to 20 s. It holds every prefix
// throughout, while the source changes their attributes and commits change the exported MED.
func checkAdvertisedDumpDuringChurn(t *testing.T, commitsExportPolicy bool) {
	r := newRouter(t)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 5000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	slot := r.getRedundancy().Slot

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	clients.Go(func() {
		for version := uint32(1); ctx.Err() == nil; version++ {
			source.sendGroups(prefixes, 100, func(int) wire.AttributeSet { return source.buildAttributes(wire.AFIIPv4, 100_000+version) })
			time.Sleep(20 * time.Millisecond)
		}
	})
	clients.Go(func() {
		for med := 1; ctx.Err() == nil && commitsExportPolicy; med++ {
			r.config["policies"], target.neighbor["export"] = fields{"out": []fields{{"set": fields{"med": med}, "action": "accept"}}}, "out"
			r.tryCommand("config", "commit", r.writeConfig())
			time.Sleep(100 * time.Millisecond)
		}
	})
	for ctx.Err() == nil {
		dump, err := r.requestAPI(slot, defaultTimeout, "/v1/routes?advertised_to="+target.link.peerIPv4.String(), nil)
		if count := strings.Count(string(dump), "\n"); err == nil && count != len(prefixes) {
			t.Fatalf("a complete dump has %d of %d prefixes, and the neighbor has got %d withdrawals", count, len(prefixes), target.countDeletions())
		}
	}
}

func TestAdvertisedDumpDuringCommits(t *testing.T)        { checkAdvertisedDumpDuringChurn(t, true) }
func TestAdvertisedDumpDuringCommitsControl(t *testing.T) { checkAdvertisedDumpDuringChurn(t, false) }
