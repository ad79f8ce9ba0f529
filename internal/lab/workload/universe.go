package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"nsfr/internal/wire/route"
)

// Keys that derive independent seeds from Spec.Seed.
const (
	prefixSeedKey = iota << 8
	partitionSeedKey
	groupSeedKey
	feedSeedKey
)

// Universe is the numbered set of all prefixes of a run. Indexes follow address
// order, IPv4 first. It takes about 55 bytes for each prefix.
type Universe struct {
	Spec Spec
	// Notes says which parts of the input files are not used.
	Notes []string

	prefixes []route.Prefix
	index    *prefixIndex
	// prefixBounds and groupBounds delimit the indexes and groups of each family.
	prefixBounds, groupBounds [route.FamilyCount + 1]uint32

	groupOf []uint32
	// members lists the indexes of group g at memberBounds[g]:memberBounds[g+1].
	members      []uint32
	memberBounds []uint32
	roles        []role
	stable       Bitset
	groupSeed    uint64
	// memberNLRI holds the encoded prefixes of group g at nlriBounds[g]:nlriBounds[g+1].
	memberNLRI []byte
	nlriBounds []uint32

	// recorded holds the tables of the MRT dumps, largest first.
	recorded []*recordedTable
	// replayed holds the indexes in recordedChanges.
	recordedChanges []recordedChange
	replayed        Bitset
}

// NewUniverse generates or reads the prefixes of spec.
func NewUniverse(spec Spec) (*Universe, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	universe := &Universe{Spec: spec, groupSeed: derive(spec.Seed, groupSeedKey)}
	var err error
	switch {
	case spec.hasDump():
		err = universe.loadDumps()
	case spec.PrefixFile != "":
		err = universe.loadPrefixFile()
	default:
		universe.generate()
	}
	if err != nil {
		return nil, err
	}
	if universe.Len() == 0 && spec.HasFile() {
		return nil, fmt.Errorf("%s has no prefix of the selected address families", cmp.Or(spec.PrefixFile, spec.RIBFile, spec.UpdateFile))
	}
	if universe.index == nil {
		universe.index = newPrefixIndex(universe.prefixes)
	}
	universe.listMembers()
	universe.encodeMembers()
	universe.findStablePrefixes()
	return universe, nil
}

func (s Spec) getPrefixCount(family route.Family) int {
	if family == route.IPv4 {
		return s.IPv4Prefixes
	}
	return s.IPv6Prefixes
}

// countRoles returns the numbers of single-homed and reserve prefixes for a table of the given size.
func (s Spec) countRoles(tableSize int) (singleHomed, reserve int) {
	fraction := cmp.Or(s.SingleHomedFraction, defaultSingleHomedFraction)
	return int(math.Round(float64(tableSize) * fraction)), int(float64(tableSize) * reserveFraction)
}

func (u *Universe) generate() {
	for _, family := range route.Families {
		shared := u.Spec.getPrefixCount(family)
		singleHomed, reserve := u.Spec.countRoles(shared)
		seed := derive(u.Spec.Seed, prefixSeedKey+uint64(family))
		markerCount := 0
		if family == route.IPv4 {
			markerCount = u.Spec.MarkerCount
		}
		u.appendFamily(family, generatePrefixes(family, shared+singleHomed+reserve+markerCount, seed))
		u.partitionFamily(family, singleHomed, reserve, markerCount)
	}
}

func (u *Universe) loadPrefixFile() error {
	prefixes, err := ReadPrefixFile(u.Spec.PrefixFile)
	if err != nil {
		return err
	}
	for _, family := range route.Families {
		selected := u.selectPrefixes(family, prefixes)
		u.appendFamily(family, selected)
		singleHomed, reserve := u.Spec.countRoles(len(selected))
		u.partitionFamily(family, singleHomed, reserve, 0)
	}
	return nil
}

// selectPrefixes returns the prefixes of one family from a sorted list, without
// martians and thinned evenly to the limit of the spec.
func (u *Universe) selectPrefixes(family route.Family, sorted []route.Prefix) []route.Prefix {
	firstIPv6, _ := slices.BinarySearchFunc(sorted, route.Prefix{Family: route.IPv6}, route.Prefix.Compare)
	available := sorted[:firstIPv6]
	if family == route.IPv6 {
		available = sorted[firstIPv6:]
	}
	if count := len(available); !u.Spec.KeepInvalidRoutes {
		available = slices.DeleteFunc(slices.Clone(available), route.Prefix.IsMartian)
		u.addNote(count-len(available), fmt.Sprintf("martian %s prefixes of the file omitted", family))
	}
	limit := u.Spec.getPrefixCount(family)
	if u.Spec.IPv4Prefixes+u.Spec.IPv6Prefixes == 0 || limit >= len(available) {
		return available
	}
	u.addNote(len(available)-limit, fmt.Sprintf("%s prefixes of the file omitted by the limit of %d", family, limit))
	selected := make([]route.Prefix, limit)
	for index := range selected {
		selected[index] = available[index*len(available)/limit]
	}
	return selected
}

func (u *Universe) appendFamily(family route.Family, sorted []route.Prefix) {
	u.prefixes = slices.Concat(u.prefixes, sorted)
	u.prefixBounds[family+1] = uint32(len(u.prefixes))
}

// Len returns the number of prefixes, including single-homed and reserve ones.
func (u *Universe) Len() int {
	return len(u.prefixes)
}

// GetPrefix returns the prefix with the given index.
func (u *Universe) GetPrefix(index uint32) route.Prefix {
	return u.prefixes[index]
}

// GetFamily returns the family of the prefix with the given index.
func (u *Universe) GetFamily(index uint32) route.Family {
	if index < u.prefixBounds[route.IPv6] {
		return route.IPv4
	}
	return route.IPv6
}

// GetRange returns the half-open range of the indexes of family.
func (u *Universe) GetRange(family route.Family) (first, end uint32) {
	return u.prefixBounds[family], u.prefixBounds[family+1]
}

func (u *Universe) addNote(count int, description string) {
	if count > 0 {
		u.Notes = append(u.Notes, fmt.Sprintf("%s (%d)", description, count))
	}
}
