//go:build audit

package audit

import (
	"testing"
	"time"
)

// makeValidBackboneRecord moves neighbor 1 of makeValidRecord to another router. The link between that
// router and secondReflector fails at 8 s. Neighbor 3 is drained.
func makeValidBackboneRecord() *record {
	r := makeValidRecord()
	drained := noAllowance
	drained.RerouteTime, drained.IsDrained = 0, true
	r.Routers, r.Allowances = []int{mainEdge, remoteEdge, mainEdge, mainEdge}, append(r.Allowances, drained)
	r.Receptions = make([]reception, len(r.Routers))
	r.Flows[0].Probes = append(r.Flows[0].Probes, probe{8 * time.Second, 0, noEgress})
	r.Flows[0].Transits = []transit{{time.Second, secondReflector}, {2 * time.Second, secondReflector}, {9 * time.Second, firstReflector}}
	r.Flows = append(r.Flows, flow{Owner: 3, IsExclusive: true, Probes: []probe{{time.Second, time.Millisecond, 3}}})
	link, origin := [2]int{remoteEdge, secondReflector}, [2]int{remoteEdge, remoteEdge}
	r.backboneRecord = backboneRecord{
		RouterAllowances: []routerAllowance{
			{time.Second, connectionChanged, [2]int{mainEdge, anyRouter}},
			{8 * time.Second, adjacencyChanged, link}, {8 * time.Second, lspChanged, origin},
		},
		LinkEvents: []linkEvent{
			{2 * time.Second, connectionChanged, [2]int{firstReflector, mainEdge}, ""},
			{9 * time.Second, adjacencyChanged, link, ""}, {9 * time.Second, lspChanged, origin, ""},
		},
		Outages: [][2]time.Duration{{8 * time.Second, 8*time.Second + maxOutage}},
		Drains:  []drain{{8 * time.Second, never, secondReflector, remoteEdge}},
	}
	return r
}

func TestEachBackboneViolationFailsItsCheck(t *testing.T) {
	addEvent := func(kind eventKind, owner, neighbor int) func(*record) {
		return func(r *record) {
			r.Events = append(r.Events, event{Time: time.Second, Kind: kind, Neighbor: neighbor, Owners: makeSet(owner)})
		}
	}
	readAfterDrain := func(drainRevisions ...int) func(*record) {
		return func(r *record) {
			r.History, r.DrainRevisions = append(r.History, revision{3, "command"}), drainRevisions
			r.Operations[1].Revision = 3
		}
	}
	requireFailingChecks(t, makeValidBackboneRecord, []mutation{
		{"valid record", "", func(*record) {}},
		{"loss after an outage", "P1 forwarding", func(r *record) { r.Flows[0].Probes[1].Sent += maxOutage + 1 }},
		{"loss within one router in an outage", "P1 forwarding", func(r *record) { r.Flows[0].Ingress, r.Flows[0].Transits = 1, nil }},
		{"loss to a drained neighbor", "P1 forwarding", func(r *record) { r.Flows[2].Probes[0].Egress = noEgress }},
		{"older state from a reflector", "P2 order", addEvent(routeRegressed, 1, 0)},
		{"older state after the loss of a reflector", "", func(r *record) { addEvent(routeRegressed, 1, 0)(r); r.HasReflectorLoss = true }},
		{"older state within one router", "P2 order", func(r *record) { addEvent(routeRegressed, 2, 0)(r); r.HasReflectorLoss = true }},
		{"late change while an edge restarts", "P3 progress", func(r *record) {
			r.Allowances[3], r.Receptions[1].Delays[3] = noAllowance, 7*time.Second
		}},
		{"read after a drain", "", readAfterDrain(3)},
		{"read of an outdated text", "P4 commits", readAfterDrain()},
		{"reset at another router", "iBGP", func(r *record) { r.LinkEvents[0].Routers[1] = remoteEdge }},
		{"reset before the fault", "iBGP", func(r *record) { r.LinkEvents[0].Time = 0 }},
		{"adjacency of another link", "IS-IS", func(r *record) { r.LinkEvents[1].Routers[1] = firstReflector }},
		{"LSP of another router", "IS-IS", func(r *record) { r.LinkEvents[2].Routers = [2]int{mainEdge, mainEdge} }},
		{"LSP before the link fails", "IS-IS", func(r *record) { r.LinkEvents[2].Time = 2 * time.Second }},
		{"flow moved", "equal cost", func(r *record) { r.Flows[0].Transits[1].Reflector = firstReflector }},
		{"local flow at a reflector", "equal cost", func(r *record) { r.Flows[1].Transits = []transit{{time.Second, firstReflector}} }},
		{"reflector unused", "equal cost", func(r *record) {
			r.RouterAllowances, r.LinkEvents, r.Flows[0].Transits = nil, nil, r.Flows[0].Transits[:2]
		}},
		{"invalid origin", "RPKI", addEvent(forgedRouteReceived, 1, 0)},
		{"probe on a drained link", "drain", func(r *record) { r.Flows[0].Transits[2].Reflector = secondReflector }},
		{"drained route withdrawn", "drain", addEvent(exclusiveRouteLost, 3, 1)},
	})
}
