//go:build !race

package paged

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func getResidentBytes(t *testing.T, pool *Pool) (size int) {
	for _, slab := range pool.slabs {
		pages := make([]byte, len(slab)/os.Getpagesize())
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&slab[0])), uintptr(len(slab)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
			t.Fatalf("mincore: %v", errno)
		}
		for _, page := range pages {
			size += int(page&1) * os.Getpagesize()
		}
	}
	return size
}

// newFilledArray returns an array whose elements are all 1.
func newFilledArray(pool *Pool, length int) Array[uint64] {
	array := NewArray[uint64](pool, length)
	for index := range uint32(length) {
		*array.At(index) = 1
	}
	return array
}

func sumElements(array *Array[uint64]) (sum int) {
	for _, elements := range array.Blocks {
		for _, element := range elements {
			sum += int(element)
		}
	}
	return sum
}

func TestTrimReturnsOnlyFreeMemory(t *testing.T) {
	const keptLength, releasedLength = 1<<20 + 1, 16 << 20
	var pool Pool
	defer pool.Close()
	released, kept := newFilledArray(&pool, releasedLength), newFilledArray(&pool, keptLength)
	for released.Release(); pool.CanTrim(); {
		pool.Trim(hugePageSize)
	}
	if size, limit := getResidentBytes(t, &pool), 8*keptLength+slabSize+hugePageSize; size > limit {
		t.Errorf("%d bytes are resident, expected at most %d", size, limit)
	}
	slabCount, reused := len(pool.slabs), NewArray[uint64](&pool, releasedLength-keptLength)
	if sumElements(&kept) != keptLength || sumElements(&reused) != 0 || len(pool.slabs) != slabCount {
		t.Errorf("the sums are %d and %d with %d slabs, expected %d and 0 with %d", sumElements(&kept), sumElements(&reused), len(pool.slabs), keptLength, slabCount)
	}
}

func TestDiscardReturnsOnlyZeroBlocksOfItsRange(t *testing.T) {
	const blockLength, blockCount = BlockSize / 8, 64
	var pool Pool
	defer pool.Close()
	array := newFilledArray(&pool, blockCount*blockLength)
	for index := range uint32(10 * blockLength) {
		*array.At(index) = 0
	}
	initialSize := getResidentBytes(t, &pool)
	array.Discard(1, 20*blockLength)
	if size := initialSize - getResidentBytes(t, &pool); size != 9*BlockSize || sumElements(&array) != (blockCount-10)*blockLength {
		t.Errorf("Discard returned %d bytes and left the sum %d", size, sumElements(&array))
	}
}

// Arrays that grow together share huge pages, and those indexed by prefix ID never shrink.
func TestTrimReturnsFreeBlocksBesideDiscardedOnes(t *testing.T) {
	const blockLength, length = BlockSize / 8, 12 << 20
	var pool Pool
	defer pool.Close()
	released, discarded := NewArray[uint64](&pool, 0), NewArray[uint64](&pool, 0)
	for index := uint32(0); index < length; index += blockLength {
		released.Grow(int(index) + blockLength)
		discarded.Grow(int(index) + blockLength)
	}
	trimPool := func() {
		for pool.CanTrim() {
			pool.Trim(hugePageSize)
		}
	}
	released.Release()
	trimPool()
	discarded.Discard(0, length)
	trimPool()
	if size, limit := getResidentBytes(t, &pool), slabSize+8*hugePageSize; size > limit {
		t.Errorf("%d bytes are resident, expected at most %d", size, limit)
	}
	slabCount, reused := len(pool.slabs), newFilledArray(&pool, length-length/16)
	if sumElements(&discarded) != 0 || sumElements(&reused) != reused.Len() || len(pool.slabs) != slabCount {
		t.Errorf("the sums are %d and %d with %d slabs, expected 0 and %d with %d", sumElements(&discarded), sumElements(&reused), len(pool.slabs), reused.Len(), slabCount)
	}
}
