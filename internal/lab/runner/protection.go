package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/platform/wait"
)

// protectionPollInterval is short, so that a fault can follow the router's first report.
const protectionPollInterval = time.Millisecond

// WaitUntilProtected waits until the standby can take over and holds every established session.
// Without nonstop routing, it waits for no session during a recovery. A timeout of 0 selects Lab.GetWaitTimeout.
func (r *Router) WaitUntilProtected(ctx context.Context, timeout time.Duration) error {
	timeout = cmp.Or(timeout, r.lab.GetWaitTimeout())
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %v waiting for the protection of %s", timeout, r.Name))
	defer cancel()
	return wait.Poll(ctx, protectionPollInterval, func() error {
		redundancy, err := r.getRedundancy(ctx)
		if err != nil {
			return err
		}
		return checkProtected(redundancy)
	})
}

func checkProtected(redundancy api.Redundancy) error {
	if !redundancy.StandbySynchronized {
		return fmt.Errorf("the standby is not synchronized: %s", redundancy.Reason)
	}
	if sessions := listProtectableSessions(redundancy); len(sessions) > 0 && (redundancy.NonstopRouting || !isRecovering(redundancy)) {
		return fmt.Errorf("%d sessions are unprotected, such as %s: %s", len(sessions), sessions[0].Neighbor, sessions[0].Reason)
	}
	if redundancy.NonstopRouting && !redundancy.NonstopRoutingReady {
		return fmt.Errorf("nonstop routing is not ready: %s", redundancy.Reason)
	}
	return nil
}

func isRecovering(redundancy api.Redundancy) bool {
	return redundancy.Recovery != nil && redundancy.Recovery.InProgress
}

// listProtectableSessions returns the unprotected sessions for which the standby can catch up.
func listProtectableSessions(redundancy api.Redundancy) []api.UnprotectedSession {
	return slices.DeleteFunc(slices.Clone(redundancy.UnprotectedSessions), func(session api.UnprotectedSession) bool {
		return session.Reason == api.ReasonUnprotectable
	})
}

// wasNonstopRoutingReady returns the last report of an active processor, which SelectProcesses renews.
func (r *Router) wasNonstopRoutingReady() bool { return r.lastRedundancy.Load().NonstopRoutingReady }
