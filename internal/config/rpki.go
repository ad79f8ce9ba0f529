package config

import (
	"net/netip"
	"slices"
)

// MaximumCacheCount is the number of RPKI caches that a router can use.
const MaximumCacheCount = 8

// RPKI configures origin validation (RFC 6811).
type RPKI struct {
	// Caches holds the TCP endpoints of RPKI-to-Router servers (RFC 8210).
	Caches []netip.AddrPort `yaml:"caches,omitempty,flow"`
}

func (v *validator) checkRPKI() {
	field, caches := path{"rpki", "caches"}, v.router.RPKI.Caches
	if !v.require(len(caches) <= MaximumCacheCount, field, "has %d caches, but the limit is %d", len(caches), MaximumCacheCount) {
		return
	}
	for index, cache := range caches {
		if v.checkEndpoint(field.With(index), cache) {
			v.require(slices.Index(caches, cache) == index, field.With(index), "%s is listed twice", cache)
			v.require(!cache.Addr().IsUnspecified() && !cache.Addr().IsMulticast(), field.With(index),
				"%s is not a host's address", cache.Addr())
		}
	}
}
