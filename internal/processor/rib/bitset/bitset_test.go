package bitset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawIDs(random *rand.Rand) (ids []uint32, list Sparse, set Set) {
	for id, maxStep := random.Uint32N(9000), uint32(1)<<random.IntN(10); id < 10000 && len(ids) < 300; id += 1 + random.Uint32N(maxStep) {
		ids = append(ids, id)
		list.Append(id)
		set.Add(id)
	}
	return ids, list, set
}

func TestSetMatchesMap(t *testing.T) {
	var set Set
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[uint32]bool)
	for range 300 {
		ids, list, other := drawIDs(random)
		var expectedPositions []uint32
		isAddition := random.IntN(4) == 0
		for position, id := range ids {
			if set.Has(id) != expected[id] {
				t.Fatalf("Has(%d) is %t", id, set.Has(id))
			} else if expected[id] {
				expectedPositions = append(expectedPositions, uint32(position))
			}
			if expected[id] = true; !isAddition {
				delete(expected, id)
			}
		}
		if positions := set.AppendCommonPositions(nil, &list); !slices.Equal(positions, expectedPositions) {
			t.Fatalf("the common positions are %v, expected %v", positions, expectedPositions)
		}
		switch {
		case !isAddition && random.IntN(2) == 0:
			set.RemoveSet(&other)
		case !isAddition:
			set.Remove(ids[0])
			set.RemoveSparse(&list)
		case random.IntN(2) == 0:
			set.AddSparse(&list)
		case random.IntN(2) == 0:
			random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
			set.AddAll(ids)
		default:
			set.AddSet(&other)
		}
		if set.Len() != len(expected) || !slices.Equal(slices.Collect(set.All()), slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("the set with %d IDs differs from the map with %d", set.Len(), len(expected))
		}
	}
}

func TestIntersectionsMatchFilteredIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		ids, list, set := drawIDs(random)
		otherIDs, otherList, otherSet := drawIDs(random)
		expected := slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return !slices.Contains(otherIDs, id) })
		set.IntersectSet(&otherSet)
		for name, common := range map[string]Sparse{
			"Intersect": list.Intersect(&otherList), "IntersectSparse": otherSet.IntersectSparse(&list), "IntersectSet": set.ToSparse(),
		} {
			if actual := slices.Collect(common.All()); !slices.Equal(actual, expected) || common.IsEmpty() != (len(expected) == 0) {
				t.Fatalf("%s gives %v, expected %v", name, actual, expected)
			}
		}
		if actual := slices.DeleteFunc(ids, func(id uint32) bool { return !otherList.Has(id) }); !slices.Equal(actual, expected) {
			t.Fatalf("Has is true for %v, expected %v", actual, expected)
		}
		if otherSet.Clear(); otherSet.Len() != 0 || slices.ContainsFunc(otherIDs, otherSet.Has) {
			t.Fatalf("a cleared set has %d IDs", otherSet.Len())
		}
	}
}

// Sets over 4 million IDs stay lists for many steps, and those over 4,000 for few.
func TestListsAndArraysMatchMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 60 {
		var sets [2]Set
		expected, idLimit := [2]map[uint32]bool{{}, {}}, uint32(4000)<<random.IntN(11)
		for range 30 {
			target := random.IntN(2)
			set, other, model, otherModel := &sets[target], &sets[1-target], expected[target], expected[1-target]
			switch random.IntN(8) {
			case 0:
				set.AddSet(other)
				maps.Copy(model, otherModel)
			case 1:
				set.RemoveSet(other)
				maps.DeleteFunc(model, func(id uint32, _ bool) bool { return otherModel[id] })
			case 2:
				set.IntersectSet(other)
				maps.DeleteFunc(model, func(id uint32, _ bool) bool { return !otherModel[id] })
			case 3:
				divisor := 1 + random.Uint32N(3)
				for id := range set.All() {
					if id%divisor == 0 {
						set.Remove(id)
					}
				}
				maps.DeleteFunc(model, func(id uint32, _ bool) bool { return id%divisor == 0 })
			default:
				for range 1 << random.IntN(12) {
					id := random.Uint32N(idLimit)
					set.Add(id)
					model[id] = true
				}
			}
			ids, otherList := slices.Sorted(maps.Keys(model)), other.ToSparse()
			if set.Len() != len(ids) || !slices.Equal(slices.Collect(set.All()), ids) {
				t.Fatalf("the set with %d IDs differs from the map with %d", set.Len(), len(ids))
			}
			list := set.ToSparse()
			common, commonCount := list.Intersect(&otherList), len(other.AppendCommonPositions(nil, &list))
			ids = slices.DeleteFunc(ids, func(id uint32) bool { return !otherModel[id] || !other.Has(id) })
			isSubset := len(ids) == set.Len()
			if !slices.Equal(slices.Collect(common.All()), ids) || commonCount != len(ids) || other.HasAll(&list) != isSubset {
				t.Fatalf("the sets have %d common positions, expected %d", commonCount, len(ids))
			}
		}
	}
}

func TestSizeOfScatteredIDsFollowsTheirNumber(t *testing.T) {
	const idCount, idLimit = 1000, 1 << 20
	var set Set
	random := rand.New(rand.NewPCG(7, 8))
	for range idCount {
		set.Add(random.Uint32N(idLimit))
	}
	if size := set.GetSize(); size > 12*idCount {
		t.Errorf("%d IDs below %d take %d bytes, expected at most %d", idCount, idLimit, size, 12*idCount)
	}
}
