package policy

import (
	"crypto/sha256"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/processor/prefixtree"
	"nsfr/internal/wire/route"
)

// lengthSet has one bit for each prefix length from 0 to 128.
type lengthSet [3]uint64

func (s *lengthSet) addRange(minLength, maxLength uint8) {
	for length := int(minLength); length <= int(maxLength); length++ {
		s[length/64] |= 1 << (length % 64)
	}
}

func (s *lengthSet) has(length uint8) bool { return s[length/64]>>(length%64)&1 != 0 }

func (s *lengthSet) hasAtMost(length uint8) bool {
	word := length / 64
	return s[word]<<(63-length%64) != 0 || word > 0 && s[0]|s[word-1] != 0
}

// PrefixList is a compiled config.PrefixList. It is immutable.
type PrefixList struct {
	// tree has one entry for each distinct prefix.
	tree        prefixtree.Tree[lengthSet]
	fingerprint Fingerprint
	// isCovering adds the subnets of each matching prefix.
	isCovering bool
	// isPrivate is set for a list that a neighbor has bound to config.NeighborList.
	isPrivate bool
}

// NewPrefixList compiles ranges.
func NewPrefixList(ranges config.PrefixList) *PrefixList {
	return newPrefixList(ranges, hashRanges(ranges))
}

func newPrefixList(ranges config.PrefixList, fingerprint Fingerprint) *PrefixList {
	type lengthRange struct{ minLength, maxLength uint8 }
	sorted := prefixtree.CollectSorted(ranges, func(listed *config.PrefixRange) prefixtree.Entry[lengthRange] {
		return prefixtree.Entry[lengthRange]{Prefix: route.PrefixFrom(listed.Prefix),
			Value: lengthRange{listed.MinLength, listed.MaxLength}}
	})
	entries := make([]prefixtree.Entry[lengthSet], 0, len(ranges))
	for index, listed := range sorted {
		if index == 0 || listed.Prefix != sorted[index-1].Prefix {
			entries = append(entries, prefixtree.Entry[lengthSet]{Prefix: listed.Prefix})
		}
		entries[len(entries)-1].Value.addRange(listed.Value.minLength, listed.Value.maxLength)
	}
	return &PrefixList{tree: prefixtree.New(entries), fingerprint: fingerprint}
}

// getVariant returns a list with the same ranges.
func (l *PrefixList) getVariant(isCovering, isPrivate bool) *PrefixList {
	if !isCovering && !isPrivate {
		return l
	}
	variant := &PrefixList{tree: l.tree, fingerprint: l.fingerprint, isCovering: isCovering, isPrivate: isPrivate}
	if isCovering {
		variant.fingerprint = sha256.Sum256(append([]byte("covering"), l.fingerprint[:]...))
	}
	return variant
}

// Contains reports whether any range matches prefix.
func (l *PrefixList) Contains(prefix route.Prefix) bool {
	for entry := range l.tree.IterateCovering(prefix) {
		if entry.Value.has(prefix.Length) || l.isCovering && entry.Value.hasAtMost(prefix.Length) {
			return true
		}
	}
	return false
}

// IsPrivate reports whether the list belongs to one neighbor, so that a cache of its results would gain nothing.
func (l *PrefixList) IsPrivate() bool { return l.isPrivate }

// GetFingerprint returns a value that is equal for lists with the same sequence of ranges.
func (l *PrefixList) GetFingerprint() Fingerprint { return l.fingerprint }

func hashRanges(ranges config.PrefixList) Fingerprint {
	const rangesPerWrite = 256
	hash := sha256.New()
	var records []byte
	for part := range slices.Chunk(ranges, rangesPerWrite) {
		records = records[:0]
		for _, prefixRange := range part {
			address := prefixRange.Prefix.Addr()
			addressBytes := address.As16()
			records = append(append(records, addressBytes[:]...),
				byte(address.BitLen()), byte(prefixRange.Prefix.Bits()), prefixRange.MinLength, prefixRange.MaxLength)
		}
		hash.Write(records)
	}
	return Fingerprint(hash.Sum(nil))
}
