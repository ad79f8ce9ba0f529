package policy

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
)

const (
	// minIndexedTermCount is the number of terms from which the lookups cost less than a test of every term.
	minIndexedTermCount = 8
	filterBitCount      = 1 << 15
)

// numberFilter is a Bloom filter with one hash function.
type numberFilter [filterBitCount / 32]uint32

func (f *numberFilter) add(number uint32) { f[number%filterBitCount/32] |= 1 << (number % 32) }

func (f *numberFilter) mayContain(number uint32) bool {
	return f[number%filterBitCount/32]>>(number%32)&1 != 0
}

func (f *numberFilter) mayContainAny(numbers []byte) bool {
	var found uint32
	for offset := 0; offset+4 <= len(numbers); offset += 4 {
		as := binary.BigEndian.Uint32(numbers[offset : offset+4 : offset+4])
		found |= f[as%filterBitCount/32] >> (as % 32)
	}
	return found&1 != 0
}

// termIndex is a compiled config.PolicyIndex. Its lists hold indexes of terms.
type termIndex struct {
	byAS, bySoleAS, byCommunity map[uint32][]uint32
	byList                      [MaxPrefixLists][]uint32
	// byOtherKey has the remaining keys of communities. kinds tells for which of them a lookup can succeed.
	byOtherKey map[config.IndexKey][]uint32
	kinds      [config.IndexCondition]struct{ hasExactKey, hasAdministratorKey bool }
	// asFilter and communityFilter spare most absent keys the lookup.
	asFilter, communityFilter numberFilter
	// forAll lists the terms without a key. Of those under an AS, forEmptyPath lists the ones that match an empty path, and forASSet all.
	forAll, forEmptyPath, forASSet []uint32
}

func hashCommunity(community uint32) uint32 { return community ^ community>>16 }

func (l *Library) buildTermIndex(source config.Policy, asLists map[string]config.ASList, terms []term) *termIndex {
	index := &termIndex{
		byAS: map[uint32][]uint32{}, bySoleAS: map[uint32][]uint32{},
		byCommunity: map[uint32][]uint32{}, byOtherKey: map[config.IndexKey][]uint32{},
	}
	getRequirements := func(pattern string) pathpattern.Requirements { return l.patterns[pattern].requirements }
	for key, termIndexes := range config.IndexPolicy(source, asLists, getRequirements) {
		switch key.Kind {
		case config.IndexAll:
			index.forAll = termIndexes
		case config.IndexAS:
			index.byAS[key.Value[0]], index.forASSet = termIndexes, append(index.forASSet, termIndexes...)
			index.asFilter.add(key.Value[0])
		case config.IndexSoleAS:
			index.bySoleAS[key.Value[0]], index.forASSet = termIndexes, append(index.forASSet, termIndexes...)
		case config.IndexCondition:
			index.byList[key.Value[0]] = termIndexes
		default:
			index.addCommunityKey(key, termIndexes)
		}
	}
	slices.Sort(index.forASSet)
	index.forASSet = slices.Clone(slices.Compact(index.forASSet))
	for _, termIndex := range index.forASSet {
		if pattern := terms[termIndex].pattern; pattern != nil && pattern.matches(nil) {
			index.forEmptyPath = append(index.forEmptyPath, termIndex)
		}
	}
	return index
}

func (x *termIndex) addCommunityKey(key config.IndexKey, termIndexes []uint32) {
	switch {
	case key.IsAdministrator:
		x.byOtherKey[key], x.kinds[key.Kind].hasAdministratorKey = termIndexes, true
	case key.Kind == config.IndexCommunity:
		community := key.Value[0]<<16 | key.Value[1]
		x.byCommunity[community] = termIndexes
		x.communityFilter.add(hashCommunity(community))
	default:
		x.byOtherKey[key], x.kinds[key.Kind].hasExactKey = termIndexes, true
	}
}

// appendOtherCandidates looks up each community of list in byOtherKey.
func (x *termIndex) appendOtherCandidates(found []uint32, kind config.IndexKind, list []byte, elementSize int) []uint32 {
	keys := x.kinds[kind]
	previous := config.IndexKey{}
	for ; len(list) > 0 && (keys.hasExactKey || keys.hasAdministratorKey); list = list[elementSize:] {
		fields := config.SplitCommunity(list[:elementSize])
		if keys.hasExactKey {
			found = append(found, x.byOtherKey[config.IndexKey{Kind: kind, Value: fields}]...)
		}
		key := config.IndexKey{Kind: kind, IsAdministrator: true, Value: config.CommunityFields{fields[0]}}
		if keys.hasAdministratorKey && key != previous {
			found, previous = append(found, x.byOtherKey[key]...), key
		}
	}
	return found
}

// findCandidates returns the indexes of the terms that may match, in ascending order. They are valid until the next call.
func (e *Evaluator) findCandidates(index *termIndex, attributes *bgp.Attributes, listMask uint64) []uint32 {
	found := e.candidates[:0]
	if len(attributes.ASPath) == 0 {
		found = append(found, index.forEmptyPath...)
	}
	hasASSet, runCount, lastAS := false, 0, uint32(0)
	for segmentType, members := range bgp.IterateSegments(attributes.ASPath) {
		hasASSet = hasASSet || segmentType == bgp.SegmentSet
		for ; len(members) >= 4; members = members[4:] {
			as := binary.BigEndian.Uint32(members)
			if runCount > 0 && as == lastAS {
				continue
			}
			runCount, lastAS = runCount+1, as
			if index.asFilter.mayContain(as) {
				found = append(found, index.byAS[as]...)
			}
		}
	}
	if runCount == 1 {
		found = append(found, index.bySoleAS[lastAS]...)
	}
	if hasASSet {
		found = append(found, index.forASSet...)
	}
	for list := attributes.Communities; len(list) > 0 && len(index.byCommunity) > 0; list = list[communitySize:] {
		if community := binary.BigEndian.Uint32(list); index.communityFilter.mayContain(hashCommunity(community)) {
			found = append(found, index.byCommunity[community]...)
		}
	}
	if len(index.byOtherKey) > 0 {
		found = index.appendOtherCandidates(found, config.IndexCommunity, attributes.Communities, communitySize)
		found = index.appendOtherCandidates(found, config.IndexLargeCommunity, attributes.LargeCommunities, largeCommunitySize)
		found = index.appendOtherCandidates(found, config.IndexExtendedCommunity, attributes.ExtendedCommunities, extendedCommunitySize)
	}
	for ; listMask != 0; listMask &= listMask - 1 {
		found = append(found, index.byList[bits.TrailingZeros64(listMask)]...)
	}
	if len(found) == 0 {
		return index.forAll
	}
	e.candidates = append(found, index.forAll...)
	slices.Sort(e.candidates)
	return slices.Compact(e.candidates)
}
