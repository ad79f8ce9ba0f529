//go:build !amd64

package fib

import (
	"runtime"
	"sync/atomic"
)

// prefetchRanges loads every wordsPerCacheLine-th word of each of ranges.
func prefetchRanges(ranges [][]uint32) {
	var sum uint32
	for _, words := range ranges {
		for index := 0; index < len(words); index += wordsPerCacheLine {
			sum += atomic.LoadUint32(&words[index])
		}
	}
	runtime.KeepAlive(sum) // The compiler would remove unused loads.
}
