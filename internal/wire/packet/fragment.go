package packet

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

const (
	ipv4MoreFragments = 0x2000
	ipv4OffsetMask    = 0x1fff
	fragmentUnit      = 8

	ipv4OptionEnd, ipv4OptionNoOperation = 0, 1
	ipv4OptionCopied                     = 0x80
)

// MayFragment reports whether a router may fragment the packet.
func (p Packet) MayFragment() bool {
	if p.Family() != route.IPv4 {
		return false
	}
	field := binary.BigEndian.Uint16(p[ipv4FragmentOffset:])
	return field&ipv4DontFragment == 0 && int(field&ipv4OffsetMask)*fragmentUnit+len(p) <= 0xffff
}

// GetFragmentSize returns the size of the fragment of an IPv4 packet that starts at offset in its
// payload, and the offset of the next one, or 0 after the last. mtu is at least 68.
func (p Packet) GetFragmentSize(offset, mtu int) (size, nextOffset int) {
	if len(p)-offset <= mtu {
		return len(p) - offset, 0
	}
	headerSize := getIPv4HeaderSize(p)
	payloadSize := (mtu - headerSize) / fragmentUnit * fragmentUnit
	return headerSize + payloadSize, offset + payloadSize
}

// PutFragment fills buffer, whose size GetFragmentSize has returned for offset (RFC 791 section 3.2).
func (p Packet) PutFragment(buffer []byte, offset int) {
	header := buffer[:getIPv4HeaderSize(p)]
	copy(header, p)
	copy(buffer[len(header):], p[len(header)+offset:])
	if offset > 0 {
		eraseUncopiedOptions(header[ipv4HeaderSize:])
	}
	field := binary.BigEndian.Uint16(p[ipv4FragmentOffset:]) + uint16(offset/fragmentUnit)
	if offset+len(buffer) < len(p) {
		field |= ipv4MoreFragments
	}
	binary.BigEndian.PutUint16(header[ipv4FragmentOffset:], field)
	binary.BigEndian.PutUint16(header[ipv4LengthOffset:], uint16(len(buffer)))
	putIPv4Checksum(header)
}

func putIPv4Checksum(header []byte) {
	binary.BigEndian.PutUint16(header[ipv4ChecksumOffset:], 0)
	binary.BigEndian.PutUint16(header[ipv4ChecksumOffset:], finishChecksum(sumWords(header)))
}

// eraseUncopiedOptions replaces the options that belong only in the first fragment with padding.
func eraseUncopiedOptions(options []byte) {
	for len(options) > 1 && options[0] != ipv4OptionEnd {
		size := 1
		if options[0] != ipv4OptionNoOperation {
			size = min(max(int(options[1]), 2), len(options))
		}
		if options[0]&ipv4OptionCopied == 0 {
			for index := range size {
				options[index] = ipv4OptionNoOperation
			}
		}
		options = options[size:]
	}
}
