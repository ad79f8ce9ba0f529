package bgp

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

// ErrInvalidNLRI is the error for a prefix that cannot be decoded. It resets
// the session (RFC 7606 section 5.3).
var ErrInvalidNLRI error = NewNotification(InvalidNetworkField)

// GetPrefixSize returns the encoded size in bytes of a prefix of length bits.
func GetPrefixSize(length uint8) int {
	return (int(length) + 15) >> 3
}

// DecodeIPv4Prefix decodes the first prefix of nlri, which must not be empty,
// and clears its host bits. size is 0 if the prefix is malformed.
func DecodeIPv4Prefix(nlri []byte) (address uint32, length uint8, size int) {
	length = nlri[0]
	size = GetPrefixSize(length)
	switch {
	case length > 32 || size > len(nlri):
		return 0, 0, 0
	case len(nlri) >= 5:
		address = binary.BigEndian.Uint32(nlri[1:])
	case len(nlri) == 4:
		address = binary.BigEndian.Uint32(nlri) << 8
	default:
		for index, value := range nlri[1:] {
			address |= uint32(value) << (24 - 8*index)
		}
	}
	return address &^ (^uint32(0) >> length), length, size
}

// DecodePrefix decodes the first prefix of nlri, which must not be empty, and
// clears its host bits. size is 0 if the prefix is malformed.
func DecodePrefix(family route.Family, nlri []byte) (prefix route.Prefix, size int) {
	if family == route.IPv4 {
		address, length, size := DecodeIPv4Prefix(nlri)
		return route.Prefix{High: uint64(address) << 32, Length: length}, size
	}
	length := nlri[0]
	size = GetPrefixSize(length)
	if length > 128 || size > len(nlri) {
		return route.Prefix{}, 0
	}
	var address [16]byte
	copy(address[:], nlri[1:size])
	return route.Prefix{
		High:   binary.BigEndian.Uint64(address[:]) &^ (^uint64(0) >> length),
		Low:    binary.BigEndian.Uint64(address[8:]) & (^uint64(0) << (128 - length)),
		Length: length,
		Family: route.IPv6,
	}, size
}

// DecodePrefixes appends every prefix of nlri to prefixes.
func DecodePrefixes(prefixes []route.Prefix, family route.Family, nlri []byte) ([]route.Prefix, error) {
	for len(nlri) > 0 {
		prefix, size := DecodePrefix(family, nlri)
		if size == 0 {
			return prefixes, ErrInvalidNLRI
		}
		prefixes, nlri = append(prefixes, prefix), nlri[size:]
	}
	return prefixes, nil
}

// AppendPrefix appends prefix in NLRI encoding. It may overwrite up to 16 bytes
// of the buffer's capacity beyond the returned length.
func AppendPrefix(buffer []byte, prefix route.Prefix) []byte {
	end := len(buffer) + GetPrefixSize(prefix.Length)
	buffer = binary.BigEndian.AppendUint64(append(buffer, prefix.Length), prefix.High)
	if prefix.Length > 64 {
		buffer = binary.BigEndian.AppendUint64(buffer, prefix.Low)
	}
	return buffer[:end]
}
