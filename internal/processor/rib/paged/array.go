package paged

import "unsafe"

// Array is a growable array whose elements never move. T must hold no pointer,
// and its size must be a power of two.
//
// A copy of an Array is a view of the elements that existed at that time. It
// stays valid while the original grows, until Release.
type Array[T any] struct {
	blocks []unsafe.Pointer
	pool   *Pool
	length int
}

// NewArray returns an array of length zeroed elements.
func NewArray[T any](pool *Pool, length int) Array[T] {
	array := Array[T]{pool: pool}
	array.Grow(length)
	return array
}

// NewSharedArray returns an empty array whose directory is allocated for
// capacity elements. Up to that length, Grow may run concurrently with access
// to the existing elements.
func NewSharedArray[T any](pool *Pool, capacity int) Array[T] {
	array := Array[T]{pool: pool}
	array.blocks = make([]unsafe.Pointer, array.getBlockCount(capacity))
	return array
}

// At returns the address of the element at index, which must be below Len.
func (a *Array[T]) At(index uint32) *T {
	var element T
	offset := uintptr(index) * unsafe.Sizeof(element)
	return (*T)(unsafe.Add(a.blocks[offset/BlockSize], offset%BlockSize))
}

// Prefetch starts to load the elements at indexes into the cache, and does not
// wait for them. An index may be out of range.
func (a *Array[T]) Prefetch(indexes []uint32) {
	var element T
	prefetchElements(a.blocks, indexes, unsafe.Sizeof(element))
}

// PrefetchSlice is Array.Prefetch for a slice.
func PrefetchSlice[T any](elements []T, indexes []uint32) {
	var element T
	prefetchContiguous(unsafe.Pointer(unsafe.SliceData(elements)), indexes, unsafe.Sizeof(element))
}

// PrefetchSize is the number of bytes that PrefetchBytes loads.
const PrefetchSize = 1024

// PrefetchBytes starts to load PrefetchSize bytes from the start of data, even if it is shorter.
func PrefetchBytes(data []byte) {
	prefetchContiguous(unsafe.Pointer(unsafe.SliceData(data)), lineNumbers[:], PrefetchSize/uintptr(len(lineNumbers)))
}

var lineNumbers = [...]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// Slice returns count elements from index on. They must lie in one block.
func (a *Array[T]) Slice(index uint32, count int) []T {
	return unsafe.Slice(a.At(index), count)
}

// CopyTo fills destination with the elements from index on.
func (a *Array[T]) CopyTo(destination []T, index uint32) {
	blockLength := BlockSize / a.getSize(1)
	for len(destination) > 0 {
		count := copy(destination, a.Slice(index, blockLength-int(index)%blockLength))
		destination, index = destination[count:], index+uint32(count)
	}
}

// Clone returns a copy in blocks of its own.
func (a *Array[T]) Clone() Array[T] {
	clone, blockLength := NewArray[T](a.pool, a.length), BlockSize/a.getSize(1)
	for start := 0; start < a.length; start += blockLength {
		a.CopyTo(clone.Slice(uint32(start), min(blockLength, a.length-start)), uint32(start))
	}
	return clone
}

// Len returns the number of elements.
func (a *Array[T]) Len() int {
	return a.length
}

// Grow appends zeroed elements until the array has at least length of them.
func (a *Array[T]) Grow(length int) {
	if length <= a.length {
		return
	}
	a.adviseSize(length)
	for index := a.getBlockCount(a.length); index < a.getBlockCount(length); index++ {
		if index == len(a.blocks) {
			a.blocks = append(a.blocks, nil)
		}
		a.blocks[index] = a.pool.allocateBlock()
	}
	a.length = length
}

// adviseSize tells the pool if growth to length makes the array large.
func (a *Array[T]) adviseSize(length int) {
	if a.getBlockCount(a.length) < largeBlockCount && a.getBlockCount(length) >= largeBlockCount {
		a.pool.skipNormalPages()
	}
}

// Release empties the array and returns its blocks to the pool.
func (a *Array[T]) Release() {
	size := a.getSize(a.length)
	for index, block := range a.blocks[:a.getBlockCount(a.length)] {
		if !isHole(block) {
			a.pool.releaseBlock(block, min(BlockSize, size-index*BlockSize))
		}
	}
	a.blocks, a.length = nil, 0
}

func (a *Array[T]) getSize(length int) int {
	var element T
	return length * int(unsafe.Sizeof(element))
}

func (a *Array[T]) getBlockCount(length int) int {
	return (a.getSize(length) + BlockSize - 1) / BlockSize
}
