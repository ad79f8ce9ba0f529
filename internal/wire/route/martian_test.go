package route

import (
	"net/netip"
	"testing"
)

// The test tries every length at and around the ends of each range.
func TestIsMartianMatchesExactlyTheSubnetsOfItsRanges(t *testing.T) {
	var ranges []netip.Prefix
	var addresses []netip.Addr
	for _, text := range []string{"0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/3", "::/96", "::ffff:0:0/96", "fe80::/10", "ff00::/8"} {
		prefix := netip.MustParsePrefix(text)
		ranges = append(ranges, prefix)
		for bit := range prefix.Addr().BitLen() {
			flipped := prefix.Addr().AsSlice()
			flipped[bit/8] ^= 0x80 >> (bit % 8)
			address, _ := netip.AddrFromSlice(flipped)
			addresses = append(addresses, address)
		}
	}
	for _, address := range addresses {
		for length := range address.BitLen() + 1 {
			prefix, expected := netip.PrefixFrom(address, length).Masked(), false
			for _, martian := range ranges {
				expected = expected || martian.Contains(prefix.Addr()) && length >= martian.Bits()
			}
			if actual := PrefixFrom(prefix).IsMartian(); actual != expected {
				t.Fatalf("IsMartian(%s) = %t, expected %t", prefix, actual, expected)
			}
		}
	}
}
