// Package admission decides which BGP session may import how much input next.
//
// Each session brackets its import with StartTurn and FinishTurn, on its own goroutine. The later stages report their
// backlog, which pauses the sessions that would add to it. The Scheduler owns all state, under one mutex that is a leaf.
package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/processor/rib/hotloop"
)

const (
	// MaxTurnSize is the number of input bytes after which a stream queues again.
	MaxTurnSize = 256 << 10
	// MinBulkTurnSize is the number of input bytes from which a turn counts as part of a table transfer.
	MinBulkTurnSize = 16 << 10
	// RoutesPerSelection is the number of routes that table transfers may import for each
	// prefix that a long pass selects. The dirty set then shrinks as fewer routes affect
	// a best or backup path, and is small at End-of-RIB (journal/mass-link-failure.md).
	RoutesPerSelection = 5
	// MaxUnselectedWithdrawals is the high-water mark of one stream's withdrawals. Each
	// may hold a prefix ID until it is selected, and MaximumPrefixes does not count it.
	MaxUnselectedWithdrawals = 1 << 17
	// maxExcessIDCount is the number of prefix IDs that one stream may take while a table is overfull.
	maxExcessIDCount = 1 << 14
	// SaturationTimeout is how long import counts as saturated after a table transfer has waited for a core.
	SaturationTimeout = 150 * time.Millisecond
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
	switch isBulk := stream.inputSize >= MinBulkTurnSize; {
	case shared.freeCoreCount <= 0,
		isBulk && (shared.urgentCount > 0 || shared.isExpiryDue),
		isBulk && shared.unselectedCount > 0 && shared.bulkRouteCount >= RoutesPerSelection*shared.selectedCount,
		stream.withdrawalCount >= MaxUnselectedWithdrawals,
		stream.excessIDCount >= maxExcessIDCount && shared.isTableOverfull:
		return 0
	default:
		return min(stream.inputSize, MaxTurnSize)
	}
}

// Scheduler gives turns to the streams that have credit, by start-time fair
// queueing on imported routes. Equal turns would favor the feeds with many prefixes
// in each UPDATE, and the others would finish alone while cores are idle.
type Scheduler struct {
	mutex   sync.Mutex
	backlog importBacklog
	// passNumber counts the selection passes that have started.
	passNumber uint64
	// virtualTime is the highest start time that was admitted.
	virtualTime uint64
	// waiters is in ascending order of start time.
	waiters []*Stream
	// contentionTime is nil, or when a table transfer last found as many streams ahead of it as there are cores.
	contentionTime atomic.Pointer[time.Time]
}

// Stream is the state of one stream in an Scheduler, whose mutex guards it.
type Stream struct {
	backlog streamBacklog
	// passNumber is the scheduler's value to which backlog.withdrawalCount refers.
	passNumber uint64
	startTime  uint64
	// credits has capacity 1 and is never closed.
	credits chan int
}

// NewStream returns the state of a stream that has had no turn.
func NewStream() Stream { return Stream{credits: make(chan int, 1)} }

// TurnResult is what a stream did in one turn.
type TurnResult struct {
	RouteCount, WithdrawalCount, NewIDCount int
}

// SetCoreCount sets the number of streams that may import at one time. It precedes every other call.
func (s *Scheduler) SetCoreCount(count int) { s.backlog.freeCoreCount = count }

// GetLoad returns the number of cores on which no stream imports, and that of the streams in StartTurn.
func (s *Scheduler) GetLoad() (freeCoreCount, waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlog.freeCoreCount, len(s.waiters)
}

// StartTurn waits for credit and returns it, or 0 once either channel is closed.
// Any other result needs a call of FinishTurn.
func (s *Scheduler) StartTurn(stream *Stream, inputSize int, streamClosed, ribClosed <-chan struct{}) (credit int) {
	s.update(func() {
		stream.backlog.inputSize, stream.startTime = inputSize, max(stream.startTime, s.virtualTime)
		if len(s.waiters) >= s.backlog.freeCoreCount && inputSize >= MinBulkTurnSize {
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

// FinishTurn reports whether the stream now waits for the next pass.
func (s *Scheduler) FinishTurn(stream *Stream, result TurnResult) (needsPass bool) {
	// Input without routes takes time too.
	const maxBytesPerRoute = 256
	s.update(func() {
		s.backlog.freeCoreCount++
		stream.startTime += uint64(max(result.RouteCount, min(stream.backlog.inputSize, MaxTurnSize)/maxBytesPerRoute+1))
		if stream.backlog.inputSize >= MinBulkTurnSize && s.backlog.unselectedCount > 0 {
			s.backlog.bulkRouteCount += result.RouteCount
		}
		s.refreshBacklog(stream)
		stream.backlog.withdrawalCount += result.WithdrawalCount
		stream.backlog.excessIDCount += result.NewIDCount * hotloop.CountTrue(s.backlog.isTableOverfull)
		needsPass = stream.backlog.withdrawalCount >= MaxUnselectedWithdrawals
	})
	return needsPass
}

// IsSaturated reports whether the cores limit the table transfers. It takes no lock.
func (s *Scheduler) IsSaturated() bool {
	contentionTime := s.contentionTime.Load()
	return contentionTime != nil && time.Since(*contentionTime) < SaturationTimeout
}

// StartPass states that selection has taken all prefixes that are dirty.
func (s *Scheduler) StartPass() {
	s.update(func() { s.passNumber++ })
}

// ReportSelection states that a pass has selected selectedCount more prefixes and
// has unselectedCount left. Its last call has an unselectedCount of 0.
func (s *Scheduler) ReportSelection(selectedCount, unselectedCount int) {
	s.update(func() {
		s.backlog.selectedCount += selectedCount
		s.backlog.unselectedCount = unselectedCount
		if unselectedCount == 0 {
			s.backlog.selectedCount, s.backlog.bulkRouteCount = 0, 0
		}
	})
}

// ReportUrgentBacklog pauses the table transfers while prefixCount, the size of a selection that precedes all others, is positive.
func (s *Scheduler) ReportUrgentBacklog(prefixCount int) {
	s.update(func() { s.backlog.urgentCount = prefixCount })
}

// SetExpiryDue pauses the table transfers while isDue is set.
func (s *Scheduler) SetExpiryDue(isDue bool) {
	s.update(func() { s.backlog.isExpiryDue = isDue })
}

// UpdateTableOverfull limits the new prefixes of each stream if isOverfull returns true. It calls that with the mutex
// held, so the latest result applies.
func (s *Scheduler) UpdateTableOverfull(isOverfull func() bool) {
	s.update(func() { s.backlog.isTableOverfull = isOverfull() })
}

// update calls change with the mutex held, and admits the waiters that then have credit.
func (s *Scheduler) update(change func()) {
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
func (s *Scheduler) refreshBacklog(stream *Stream) {
	if stream.passNumber != s.passNumber {
		stream.passNumber, stream.backlog.withdrawalCount = s.passNumber, 0
	}
	if !s.backlog.isTableOverfull {
		stream.backlog.excessIDCount = 0
	}
}
