package cardlink

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
)

// frameCheckedRouteBatch is a RouteBatch behind its CRC-32. It is the addition of fabric.TestVersion, and a card
// without that version rejects it. An upgrade test therefore notices a sender that ignores the common version.
const frameCheckedRouteBatch fabric.FrameType = 0xF0

// newRouteFrame encodes batch once for all cards.
func (p *Programmer) newRouteFrame(batch RouteBatch) frame {
	if failpoint.Available && p.endpoint.GetCommonVersion() >= fabric.TestVersion {
		return frame{frameCheckedRouteBatch, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(batch)), batch...)}
	}
	return frame{frameRouteBatch, batch}
}

// handleUnknownFrame takes a frame that no released version allows in the state of the stream.
func (s *serverStream) handleUnknownFrame(frameType fabric.FrameType, payload []byte) error {
	if !failpoint.Available || frameType != frameCheckedRouteBatch || fabric.GetOwnVersions().Newest < fabric.TestVersion {
		return fmt.Errorf("unexpected frame type %d, synchronized is %t", frameType, s.synchronized)
	}
	if len(payload) < crc32.Size || binary.BigEndian.Uint32(payload) != crc32.ChecksumIEEE(payload[crc32.Size:]) {
		return fmt.Errorf("frame type %d has a wrong checksum", frameType)
	}
	return s.handleFrame(frameRouteBatch, payload[crc32.Size:])
}
