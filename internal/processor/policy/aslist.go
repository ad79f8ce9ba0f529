package policy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

// asList is a compiled config.ASList. It is immutable.
type asList struct {
	// ranges are disjoint and ascend.
	ranges      []config.NumberRange
	fingerprint Fingerprint
}

// neighborASList stands in a term for Policy.neighborASList.
var neighborASList = &asList{fingerprint: Fingerprint{1}}

func newASList(source config.ASList) *asList {
	sorted := slices.SortedFunc(slices.Values(source), func(a, b config.NumberRange) int { return cmp.Compare(a.Min, b.Min) })
	list := new(asList)
	for _, numbers := range sorted {
		if last := len(list.ranges) - 1; last >= 0 && numbers.Min <= list.ranges[last].Max {
			list.ranges[last].Max = max(list.ranges[last].Max, numbers.Max)
		} else {
			list.ranges = append(list.ranges, numbers)
		}
	}
	var content []byte
	for _, numbers := range list.ranges {
		content = binary.BigEndian.AppendUint64(content, uint64(numbers.Min)<<32|uint64(numbers.Max))
	}
	list.fingerprint = sha256.Sum256(content)
	return list
}

// getFingerprint returns zero for a nil list.
func (l *asList) getFingerprint() Fingerprint {
	if l == nil {
		return Fingerprint{}
	}
	return l.fingerprint
}

func (l *asList) contains(as uint32) bool {
	index := sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].Max >= as })
	return index < len(l.ranges) && l.ranges[index].Min <= as
}

// intersects takes a valid AS_PATH value.
func (l *asList) intersects(path []byte) bool {
	for _, members := range bgp.IterateSegments(path) {
		for ; len(members) > 0; members = members[4:] {
			if l.contains(binary.BigEndian.Uint32(members)) {
				return true
			}
		}
	}
	return false
}

// containsOrigin reports false for an empty path.
func (l *asList) containsOrigin(path []byte) bool {
	return len(path) > 0 && l.contains(bgp.GetOriginAS(path, 0))
}
