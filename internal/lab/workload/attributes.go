package workload

import (
	"encoding/binary"

	"nsfr/internal/wire/bgp"
)

// Communities that generated routes carry, for policies to match.
const (
	// CommunityBackup (64496:80) is on 2% of the attribute sets.
	CommunityBackup = 64496<<16 | 80
	// CommunityRegional (64496:300) is on 5% of the attribute sets.
	CommunityRegional = 64496<<16 | 300
)

// Attributes are the path attributes of a route, without its next hop.
type Attributes struct {
	Origin uint8
	// ASPath is the AS_SEQUENCE. ASSet, if not empty, is an AS_SET that follows it.
	ASPath, ASSet              []uint32
	MED, LocalPreference       uint32
	HasMED, HasLocalPreference bool
	Communities                []uint32
	LargeCommunities           [][3]uint32
	AtomicAggregate            bool
	// Aggregator and ExtendedCommunities are in wire form.
	Aggregator, ExtendedCommunities []byte
}

// reset empties the attributes and keeps the capacity of their slices.
func (a *Attributes) reset() {
	// A composite literal would be built on the stack and then copied, which stalls the CPU.
	a.Origin, a.MED, a.LocalPreference = 0, 0, 0
	a.HasMED, a.HasLocalPreference, a.AtomicAggregate = false, false, false
	a.ASPath, a.ASSet = a.ASPath[:0], a.ASSet[:0]
	a.Communities, a.LargeCommunities = a.Communities[:0], a.LargeCommunities[:0]
	a.Aggregator, a.ExtendedCommunities = a.Aggregator[:0], a.ExtendedCommunities[:0]
}

// Digest is a 16-bit hash of path attributes. It covers ORIGIN, AS_PATH, MED,
// LOCAL_PREF and the standard and large communities, and ignores the order
// within sets and community lists.
type Digest uint16

// digester sums one hash for each attribute value, so that the order of the
// attributes does not matter.
type digester uint64

// Tags that distinguish the values in a digest. Position n of the AS path has the tag pathTag+n.
const (
	originTag = iota + 1
	medTag
	localPreferenceTag
	communityTag
	largeCommunityTag
	setTag
	pathTag
)

func (d *digester) add(tag int, value uint32) {
	hash := (uint64(tag)<<32 | uint64(value)) * goldenRatio
	*d += digester((hash ^ hash>>32) * goldenRatio)
}

func (d *digester) addLargeCommunity(community [3]uint32) {
	d.add(largeCommunityTag, uint32(derive(uint64(community[0])<<32|uint64(community[1]), uint64(community[2]))))
}

func (d digester) finish() Digest {
	return Digest(d >> 48)
}

// Digest returns the digest that a speaker stores for a route with these attributes.
func (a *Attributes) Digest() Digest {
	var sum digester
	sum.add(originTag, uint32(a.Origin))
	for position, as := range a.ASPath {
		sum.add(pathTag+position, as)
	}
	for _, as := range a.ASSet {
		sum.add(setTag, as)
	}
	if a.HasMED {
		sum.add(medTag, a.MED)
	}
	if a.HasLocalPreference {
		sum.add(localPreferenceTag, a.LocalPreference)
	}
	for _, community := range a.Communities {
		sum.add(communityTag, community)
	}
	for _, community := range a.LargeCommunities {
		sum.addLargeCommunity(community)
	}
	return sum.finish()
}

// DigestReceived returns the digest of attributes that a bgp.Parser accepted.
func DigestReceived(view *bgp.Attributes) Digest {
	var sum digester
	sum.add(originTag, uint32(view.Origin))
	position := 0
	for segmentType, numbers := range bgp.IterateSegments(view.ASPath) {
		for ; len(numbers) >= 4; numbers = numbers[4:] {
			tag := setTag
			if segmentType == bgp.SegmentSequence {
				tag = pathTag + position
				position++
			}
			sum.add(tag, binary.BigEndian.Uint32(numbers))
		}
	}
	if view.Present.Has(bgp.AttributeMED) {
		sum.add(medTag, view.MED)
	}
	if view.Present.Has(bgp.AttributeLocalPreference) {
		sum.add(localPreferenceTag, view.LocalPreference)
	}
	for values := view.Communities; len(values) >= 4; values = values[4:] {
		sum.add(communityTag, binary.BigEndian.Uint32(values))
	}
	for values := view.LargeCommunities; len(values) >= 12; values = values[12:] {
		sum.addLargeCommunity(decodeLargeCommunity(values))
	}
	return sum.finish()
}

func decodeLargeCommunity(value []byte) [3]uint32 {
	return [3]uint32{binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:]), binary.BigEndian.Uint32(value[8:])}
}
