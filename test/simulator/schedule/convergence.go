package schedule

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nsfr/internal/api"
	"nsfr/test/simulator/model"
)

// convergenceTimeout exceeds two grace periods and the longest connect retry.
const convergenceTimeout = 100 * time.Second

// converge ends all faults, and waits until the router is ready and equals a cold start.
func (s *schedule) converge() {
	s.trace("REPAIR")
	s.isRepairing = true
	for _, repair := range s.repairs {
		repair()
	}
	s.repairs = nil
	for _, n := range s.neighbors {
		n.returnTime, n.resumeTime = min(n.returnTime, s.getTime()), min(n.resumeTime, s.getTime())
		n.writeOutput()
	}
	var err error
	var matchTime model.Time
	// The result must also last, so that the next events start from a state that the model knows exactly.
	if !s.waitUntil(convergenceTimeout, func() bool {
		s.clearIdleNeighbors()
		if err = s.checkSessions(); err != nil || matchTime == 0 {
			matchTime = s.getTime()
			return false
		}
		if err = errors.New("the router has not settled"); s.isSettled(matchTime) && !s.model.IsRecovering() {
			err = s.compareWithColdStart()
		}
		return err == nil
	}) {
		s.report("no-convergence", "%v", err)
	}
	s.isRepairing = false
	s.trace("CONVERGED")
}

// clearIdleNeighbors ends the idle time that follows a reset by a limit.
func (s *schedule) clearIdleNeighbors() {
	for _, n := range s.neighbors {
		p := s.getActive()
		if !n.mayBeIdle || p == nil || s.isCommitting || !s.config.Sessions[n.index].IsEnabled() || n.connection != nil {
			continue
		}
		n.allowFlush()
		n.mayBeIdle = s.call(p, func(ctx context.Context, backend api.Backend) error {
			return backend.ClearNeighbor(ctx, getNeighborAddress(n.index, 0), api.ClearHard)
		}) != nil
	}
}

func (s *schedule) checkSessions() error {
	if s.isCommitting {
		return errors.New("a commit is in progress")
	}
	for _, n := range s.neighbors {
		if s.config.Sessions[n.index].IsEnabled() && (n.connection == nil || n.changeTime+tickInterval > s.getTime()) {
			return fmt.Errorf("neighbor %d has no lasting connection", n.index)
		}
	}
	return nil
}

func (s *schedule) compareWithColdStart() error {
	paths, pathCounts := make([]model.Path, s.neighborCount), make([][model.FamilyCount]int, s.neighborCount)
	for prefix := range s.prefixCount {
		for _, n := range s.neighbors {
			if paths[n.index] = n.paths[prefix]; n.paths[prefix].Exists() && n.settings.HasFamily(model.GetFamily(prefix)) {
				pathCounts[n.index][model.GetFamily(prefix)]++
			}
		}
		if err := s.comparePrefix(prefix, model.ColdStart(&s.config, prefix, paths)); err != nil {
			return err
		}
	}
	for _, f := range features {
		if f.compareWithColdStart == nil {
			continue
		}
		if err := f.compareWithColdStart(s); err != nil {
			return err
		}
	}
	return s.compareStatus(pathCounts)
}

func (s *schedule) comparePrefix(prefix int, expected model.Result) error {
	for _, c := range s.cards {
		if c.entries == nil {
			return fmt.Errorf("%s has no FIB", c.Host)
		}
		if found := c.entries[prefix]; found != (entry{expected.Best, expected.Backup}) {
			return fmt.Errorf("%s has %+v for prefix %d, expected %d and %d", c.Host, found, prefix, expected.Best, expected.Backup)
		}
	}
	for _, n := range s.neighbors {
		if found := n.routes[prefix]; s.config.Sessions[n.index].IsEnabled() && (found.Route != expected.Routes[n.index] || found.isStale) {
			return fmt.Errorf("neighbor %d has %+v for prefix %d, expected %+v", n.index, found, prefix, expected.Routes[n.index])
		}
	}
	return nil
}

// compareStatus requires that the router is ready, and counts the paths and routes that the neighbors have.
func (s *schedule) compareStatus(pathCounts [][model.FamilyCount]int) error {
	current, canBeReady := s.readStatus(), true
	if !current.isValid {
		return errors.New("no processor is active")
	}
	for _, n := range s.neighbors {
		if !s.config.Sessions[n.index].IsEnabled() {
			continue
		}
		canBeReady = canBeReady && (s.config.NonstopRouting || n.hasGracefulRestart)
		pathCounts[n.index][0] += n.paddingCount
		var routeCounts [model.FamilyCount]int
		for prefix, r := range n.routes {
			if r.Version != 0 {
				routeCounts[model.GetFamily(prefix)]++
			}
		}
		for _, found := range current.neighbors[n.index].Families {
			pathCount, routeCount := pathCounts[n.index][found.Family], routeCounts[found.Family]
			if found.ReceivedCount != pathCount || found.AdvertisedCount != routeCount || found.StaleCount != 0 {
				return fmt.Errorf("neighbor %d has the status %+v, expected %d received and %d advertised",
					n.index, found, pathCount, routeCount)
			}
		}
	}
	if canBeReady && !current.isReady || !current.redundancy.StandbySynchronized {
		return fmt.Errorf("the router is not ready: %s", current.redundancy.Reason)
	}
	return nil
}
