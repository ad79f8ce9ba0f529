package paged

import (
	"bytes"
	"unsafe"
)

// zeroBlock stands in for every hole: a block that reads as zeros and occupies no memory.
var zeroBlock [BlockSize]byte

func isHole(block unsafe.Pointer) bool {
	return block == unsafe.Pointer(&zeroBlock)
}

// GrowWithHoles is Grow without an allocation. A write to a hole needs FillHole.
func (a *Array[T]) GrowWithHoles(length int) {
	if length > a.length {
		a.adviseSize(length)
		for len(a.blocks) < a.getBlockCount(length) {
			a.blocks = append(a.blocks, unsafe.Pointer(&zeroBlock))
		}
		a.length = length
	}
}

// IsInHole reports whether an element is read-only until FillHole.
func IsInHole[T any](element *T) bool {
	return uintptr(unsafe.Pointer(element))-uintptr(unsafe.Pointer(&zeroBlock)) < BlockSize
}

// FillHole makes the element at index writable and returns its address.
func (a *Array[T]) FillHole(index uint32) *T {
	if block := &a.blocks[a.getSize(int(index))/BlockSize]; isHole(*block) {
		*block = a.pool.allocateBlock()
	}
	return a.At(index)
}

// PunchHoles returns the blocks that hold only zeros to the pool, and invalidates all views.
func (a *Array[T]) PunchHoles() {
	for index, block := range a.blocks {
		if !isHole(block) && isZero(block) {
			a.pool.releaseBlock(block, 0)
			a.blocks[index] = unsafe.Pointer(&zeroBlock)
		}
	}
}

// Blocks yields the index of the first element, and the elements, of each block but the holes.
func (a *Array[T]) Blocks(yield func(start uint32, elements []T) bool) {
	blockLength := BlockSize / a.getSize(1)
	for start := 0; start < a.length; start += blockLength {
		if !isHole(a.blocks[start/blockLength]) && !yield(uint32(start), a.Slice(uint32(start), min(blockLength, a.length-start))) {
			return
		}
	}
}

func isZero(block unsafe.Pointer) bool {
	return bytes.Equal(getBytes(block), zeroBlock[:])
}

func getBytes(block unsafe.Pointer) []byte {
	return unsafe.Slice((*byte)(block), BlockSize)
}
