package tablecopy

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// A copy carries the sender's classes, so that a loader with the same executable and
// Rules need not validate each attribute set and apply the policy again. Any
// other loader ignores them (journal/standby-copy.md).

// encodedClassSize is the size of a pathclass.Class in a recordClasses.
const encodedClassSize = 8

// Digest identifies the function from a path with the neighbor's own next hop to its class.
type Digest [sha256.Size]byte

// digestCache holds the digest of one Rules.
type digestCache struct {
	rules  Rules
	digest Digest
}

func (c *digestCache) getDigest(rules Rules, buildID string) Digest {
	if c.rules != rules {
		c.rules = rules
		c.digest = rules.ComputeDigest(buildID)
	}
	return c.digest
}

// updateClasses records the classes of the cells that are read next. If the earlier
// indexes have changed their meaning, the listed cells lose theirs. While any path is
// unclassified, no index has a meaning.
func (w *feedWriter) updateClasses(view *View) {
	if view.Rules != w.rules || w.classes == nil || !slices.Equal(w.classes, view.Classes[:min(len(w.classes), len(view.Classes))]) {
		for position, cell := range w.listedCells {
			w.listedCells[position] = pathclass.MakeCell(pathclass.RejectedIndex, pathclass.GetSetID(cell))
		}
	}
	w.rules, w.classes = view.Rules, view.Classes
	if view.HasUnclassified {
		w.classes = nil
	}
}

// appendClasses appends the recordClasses of runCount runs, unless the build has no ID.
func (w *feedWriter) appendClasses(runCount int) {
	buildID := w.tables.BuildID
	if buildID == "" {
		return
	}
	w.begin(recordClasses, w.family)
	digest := w.digests.getDigest(w.rules, buildID)
	w.data = append(w.data, digest[:]...)
	w.appendNumber(uint32(len(w.classes)))
	for _, class := range w.classes {
		w.appendNumber(class.Preference)
		w.data = append(binary.LittleEndian.AppendUint16(w.data, uint16(class.Port)), class.ClusterListLength, byte(class.Flags))
	}
	w.data = append(w.data, w.runClasses[:runCount]...)
	w.end()
}

// copiedClasses is a loader's form of a recordClasses.
type copiedClasses struct {
	digest  Digest
	classes []pathclass.Class
	// runClasses holds an index of classes for each run of the next record of paths.
	runClasses []uint8
}

// decode ignores the rest of a payload with another digest, whose form depends on the build.
func (c *copiedClasses) decode(record sectionRecord, expected Digest) error {
	if len(record.payload) < len(expected) || Digest(record.payload) != expected {
		return nil
	}
	record.payload = record.payload[len(expected):]
	count, err := record.cutNumber()
	if err != nil || count > pathclass.MaxCount || len(record.payload) < int(count)*encodedClassSize {
		return newError("a record of classes is truncated, or has more than %d", pathclass.MaxCount)
	}
	c.digest, c.classes = expected, c.classes[:0]
	for encoded := range slices.Chunk(record.payload[:count*encodedClassSize], encodedClassSize) {
		c.classes = append(c.classes, pathclass.Class{
			Preference: binary.LittleEndian.Uint32(encoded), Port: route.PortID(binary.LittleEndian.Uint16(encoded[4:])),
			ClusterListLength: encoded[6], Flags: pathclass.Flags(encoded[7]),
		})
	}
	c.runClasses = append(c.runClasses[:0], record.payload[count*encodedClassSize:]...)
	return nil
}
