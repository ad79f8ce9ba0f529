//go:build blackbox

package router

import (
	"fmt"
	"testing"

	"nsfr/test/blackbox/wire"
)

// The import policy adds 4,800 bytes, so the best path would exceed 65,535.
func TestOversizedBestPath(t *testing.T)        { checkOversizedBestPath(t, 61_000, 1) }
func TestOversizedBestPathControl(t *testing.T) { checkOversizedBestPath(t, 60_000, 2) }

func checkOversizedBestPath(t *testing.T, attributeSize, expectedCount int) {
	r := newRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{hasExtendedMessage: true}), r.addSpeaker(64502, speakerOptions{hasExtendedMessage: true})
	communities := make([]string, 400)
	for index := range communities {
		communities[index] = fmt.Sprintf("64500:1:%d", index)
	}
	r.config["policies"] = fields{"tag": []fields{{"set": fields{"add_large_communities": communities}, "action": "accept"}}}
	source.neighbor["import"] = "tag"
	r.startRouter()
	const unknownType = 200
	prefixes, attributes := generatePrefixes(0, 2), source.buildAttributes(wire.AFIIPv4)
	attributes[unknownType] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: make([]byte, attributeSize)}
	source.sendMessage(wire.EncodeAnnouncement(attributes, prefixes[:1]))
	source.announcePrefixes(prefixes[1])
	receiver.waitForRoute(prefixes[1])
	waitForValue(t, "has_pending_changes", func() bool { return r.getSummary().HasPendingChanges }, false)
	r.waitUntilIdle()
	assertEqual(t, "the receiver's route count", receiver.countRoutes(), expectedCount)
}
