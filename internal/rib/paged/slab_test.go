//go:build !race

package paged

import (
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func countResidentPages(pages [][]byte) (count int) {
	for _, page := range pages {
		var flags byte
		// An unmapped page fails the call, which leaves flags at 0.
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(page))), 1, uintptr(unsafe.Pointer(&flags)))
		count += int(flags & 1)
	}
	return count
}

func TestCloseGraduallyReleasesPagesEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 2 * slabSize / hugePageSize
		var pool Pool
		for range pageCount {
			pool.PrefaultPage(pageCount * hugePageSize)
		}
		pages := pool.sparePages
		pool.CloseGradually(pageCount * time.Second)
		for expected := pageCount - 1; expected >= 0; expected-- {
			synctest.Wait()
			if count := countResidentPages(pages); count != expected {
				t.Errorf("%d pages are resident, expected %d", count, expected)
			}
			time.Sleep(time.Second)
		}
		synctest.Wait()
	})
}
