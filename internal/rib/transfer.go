package rib

import (
	"math"
	"time"
)

const (
	// minBacklogBytes is the size of an Import from which the router, and not the
	// neighbor, counts as the bottleneck of a transfer.
	minBacklogBytes = 64 << 10
	// The deferred prefixes are released in order of ID between these fractions of
	// a table. End-of-RIB is sent when the socket buffers hold about its last tenth.
	releaseStart, releaseEnd = 0.55, 0.85
	// noDeferredID is above every prefix ID.
	noDeferredID = math.MaxUint32
	// maxThrottledRoutesPerPass is the high-water mark at which a throttled stream
	// waits for selection.
	maxThrottledRoutesPerPass = 1 << 13
	// deferralTimeout releases the deferred prefixes once no transfer has deferred for that long.
	deferralTimeout = 2 * time.Second
)

// tableTransfer tracks a table that a neighbor sends again after a Flush. Many
// tables that return together would otherwise replace each best path several
// times, and leave selection far behind at End-of-RIB (journal/mass-link-failure.md).
type tableTransfer struct {
	// expectedCount is the size of the flushed table, of which remainingCount
	// routes have not arrived yet.
	expectedCount, remainingCount int
	isDeferring                   bool
}

// restartTransfer expects the current paths to be sent again.
func (in *adjRIBIn) restartTransfer() {
	count := in.paths.Len() + in.transfer.remainingCount
	in.transfer.expectedCount, in.transfer.remainingCount = count, count
}

// advanceTransfer counts routeCount routes. Their new paths need not be selected
// yet from firstDeferredID up, and isThrottled applies maxThrottledRoutesPerPass
// to them. The caller holds in.writerMutex.
func (in *adjRIBIn) advanceTransfer(routeCount int, hasBacklog bool) (firstDeferredID uint32, isThrottled bool) {
	transfer := &in.transfer
	transfer.remainingCount = max(transfer.remainingCount-routeCount, 0)
	progress := 1 - float64(transfer.remainingCount)/float64(max(transfer.expectedCount, 1))
	switch {
	case progress >= releaseEnd:
		in.stopDeferring()
		return noDeferredID, hasBacklog && transfer.remainingCount > 0
	case !hasBacklog:
		return noDeferredID, false
	}
	transfer.isDeferring = true
	firstDeferredID = uint32(max(progress-releaseStart, 0) / (releaseEnd - releaseStart) * float64(in.table.index.GetIDLimit()))
	in.table.deferred.takeWordsBelow(firstDeferredID, in.table.dirty.add)
	return firstDeferredID, progress >= releaseStart
}

func (in *adjRIBIn) finishTransfer() {
	in.stopDeferring()
	in.transfer = tableTransfer{}
}

func (in *adjRIBIn) stopDeferring() {
	if in.transfer.isDeferring {
		in.transfer.isDeferring = false
		in.table.releaseDeferred()
	}
}

// markDeferred leaves the selection of a prefix for later. The caller then
// resets t.deferralTimer.
func (t *table) markDeferred(id uint32) {
	t.deferred.add(id/64, 1<<(id%64))
}

// releaseDeferred schedules the selections that any transfer has deferred. The
// caller holds the access lock.
func (t *table) releaseDeferred() {
	t.deferred.takeWords(t.index, t.dirty.add)
	t.rib.selector.wake.Notify()
}
