package prefixindex

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"

	"nsfr/internal/bgp"
	"nsfr/internal/route"
)

// addressSeed keeps a neighbor from choosing IPv6 prefixes with equal tags.
var addressSeed = rand.Uint64()

// Keys is a reusable list of prefixes of one family, in the form that
// Index.Resolve reads.
type Keys struct {
	tags      []uint64
	addresses []address // IPv6 only.
	// reservedIDs is the working memory of an insertion.
	reservedIDs []uint32
}

// Len returns the number of prefixes.
func (k *Keys) Len() int {
	return len(k.tags)
}

// Reset empties the list.
func (k *Keys) Reset() {
	k.tags, k.addresses = k.tags[:0], k.addresses[:0]
}

// Add appends prefix.
func (k *Keys) Add(prefix route.Prefix) {
	k.tags = append(k.tags, getTag(prefix))
	if prefix.Family == route.IPv6 {
		k.addresses = append(k.addresses, address{prefix.High, prefix.Low})
	}
}

// AddNLRI appends the encoded prefixes of nlri and reports whether all are well
// formed. It may read up to four bytes of the capacity beyond nlri.
func (k *Keys) AddNLRI(family route.Family, nlri []byte) bool {
	if family == route.IPv4 {
		return k.addIPv4NLRI(nlri)
	}
	for len(nlri) > 0 {
		prefix, size := bgp.DecodePrefix(family, nlri)
		if size == 0 {
			return false
		}
		k.Add(prefix)
		nlri = nlri[size:]
	}
	return true
}

func (k *Keys) addIPv4NLRI(nlri []byte) bool {
	// A prefix that has four more bytes of capacity after its length decodes
	// with one load. The mask removes the bytes that are not its own.
	tags, padded, offset := k.tags, nlri[:cap(nlri)], 0
	for end := min(len(nlri), len(padded)-4); offset < end; {
		length := padded[offset]
		if length > 32 {
			return false
		}
		address := binary.BigEndian.Uint32(padded[offset+1:offset+5]) &^ uint32(uint64(math.MaxUint32)>>(length&63))
		tags, offset = append(tags, makeTag(address, length)), offset+bgp.GetPrefixSize(length)
	}
	if offset > len(nlri) {
		return false
	}
	nlri = nlri[offset:]
	for len(nlri) > 0 {
		address, length, size := bgp.DecodeIPv4Prefix(nlri)
		if size == 0 {
			return false
		}
		tags, nlri = append(tags, makeTag(address, length)), nlri[size:]
	}
	k.tags = tags
	return true
}

func (k *Keys) getAddress(position int) address {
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
