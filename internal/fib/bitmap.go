package fib

import (
	"iter"
	"math/bits"
)

func hasBit(bitmap []uint64, index uint) bool {
	return bitmap[index/64]>>(index%64)&1 != 0
}

func toggleBit(bitmap []uint64, index uint) {
	bitmap[index/64] ^= 1 << (index % 64)
}

func countBits(bitmap []uint64) int {
	count := 0
	for _, word := range bitmap {
		count += bits.OnesCount64(word)
	}
	return count
}

// countBitsBelow returns the rank of index: the number of set bits before it.
func countBitsBelow(bitmap []uint64, index uint) int {
	return countBits(bitmap[:index/64]) + bits.OnesCount64(bitmap[index/64]&(1<<(index%64)-1))
}

// iterateBits yields the rank and index of each set bit, in ascending order.
func iterateBits(bitmap []uint64) iter.Seq2[int, uint] {
	return func(yield func(int, uint) bool) {
		rank := 0
		for wordIndex, word := range bitmap {
			for ; word != 0; word &= word - 1 {
				if !yield(rank, uint(wordIndex*64+bits.TrailingZeros64(word))) {
					return
				}
				rank++
			}
		}
	}
}
