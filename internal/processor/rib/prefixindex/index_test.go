package prefixindex

import (
	"math/rand/v2"
	"sync"
	"testing"

	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func drawPrefix(random *rand.Rand, family route.Family, addressCount uint32) route.Prefix {
	if family == route.IPv4 {
		return route.PrefixFromIPv4(random.Uint32N(addressCount)<<8, []uint8{0, 23, 24, 32}[random.IntN(4)])
	}
	return route.Prefix{High: random.Uint64N(3), Low: uint64(random.Uint32N(addressCount)), Length: 128, Family: family}
}

// resolveRandom resolves count random prefixes and checks that each ID maps back.
func resolveRandom(t *testing.T, index *Index, random *rand.Rand, count int, addressCount uint32) ([]route.Prefix, []uint32) {
	var keys Keys
	prefixes, ids := make([]route.Prefix, count), make([]uint32, count)
	for position := range prefixes {
		prefixes[position] = drawPrefix(random, index.family, addressCount)
		keys.Add(prefixes[position])
	}
	if err := index.Resolve(&keys, ids); err != nil {
		t.Error(err)
	}
	for position, id := range ids {
		if actual := index.GetPrefix(id); actual != prefixes[position] {
			t.Errorf("GetPrefix(%d) returned %s, expected %s", id, actual, prefixes[position])
		}
	}
	return prefixes, ids
}

func TestIndexMatchesMap(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	for _, family := range route.Families {
		random, index, expected := rand.New(rand.NewPCG(1, 2)), New(&pool, family, func(int) {}), make(map[route.Prefix]uint32)
		for range 200 {
			prefixes, ids := resolveRandom(t, index, random, 100, 2000)
			for position, prefix := range prefixes {
				expected[prefix] = ids[position]
			}
			for range 100 {
				prefix := drawPrefix(random, family, 2000)
				expectedID, isPresent := expected[prefix]
				if id, isFound := index.Find(prefix); isFound != isPresent || isFound && id != expectedID {
					t.Fatalf("Find(%s) returned %d, %t, expected %d, %t", prefix, id, isFound, expectedID, isPresent)
				} else if isFound {
					index.Remove(id)
					delete(expected, prefix)
				}
			}
			index.ReleaseRetired()
			if listed := index.AppendPrefixes(nil, 0, Capacity); index.Len() != len(expected) || len(listed) != len(expected) {
				t.Fatalf("Len is %d and %d prefixes are listed, expected %d", index.Len(), len(listed), len(expected))
			}
		}
		if limit := int(index.GetIDLimit()); limit > 2*len(expected) {
			t.Errorf("%d prefixes use IDs up to %d", len(expected), limit)
		}
	}
}

// With 300,000 IPv6 prefixes, about ten pairs have equal tags.
func TestConcurrentResolveAssignsOneID(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	index := New(&pool, route.IPv6, func(int) {})
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed/2, 0))
			for range 150 {
				prefixes, ids := resolveRandom(t, index, random, 1000, 1<<30)
				for position, prefix := range prefixes {
					if id, _ := index.Find(prefix); id != ids[position] {
						t.Errorf("%s has the IDs %d and %d", prefix, id, ids[position])
					}
				}
			}
		})
	}
	group.Wait()
}

// Concurrent feeds announce the same groups of prefixes, each with a few omitted.
func TestPredictedIDsMatchTheHashTable(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	for _, family := range route.Families {
		index := New(&pool, family, func(int) {})
		var feeds sync.WaitGroup
		for feed := range uint64(4) {
			feeds.Go(func() {
				groups, omissions := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(feed, 3))
				for range 1000 {
					var prefixes []route.Prefix
					for range 1 + groups.IntN(60) {
						if prefix := drawPrefix(groups, family, 1<<20); omissions.IntN(10) > 0 {
							prefixes = append(prefixes, prefix)
						}
					}
					verifyNLRI(t, index, prefixes)
				}
			})
		}
		feeds.Wait()
	}
}

func verifyNLRI(t *testing.T, index *Index, prefixes []route.Prefix) {
	var keys Keys
	var nlri []byte
	for _, prefix := range prefixes {
		nlri = bgp.AppendPrefix(nlri, prefix)
	}
	ids := make([]uint32, len(prefixes))
	if !keys.AddNLRI(index.family, nlri) || index.Resolve(&keys, ids) != nil {
		t.Errorf("%v were not resolved", prefixes)
	}
	for position, prefix := range prefixes {
		if id, _ := index.Find(prefix); id != ids[position] {
			t.Errorf("%s has the IDs %d and %d", prefix, id, ids[position])
		}
	}
}
