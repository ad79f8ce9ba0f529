package fib

// prefetchRanges issues a prefetch instruction for every wordsPerCacheLine-th word
// of each of ranges. Go has no intrinsic for it, and ordinary loads overlap less,
// because each stays in the reorder buffer until its data arrives.
//
//go:noescape
func prefetchRanges(ranges [][]uint32)
