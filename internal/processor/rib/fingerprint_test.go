package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestPromotionSendsAChangeThatKeepsTheChecksumOfTheAttributes(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		// The two lists differ by the generator polynomial of CRC-32C.
		before := testPath{port: route.FirstPort, asPath: []uint32{1}, communities: []uint32{0x0000_0001, 0xf200_0000}}
		after := testPath{port: route.FirstPort, asPath: []uint32{1}, communities: []uint32{0xf176_ec04, 0xf300_0000}}
		r.sessions[0].announce(t, before, prefixes[0])
		s.sessions[0].announce(t, after, prefixes[0])
		r.promote(s)
		r.assertSent(1, 0)
	})
}
