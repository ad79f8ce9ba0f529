package checker

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	// igpConvergenceLimit is how long after a change of the IGP's topology a packet may take another path than the new one.
	igpConvergenceLimit = time.Second
	// unreachableTime is how long a session between loopbacks outlives the IGP's route to the other end.
	unreachableTime = 5 * time.Second
	// holdTimeResolution is the unit of the hold time in a hello, by which an adjacency can miss the end of a grace period.
	holdTimeResolution = time.Second
)

// addIGPHistory follows the faults, and precedes the histories of the sessions between routers.
func (t *timeline) addIGPHistory() {
	for _, router := range t.routers {
		t.addIGPDeferrals(router)
		for _, circuit := range router.circuits {
			t.addColdStart(circuit)
			for _, restart := range router.restarts {
				t.addAdjacencyExpiry(circuit, restart)
			}
		}
	}
	var boundaries []record.Time
	for _, router := range t.routers {
		for _, circuit := range router.circuits {
			for _, outage := range circuit.port.possiblyDown {
				t.igpChanges.add(outage.start, outage.end)
			}
			for _, outage := range slices.Concat(circuit.port.possiblyDown, circuit.port.certainlyDown) {
				boundaries = append(boundaries, outage.start, outage.end)
			}
		}
	}
	slices.Sort(boundaries)
	t.addPartitions(slices.Compact(boundaries))
}

func (t *timeline) hasRouterOutageAt(router *routerHistory, instant record.Time) bool {
	return slices.ContainsFunc(router.faults, func(fault record.Fault) bool {
		return fault.Kind == record.RouterOutage && fault.Start <= instant && instant <= cmp.Or(fault.End, maxTime)
	})
}

// addIGPDeferrals lets the IGP wait for a router that may forward without a processor. It need not wait for BGP.
func (t *timeline) addIGPDeferrals(router *routerHistory) {
	for _, fault := range router.faults {
		end := getFaultPeriod(fault).end
		switch {
		case len(router.circuits) == 0 || t.hasRouterOutageAt(router, fault.Start):
		case fault.Kind == record.Degradation:
			t.igpDeferrals.add(fault.Start, end)
		case fault.Kind.FailsActiveProcessor():
			t.igpDeferrals.add(fault.Start, min(end, fault.Start.Add(MaxDetectionTime+t.getGracePeriod())))
		}
	}
}

// addAdjacencyExpiry ends an adjacency with the grace period of a router that has no processor.
func (t *timeline) addAdjacencyExpiry(circuit *sessionHistory, restart restart) {
	if restart.Kind != record.ControlOutage {
		return
	}
	earliest := restart.Start.Add(t.getGracePeriod() - holdTimeResolution - timerTolerance)
	if end := cmp.Or(restart.End, maxTime); end.Add(detectionTime) >= earliest {
		t.addLinkFault(circuit, interval{earliest, max(earliest, end)}, restart.lostAt.Add(t.getGracePeriod()+holdTimeResolution))
	}
}

// addIGPReconfiguration adds what a commit during period does to the IGP.
func (t *timeline) addIGPReconfiguration(router *routerHistory, before, after *config.Router, period interval) {
	changesLSP := before.ISIS != after.ISIS
	for _, circuit := range router.circuits {
		if isEnabled(before, circuit.Port) != isEnabled(after, circuit.Port) {
			t.addLinkFault(circuit, period, maxTime)
		} else if isEnabled(after, circuit.Port) {
			changesLSP = changesLSP || !reflect.DeepEqual(before.FindPort(circuit.Port).ISIS, after.FindPort(circuit.Port).ISIS)
		}
	}
	if changesLSP {
		router.lspCommits.add(period.start, period.end)
		t.igpChanges.add(period.start, period.end)
	}
}

// addPartitions ends each session between loopbacks whose routers the IGP does not connect for unreachableTime.
// No circuit changes between two successive boundaries.
func (t *timeline) addPartitions(boundaries []record.Time) {
	layout, partitions := t.record.Topology, map[*topology.Link]*availability{}
	firstEnds := map[*topology.Link]*sessionHistory{}
	for index, link := range layout.Links {
		firstEnds[link], partitions[link] = t.sessions[len(layout.Neighbors)+2*index], &availability{}
	}
	for index := 1; index < len(boundaries); index++ {
		period := interval{boundaries[index-1], boundaries[index]}
		pessimistic := layout.FindComponents(func(link *topology.Link) bool { return !firstEnds[link].port.possiblyDown.contains(period) })
		optimistic := layout.FindComponents(func(link *topology.Link) bool { return !firstEnds[link].port.certainlyDown.contains(period) })
		for _, link := range layout.Links {
			first, second := link.Ends[0].Router.Index, link.Ends[1].Router.Index
			if pessimistic[first] != pessimistic[second] {
				partitions[link].possiblyDown.add(period.start, period.end)
			}
			if optimistic[first] != optimistic[second] {
				partitions[link].certainlyDown.add(period.start, period.end)
			}
		}
	}
	for _, link := range layout.Links {
		if link.Kind == topology.LoopbackSession {
			t.addSessionPartitions(firstEnds[link], *partitions[link])
		}
	}
}

func (t *timeline) addSessionPartitions(session *sessionHistory, connectivity availability) {
	for _, partition := range connectivity.possiblyDown {
		// The cold start has an allowance of its own.
		if endedAt := partition.start.Add(unreachableTime - timerTolerance); partition.start != minTime && endedAt < partition.end {
			t.addLinkFault(session, interval{endedAt, partition.end}, maxTime)
		}
	}
	for _, partition := range connectivity.certainlyDown {
		if endedAt := partition.start.Add(igpConvergenceLimit + unreachableTime); endedAt < partition.end {
			t.addLinkFault(session, interval{endedAt, partition.end}, endedAt)
		}
	}
}
