package processor

import (
	"log/slog"
	"sync"
	"time"

	"nsfr/internal/platform/scheduling"
)

const (
	// recoveryNice ranks a processor below the cards. Where routers share a machine, steady
	// routing ranks lower still, since it coalesces while it waits (journal/recovery-priority.md).
	recoveryNice = 11
	// copyNice ranks both ends of a copy to a standby above the other routers of a shared
	// machine. A copy is finite, but the longer it takes, the more input it must follow.
	copyNice = 5
	// expiryNice ranks the withdrawal of expired routes, which P2 limits, above the search for new paths that the same
	// loss starts on every other router of a shared machine (journal/expiry-priority.md).
	expiryNice = 0
)

// priority sets the nice value of a processor that shares its machine with other
// routers, and permits the parallelismLimiter. It is safe for concurrent use.
type priority struct {
	logger *slog.Logger
	// exemptThreadIDs are the heartbeat threads.
	exemptThreadIDs []int

	mutex sync.Mutex
	state priorityState
}

type priorityState struct {
	// isConverged is set from the end of a recovery until the end of its epoch.
	isConverged bool
	// awaitsCopy postpones steady routing until the first copy of an epoch has ended,
	// because a process without a privilege cannot raise its priority again.
	awaitsCopy bool
	isCopying  bool
	// expiryCount counts the calls of prioritizeExpiry whose withdrawals are not overdue yet.
	expiryCount int
}

func (s priorityState) getRank() int {
	switch {
	case s.expiryCount > 0:
		return expiryNice
	case s.isCopying:
		return copyNice
	case s.isConverged && !s.awaitsCopy:
		return scheduling.BulkNice
	default:
		return recoveryNice
	}
}

func (p *priority) update(change func(*priorityState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousRank := p.state.getRank()
	change(&p.state)
	// A change of GOMAXPROCS waits for the garbage collector, so neither a standby nor a takeover has a limit.
	parallelismLimiter.SetEnabled(p.state.isConverged && !p.state.isCopying)
	if rank := p.state.getRank(); rank != previousRank && scheduling.IsMachineShared() {
		err := scheduling.SetProcessRank(rank, p.exemptThreadIDs...)
		if err != nil && rank < recoveryNice {
			err = scheduling.SetProcessRank(recoveryNice, p.exemptThreadIDs...) // RLIMIT_NICE may permit that.
		}
		if err != nil {
			p.logger.Debug("cannot change the scheduling priority", "error", err)
		}
	}
}

// setCopying is the replication.CopyObserver of both roles.
func (p *priority) setCopying(isCopying bool) {
	p.update(func(state *priorityState) {
		state.awaitsCopy = state.awaitsCopy && !state.isCopying
		state.isCopying = isCopying
	})
}

// prioritizeExpiry selects expiryNice from now until withdrawalTimeout after deadline.
func (p *priority) prioritizeExpiry(deadline time.Time) {
	p.update(func(state *priorityState) { state.expiryCount++ })
	time.AfterFunc(time.Until(deadline)+withdrawalTimeout, func() {
		p.update(func(state *priorityState) { state.expiryCount-- })
	})
}

// startEpoch precedes the first copy of an epoch.
func (p *priority) startEpoch() {
	p.update(func(state *priorityState) { state.awaitsCopy = true })
}

// followEpoch returns when the epoch of a ends.
func (p *priority) followEpoch(a *active) {
	defer p.update(func(state *priorityState) { state.isConverged = false })
	select {
	case <-a.takeover.converged:
		p.update(func(state *priorityState) { state.isConverged = true })
		<-a.ctx.Done()
	case <-a.ctx.Done():
	}
}
