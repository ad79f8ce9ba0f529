package paged

import "testing"

func TestArraysUsePrefaultedPages(t *testing.T) {
	const totalBytes, spareCount = 2 * slabSize, 10
	var pool Pool
	defer pool.Close()
	countCalls := func(call func() bool) (count int) {
		for call() {
			count++
		}
		return count
	}
	if count := countCalls(func() bool { return pool.PrefaultPage(totalBytes) }); count != totalBytes/hugePageSize {
		t.Errorf("%d pages were prefaulted for %d bytes", count, totalBytes)
	}
	NewArray[byte](&pool, totalBytes-spareCount*hugePageSize-lowWaterBlockCount*BlockSize)
	if count := countCalls(pool.ReleaseSparePage); count != spareCount {
		t.Errorf("%d pages were released, expected %d", count, spareCount)
	}
}
