package fib

import (
	"net/netip"

	"nsfr/internal/route"
)

// LookupPrefix returns the longest route that covers all of prefix.
func (r *Replica) LookupPrefix(prefix netip.Prefix) (match route.Change, found bool) {
	table := r.AcquireTable()
	defer r.ReleaseTable()
	for length := prefix.Bits(); length >= 0; length-- {
		candidate := route.PrefixFrom(netip.PrefixFrom(prefix.Addr(), length))
		if entry := table.Get(candidate); entry != (route.Entry{}) {
			return route.Change{Prefix: candidate, Entry: entry}, true
		}
	}
	return route.Change{}, false
}

// Get returns the entry of exactly prefix, or the zero Entry.
func (t *Table) Get(prefix route.Prefix) route.Entry {
	lastDepth := max(int(prefix.Length)-1, 0) / strideBits
	current := t.nodes.get(t.roots[prefix.Family])
	for depth := range lastDepth {
		child, found := t.findChild(current, getOctet(prefix.High, prefix.Low, depth))
		if !found {
			return route.Entry{}
		}
		current = t.nodes.get(child)
	}
	bitCount := int(prefix.Length) - lastDepth*strideBits
	index := (1<<strideBits | getOctet(prefix.High, prefix.Low, lastDepth)) >> (strideBits - bitCount)
	if !hasBit(current.prefixBits[:], index) {
		return route.Entry{}
	}
	return unpackEntry(*t.words.get(current.values, countBitsBelow(current.prefixBits[:], index)))
}
