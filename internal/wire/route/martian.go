package route

// IsMartian reports whether the prefix lies within a range to which no router
// may forward unicast packets (RFC 1812 section 5.3.7, RFC 4291 section 2.5).
// A shorter prefix that only covers such a range, like the default route, is none.
func (p Prefix) IsMartian() bool {
	if p.Family == IPv4 {
		return IsMartianIPv4(uint32(p.High>>32), p.Length)
	}
	const linkLocal, multicast, ipv4Mapped = 0xfe80 >> 6, 0xff, 0xffff
	if p.High == 0 { // ::/96 holds the unspecified and the loopback address.
		return p.Length >= 96 && (p.Low>>32 == 0 || p.Low>>32 == ipv4Mapped)
	}
	return p.High>>54 == linkLocal && p.Length >= 10 || p.High>>56 == multicast
}

// IsMartianIPv4 is Prefix.IsMartian for an address whose host bits are clear.
// It matches 0/8, 127/8, 169.254/16, 224/4 and 240/4.
func IsMartianIPv4(address uint32, length uint8) bool {
	firstByte := address >> 24
	return firstByte >= 224 || firstByte == 127 || address>>16 == 169<<8|254 && length >= 16 || firstByte == 0 && length >= 8
}
