// Package hotloop holds the helpers of the loops in which the RIB's stages process batches of prefixes.
package hotloop

import (
	"sync"
	"sync/atomic"
)

// CountTrue returns 1 or 0. It compiles to one instruction.
func CountTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Resize returns a slice of length elements with unspecified values, and reuses
// the storage of buffer if it can.
func Resize[T any](buffer []T, length int) []T {
	if length > cap(buffer) {
		return make([]T, length, length+length/4)
	}
	return buffer[:length]
}

// SetElement stores value at index, extending elements with zero values as needed.
func SetElement[T any](elements []T, index int, value T) []T {
	if index >= len(elements) {
		elements = append(elements, make([]T, index+1-len(elements))...)
	}
	elements[index] = value
	return elements
}

// RunInParallel calls action for each index below count, on at most coreCount goroutines.
func RunInParallel(coreCount, count int, action func(index int)) {
	var takenCount atomic.Int64
	runActions := func() {
		for index := int(takenCount.Add(1)) - 1; index < count; index = int(takenCount.Add(1)) - 1 {
			action(index)
		}
	}
	var helpers sync.WaitGroup
	for range min(coreCount, count) - 1 {
		helpers.Go(runActions)
	}
	runActions()
	helpers.Wait()
}

// IsClosed reports, without blocking, whether channel is closed. Nothing may be sent on it.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
