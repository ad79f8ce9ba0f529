package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	showInterval = 20 * time.Millisecond
	// undisturbedPeriod is the longest time after the signal without a status request.
	undisturbedPeriod = 100 * time.Millisecond
	// With slow neighbors, repairSampleSize best paths are withdrawn every repairInterval.
	repairInterval   = 250 * time.Millisecond
	repairSampleSize = 10
)

// observer measures something beside a recovery, and starts at the signal.
type observer func(context.Context) (Figures, error)

func (s *switchover) listObservers() (observers []observer) {
	if !s.Pause {
		observers = append(observers, s.observeStandby)
	}
	if s.SlowNeighbors {
		observers = append(observers, s.observeRepairs)
	}
	if s.Manage {
		observers = append(observers, s.observeShowRequests, s.observeCommit)
	}
	return observers
}

// observeStandby times the respawned processor from its start until it is synchronized.
func (s *switchover) observeStandby(ctx context.Context) (Figures, error) {
	_ = wait.Sleep(s.recovering, undisturbedPeriod) // The end of the recovery also ends the period.
	if _, err := s.waitForRedundancy(ctx, "a synchronized standby", checkStandbySynchronized); err != nil {
		return nil, err
	}
	readyAt := time.Now()
	startedAt, err := s.getStandbyStart(ctx, s.signalAt)
	return Figures{{"standby_synchronization_seconds", readyAt.Sub(startedAt).Seconds()}}, err
}

// observeRepairs withdraws best paths during the recovery and times their removal from all FIBs.
func (s *switchover) observeRepairs(ctx context.Context) (figures Figures, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	for wait.Sleep(s.recovering, repairInterval) == nil {
		start := time.Now()
		for _, change := range s.router.GetChurner().WithdrawBestPaths(repairSampleSize) {
			if change.Variant != workload.Withdrawn {
				continue
			}
			if err := s.waitForFIBs(ctx, change, statusPollInterval); err != nil {
				return nil, err
			}
		}
		figures.add("max_repair_seconds", time.Since(start).Seconds())
	}
	return figures, nil
}

func (s *switchover) waitForTakeover(ctx context.Context) error {
	_, err := s.waitForRedundancy(ctx, "the takeover", func(redundancy api.Redundancy) error {
		if redundancy.Recovery == nil {
			return errors.New("the successor has not started its recovery")
		}
		return nil
	})
	return err
}

func (s *switchover) observeShowRequests(ctx context.Context) (figures Figures, err error) {
	for err = s.waitForTakeover(ctx); err == nil; {
		start := time.Now()
		_, err = s.router.Client.GetBGPSummary(ctx)
		figures.add("max_show_summary_ms", getMilliseconds(time.Since(start)))
		if wait.Sleep(s.recovering, showInterval) != nil {
			break
		}
	}
	return figures, err
}

// observeCommit times a commit that is first tried at the takeover. The router
// refuses it until the standby is back.
func (s *switchover) observeCommit(ctx context.Context) (Figures, error) {
	if err := s.waitForTakeover(ctx); err != nil {
		return nil, err
	}
	runIndex, start := len(s.result.Runs), time.Now()
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, byte(runIndex >> 8), byte(runIndex)}), 32)
	err := s.router.CommitChange(ctx, runner.ConfigChange{AddRoutes: []topology.RouteSpec{{Prefix: prefix, Discard: true}}}, s.options.Timeout)
	return Figures{{"commit_seconds", time.Since(start).Seconds()}}, err
}

// saveProfile profiles the standby from before the signal, for about as long as
// it last took until the next standby was ready, or as the cold start took.
func (s *switchover) saveProfile(ctx context.Context) error {
	seconds, found := s.result.Figures.Get("redundancy_restored_seconds")
	if !found {
		seconds = s.ColdStart.Seconds()
	}
	response, err := s.router.Client.Open(ctx, fabric.ProcessorMember(int(s.activeSlot.Load())), fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", seconds+1))
	if err != nil {
		return fmt.Errorf("request a CPU profile: %w", err)
	}
	defer response.Close()
	profile, err := io.ReadAll(response)
	if err != nil {
		return fmt.Errorf("read the CPU profile: %w", err)
	}
	return os.WriteFile(s.ProfilePath, profile, 0o644)
}
