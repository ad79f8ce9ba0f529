//go:build audit

package audit

import (
	"fmt"
	"slices"
	"time"
)

const (
	connectionChanged eventKind = "iBGP connection opened or closed"
	adjacencyChanged  eventKind = "adjacency not Up"
	lspChanged        eventKind = "new LSP"
)

// linkEvent is something that a tap between two routers observed.
type linkEvent struct {
	Time time.Duration
	Kind eventKind
	// Routers are the ends of the connection or the link, or twice the origin of the LSP.
	Routers [2]int
	Detail  string
}

// routerAllowance permits events of one kind among Routers from Time on.
type routerAllowance struct {
	Time    time.Duration
	Kind    eventKind
	Routers [2]int
}

// anyRouter matches each router in an allowance.
const anyRouter = -1

// drain is a time in which no probe may enter Reflector from Edge, which can be anyRouter.
type drain struct {
	Start, End      time.Duration
	Reflector, Edge int
}

// backboneRecord is the part of a record that only a backbone has.
type backboneRecord struct {
	RouterAllowances []routerAllowance
	// Outages are the intervals in which probes between two routers may be lost.
	Outages [][2]time.Duration
	// HasReflectorLoss is set if the edges lose or regain the routes of a reflector.
	HasReflectorLoss bool
	// IsColdStart is set until the routers have RPKI records.
	IsColdStart bool
	Drains      []drain
	// DrainRevisions are the commits of nsfr drain and undrain.
	DrainRevisions []int
	LinkEvents     []linkEvent
}

func isWithin(intervals [][2]time.Duration, instant time.Duration) bool {
	return slices.ContainsFunc(intervals, func(interval [2]time.Duration) bool { return interval[0] <= instant && instant <= interval[1] })
}

func (r *record) crossesBackbone(source, receiver int) bool {
	return r.Routers[source] != r.Routers[receiver]
}

// mayChangeReflector reports whether e concerns only routes that can come from the other reflector, whose copy may be older.
func (r *record) mayChangeReflector(e event) bool {
	var excused neighborSet
	isRejoining := r.HasReflectorLoss || e.Time >= r.Allowances[e.Neighbor].LinkFailureTime
	for owner, allowed := range r.Allowances {
		if r.crossesBackbone(owner, e.Neighbor) && (isRejoining || e.Time >= allowed.RerouteTime) {
			excused |= makeSet(owner)
		}
	}
	return e.Owners != 0 && e.Owners&^excused == 0
}

// hasReflectorRestart reports whether the edges can prefer the stale routes of a reflector.
func (r *record) hasReflectorRestart() bool {
	return slices.ContainsFunc(r.RouterAllowances, func(a routerAllowance) bool {
		return a.Kind == connectionChanged && isReflector(a.Routers[0])
	})
}

func (r *record) isAllowed(e linkEvent) bool {
	return slices.ContainsFunc(r.RouterAllowances, func(a routerAllowance) bool {
		matches := func(first, second int) bool {
			return (a.Routers[0] == anyRouter || a.Routers[0] == first) && (a.Routers[1] == anyRouter || a.Routers[1] == second)
		}
		return a.Kind == e.Kind && a.Time <= e.Time && (matches(e.Routers[0], e.Routers[1]) || matches(e.Routers[1], e.Routers[0]))
	})
}

func (r *record) checkLinkEvents(v *verdict, kind eventKind) (count int) {
	for _, e := range r.LinkEvents {
		if e.Kind == kind {
			if count++; !r.isAllowed(e) {
				v.addViolation("%+v", e)
			}
		}
	}
	return count
}

// describe omits the measurement of a backbone's check for a single router.
func (r *record) describe(format string, arguments ...any) string {
	if slices.Max(r.Routers) == mainEdge {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

// checkInternalSessions requires the connections between the loopbacks to stay open.
func checkInternalSessions(r *record, v *verdict) string {
	return r.describe("%d segments with SYN, FIN or RST", r.checkLinkEvents(v, connectionChanged))
}

// checkLinkState requires that no adjacency and no LSP changes, unless its link does.
func checkLinkState(r *record, v *verdict) string {
	return r.describe("%d hellos not Up, %d new LSPs", r.checkLinkEvents(v, adjacencyChanged), r.checkLinkEvents(v, lspChanged))
}

// checkEqualCostPaths requires both reflectors to carry probes, and a flow to keep its reflector while the topology stays.
func checkEqualCostPaths(r *record, v *verdict) string {
	topologyChangeTime := never
	for _, a := range r.RouterAllowances {
		if a.Kind == lspChanged {
			topologyChangeTime = min(topologyChangeTime, a.Time)
		}
	}
	counts := map[int]int{}
	for _, f := range r.Flows {
		end := min(topologyChangeTime, r.Allowances[f.Ingress].LinkFailureTime, r.Allowances[f.Owner].RerouteTime) - maxOutage
		for _, seen := range f.Transits {
			counts[seen.Reflector]++
			if seen.Sent < end && (!r.crossesBackbone(f.Ingress, f.Owner) || !f.IsScan && seen.Reflector != f.Transits[0].Reflector) {
				v.addViolation("the flow from neighbor %d to %d moved from %+v to %+v", f.Ingress, f.Owner, f.Transits[0], seen)
			}
		}
	}
	if slices.Max(r.Routers) != mainEdge && topologyChangeTime == never && min(counts[firstReflector], counts[secondReflector]) == 0 {
		v.addViolation("the reflectors carried %v tapped probes, expected some at each", counts)
	}
	return r.describe("the reflectors carried %d and %d tapped probes", counts[firstReflector], counts[secondReflector])
}

// checkOrigins accepts no route that has been invalid since before its announcement. checkTables covers changed records.
func checkOrigins(r *record, v *verdict) string {
	for _, e := range r.Events {
		if e.Kind == forgedRouteReceived && !r.IsColdStart {
			v.addViolation("%+v", e)
		}
	}
	return r.describe("%d UPDATEs with an invalid origin", v.violationCount)
}

// checkDrains requires a drained link or reflector to carry nothing, and a drained neighbor's routes to stay.
func checkDrains(r *record, v *verdict) string {
	for _, d := range r.Drains {
		for _, f := range r.Flows {
			usesLink := d.Edge == anyRouter || d.Edge == r.Routers[f.Ingress] || d.Edge == r.Routers[f.Owner]
			for _, seen := range f.Transits {
				if usesLink && seen.Reflector == d.Reflector && d.Start < seen.Sent && seen.Sent < d.End {
					v.addViolation("the flow from neighbor %d to %d has %+v during %+v", f.Ingress, f.Owner, seen, d)
				}
			}
		}
	}
	for _, e := range r.Events {
		for owner, allowed := range r.Allowances {
			if e.Kind == exclusiveRouteLost && e.Owners.contains(owner) && allowed.IsDrained &&
				e.Time < r.Allowances[e.Neighbor].ResetTime {
				v.addViolation("drained owner %d: %+v", owner, e)
			}
		}
	}
	return r.describe("%d probes on drained paths and withdrawals of drained routes", v.violationCount)
}
