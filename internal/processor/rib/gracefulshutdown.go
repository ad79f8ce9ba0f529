package rib

import (
	"encoding/binary"
	"slices"

	"nsfr/internal/wire/bgp"
)

// Graceful shutdown (RFC 8326) moves traffic off a session before it ends. Its routes get the lowest local preference, whatever
// the policies say, and a community that asks the next AS to do the same. They stay in use until another path is known.

const gracefulShutdownCommunity = 0xffff0000

func hasGracefulShutdown(communities []byte) bool {
	for ; len(communities) >= 4; communities = communities[4:] {
		if binary.BigEndian.Uint32(communities) == gracefulShutdownCommunity {
			return true
		}
	}
	return false
}

// addGracefulShutdown stores the longer list in buffer, which it returns.
func addGracefulShutdown(buffer []byte, attributes *bgp.Attributes) []byte {
	if !hasGracefulShutdown(attributes.Communities) {
		buffer = binary.BigEndian.AppendUint32(append(buffer[:0], attributes.Communities...), gracefulShutdownCommunity)
		attributes.Communities = slices.Clip(buffer)
	}
	return buffer
}

// applyGracefulShutdown follows the import policy. An internal neighbor has set the local preference itself.
func (r *importRules) applyGracefulShutdown(attributes *bgp.Attributes) {
	if r.isDrained || hasGracefulShutdown(attributes.Communities) && !r.isInternal() {
		attributes.SetLocalPreference(0)
	}
}

// markDrained follows the export rules, for a route whose next hop is this router.
func (e *routeExporter) markDrained() {
	e.communities = addGracefulShutdown(e.communities, &e.attributes)
	if e.rules.key.isInternal {
		e.attributes.SetLocalPreference(0)
	}
}
