package rib

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTurnSize is the number of input bytes after which a stream queues again.
	maxTurnSize = 256 << 10
	// minBulkTurnSize is the number of input bytes from which a turn counts as part of a table transfer.
	minBulkTurnSize = 16 << 10
	// routesPerSelection is the number of routes that table transfers may import for each
	// prefix that a long pass selects. The dirty set then shrinks as fewer routes affect
	// a best or backup path, and is small at End-of-RIB (journal/mass-link-failure.md).
	routesPerSelection = 5
	// maxUnselectedWithdrawals is the high-water mark of one stream's withdrawals. Each
	// may hold a prefix ID until it is selected, and MaximumPrefixes does not count it.
	maxUnselectedWithdrawals = 1 << 17
	// maxExcessIDCount is the number of prefix IDs that one stream may take while a table is overfull.
	maxExcessIDCount = 1 << 14
)

// importBacklog is the work that import has left for the later stages.
type importBacklog struct {
	// freeCoreCount is the number of cores on which no stream imports.
	freeCoreCount int
	// unselectedCount is the number of prefixes that a long pass has yet to select.
	// bulkRouteCount routes were imported in bulk while it selected selectedCount.
	unselectedCount, selectedCount, bulkRouteCount int
	// urgentCount is the number of prefixes in a large selection that precedes all others.
	urgentCount int
	// isExpiryDue is the argument of SetExpiryDue.
	isExpiryDue bool
	// isTableOverfull is set while prefix IDs beyond the shared limit await reclamation.
	isTableOverfull bool
}

// streamBacklog is the work that one stream has, and has left for the later stages.
type streamBacklog struct {
	inputSize int
	// withdrawalCount counts its withdrawals since the last pass started, and
	// excessIDCount the prefix IDs that it took since a table became overfull.
	withdrawalCount, excessIDCount int
}

// getImportCredit returns the number of input bytes that a stream may import now.
// Each condition ends through the progress of another stage, and none through a timer.
func getImportCredit(shared importBacklog, stream streamBacklog) int {
	switch isBulk := stream.inputSize >= minBulkTurnSize; {
	case shared.freeCoreCount <= 0,
		isBulk && (shared.urgentCount > 0 || shared.isExpiryDue),
		isBulk && shared.unselectedCount > 0 && shared.bulkRouteCount >= routesPerSelection*shared.selectedCount,
		stream.withdrawalCount >= maxUnselectedWithdrawals,
		stream.excessIDCount >= maxExcessIDCount && shared.isTableOverfull:
		return 0
	default:
		return min(stream.inputSize, maxTurnSize)
	}
}

// importScheduler gives turns to the streams that have credit, by start-time fair
// queueing on imported routes. Equal turns would favor the feeds with many prefixes
// in each UPDATE, and the others would finish alone while cores are idle.
type importScheduler struct {
	mutex   sync.Mutex
	backlog importBacklog
	// passNumber counts the selection passes that have started.
	passNumber uint64
	// virtualTime is the highest start time that was admitted.
	virtualTime uint64
	// waiters is in ascending order of start time.
	waiters []*scheduledStream
	// contentionTime is nil, or when a table transfer last found as many streams ahead of it as there are cores.
	contentionTime atomic.Pointer[time.Time]
}

// scheduledStream is the state of one stream in an importScheduler, whose mutex guards it.
type scheduledStream struct {
	backlog streamBacklog
	// passNumber is the scheduler's value to which backlog.withdrawalCount refers.
	passNumber uint64
	startTime  uint64
	// credits has capacity 1 and is never closed.
	credits chan int
}

// turnResult is what a stream did in one turn.
type turnResult struct {
	routeCount, withdrawalCount, newIDCount int
}

// startTurn waits for credit and returns it, or 0 once either channel is closed.
// Any other result needs a call of finishTurn.
func (s *importScheduler) startTurn(stream *scheduledStream, inputSize int, streamClosed, ribClosed <-chan struct{}) (credit int) {
	s.update(func() {
		stream.backlog.inputSize, stream.startTime = inputSize, max(stream.startTime, s.virtualTime)
		if len(s.waiters) >= s.backlog.freeCoreCount && inputSize >= minBulkTurnSize {
			s.contentionTime.Store(new(time.Now()))
		}
		position := len(s.waiters)
		for position > 0 && s.waiters[position-1].startTime > stream.startTime {
			position--
		}
		s.waiters = slices.Insert(s.waiters, position, stream)
	})
	if len(stream.credits) > 0 {
		return <-stream.credits // A select would lock the channel that all streams share.
	}
	select {
	case credit = <-stream.credits:
		return credit
	case <-streamClosed:
	case <-ribClosed:
	}
	s.update(func() {
		if position := slices.Index(s.waiters, stream); position >= 0 {
			s.waiters = slices.Delete(s.waiters, position, position+1)
		} else {
			<-stream.credits
			s.backlog.freeCoreCount++
		}
	})
	return 0
}

// finishTurn reports whether the stream now waits for the next pass.
func (s *importScheduler) finishTurn(stream *scheduledStream, result turnResult) (needsPass bool) {
	// Input without routes takes time too.
	const maxBytesPerRoute = 256
	s.update(func() {
		s.backlog.freeCoreCount++
		stream.startTime += uint64(max(result.routeCount, min(stream.backlog.inputSize, maxTurnSize)/maxBytesPerRoute+1))
		if stream.backlog.inputSize >= minBulkTurnSize && s.backlog.unselectedCount > 0 {
			s.backlog.bulkRouteCount += result.routeCount
		}
		s.refreshBacklog(stream)
		stream.backlog.withdrawalCount += result.withdrawalCount
		stream.backlog.excessIDCount += result.newIDCount * countTrue(s.backlog.isTableOverfull)
		needsPass = stream.backlog.withdrawalCount >= maxUnselectedWithdrawals
	})
	return needsPass
}

// IsImportSaturated reports whether the cores limit the table transfers. It takes no lock.
func (r *RIB) IsImportSaturated() bool { return r.importer.scheduler.isSaturated() }

func (s *importScheduler) isSaturated() bool {
	contentionTime := s.contentionTime.Load()
	return contentionTime != nil && time.Since(*contentionTime) < saturationTimeout
}

// startPass states that selection has taken all prefixes that are dirty.
func (s *importScheduler) startPass() {
	s.update(func() { s.passNumber++ })
}

// reportSelection states that a pass has selected selectedCount more prefixes and
// has unselectedCount left. Its last call has an unselectedCount of 0.
func (s *importScheduler) reportSelection(selectedCount, unselectedCount int) {
	s.update(func() {
		s.backlog.selectedCount += selectedCount
		if s.backlog.unselectedCount = unselectedCount; unselectedCount == 0 {
			s.backlog.selectedCount, s.backlog.bulkRouteCount = 0, 0
		}
	})
}

func (s *importScheduler) reportUrgentBacklog(prefixCount int) {
	s.update(func() { s.backlog.urgentCount = prefixCount })
}

// update calls change with the mutex held, and admits the waiters that then have credit.
func (s *importScheduler) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	for position := 0; position < len(s.waiters) && s.backlog.freeCoreCount > 0; {
		stream := s.waiters[position]
		s.refreshBacklog(stream)
		credit := getImportCredit(s.backlog, stream.backlog)
		if credit == 0 {
			position++
			continue
		}
		s.waiters = slices.Delete(s.waiters, position, position+1)
		s.backlog.freeCoreCount--
		s.virtualTime = max(s.virtualTime, stream.startTime)
		stream.credits <- credit
	}
}

// refreshBacklog removes the work that the later stages have taken over.
func (s *importScheduler) refreshBacklog(stream *scheduledStream) {
	if stream.passNumber != s.passNumber {
		stream.passNumber, stream.backlog.withdrawalCount = s.passNumber, 0
	}
	if !s.backlog.isTableOverfull {
		stream.backlog.excessIDCount = 0
	}
}
