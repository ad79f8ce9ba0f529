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
}

// releaseSession stops following a connection, and keeps its paths.
func (s *State) releaseSession(id cardlink.ConnectionID) {
	if held := s.takeSession(id); held != nil {
		s.retained[held.Neighbor] = Retained{held.Description, held.Routes}
	}
}

// dropSession deletes the paths of a connection, unless its copy has failed to replace retained ones.
func (s *State) dropSession(id cardlink.ConnectionID) {
	if held := s.takeSession(id); held != nil && s.retained[held.Neighbor].Routes != held.Routes {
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

// PrepareAdoption decides what a successor does with the paths of family, given the
// neighbor's entry in the cards' directory. It reports false if they are unusable.
func (r Retained) PrepareAdoption(entry fib.Neighbor, family route.Family) (retention rib.Retention, isUsable bool) {
	state := entry.Families[family]
	// A successor publishes no connection until the neighbor returns.
	isLatest := entry.ConnectionID == uint64(r.ID) || entry.ConnectionID == 0
	retention = rib.Retention{IsRestarting: !state.StaleDeadline.IsZero(), HasStaleMarks: state.HasStaleMarks, MayLackInput: !isLatest || r.Phase != PhaseClosed}
	retention.MayLackChanges = retention.MayLackInput && (!isLatest || !retention.IsRestarting || r.Input.Offset < entry.ChangeOffset)
	switch {
	case !retention.IsRestarting && (!isLatest || !r.Negotiated.MayRestart()):
		// The neighbor may have closed the connection, and only graceful restart lets its paths outlive that.
		return retention, false
	case !isLatest:
		r.Routes.MarkStale(family)
	case r.Phase == PhaseResending && r.Input.EndOfRIB[family]:
		r.Routes.SweepStale(family)
	}
	return retention, true
}
