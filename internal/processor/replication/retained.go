package replication

import (
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// Retained is a successor's paths of a neighbor that has no continued session.
type Retained struct {
	*HeldNeighbor
	// Handshake is nil, or the relay of a connection that is not established yet. It reads from Input.Offset.
	Handshake *cardlink.RelayConn

	// lacksRecords and lacksInput name the parts of the log that the cards did not have.
	lacksRecords, lacksInput bool
	// isCardLate is set if the FIB that the successor has read may be older than that of the last connection's card.
	isCardLate bool
	// wasOpen is set if the neighbor had not closed its established connection when the processor was lost.
	wasOpen bool
}

// ListRetained returns the result of TakeOver for the neighbors that it has not continued.
func (s *State) ListRetained() []Retained { return s.retained }

// PrepareAdoption decides what a successor does with the paths of family, given the
// neighbor's entry in the cards' directory. It reports false if they are unusable.
func (r Retained) PrepareAdoption(entry fib.Neighbor, family route.Family) (retention rib.Retention, isUsable bool) {
	state := entry.Families[family]
	retention = rib.Retention{
		IsRestarting: !state.StaleDeadline.IsZero(), HasStaleMarks: state.HasStaleMarks, MayLackChanges: r.lacksRecords || r.lacksInput,
	}
	switch {
	case r.lacksInput && r.isCardLate:
		// That FIB confirms no path, since the other neighbors on the card may have been sent the results of later input.
		return retention, false
	case !retention.IsRestarting && (r.lacksRecords || !r.LastNegotiated.MayRestart() && !r.wasOpen):
		// The neighbor may have closed the connection, and only graceful restart lets its paths outlive that.
		return retention, false
	case r.lacksRecords:
		r.Routes.MarkStale(family)
	case r.Input.EndOfRIB[family]:
		r.Routes.SweepStale(family) // The previous processor may not have read the marker.
	}
	return retention, true
}
