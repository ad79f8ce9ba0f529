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
		set.RetainSet(&otherSet)
		for name, common := range map[string]Sparse{
			"Intersect": list.Intersect(&otherList), "IntersectSparse": otherSet.IntersectSparse(&list), "RetainSet": set.ToSparse(),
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
