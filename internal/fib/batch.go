package fib

import (
	"runtime"

	"nsfr/internal/route"
)

// lookupGroupSize is the number of lookups that advance together. It exceeds
// the number of cache misses that a core can have outstanding.
const lookupGroupSize = 32

// LookupBatch sets entries[i] to the entry of the longest prefix that contains
// the address of keys[i], whose Length is ignored.
//
// A lookup is a chain of dependent loads, most of which miss the cache in a
// large table. LookupBatch takes each step for many keys in one loop without
// data-dependent branches, so that the processor overlaps their misses.
func (t *Table) LookupBatch(keys []route.Prefix, entries []route.Entry) {
	var values [lookupGroupSize]*uint32
	for len(keys) > 0 {
		group := keys[:min(len(keys), lookupGroupSize)]
		t.preloadNodes(group)
		for index, key := range group {
			values[index] = t.match(key.Family, key.High, key.Low)
		}
		for index := range group {
			entries[index] = unpackEntry(*values[index])
		}
		keys, entries = keys[len(group):], entries[len(group):]
	}
}

// preloadNodes brings the nodes on the paths of keys into the cache, level by level.
func (t *Table) preloadNodes(keys []route.Prefix) {
	type descent struct {
		key       *route.Prefix
		nodeIndex *uint32
	}
	descents := make([]descent, 0, lookupGroupSize)
	for index := range keys {
		descents = append(descents, descent{&keys[index], &t.roots[keys[index].Family]})
	}
	var sum uint64
	for depth := 0; len(descents) > 0; depth++ {
		for _, current := range descents {
			loaded := t.nodes.get(*current.nodeIndex)
			sum += loaded.prefixBits[0] + loaded.prefixBits[7] + uint64(loaded.children) // One word of each cache line.
		}
		remaining := descents[:0]
		for _, current := range descents {
			octet := getOctet(current.key.High, current.key.Low, depth)
			if child := t.findChild(t.nodes.get(*current.nodeIndex), octet); child != nil {
				remaining = append(remaining, descent{current.key, child})
			}
		}
		descents = remaining
	}
	runtime.KeepAlive(sum) // Go has no prefetch instruction, and would remove unused loads.
}

// walkPreloaded calls visit for consecutive groups of changes, each once the
// memory that it will modify is in the cache. It stops at a malformed change.
func (t *Table) walkPreloaded(changes Changes, visit func([]route.Prefix, []route.Entry)) error {
	prefixes, entries := make([]route.Prefix, 0, lookupGroupSize), make([]route.Entry, 0, lookupGroupSize)
	visitGroup := func() {
		var unused [lookupGroupSize]route.Entry
		t.LookupBatch(prefixes, unused[:])
		visit(prefixes, entries)
		prefixes, entries = prefixes[:0], entries[:0]
	}
	err := changes.Walk(func(change route.Change) {
		if prefixes, entries = append(prefixes, change.Prefix), append(entries, change.Entry); len(prefixes) == lookupGroupSize {
			visitGroup()
		}
	})
	visitGroup()
	return err
}
