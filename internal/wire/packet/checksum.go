package packet

import "encoding/binary"

// sumWords returns a partial Internet checksum (RFC 1071) of data. Partial
// sums may be added, provided that only the last one covers an odd length.
func sumWords(data []byte) uint64 {
	var sum uint64
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.BigEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (24 - 8*index)
	}
	return sum
}

// finishChecksum folds a partial sum to 16 bits and complements it. The result
// is 0 for data that contains its own valid checksum.
func finishChecksum(sum uint64) uint16 {
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
