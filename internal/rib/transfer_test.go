package rib

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/route"
)

// transferPartSize is the number of prefixes whose UPDATEs make a backlog.
const transferPartSize = minBacklogBytes / 4

// runWithFlushedTable flushes four parts of prefixes from the best of three neighbors.
func runWithFlushedTable(t *testing.T, test func(*testing.T, *testRouter)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		for index := range r.neighbors {
			r.announce(index, makePrefixes(0, 4*transferPartSize)...)
		}
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		r.fib.changeCount = 0
		test(t, r)
	})
}

func (r *testRouter) resendPrefixes(start, count int) {
	r.sessions[0].announce(r.t, makePath(0, 1), makePrefixes(start, count)...)
}

// assertChangeCount checks the FIB before deferralTimeout can expire.
func (r *testRouter) assertChangeCount(expected int) {
	r.t.Helper()
	time.Sleep(2 * maxPassInterval)
	r.fib.mutex.Lock()
	defer r.fib.mutex.Unlock()
	assertEqual(r.t, "FIB change count", r.fib.changeCount, expected)
}

func TestDeferralOfReturningTableEnds(t *testing.T) {
	for name, test := range map[string]struct {
		endDeferral   func(*testRouter)
		expectedCount int
	}{
		"near the end": {func(r *testRouter) { r.resendPrefixes(transferPartSize, 5*transferPartSize/2) }, 7 * transferPartSize / 2},
		"End-of-RIB":   {func(r *testRouter) { r.neighbors[0].SweepStale(route.IPv4) }, transferPartSize},
		"timeout":      {func(*testRouter) { time.Sleep(deferralTimeout) }, transferPartSize},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFlushedTable(t, func(_ *testing.T, r *testRouter) {
				r.resendPrefixes(0, transferPartSize)
				r.assertChangeCount(0)
				test.endDeferral(r)
				r.assertChangeCount(test.expectedCount)
			})
		})
	}
}

func TestDeferralExcludesNewPrefixesWithdrawalsAndSlowInput(t *testing.T) {
	runWithFlushedTable(t, func(t *testing.T, r *testRouter) {
		r.resendPrefixes(3*transferPartSize+1, transferPartSize) // Only the last prefix is new.
		r.assertChangeCount(1)
		r.resendPrefixes(0, 1)
		r.assertChangeCount(2)
		r.sessions[0].withdraw(t, makePrefixes(0, transferPartSize)...)
		r.assertChangeCount(3)
	})
}

func TestEndOfReturningTableWaitsForSelectionUntilClosed(t *testing.T) {
	runWithFlushedTable(t, func(t *testing.T, r *testRouter) {
		r.runBetweenBatches(func() { r.selector.isLoading = true }) // It stands for a slow pass.
		r.resendPrefixes(0, 3*transferPartSize+maxThrottledRoutesPerPass)
		results := make(chan error, 1)
		go func() { results <- r.sessions[0].Import(makeUpdate(makePrefix(route.IPv4, 0), nil)) }()
		synctest.Wait()
		assertEqual(t, "count of finished imports", len(results), 0)
		r.sessions[0].Close()
		assertEqual(t, "error", <-results, ErrClosed)
	})
}

func TestDeferredPrefixesAreReleasedGradually(t *testing.T) {
	runWithFlushedTable(t, func(t *testing.T, r *testRouter) {
		r.resendPrefixes(0, 5*transferPartSize/2)
		time.Sleep(2 * maxPassInterval)
		entries := r.fib.getEntries()
		assertEqual(t, "source of a low ID", entries[makePrefix(route.IPv4, 0)].Source, r.neighbors[0].source)
		assertEqual(t, "source of a high ID", entries[makePrefix(route.IPv4, 2*transferPartSize)].Source, r.neighbors[1].source)
	})
}
