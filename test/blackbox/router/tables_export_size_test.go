//go:build blackbox

package router

import (
	"flag"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	exportPrefixCount = flag.Int("export-prefix-count", 300_000, "prefixes in TestExportOfLargeAttributeSet")
	memoryLimitMiB    = flag.Int("memory-limit", 2048, "resident MiB at which the memory tests fail")
	hasNonstopRouting = flag.Bool("nonstop-routing", true, "the value of bgp.nonstop_routing in TestExportOfLargeAttributeSet and TestRandomChanges")
)

// TestExportOfLargeAttributeSet announces prefixes with one attribute set that leaves room for
// one prefix in an UPDATE of 4,096 bytes. Then a neighbor without extended messages connects.
func TestExportOfLargeAttributeSet(t *testing.T) { runLargeExport(t, false) }

// TestExportOfLargeAttributeSetControl has a receiver with extended messages.
func TestExportOfLargeAttributeSetControl(t *testing.T) { runLargeExport(t, true) }

func runLargeExport(t *testing.T, receiverHasExtendedMessage bool) {
	// The header, ORIGIN, AS_PATH, NEXT_HOP and the header of COMMUNITIES take 51 bytes, and a prefix 5.
	const communityCount = (wire.StandardMessageSize - 51 - 5) / 4
	r := newSerialRouter(t)
	r.config["bgp"].(fields)["nonstop_routing"] = *hasNonstopRouting
	feed := r.addSpeaker(64501, speakerOptions{hasExtendedMessage: true})
	receiver := r.addSpeaker(64502, speakerOptions{isOffline: true, hasExtendedMessage: receiverHasExtendedMessage})
	r.startRouter()
	r.enforceMemoryLimit(*memoryLimitMiB)
	epoch := r.getRedundancy().Epoch
	attributes := feed.buildAttributes(wire.AFIIPv4)
	attributes[wire.AttributeCommunities] = encodeCommunities(0, communityCount)
	inputSize := 0
	for prefixes := range slices.Chunk(generatePrefixes(0, *exportPrefixCount), 10_000) {
		message := wire.EncodeAnnouncement(attributes, prefixes)
		inputSize += len(message)
		feed.sendMessage(message)
	}
	r.waitForPathCount(time.Minute, *exportPrefixCount)
	r.waitUntilIdle()
	t.Logf("sent %d bytes, attribute_bytes is %d", inputSize, r.getSummary().Neighbors[0].AttributeBytes)
	receiver.setOffline(false)
	pollCondition(2*time.Minute, func() bool {
		return t.Failed() || feed.countDisconnects() > 0 || receiver.countRoutes() == *exportPrefixCount
	})
	r.reportPanics()
	if !t.Failed() {
		assertEqual(t, "the number of routes at the receiver", receiver.countRoutes(), *exportPrefixCount)
		assertEqual(t, "the epoch", r.getRedundancy().Epoch, epoch)
	}
}
