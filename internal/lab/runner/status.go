package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/platform/wait"
)

const (
	// A router is sampled every faultStatusInterval while it has a fault or had
	// one within faultWatchPeriod, and otherwise every statusInterval.
	statusInterval      = 500 * time.Millisecond
	faultStatusInterval = 200 * time.Millisecond
	faultWatchPeriod    = 10 * time.Second
	cardStatusTimeout   = time.Second
)

// Status is what the active processor of a router reports.
type Status struct {
	Redundancy api.Redundancy
	BGP        api.BGPSummary
	// ISIS has only the router's own LSPs. It is zero for a router without IS-IS.
	ISIS api.ISISDatabase
}

// GetStatus asks the active processor for its state.
func (r *Router) GetStatus(ctx context.Context) (status Status, err error) {
	if status.Redundancy, err = r.getRedundancy(ctx); err != nil {
		return status, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status.BGP, err = r.Client.GetBGPSummary(ctx)
	if err == nil && r.Config.ISIS.IsEnabled() {
		status.ISIS, err = r.Client.GetOwnLSPs(ctx)
	}
	return status, err
}

func (r *Router) getRedundancy(ctx context.Context) (api.Redundancy, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	redundancy, err := r.Client.GetRedundancy(ctx)
	if err == nil && redundancy.Role != api.RoleActive {
		err = fmt.Errorf("no processor is active, and processor %d is %s", redundancy.Slot, redundancy.Role)
	}
	if err == nil {
		r.lastRedundancy.Store(&redundancy)
	}
	return redundancy, err
}

func (r *Router) recordStatus(ctx context.Context) {
	start := time.Now()
	status, err := r.GetStatus(ctx)
	if err == nil {
		r.lab.Recorder.AddStatus(r.Router, start, &status.Redundancy, &status.BGP, status.ISIS)
	} else if ctx.Err() == nil {
		r.lab.Recorder.AddStatus(r.Router, start, nil, nil, api.ISISDatabase{})
	}
}

// recordCardStatuses records the cards that answer.
func (r *Router) recordCardStatuses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cardStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for slot := range r.Config.Chassis.CardCount {
		group.Go(func() {
			start := time.Now()
			if status, err := r.Client.GetCardStatus(ctx, slot); err == nil {
				r.lab.Recorder.AddCardStatus(r.Router, start, status)
			}
		})
	}
	group.Wait()
}

func (r *Router) monitorProcessors(ctx context.Context) error {
	interval := max(statusInterval, 3*getPollInterval(r.lab.Routers)).Truncate(faultStatusInterval)
	// A random phase keeps the requests to a machine's routers from coinciding.
	for delay := rand.N(interval); ; {
		if err := r.waitForNextSample(ctx, faultStatusInterval, time.After(delay)); err != nil {
			return err
		}
		start := time.Now()
		r.recordStatus(ctx)
		r.recordSpeakerLogs()
		delay = max(interval-time.Since(start), faultStatusInterval)
	}
}

func (r *Router) monitorCards(ctx context.Context) error {
	for {
		if err := r.waitForNextSample(ctx, statusInterval, nil); err != nil {
			return err
		}
		r.recordCardStatuses(ctx)
	}
}

// waitForNextSample waits for faultInterval if the router has a recent fault. Otherwise
// it waits until timeout, which may be nil, or until at most faultInterval after the next fault.
func (r *Router) waitForNextSample(ctx context.Context, faultInterval time.Duration, timeout <-chan time.Time) error {
	added := r.effects.watchAddition()
	if r.effects.isRecent(faultWatchPeriod) {
		return wait.Sleep(ctx, faultInterval)
	}
	select {
	case <-added:
		return wait.Sleep(ctx, rand.N(faultInterval))
	case <-timeout:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
