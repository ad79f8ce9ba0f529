package bgp

import "encoding/binary"

// GetOriginAS returns the last AS number of a four-byte AS_PATH value without sets, or localAS
// for an empty one (RFC 6811 section 2). The result for a malformed value is unspecified.
func GetOriginAS(path []byte, localAS uint32) uint32 {
	if len(path) < 4 {
		return localAS
	}
	return binary.BigEndian.Uint32(path[len(path)-4:])
}

// FindASPath returns the value of the first AS_PATH in an attribute block, which need not be valid, or nil.
func FindASPath(block []byte) []byte {
	for len(block) > 0 {
		start, end := findAttributeValue(block)
		if end > len(block) {
			break
		}
		if AttributeType(block[1]) == AttributeASPath {
			return block[start:end]
		}
		block = block[end:]
	}
	return nil
}
