package workload

import (
	"encoding/binary"
	"math"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A path's length is the distance of its origin, which all feeds share, plus a
// detour for each feed. The sum has the mean (4.3) and spread of real feeds.
var (
	originDistances = newQuantiles(2, 20, 56, 15, 4, 2, 1, 0.8, 0.4, 0.4, 0, 0, 0, 0, 0, 0.4)
	pathDetours     = newQuantiles(0, 22, 60, 14, 4)
	communityCounts = newQuantiles(0, 38, 9, 9, 13, 10, 5, 3.5, 3, 2.5, 1.5, 1.5, 1, 0.8, 0.6, 0.8, 0, 0, 0, 0.4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0.4)
)

const (
	defaultLocalPreference = 100
	// Transit ASes are below AS_TRANS (23456), and origins above it.
	transitASCount = 12_000
	originASCount  = 75_000
)

// Feed is the table of one neighbor.
type Feed struct {
	Spec     FeedSpec
	Universe *Universe
	seed     uint64
	// threshold is the largest group hash that the feed contains.
	threshold uint32
	recorded  *recordedTable
}

// NewFeed returns the feed that spec describes. It takes constant time and memory.
func (u *Universe) NewFeed(spec FeedSpec) *Feed {
	feed := &Feed{Spec: spec, Universe: u, threshold: math.MaxUint32}
	feed.seed = derive(derive(u.Spec.Seed, feedSeedKey), uint64(spec.ID))
	if spec.Fraction > 0 && spec.Fraction < 1 {
		feed.threshold = uint32(spec.Fraction * math.MaxUint32)
	}
	if len(u.recorded) > 0 {
		feed.recorded = u.recorded[spec.ID%len(u.recorded)]
	}
	return feed
}

// Carries reports whether the feed may announce routes of family.
func (f *Feed) Carries(family route.Family) bool {
	omitted := route.FamilySet{route.IPv4: f.Spec.NoIPv4, route.IPv6: f.Spec.NoIPv6}
	return !f.Spec.Empty && !omitted[family]
}

// Announces reports whether the feed has a route for the prefix at variant.
func (f *Feed) Announces(index uint32, variant Variant) bool {
	if variant != Initial {
		return variant != Withdrawn
	}
	return f.Carries(f.Universe.GetFamily(index)) && f.containsGroup(f.Universe.groupOf[index])
}

func (f *Feed) containsGroup(group uint32) bool {
	if f.recorded != nil && f.recorded.initialSets[group] == 0 {
		return false
	}
	if owner := f.Universe.roles[group]; owner != sharedRole {
		return int(owner) == f.Spec.ID
	}
	return uint32(derive(^f.seed, uint64(group))) <= f.threshold
}

// GetAttributes overwrites attributes with those of an announced route, and
// reuses its slices.
func (f *Feed) GetAttributes(index uint32, variant Variant, attributes *Attributes) {
	f.getGroupAttributes(f.Universe.groupOf[index], variant, attributes)
}

func (f *Feed) getGroupAttributes(group uint32, variant Variant, attributes *Attributes) {
	attributes.reset()
	if f.Spec.Internal {
		attributes.LocalPreference, attributes.HasLocalPreference = defaultLocalPreference, true
	} else {
		attributes.ASPath = append(attributes.ASPath, f.Spec.AS)
	}
	block, isExact := f.recorded.findSet(group, variant)
	if block != nil {
		f.recorded.addAttributes(block, attributes)
		if !f.Universe.Spec.KeepInvalidRoutes {
			attributes.ASSet = attributes.ASSet[:0]
		}
	} else {
		originHash, pathHash := f.hashPath(group, variant)
		random := stream(pathHash)
		addPath(attributes, originHash, getPathLength(originHash, pathHash), &random)
		f.addNeighborAttributes(attributes, &random)
	}
	administrator := f.getCommunityAdministrator()
	for extra := range uint32(f.Universe.Spec.ExtraCommunities) {
		attributes.Communities = append(attributes.Communities, administrator|(extraCommunityBase+extra*32+(group+extra)%32))
	}
	if generation := uint32(variant & 0xff); generation != 0 && !isExact {
		attributes.Communities = append(attributes.Communities, administrator|(variantCommunityBase+generation))
	}
}

// The low halves of generated communities come from disjoint ranges, so that no list has a duplicate.
const (
	extraCommunityBase   = 30_000
	variantCommunityBase = 60_000
)

func (f *Feed) getCommunityAdministrator() uint32 {
	return (1 + uint32(f.seed>>32)%transitASCount) << 16
}

// hashPath returns the hash that all feeds share for a group, and the hash of this feed's path.
func (f *Feed) hashPath(group uint32, variant Variant) (originHash, pathHash uint64) {
	return derive(f.Universe.groupSeed, uint64(group)), derive(f.seed, uint64(variant>>8)<<32|uint64(group))
}

// getPathLength returns the length of a generated path, including the neighbor's AS.
func getPathLength(originHash, pathHash uint64) int {
	return int(originDistances[uint8(originHash)] + pathDetours[uint8(pathHash)])
}

// addPath adds the AS path behind the neighbor and the attributes that the origin AS sets.
func addPath(attributes *Attributes, originHash uint64, length int, random *stream) {
	originAS := 24_000 + uint32(originHash>>32)%originASCount
	if originAS >= 64_000 {
		originAS += 131_072 - 64_000
	}
	// Long paths result from prepending by the origin.
	const maxTransitCount = 4
	for hop := range length - 1 {
		as := originAS
		if hop < min(length-2, maxTransitCount) {
			as = 1 + uint32(hop) + maxTransitCount*random.drawBelow(transitASCount/maxTransitCount)
		}
		attributes.ASPath = append(attributes.ASPath, as)
	}
	if uint8(originHash>>8) < 28 {
		attributes.Origin = uint8(bgp.OriginIncomplete)
	}
	if aggregation := uint8(originHash >> 16); aggregation < 30 {
		attributes.AtomicAggregate = aggregation < 15
		attributes.Aggregator = binary.BigEndian.AppendUint32(attributes.Aggregator, originAS)
		attributes.Aggregator = binary.BigEndian.AppendUint32(attributes.Aggregator, 10<<24|originAS)
	}
}

// addNeighborAttributes adds the MED and communities. A third of the neighbors send MEDs.
func (f *Feed) addNeighborAttributes(attributes *Attributes, random *stream) {
	choices := random.next()
	if f.seed%3 == 0 {
		attributes.MED, attributes.HasMED = uint32(choices>>32)%100*10, true
	}
	administrator := f.getCommunityAdministrator()
	for position := range uint32(communityCounts[uint8(choices)]) {
		attributes.Communities = append(attributes.Communities, administrator|(position*1000+random.drawBelow(1000)))
	}
	switch tag := uint8(choices >> 8); {
	case tag < 5:
		attributes.Communities = append(attributes.Communities, CommunityBackup)
	case tag < 18:
		attributes.Communities = append(attributes.Communities, CommunityRegional)
	}
	if uint8(choices>>16) < 32 {
		attributes.LargeCommunities = append(attributes.LargeCommunities, [3]uint32{f.Spec.AS, 1, random.drawBelow(1000)})
	}
}
