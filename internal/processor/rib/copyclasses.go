package rib

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"nsfr/internal/wire/route"
)

// A copy carries the sender's classes, so that a loader with the same executable and
// importRules need not validate each attribute set and apply the policy again. Any
// other loader ignores them (journal/standby-copy.md).

// encodedClassSize is the size of a pathClass in a recordClasses.
const encodedClassSize = 8

// rulesDigest identifies the function from a path with the neighbor's own next hop to its class.
type rulesDigest [sha256.Size]byte

// digestCache holds the digest of one importRules.
type digestCache struct {
	rules  *importRules
	digest rulesDigest
}

func (c *digestCache) getDigest(rules *importRules, buildID string) rulesDigest {
	if c.rules != rules {
		c.rules, c.digest = rules, sha256.Sum256(fmt.Appendf(nil, "%q %d %d %v", buildID, rules.family, rules.neighborAS, rules.getKey()))
	}
	return c.digest
}

// updateClasses records the classes of the cells that are read next. If the earlier
// indexes have changed their meaning, the listed cells lose theirs. While any path is
// unclassified, no index has a meaning.
func (w *feedWriter) updateClasses(view *adjRIBInView) {
	if view.rules != w.rules || w.classes == nil || !slices.Equal(w.classes, view.classes[:min(len(w.classes), len(view.classes))]) {
		for position, cell := range w.listedCells {
			w.listedCells[position] = makeCell(rejectedClassIndex, getSetID(cell))
		}
	}
	if w.rules, w.classes = view.rules, view.classes; w.in.unclassified.Len() > 0 {
		w.classes = nil
	}
}

// appendClasses appends the recordClasses of runCount runs, unless the build has no ID.
func (w *feedWriter) appendClasses(runCount int) {
	buildID := w.in.table.rib.buildID
	if buildID == "" {
		return
	}
	w.begin(recordClasses, w.in.table.family)
	digest := w.digests.getDigest(w.rules, buildID)
	w.data = append(w.data, digest[:]...)
	w.appendNumber(uint32(len(w.classes)))
	for _, class := range w.classes {
		w.appendNumber(class.preference)
		w.data = append(binary.LittleEndian.AppendUint16(w.data, uint16(class.port)), class.clusterListLength, byte(class.flags))
	}
	w.data = append(w.data, w.runClasses[:runCount]...)
	w.end()
}

// copiedClasses is a loader's form of a recordClasses.
type copiedClasses struct {
	digest  rulesDigest
	classes []pathClass
	// runClasses holds an index of classes for each run of the next record of paths.
	runClasses []uint8
}

// decode ignores the rest of a payload with another digest, whose form depends on the build.
func (c *copiedClasses) decode(record copyRecord, expected rulesDigest) error {
	if len(record.payload) < len(expected) || rulesDigest(record.payload) != expected {
		return nil
	}
	record.payload = record.payload[len(expected):]
	count, err := record.cutNumber()
	if err != nil || count > maxClassCount || len(record.payload) < int(count)*encodedClassSize {
		return newCopyError("a record of classes is truncated, or has more than %d", maxClassCount)
	}
	c.digest, c.classes = expected, c.classes[:0]
	for encoded := range slices.Chunk(record.payload[:count*encodedClassSize], encodedClassSize) {
		c.classes = append(c.classes, pathClass{
			preference: binary.LittleEndian.Uint32(encoded), port: route.PortID(binary.LittleEndian.Uint16(encoded[4:])),
			clusterListLength: encoded[6], flags: classFlags(encoded[7]),
		})
	}
	c.runClasses = append(c.runClasses[:0], record.payload[count*encodedClassSize:]...)
	return nil
}

// adoptClasses stores in localIndexes the index in the Adj-RIB-In of each of classes. It
// is rejectedClassIndex for a class whose paths must be evaluated: only that finds
// a third-party next hop and stores an ORIGINATOR_ID.
func (in *adjRIBIn) adoptClasses(classes []pathClass, localIndexes *[maxClassCount]uint8) {
	for index := overflowClassIndex + 1; index < len(classes); index++ {
		if class := classes[index]; class.port == in.rules.port && !class.flags.has(classHasOriginator|classHasSetPort) {
			in.addUsedPort(class)
			localIndexes[index] = in.classes.internClass(class)
		}
	}
}
