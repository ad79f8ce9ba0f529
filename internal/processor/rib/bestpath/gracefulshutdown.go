package bestpath

import (
	"encoding/binary"
	"slices"

	"nsfr/internal/wire/bgp"
)

// Graceful shutdown (RFC 8326) moves traffic off a session before it ends. Its routes get the lowest local preference, whatever
// the policies say, and a community that asks the next AS to do the same. They stay in use until another path is known.

// GracefulShutdownCommunity is that community.
const GracefulShutdownCommunity = 0xffff0000

// HasGracefulShutdown takes the value of a COMMUNITIES attribute.
func HasGracefulShutdown(communities []byte) bool {
	for ; len(communities) >= 4; communities = communities[4:] {
		if binary.BigEndian.Uint32(communities) == GracefulShutdownCommunity {
			return true
		}
	}
	return false
}

// AddGracefulShutdown stores the longer list in buffer, which it returns.
func AddGracefulShutdown(buffer []byte, attributes *bgp.Attributes) []byte {
	if !HasGracefulShutdown(attributes.Communities) {
		buffer = binary.BigEndian.AppendUint32(append(buffer[:0], attributes.Communities...), GracefulShutdownCommunity)
		attributes.Communities = slices.Clip(buffer)
	}
	return buffer
}
