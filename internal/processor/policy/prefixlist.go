package policy

import (
	"crypto/sha256"
	"slices"

	"github.com/gaissmai/bart"

	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

// lengthSet has one bit for each prefix length from 0 to 128.
type lengthSet [3]uint64

// PrefixList is a compiled config.PrefixList. It is immutable.
//
// Each entry of its table holds the lengths that its own ranges and those of
// all covering entries permit, so a test is one longest-prefix match.
type PrefixList struct {
	table       bart.Table[lengthSet]
	fingerprint Fingerprint
}

// NewPrefixList compiles ranges.
func NewPrefixList(ranges config.PrefixList) *PrefixList {
	list := &PrefixList{fingerprint: hashRanges(ranges)}
	shortestFirst := slices.Clone(ranges)
	slices.SortFunc(shortestFirst, func(a, b config.PrefixRange) int { return a.Prefix.Bits() - b.Prefix.Bits() })
	for _, prefixRange := range shortestFirst {
		lengths, _ := list.table.LookupPrefix(prefixRange.Prefix)
		for length := int(prefixRange.MinLength); length <= int(prefixRange.MaxLength); length++ {
			lengths[length/64] |= 1 << (length % 64)
		}
		list.table.Insert(prefixRange.Prefix, lengths)
	}
	return list
}

// Contains reports whether any range matches prefix.
func (l *PrefixList) Contains(prefix route.Prefix) bool {
	lengths, _ := l.table.LookupPrefix(prefix.NetIP())
	return lengths[prefix.Length/64]&(1<<(prefix.Length%64)) != 0
}

// GetFingerprint returns a value that is equal for lists with the same sequence of ranges.
func (l *PrefixList) GetFingerprint() Fingerprint { return l.fingerprint }

// hasRanges reports whether l, which may be nil, was compiled from ranges.
func (l *PrefixList) hasRanges(ranges config.PrefixList) bool {
	return l != nil && l.fingerprint == hashRanges(ranges)
}

func hashRanges(ranges config.PrefixList) Fingerprint {
	hash := sha256.New()
	var record []byte
	for _, prefixRange := range ranges {
		address := prefixRange.Prefix.Addr()
		addressBytes := address.As16()
		record = append(append(record[:0], addressBytes[:]...),
			byte(address.BitLen()), byte(prefixRange.Prefix.Bits()), prefixRange.MinLength, prefixRange.MaxLength)
		hash.Write(record)
	}
	return Fingerprint(hash.Sum(nil))
}
