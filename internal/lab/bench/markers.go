package bench

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const (
	// inFlightPeriod is the time over which the inFlight markers are spread, so that
	// the signal finds some at each stage between a neighbor's socket and the others'.
	inFlightPeriod = 4 * time.Millisecond
	// maxReservationRounds bounds the search for prefixes that the router's import policy accepts.
	maxReservationRounds = 20
)

// markerPhase says when a marker changes.
type markerPhase int

const (
	inFlight markerPhase = iota
	beforeSignal
	afterSignal
	// beforeEndOfRIB markers are announced as the last route of a table, by a neighbor that has reconnected.
	beforeEndOfRIB
)

// marker is a prefix that only one neighbor announces and that churn leaves alone. Each of
// its changes is a best-path change, and its presence in a table shows whether that has arrived.
type marker struct {
	phase   markerPhase
	family  route.Family
	speaker *emulator.Speaker
	// position is that of speaker among the router's.
	position    int
	index       uint32
	isAnnounced bool
	// isExported says, by position, which neighbors receive the route. It is nil until the marker has its prefix.
	isExported []bool
}

// getChange returns the change that announces or withdraws the marker.
func (m *marker) getChange(isAnnounced bool) workload.Change {
	change := workload.Change{Index: m.index, Feed: uint16(m.speaker.GetConfig().Feed.Spec.ID), Variant: workload.Withdrawn}
	if isAnnounced {
		change.Variant = workload.MarkerVariant
	}
	return change
}

func (m *marker) setAnnounced(isAnnounced bool) {
	m.isAnnounced = isAnnounced
	m.speaker.Apply([]workload.Change{m.getChange(isAnnounced)})
}

// markerSet holds the markers of all neighbors.
type markerSet []*marker

// markerAllocator is a router and the neighbors that get markers, which are the first speakers of churner.
type markerAllocator struct {
	client   *api.Client
	speakers []*emulator.Speaker
	churner  *emulator.Churner
	universe *workload.Universe
	families []route.Family
	// waitUntilQuiet returns when every change has reached every table.
	waitUntilQuiet func(context.Context) error
}

func (t *testbed) reserveMarkers(ctx context.Context) (markerSet, error) {
	return markerAllocator{
		client: t.router.Client, speakers: t.router.Speakers, churner: t.router.GetChurner(), universe: t.Universe,
		families:       t.options.getFamilies(),
		waitUntilQuiet: func(ctx context.Context) error { return t.WaitUntilQuiet(ctx, t.options.Timeout) },
	}.reserve(ctx)
}

// reserve gives each neighbor two markers that change before the signal and two that change
// after it, in each case one announcement and one withdrawal, and a last route for each family.
func (s markerAllocator) reserve(ctx context.Context) (markers markerSet, err error) {
	families := slices.DeleteFunc(slices.Clone(s.families), func(family route.Family) bool {
		first, end := s.universe.GetRange(family)
		return first == end
	})
	for position, speaker := range s.speakers {
		for number, phase := range []markerPhase{inFlight, beforeSignal, afterSignal, afterSignal} {
			family := families[(position/2+number)%len(families)]
			markers = append(markers, &marker{phase: phase, family: family, speaker: speaker, position: position, isAnnounced: (position+number)%2 == 0})
		}
		for _, family := range families {
			markers = append(markers, &marker{phase: beforeEndOfRIB, family: family, speaker: speaker, position: position})
		}
	}
	for round, pending := 0, markers; len(pending) > 0; round++ {
		if round == maxReservationRounds {
			return nil, fmt.Errorf("the router installed none of %d marker prefixes of neighbor %d", round, pending[0].position)
		}
		if pending, err = s.assignPrefixes(ctx, pending); err != nil {
			return nil, err
		}
	}
	for _, reserved := range markers {
		reserved.setAnnounced(reserved.isAnnounced)
	}
	return markers, nil
}

// assignPrefixes announces a new prefix for each marker, and sees which neighbors receive
// it. It returns the markers whose route the router did not install.
func (s markerAllocator) assignPrefixes(ctx context.Context, markers markerSet) (rejected markerSet, err error) {
	prefixes := make([]netip.Prefix, len(markers))
	for number, reserved := range markers {
		var found bool
		if reserved.index, found = s.churner.ReserveMarker(reserved.position, reserved.family); !found {
			return nil, fmt.Errorf("the table has too few %s prefixes to time the changes of %d neighbors, which needs about 15 for each",
				reserved.family, len(s.speakers))
		}
		prefixes[number] = s.universe.GetPrefix(reserved.index).NetIP()
	}
	if err := s.waitUntilQuiet(ctx); err != nil {
		return nil, err
	}
	entries, err := s.client.LookupFIBBatch(ctx, 0, prefixes)
	if err != nil {
		return nil, err
	}
	tables := make([]workload.Bitset, len(s.speakers))
	for position, speaker := range s.speakers {
		tables[position] = speaker.GetSnapshot().Held
	}
	for number, reserved := range markers {
		source := reserved.speaker.GetConfig().NextHops[route.IPv4]
		if entries[number].Prefix != prefixes[number] || entries[number].Source != source {
			rejected = append(rejected, reserved)
			continue
		}
		for _, held := range tables {
			reserved.isExported = append(reserved.isExported, held.Has(reserved.index))
		}
	}
	return rejected, nil
}

// armFinalMarkers withdraws the beforeEndOfRIB markers, and makes them the last routes of each neighbor's next table.
func (m markerSet) armFinalMarkers() {
	announcements := map[*emulator.Speaker][]workload.Change{}
	for _, final := range m.selectPhase(beforeEndOfRIB) {
		final.setAnnounced(false)
		announcements[final.speaker] = append(announcements[final.speaker], final.getChange(true))
	}
	for speaker, changes := range announcements {
		speaker.ApplyAfterTable(changes)
	}
}

func (m markerSet) selectPhase(phase markerPhase) markerSet {
	return slices.DeleteFunc(slices.Clone(m), func(candidate *marker) bool { return candidate.phase != phase })
}

func (m markerSet) toggle(phase markerPhase) {
	for _, toggled := range m.selectPhase(phase) {
		toggled.setAnnounced(!toggled.isAnnounced)
	}
}

// toggleInFlightMarkers takes inFlightPeriod. Its intervals are shorter than a timer's resolution.
func (m markerSet) toggleInFlightMarkers() {
	markers, start := m.selectPhase(inFlight), time.Now()
	for number, toggled := range markers {
		toggled.setAnnounced(!toggled.isAnnounced)
		for time.Since(start) < inFlightPeriod*time.Duration(number+1)/time.Duration(len(markers)) {
			runtime.Gosched()
		}
	}
}

// expectAtNeighbors makes each speaker expect the markers that it receives, in their present state or the other.
func (m markerSet) expectAtNeighbors(speakers []*emulator.Speaker, isToggled bool) {
	for position, speaker := range speakers {
		var expected []emulator.ExpectedRoute
		for _, watched := range m {
			if watched.phase != beforeEndOfRIB && watched.isExported[position] {
				expected = append(expected, emulator.ExpectedRoute{Index: watched.index, IsHeld: watched.isAnnounced != isToggled})
			}
		}
		speaker.ExpectRoutes(expected)
	}
}

// listStates returns the last change that the benchmark applied to each marker.
func (m markerSet) listStates() (changes []workload.Change) {
	for _, listed := range m {
		changes = append(changes, listed.getChange(listed.isAnnounced))
	}
	return changes
}
