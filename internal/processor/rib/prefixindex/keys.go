package prefixindex

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// addressSeed keeps a neighbor from choosing IPv6 prefixes with equal tags.
var addressSeed = rand.Uint64()

// Keys is a reusable list of prefixes of one family, in the form that
// Index.Resolve reads.
type Keys struct {
	tags      []uint64
	addresses []address // IPv6 only.
	// runStarts holds the first position of each run.
	runStarts []uint32

	// The remaining fields are the working memory of Resolve. pending holds the
	// positions that its next stage resolves.
	longRuns                      []run
	pending, reservedIDs, scratch []uint32
	insertedCount                 int
}

// maxRunLength limits the keys that one unexpected ID sends to the hash table.
// The tags of a run fit three cache lines.
const maxRunLength = 17

// run is a range of positions whose prefixes come from one NLRI field.
type run struct{ start, end uint32 }

// findLongRuns returns the runs with more than one key.
func (k *Keys) findLongRuns() []run {
	k.longRuns = slices.Grow(k.longRuns[:0], len(k.runStarts))
	runs, count := k.longRuns[:len(k.runStarts)], uint32(0)
	for index, start := range k.runStarts {
		end := uint32(len(k.tags))
		if index+1 < len(runs) {
			end = k.runStarts[index+1]
		}
		runs[count] = run{start, end}
		count += (start + 1 - end) >> 31 // A branch would often be mispredicted.
	}
	return runs[:count]
}

// Len returns the number of prefixes.
func (k *Keys) Len() int {
	return len(k.tags)
}

// GetInsertedCount returns the number of IDs that the last Resolve assigned.
func (k *Keys) GetInsertedCount() int {
	return k.insertedCount
}

// Reset empties the list.
func (k *Keys) Reset() {
	k.tags, k.addresses, k.runStarts = k.tags[:0], k.addresses[:0], k.runStarts[:0]
}

// Add appends prefix.
func (k *Keys) Add(prefix route.Prefix) {
	k.runStarts = append(k.runStarts, uint32(len(k.tags)))
	k.appendKey(prefix)
}

func (k *Keys) appendKey(prefix route.Prefix) {
	k.tags = append(k.tags, getTag(prefix))
	if prefix.Family == route.IPv6 {
		k.addresses = append(k.addresses, address{prefix.High, prefix.Low})
	}
}

// AddNLRI appends the encoded prefixes of nlri and reports whether all are well
// formed. It may read up to four bytes of the capacity beyond nlri.
func (k *Keys) AddNLRI(family route.Family, nlri []byte) bool {
	start, offset := len(k.tags), 0
	if family == route.IPv4 {
		offset = k.appendPaddedIPv4(nlri)
	}
	for offset < len(nlri) {
		prefix, size := bgp.DecodePrefix(family, nlri[offset:])
		if size == 0 {
			break
		}
		k.appendKey(prefix)
		offset += size
	}
	for ; start < len(k.tags); start += maxRunLength {
		k.runStarts = append(k.runStarts, uint32(start))
	}
	return offset == len(nlri)
}

// appendPaddedIPv4 decodes, with one load each, the prefixes that have four more
// bytes of capacity after their length. It returns the offset at which it
// stopped, which exceeds len(nlri) if the last prefix is truncated.
func (k *Keys) appendPaddedIPv4(nlri []byte) (offset int) {
	if cap(k.tags)-len(k.tags) < len(nlri) {
		k.tags = slices.Grow(k.tags, len(nlri))
	}
	tags, count, padded := k.tags[:cap(k.tags)], len(k.tags), nlri[:cap(nlri)]
	for end := min(len(nlri), len(padded)-4); offset < end; count++ {
		encoded := (*[5]byte)(padded[offset : offset+5 : offset+5])
		length := encoded[0]
		if length > 32 {
			break
		}
		// The mask removes the bytes that are not the prefix's own.
		tags[count] = makeTag(binary.BigEndian.Uint32(encoded[1:])&^uint32(uint64(math.MaxUint32)>>(length&63)), length)
		offset += bgp.GetPrefixSize(length)
	}
	k.tags = k.tags[:count]
	return offset
}

func (k *Keys) getAddress(position uint32) address {
	if len(k.addresses) == 0 {
		return address{}
	}
	return k.addresses[position]
}

// makeTag returns a tag, which is never zero.
func makeTag(value uint32, length uint8) uint64 {
	return uint64(value)<<8 | uint64(length+1)
}

func getTag(prefix route.Prefix) uint64 {
	if prefix.Family == route.IPv4 {
		return makeTag(uint32(prefix.High>>32), prefix.Length)
	}
	return makeTag(uint32(mixBits(mixBits(prefix.High^addressSeed)^prefix.Low)), prefix.Length)
}

// mixBits folds the 128-bit product of value and the golden ratio.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, 0x9e3779b97f4a7c15)
	return high ^ low
}
