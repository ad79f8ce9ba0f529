package fib

import "net/netip"

// Anchors holds, for each loopback neighbor, the slot of the card that owns its connections. It is immutable.
type Anchors map[netip.Addr]int

// GetAnchors returns those of the directory.
func (r *Replica) GetAnchors() Anchors {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.directory.Anchors
}
