package workload

import (
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// role says which feeds contain a group. A value of 0 or more is the ID of the
// only feed that does.
type role int32

const (
	// sharedRole groups are in every full feed.
	sharedRole role = -1
	// reserveRole groups are in no feed until churn announces them.
	reserveRole role = -2
	// markerRole groups have one prefix, which only Churn.SetMarker announces.
	markerRole role = -3
)

// sizeClass gives the share of the groups that have between min and max prefixes.
type sizeClass struct {
	min, max int
	percent  float64
}

// groupSizeClasses follow a full feed at the RIPE RIS collector rrc06 in 2015.
var groupSizeClasses = [route.FamilyCount][]sizeClass{
	route.IPv4: {
		{1, 1, 53.62}, {2, 2, 14.96}, {3, 3, 7.25}, {4, 4, 4.93}, {5, 8, 8.65},
		{9, 16, 5.29}, {17, 64, 4.22}, {65, 256, 0.89}, {257, 2790, 0.19},
	},
	route.IPv6: {{1, 1, 78}, {2, 2, 10.5}, {3, 4, 6.3}, {5, 14, 4.3}, {15, 293, 0.9}},
}

// adjacentPercent of a group's prefixes directly follow another one of the
// group, which gives two prefixes in each UPDATE of an address-ordered feed.
const adjacentPercent = 60

// run is a sequence of adjacent prefixes in one group.
type run struct {
	group  uint32
	length int
}

// partitionFamily divides the prefixes of family into groups.
func (u *Universe) partitionFamily(family route.Family, singleHomed, reserve, markerCount int) {
	first, end := u.GetRange(family)
	random := stream(derive(u.Spec.Seed, partitionSeedKey+uint64(family)))
	var runs []run
	addGroups := func(prefixCount, maxSize int, getRole func(ordinal int) role) {
		for ordinal := 0; prefixCount > 0; ordinal++ {
			size := min(drawGroupSize(family, &random), max(maxSize, 1), prefixCount)
			prefixCount -= size
			runs = appendRuns(runs, uint32(len(u.roles)), size, &random)
			u.roles = append(u.roles, getRole(ordinal))
		}
	}
	feedCount := max(u.Spec.FeedCount, 1)
	owners := newPermutation(uint32(feedCount), random.next())
	shared := int(end-first) - singleHomed - reserve - markerCount
	addGroups(shared, shared/50, func(int) role { return sharedRole })
	// An owner gets consecutive groups in pairs, of which one is stable.
	addGroups(singleHomed, min(singleHomed/feedCount/4, 8), func(ordinal int) role {
		return role(owners.apply(uint32(ordinal / 2 % feedCount)))
	})
	addGroups(reserve, 8, func(int) role { return reserveRole })
	addGroups(markerCount, 1, func(int) role { return markerRole })
	u.groupBounds[family+1] = uint32(len(u.roles))

	u.groupOf = slices.Grow(u.groupOf, int(end-first))
	order := newPermutation(uint32(len(runs)), random.next())
	for position := range runs {
		next := runs[order.apply(uint32(position))]
		for range next.length {
			u.groupOf = append(u.groupOf, next.group)
		}
	}
}

// drawGroupSize draws a class, and within it a size with density 1/size².
func drawGroupSize(family route.Family, random *stream) int {
	remaining := random.drawFraction() * 100
	var class sizeClass
	for _, class = range groupSizeClasses[family] {
		if remaining -= class.percent; remaining < 0 {
			break
		}
	}
	high, low := 1/float64(class.min), 1/float64(class.max+1)
	return min(max(int(1/(high-(high-low)*random.drawFraction())), class.min), class.max)
}

func appendRuns(runs []run, group uint32, size int, random *stream) []run {
	runs = append(runs, run{group, 1})
	for range size - 1 {
		if random.drawPercent(adjacentPercent) {
			runs[len(runs)-1].length++
		} else {
			runs = append(runs, run{group, 1})
		}
	}
	return runs
}

// listMembers inverts groupOf by a counting sort.
func (u *Universe) listMembers() {
	u.memberBounds = make([]uint32, len(u.roles)+1)
	for _, group := range u.groupOf {
		u.memberBounds[group+1]++
	}
	for group := range u.roles {
		u.memberBounds[group+1] += u.memberBounds[group]
	}
	u.members = make([]uint32, len(u.groupOf))
	positions := slices.Clone(u.memberBounds)
	for index, group := range u.groupOf {
		u.members[positions[group]] = uint32(index)
		positions[group]++
	}
}

// encodeMembers encodes each group once for all feeds. Its prefixes are scattered
// over the table, so gathering them costs a cache miss for almost every second one.
func (u *Universe) encodeMembers() {
	u.nlriBounds = make([]uint32, len(u.roles)+1)
	for group := range uint32(len(u.roles)) {
		u.memberNLRI = u.appendNLRI(u.memberNLRI, u.GetMembers(group))
		u.nlriBounds[group+1] = uint32(len(u.memberNLRI))
	}
}

func (u *Universe) appendNLRI(nlri []byte, indexes []uint32) []byte {
	for _, index := range indexes {
		nlri = bgp.AppendPrefix(nlri, u.prefixes[index])
	}
	return nlri
}

// getMemberNLRI returns the encoded prefixes of GetMembers(group).
func (u *Universe) getMemberNLRI(group uint32) []byte {
	return u.memberNLRI[u.nlriBounds[group]:u.nlriBounds[group+1]]
}

// GetGroupCount returns the number of groups.
func (u *Universe) GetGroupCount() int {
	return len(u.roles)
}

// GetGroup returns the group of a prefix. The prefixes of a group have one
// family, and in each feed the same presence and attributes at equal variants.
func (u *Universe) GetGroup(index uint32) uint32 {
	return u.groupOf[index]
}

// GetMembers returns the ascending indexes of a group. The caller must not modify them.
func (u *Universe) GetMembers(group uint32) []uint32 {
	return u.members[u.memberBounds[group]:u.memberBounds[group+1]]
}

// IsStable reports whether a prefix is in the half of the table that Churn
// never changes. A stable prefix is never a reserve prefix or a marker.
func (u *Universe) IsStable(index uint32) bool {
	return u.stable.Has(index)
}

func (u *Universe) findStablePrefixes() {
	u.stable = NewBitset(u.Len())
	for index, group := range u.groupOf {
		if group%2 == 0 && u.roles[group] != reserveRole && u.roles[group] != markerRole && !u.replayed.Has(uint32(index)) {
			u.stable.Add(uint32(index))
		}
	}
}

// GetOwner returns the ID of the only feed that may announce a single-homed prefix.
func (u *Universe) GetOwner(index uint32) (feedID int, singleHomed bool) {
	owner := u.roles[u.groupOf[index]]
	return int(owner), owner >= 0
}
