package processor

import "nsfr/internal/platform/scheduling"

// recoveryNice is the nice value of a processor until its cards have converged. It
// ranks below the cards, and above the other routers of a shared machine, whose
// work coalesces while it waits (journal/recovery-priority.md).
const recoveryNice = 11

// lowerPriorityAfterRecovery returns when the epoch ends. Without a privilege the
// lower priority then stays, also for a later epoch of this process. It does
// nothing with nonstop routing, where the standby's copy would outrank routing.
func (p *processor) lowerPriorityAfterRecovery(a *active) {
	if a.topology.Load().config.BGP.HasNonstopRouting() {
		return
	}
	select {
	case <-a.takeover.converged:
	case <-a.ctx.Done():
		return
	}
	restore, err := scheduling.LowerProcessPriorityTemporarily(scheduling.BulkNice, p.heartbeatThreadIDs...)
	if err != nil {
		a.logger.Warn("cannot lower the scheduling priority", "error", err)
	}
	<-a.ctx.Done()
	restore()
}
