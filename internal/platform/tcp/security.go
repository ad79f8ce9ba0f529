package tcp

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// maxTTL is the TTL of every sent segment, so that a peer may use TTL
	// security whether or not this end does.
	maxTTL = 255
	// Offsets of the address behind the family in sockaddr_in and sockaddr_in6.
	ipv4AddressOffset = 2
	ipv6AddressOffset = 6
)

// SetTTLSecurity makes the socket with the address local send with TTL 255 and,
// if isEnabled, accept no lower TTL (RFC 5082).
func SetTTLSecurity(descriptor int, local netip.Addr, isEnabled bool) error {
	level, sentOption, minimumOption := unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, unix.IPV6_MINHOPCOUNT
	if local.Is4() {
		level, sentOption, minimumOption = unix.IPPROTO_IP, unix.IP_TTL, unix.IP_MINTTL
	}
	minimum := 0
	if isEnabled {
		minimum = maxTTL
	}
	return errors.Join(unix.SetsockoptInt(descriptor, level, sentOption, maxTTL), unix.SetsockoptInt(descriptor, level, minimumOption, minimum))
}

// SetPassword sets a socket's TCP MD5 key for remote (RFC 2385). An empty password removes it.
func SetPassword(descriptor int, remote netip.Addr, password string) error {
	signature := unix.TCPMD5Sig{Keylen: uint16(len(password))}
	copy(signature.Key[:], password)
	if remote.Is4() {
		signature.Addr.Family = unix.AF_INET
		copy(signature.Addr.Data[ipv4AddressOffset:], remote.AsSlice())
	} else {
		signature.Addr.Family = unix.AF_INET6
		copy(signature.Addr.Data[ipv6AddressOffset:], remote.AsSlice())
	}
	if err := unix.SetsockoptTCPMD5Sig(descriptor, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature); err != nil {
		return fmt.Errorf("set the TCP MD5 key for %s: %w", remote, err)
	}
	return nil
}
