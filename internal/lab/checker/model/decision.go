package model

import (
	"cmp"
	"slices"
)

// typicalCandidateCount is the capacity of the candidate lists that stay on the stack.
const typicalCandidateCount = 16

// rank holds the criteria that precede MED. They order all paths totally, and
// a lower rank is better.
type rank [3]int

func (p *path) getRank() rank {
	return rank{-int(p.LocalPreference), len(p.ASPath) + min(len(p.ASSet), 1), int(p.Origin)}
}

func (r rank) compare(other rank) int { return slices.Compare(r[:], other[:]) }

// getNeighborAS returns the AS within which MEDs are comparable, or 0 for the local AS.
func (p *path) getNeighborAS() uint32 {
	if len(p.ASPath) == 0 {
		return 0
	}
	return p.ASPath[0]
}

// selectBest removes candidates from consideration as RFC 4271 section 9.1.2.2
// and RFC 4456 section 9 describe. It overwrites candidates, and returns nil if
// there is none.
func selectBest(candidates []*path, alwaysComparesMED bool) (best *path, isDecidedByCost bool) {
	if len(candidates) == 0 {
		return nil, false
	}
	// 1 to 3: highest LOCAL_PREF, shortest AS_PATH, lowest ORIGIN.
	bestRank := slices.MinFunc(candidates, func(left, right *path) int { return left.getRank().compare(right.getRank()) }).getRank()
	ranked := slices.DeleteFunc(candidates, func(candidate *path) bool { return candidate.getRank() != bestRank })

	// 4: lowest MED among the paths from the same neighbor AS.
	remaining := slices.DeleteFunc(append(make([]*path, 0, typicalCandidateCount), ranked...), func(candidate *path) bool {
		return candidate.MED > 0 && slices.ContainsFunc(ranked, func(other *path) bool {
			return other.MED < candidate.MED && (alwaysComparesMED || other.getNeighborAS() == candidate.getNeighborAS())
		})
	})

	// 5: eBGP over iBGP.
	if slices.ContainsFunc(remaining, func(candidate *path) bool { return !candidate.from.isInternal }) {
		remaining = slices.DeleteFunc(remaining, func(candidate *path) bool { return candidate.from.isInternal })
	}

	isDecidedByCost = slices.ContainsFunc(remaining, func(candidate *path) bool { return candidate.nextHop != remaining[0].nextHop })

	// 6 to 9: lowest IGP cost, lowest identifier, shortest CLUSTER_LIST, lowest neighbor address.
	return slices.MinFunc(remaining, func(left, right *path) int {
		return cmp.Or(
			cmp.Compare(left.cost, right.cost),
			left.identifier.Compare(right.identifier),
			left.clusterList.getLength()-right.clusterList.getLength(),
			left.from.address.Compare(right.from.address))
	}), isDecidedByCost
}
