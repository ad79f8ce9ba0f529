package replication

import (
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// Retained is a standby's paths of a neighbor whose input it no longer follows.
type Retained struct {
	Description
	Routes *rib.Neighbor

	drained drainResult
	// hasLostMarks is set if a copy has failed to replace the paths, which makes all of them stale.
	hasLostMarks bool
}

// releaseSession stops following a connection, and keeps its paths.
func (s *State) releaseSession(id cardlink.ConnectionID) {
	if held := s.takeSession(id); held != nil {
		s.retained[held.Neighbor] = Retained{Description: held.Description, Routes: held.Routes, drained: held.drained}
	}
}

// dropSession deletes the paths of a connection, unless its copy has failed to replace retained ones.
func (s *State) dropSession(id cardlink.ConnectionID) {
	held := s.takeSession(id)
	if held == nil {
		return
	}
	if retained := s.retained[held.Neighbor]; retained.Routes == held.Routes {
		retained.hasLostMarks = true
		s.retained[held.Neighbor] = retained
	} else {
		flushFamilies(held.Routes)
	}
}

// takeSession removes and closes the session, if there is one.
func (s *State) takeSession(id cardlink.ConnectionID) *HeldSession {
	held := s.sessions[id]
	if held == nil {
		return nil
	}
	delete(s.sessions, id)
	if held.closeSpare(); held.Stream != nil {
		held.Stream.Close()
	}
	return held
}

func (s *State) flushRetained(neighbor netip.Addr) {
	if retained, isRetained := s.retained[neighbor]; isRetained {
		delete(s.retained, neighbor)
		flushFamilies(retained.Routes)
	}
}

func flushFamilies(routes *rib.Neighbor) {
	for _, family := range route.Families {
		routes.Flush(family)
	}
}

// ListRetained returns, after TakeOver, the neighbors that have paths but no continued connection.
func (s *State) ListRetained() []Retained {
	return slices.Collect(maps.Values(s.retained))
}

// hasLastChange reports whether the paths reflect the last change that entry names.
func (r Retained) hasLastChange(entry fib.Neighbor, isLatest bool) bool {
	if isLatest {
		return r.Input.Offset >= entry.ChangeOffset
	}
	return entry.ChangeOffset == 0 && r.lacksOnlyLatestInput(entry)
}

// lacksOnlyLatestInput reports whether the paths reflect every change from before the latest connection of entry, and no sweep has followed.
func (r Retained) lacksOnlyLatestInput(entry fib.Neighbor) bool {
	return entry.EarlierConnectionID == uint64(r.ID) && entry.Swept == route.FamilySet{} &&
		(r.Phase == PhaseClosed || r.Phase == PhaseSteady && r.Input.Offset >= entry.EarlierChangeOffset)
}

// PrepareAdoption decides what a successor does with the paths of family, given the
// neighbor's entry in the cards' directory. It reports false if they are unusable.
func (r Retained) PrepareAdoption(entry fib.Neighbor, family route.Family) (retention rib.Retention, isUsable bool) {
	state := entry.Families[family]
	// A successor publishes no connection until the neighbor returns.
	isLatest := entry.ConnectionID == uint64(r.ID) || entry.ConnectionID == 0
	isSwept := r.Phase == PhaseResending && (r.Input.EndOfRIB[family] || entry.Swept[family])
	lacksSweep := isSwept && r.HasUnmarkedStalePaths[family] || r.Phase == PhaseResending && r.hasLostMarks
	// A recovery deadline also sweeps an absent neighbor, whose copy may precede it.
	lacksSweep = lacksSweep || r.Phase == PhaseClosed && r.HasUnmarkedStalePaths[family] && entry.Swept[family]
	retention = rib.Retention{
		IsRestarting: !state.StaleDeadline.IsZero(), HasStaleMarks: state.HasStaleMarks,
		KeepsStalePaths: r.hasLostMarks || r.Phase == PhaseResending && r.HasUnmarkedStalePaths[family],
		MayLackInput:    !isLatest || lacksSweep || r.Phase != PhaseClosed && !r.drained.isComplete,
	}
	retention.MayLackChanges = retention.MayLackInput && (lacksSweep || !retention.IsRestarting || !r.hasLastChange(entry, isLatest))
	if !isLatest && !lacksSweep && retention.IsRestarting && r.lacksOnlyLatestInput(entry) && entry.ChangedPrefixes != (route.PrefixFilter{}) {
		retention.ChangedPrefixes = &entry.ChangedPrefixes
	}
	switch {
	case !retention.IsRestarting && (!isLatest || !r.Negotiated.MayRestart() && !r.drained.wasOpen):
		// The neighbor may have closed the connection, and only graceful restart lets its paths outlive that.
		return retention, false
	case !isLatest:
		r.Routes.MarkStale(family)
	case isSwept && !r.hasLostMarks:
		r.Routes.SweepStale(family)
	}
	return retention, true
}
