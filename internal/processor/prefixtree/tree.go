// Package prefixtree finds the entries of an immutable set that cover a prefix.
//
// A tree is a sorted array, in which each entry has the index of the nearest earlier one that covers it.
// It is built in one pass, and has no pointers for the garbage collector to follow. A search is a binary
// search, and then a step for each entry that covers the one that it has found.
package prefixtree

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"nsfr/internal/wire/route"
)

// Entry is a prefix with its value. Several may have the same prefix.
type Entry[Value any] struct {
	Prefix route.Prefix
	Value  Value
}

// Tree is safe for concurrent use. The zero value is empty.
type Tree[Value any] struct {
	entries []Entry[Value]
	// parents holds an index of entries, or -1.
	parents []int32
	// A bucket holds the entries of one family with the same first bucketBits bits of the address.
	// bucketStarts has the index of the first entry in or after each.
	bucketStarts []int32
	bucketBits   int
}

// maxBucketBits keeps bucketStarts in the cache.
const maxBucketBits = 16

func chooseBucketBits(entryCount int) int { return min(bits.Len(uint(entryCount)), maxBucketBits) }

func getBucket(prefix route.Prefix, bucketBits int) int {
	return int(prefix.Family)<<bucketBits | int(prefix.High>>(64-bucketBits))
}

// CollectSorted returns the entry of each item, in the order that New needs. It compares only entries of one bucket.
func CollectSorted[Item, Value any](items []Item, getEntry func(*Item) Entry[Value]) []Entry[Value] {
	bucketBits := chooseBucketBits(len(items))
	// Each position moves from the start of its bucket to the end.
	positions := make([]int32, route.FamilyCount<<bucketBits+1)
	for index := range items {
		positions[getBucket(getEntry(&items[index]).Prefix, bucketBits)+1]++
	}
	for bucket := range len(positions) - 1 {
		positions[bucket+1] += positions[bucket]
	}
	entries := make([]Entry[Value], len(items))
	for index := range items {
		entry := getEntry(&items[index])
		position := &positions[getBucket(entry.Prefix, bucketBits)]
		entries[*position] = entry
		*position++
	}
	start := int32(0)
	for _, end := range positions {
		slices.SortFunc(entries[start:end], func(a, b Entry[Value]) int { return a.Prefix.Compare(b.Prefix) })
		start = end
	}
	return entries
}

// Covers reports whether inner is outer or one of its subnets.
func Covers(outer, inner route.Prefix) bool {
	if outer.Family != inner.Family || outer.Length > inner.Length {
		return false
	}
	if outer.Length <= 64 {
		return (outer.High^inner.High)>>(64-outer.Length) == 0
	}
	return outer.High == inner.High && (outer.Low^inner.Low)>>(128-outer.Length) == 0
}

// New takes ownership of entries, which are in the order of route.Prefix.Compare.
func New[Value any](entries []Entry[Value]) Tree[Value] {
	t := Tree[Value]{entries: entries, parents: make([]int32, len(entries)), bucketBits: chooseBucketBits(len(entries))}
	t.bucketStarts = make([]int32, route.FamilyCount<<t.bucketBits+1)
	for index := range entries {
		t.parents[index] = t.findCoveringAncestor(int32(index-1), entries[index].Prefix)
		t.bucketStarts[getBucket(entries[index].Prefix, t.bucketBits)+1]++
	}
	for bucket := range len(t.bucketStarts) - 1 {
		t.bucketStarts[bucket+1] += t.bucketStarts[bucket]
	}
	return t
}

func (t *Tree[Value]) findCoveringAncestor(index int32, prefix route.Prefix) int32 {
	for index >= 0 && !Covers(t.entries[index].Prefix, prefix) {
		index = t.parents[index]
	}
	return index
}

// GetEntries returns the argument of New, which must not be modified.
func (t *Tree[Value]) GetEntries() []Entry[Value] { return t.entries }

// IterateCovering yields the entries that cover prefix, in descending order.
func (t *Tree[Value]) IterateCovering(prefix route.Prefix) iter.Seq[*Entry[Value]] {
	return func(yield func(*Entry[Value]) bool) {
		index := t.findLastCovering(prefix)
		for index >= 0 && yield(&t.entries[index]) {
			index = t.parents[index]
		}
	}
}

// HasCovering reports whether any entry covers prefix.
func (t *Tree[Value]) HasCovering(prefix route.Prefix) bool { return t.findLastCovering(prefix) >= 0 }

func (t *Tree[Value]) findLastCovering(prefix route.Prefix) int32 {
	if len(t.entries) == 0 {
		return -1
	}
	bucket := getBucket(prefix, t.bucketBits)
	start, end := int(t.bucketStarts[bucket]), int(t.bucketStarts[bucket+1])
	count := sort.Search(end-start, func(offset int) bool { return t.entries[start+offset].Prefix.Compare(prefix) > 0 })
	return t.findCoveringAncestor(int32(start+count-1), prefix)
}
