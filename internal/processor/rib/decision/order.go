package decision

import (
	"math"
	"math/bits"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// This file is the one definition of the decision order (RFC 4271 section 9.1.2.2,
// RFC 4456 section 9). Paths compare by their rank, then by MED (Process.losesOnMED),
// then by their tie rank, and last by neighbor address. The IGP cost belongs to the
// next hop instead of the path, and comes between the first two steps of the tie rank.
//
// Both ranks hold one bit field for each step, with the first step in the highest
// bits, and higher is better. The fast filters compare narrowed ranks and know no step.

// pathRank holds the steps before MED, and tieRank those after it.
type (
	pathRank uint64
	tieRank  uint64
)

// The lowest bit of each step's field.
const (
	localPreferenceShift, pathLengthShift, originShift = 32, 2, 0
	externalShift, routerIDShift, clusterListShift     = 63, 31, 0
)

func makeRank(attributes *bgp.Attributes) pathRank {
	return pathRank(attributes.LocalPreference)<<localPreferenceShift | // 1. Higher local preference.
		pathRank(^(uint32(attributes.PathLength)<<pathLengthShift | // 2. Shorter AS_PATH.
			uint32(attributes.Origin)<<originShift)) // 3. Lower ORIGIN.
}

func (k *Key) getTieRank() tieRank {
	return ^(tieRank(hotloop.CountTrue(k.IsInternal))<<externalShift | // 5. eBGP over iBGP.
		tieRank(k.RouterID)<<routerIDShift | // 6. Lower BGP Identifier.
		tieRank(k.clusterListLength)<<clusterListShift) // 7. Shorter CLUSTER_LIST.
}

// IsBetterPath applies every step except MED.
func IsBetterPath[V View](path, other *Candidate[V]) bool {
	if path.rank != other.rank {
		return path.rank > other.rank
	}
	if order := compareCosts(path, other); order != 0 {
		return order < 0
	}
	if tie, otherTie := path.getTieRank(), other.getTieRank(); tie != otherTie {
		return tie > otherTie
	}
	return path.View.GetAddress().Less(other.View.GetAddress()) // 8. Lower neighbor address.
}

// compareCosts is the step after "eBGP over iBGP". Only an internal path can have a recursive next hop, and a port costs 0.
func compareCosts[V View](path, other *Candidate[V]) int {
	if (path.Port | other.Port).IsPort() || path.IsInternal != other.IsInternal {
		return 0
	}
	return path.View.CompareCosts(path.Port, other.Port)
}

// findDecidingStep returns the step at which IsBetterPath decides.
func findDecidingStep[V View](path, other *Candidate[V]) Reason {
	rankBits, tieBits := bits.Len64(uint64(path.rank^other.rank)), bits.Len64(uint64(path.getTieRank()^other.getTieRank()))
	switch {
	case rankBits > localPreferenceShift:
		return ReasonLocalPreference
	case rankBits > pathLengthShift:
		return ReasonPathLength
	case rankBits > originShift:
		return ReasonOrigin
	case tieBits > externalShift:
		return ReasonInternal
	case compareCosts(path, other) != 0:
		return ReasonCost
	case tieBits > routerIDShift:
		return ReasonRouterID
	case tieBits > clusterListShift:
		return ReasonClusterList
	default:
		return ReasonNeighborAddress
	}
}

// A preference is a pathRank narrowed to 31 bits: the low 21 bits of its high half,
// and the low 10 of its low half. Other ranks saturate, so a better path never has
// a lower preference. 0 marks a path that cannot be selected.
const (
	preferenceLowBits   = 10
	maxPreferenceLow    = 1<<preferenceLowBits - 1
	maxPreferenceHigh   = pathclass.MaxPreference >> preferenceLowBits
	saturatedPreference = 1
)

// getPreference narrows the rank. If isExact is set, widenPreference restores it.
func (r pathRank) getPreference() (preference uint32, isExact bool) {
	high, deficit := uint32(r>>32), math.MaxUint32-uint32(r)
	switch {
	case high >= maxPreferenceHigh:
		return maxPreferenceHigh<<preferenceLowBits | saturatedPreference, false
	case deficit >= maxPreferenceLow-saturatedPreference:
		return high<<preferenceLowBits | saturatedPreference, false
	}
	return high<<preferenceLowBits | (maxPreferenceLow - deficit), true
}

func widenPreference(preference uint32) pathRank {
	return pathRank(preference>>preferenceLowBits)<<32 | pathRank(preference|^uint32(maxPreferenceLow))
}

// getTieBreak narrows the rank, so that a better path never has a lower result.
func (r tieRank) getTieBreak() uint32 {
	return uint32(r >> 32)
}

// GetTieBreakBounds takes a neighbor's regular key, and returns bounds of the tie-break of each of its
// paths. Only an internal path has attributes that enter its tie rank.
func (k *Key) GetTieBreakBounds() (lower, upper uint32) {
	if k.IsInternal {
		return 0, (&Key{IsInternal: true}).getTieRank().getTieBreak()
	}
	tieBreak := k.getTieRank().getTieBreak()
	return tieBreak, tieBreak
}

// Classify returns the class of an accepted path from a neighbor in neighborAS.
func Classify(attributes *bgp.Attributes, port route.PortID, neighborAS uint32) pathclass.Class {
	preference, isExact := makeRank(attributes).getPreference()
	clusterListLength := len(attributes.ClusterList) / 4
	class := pathclass.Class{Preference: preference, Port: port, ClusterListLength: uint8(min(clusterListLength, math.MaxUint8))}
	if attributes.MED != 0 {
		class.Flags |= pathclass.HasMED
	}
	if attributes.Present.Has(bgp.AttributeOriginatorID) {
		class.Flags |= pathclass.HasOriginator
	}
	if attributes.FirstAS != neighborAS {
		class.Flags |= pathclass.HasForeignAS
	}
	if !isExact || clusterListLength > math.MaxUint8 {
		class.Flags |= pathclass.IsInexact
	}
	return class
}
