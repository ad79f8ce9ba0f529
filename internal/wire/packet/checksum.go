package packet

import (
	"encoding/binary"
	"math/bits"
)

// blockSize is the unit in which sumBlocks reads.
const blockSize = 32

// sumWords returns a partial Internet checksum (RFC 1071) of data. Partial
// sums may be added, provided that only the last one covers an odd length.
func sumWords(data []byte) uint64 {
	var sum uint64
	if len(data) >= blockSize {
		sum, data = sumBlocks(data), data[len(data)/blockSize*blockSize:]
	}
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.BigEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (24 - 8*index)
	}
	return sum
}

// sumBlocks is sumWords for the whole blocks of data. The sum does not depend on the byte order (RFC 1071 section 2).
func sumBlocks(data []byte) uint64 {
	var sum, carry uint64
	for ; len(data) >= blockSize; data = data[blockSize:] {
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[8:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[16:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[24:]), carry)
	}
	return uint64(bits.ReverseBytes16(^finishChecksum(sum>>32 + sum&0xffffffff + carry)))
}

// finishChecksum folds a partial sum to 16 bits and complements it. The result
// is 0 for data that contains its own valid checksum.
func finishChecksum(sum uint64) uint16 {
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
