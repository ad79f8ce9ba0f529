package runner

import (
	"context"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

// monitorDeadlines dumps the cards when the limit of P3 has passed after each
// fault of the active processor, whatever the router says about its progress.
func (r *Router) monitorDeadlines(ctx context.Context) error {
	for handledAt := record.Time(0); ; {
		added := r.effects.watchAddition()
		if failedAt := r.lab.Recorder.GetRouterState(r.Name).FailedAt; failedAt != handledAt {
			if handledAt = failedAt; r.waitForDeadline(ctx, failedAt) {
				r.dumpAtDeadline(ctx)
			}
			continue
		}
		select {
		case <-added:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// waitForDeadline returns false as soon as no dump is needed for the fault at
// failedAt, because a stricter dump or another fault has come first.
func (r *Router) waitForDeadline(ctx context.Context, failedAt record.Time) (isDue bool) {
	for settledAt := failedAt; ; {
		state, detectedAt := r.lab.Recorder.GetRouterState(r.Name), r.findDetectionTime(failedAt)
		settledAt = min(max(settledAt, detectedAt, r.findLastTransfer(failedAt)), detectedAt.Add(r.lab.Topology.GracePeriod))
		if state.FailedAt != failedAt || state.ConvergedAt > settledAt {
			return false
		}
		remaining := settledAt.Add(checker.DeadlineDumpDelay).Sub(record.Now())
		if remaining <= 0 {
			return !r.hasEffect("", record.RouterOutage, record.Degradation)
		}
		if wait.Sleep(ctx, min(remaining, pollInterval)) != nil {
			return false
		}
	}
}

// findDetectionTime returns when a successor won its epoch, within the time that the checker allows.
func (r *Router) findDetectionTime(failedAt record.Time) record.Time {
	detectedAt := min(record.Now(), failedAt.Add(checker.MaxDetectionTime))
	if recovery := r.lastRedundancy.Load().Recovery; recovery != nil {
		if wonAt, found := recovery.GetEventTime(api.EventEpochWon); found && record.TimeOf(wonAt) >= failedAt {
			return min(detectedAt, record.TimeOf(wonAt))
		}
	}
	return detectedAt
}

// findLastTransfer returns when the last session finished sending its table, or
// the current time while one has not.
func (r *Router) findLastTransfer(failedAt record.Time) (finishedAt record.Time) {
	for _, port := range listPorts(r.Router) {
		if !port.getKind().HasSession() || !r.isPortEnabled(port) {
			continue
		}
		if port.Neighbor == nil {
			_, far := port.Link.GetEnds(r.Router)
			if r.lab.isLinkPending(r.Name, port.Name) || r.lab.isLinkPending(far.Router.Name, far.Port) {
				return record.Now()
			}
			continue
		}
		speaker := r.lab.GetSpeaker(port.Neighbor)
		status := speaker.GetStatus()
		if status.TableSentAt.IsZero() || speaker.GetBehavior().OmitEndOfRIB && record.TimeOf(status.EstablishedAt) > failedAt {
			return record.Now()
		}
		finishedAt = max(finishedAt, record.TimeOf(status.TableSentAt))
	}
	return finishedAt
}

// isAboutToExpire reports whether the grace period of a missing table ends so soon that
// the router may already have given it up, while the checker still allows its routes.
func (r *Router) isAboutToExpire() bool {
	failedAt, now := r.lab.Recorder.GetRouterState(r.Name).FailedAt, record.Now()
	remaining := r.findDetectionTime(failedAt).Add(r.lab.Topology.GracePeriod).Sub(now)
	return remaining > 0 && remaining < checker.MaxExpiryLead && r.findLastTransfer(failedAt) >= now
}

// isLinkPending reports whether a router of this machine last reported that it lacks the table of a link.
func (l *Lab) isLinkPending(router, port string) bool {
	status := l.Recorder.GetRouterState(router).Status
	return status.Unreachable || slices.Contains(status.PendingPorts, port)
}

// dumpAtDeadline leaves a card that does not answer to the checker, which knows
// of the faults that begin meanwhile.
func (r *Router) dumpAtDeadline(ctx context.Context) {
	dump := r.lab.Recorder.BeginDeadlineDump(r.Router)
	err := r.dumpCards(ctx, dump)
	if ctx.Err() != nil {
		return
	}
	dump.Finish()
	if err != nil {
		r.lab.Logf("%s: dump at the deadline of P3 failed: %v", r.Name, err)
	}
}
