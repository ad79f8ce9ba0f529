package rib

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFeedsOfAnyPackingFinishTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routeCount, turnCount = 500, 4*100 + 500
		slots, start := importSlots{freeCount: 1}, time.Now()
		var feeds sync.WaitGroup
		for _, routesPerTurn := range []uint64{10, 10, 10, 10, 10, 10, 10, 10, 2, 2} {
			feeds.Go(func() {
				user := slotUser{admitted: make(chan struct{}, 1)}
				for range routeCount / routesPerTurn {
					slots.acquire(&user)
					time.Sleep(time.Millisecond)
					slots.release(&user, routesPerTurn)
				}
				if lastTurn := time.Since(start).Milliseconds(); lastTurn < turnCount*9/10 {
					t.Errorf("a feed with %d routes in each turn finished in turn %d of %d", routesPerTurn, lastTurn, turnCount)
				}
			})
		}
		feeds.Wait()
	})
}
