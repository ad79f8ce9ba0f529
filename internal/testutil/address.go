// Package testutil gives tests loopback addresses, public routing data and polling.
package testutil

import (
	"math/rand/v2"
	"net/netip"
)

// DrawAddress returns a random address in 127.254.0.0/16, which no lab or benchmark
// uses, so that concurrent tests rarely collide.
func DrawAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 254, rand.N[byte](255), 1 + rand.N[byte](254)})
}
