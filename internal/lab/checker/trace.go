package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/route"
)

// trace holds the paths of a probe. It has several only where the IGP has paths of equal cost.
// The zero trace means that they are not known.
type trace struct {
	// routers and links list all that the probe may cross, ordered by the number of hops. links starts with its ingress.
	routers []*topology.Router
	links   []*model.Session
	// avoidable lists those of routers that a path may avoid.
	avoidable []*topology.Router
	// exits is empty if a router drops the probe.
	exits []exit
}

// exit is the end of a path.
type exit struct {
	router *topology.Router
	// egress is "ROUTER/PORT".
	egress     string
	hopCount   int
	isHostPort bool
}

func (e exit) getTTL() uint8 { return uint8(record.InitialTTL - e.hopCount) }

func (t trace) describeExits() string {
	var descriptions []string
	for _, last := range t.exits {
		descriptions = append(descriptions, fmt.Sprintf("%s after %d", last.egress, last.hopCount))
	}
	return strings.Join(descriptions, " or ")
}

func (t trace) isKnown() bool { return len(t.routers) > 0 }

func (t trace) isDelivered() bool { return len(t.exits) > 0 }

func (t trace) mustCross(router *topology.Router) bool {
	return slices.Contains(t.routers, router) && !slices.Contains(t.avoidable, router)
}

func (t trace) equals(other trace) bool {
	return slices.Equal(t.exits, other.exits) && slices.Equal(t.routers, other.routers) && slices.Equal(t.links, other.links)
}

// String names each router with its machine and, on a single path, its ingress and egress cards.
func (t trace) String() string {
	var hops []string
	for index, router := range t.routers {
		if len(t.avoidable) > 0 {
			hops = append(hops, fmt.Sprintf("%s (machine %d)", router.Name, router.Machine))
			continue
		}
		cards := strconv.Itoa(cmp.Or(t.links[index].Reverse, t.links[index]).Card)
		if index+1 < len(t.links) {
			cards += ">" + strconv.Itoa(t.links[index+1].Card)
		}
		hops = append(hops, fmt.Sprintf("%s (machine %d, cards %s)", router.Name, router.Machine, cards))
	}
	if len(t.avoidable) > 0 {
		return "of equal cost among " + strings.Join(hops, ", ")
	}
	return strings.Join(hops, ", ")
}

// findCoveringPrefixes returns the prefixes of the workload and of localPrefixes
// that contain address, longest first.
func findCoveringPrefixes(network *model.Network, localPrefixes []netip.Prefix, address netip.Addr) (covering []model.Destination) {
	for length := address.BitLen(); length >= 0; length-- {
		prefix := netip.PrefixFrom(address, length).Masked()
		destination := network.FindDestination(route.PrefixFrom(prefix))
		if _, isLocal := slices.BinarySearchFunc(localPrefixes, prefix, netip.Prefix.Compare); isLocal || !destination.IsForeign() {
			covering = append(covering, destination)
		}
	}
	return covering
}

// solver returns the solution that gives a router's route to destination, or nil if it is unknown.
type solver func(router *topology.Router, destination model.Destination) *model.Solution

// findRoute returns the longest match of a router, which is the zero Route if there is none.
func (solve solver) findRoute(router *topology.Router, covering []model.Destination) (selected model.Route, isKnown bool) {
	for index := 0; index < len(covering) && selected.Port == ""; index++ {
		solution := solve(router, covering[index])
		if solution == nil {
			return model.Route{}, false
		}
		selected = solution.GetRoute(router)
	}
	return selected, true
}

// followRoutes forwards a probe by longest-prefix match at each router, and over every shortest path of the IGPs of current.
func followRoutes(current *view, ingress *model.Session, covering []model.Destination, solve solver) trace {
	path, dropCount := trace{links: []*model.Session{ingress}}, 0
	// reached holds the routers at which the probe can be after hopCount-1 hops.
	reached := []*topology.Router{ingress.Router}
	for hopCount := 1; len(reached) > 0 && hopCount < record.InitialTTL; hopCount++ {
		if len(reached) > 1 || path.isDelivered() {
			path.avoidable = append(path.avoidable, reached...)
		}
		path.routers = append(path.routers, reached...)
		var next []*topology.Router
		for _, router := range reached {
			selected, isKnown := solve.findRoute(router, covering)
			ports := []*model.Session{selected.Egress}
			if selected.NextHop != nil {
				ports, isKnown = current.listFirstHops(router, selected.NextHop)
			}
			if !isKnown {
				return trace{}
			}
			if selected.Port == "" || selected.Port == record.DiscardPort || len(ports) == 0 {
				dropCount++
				continue
			}
			for _, port := range ports {
				if port != nil {
					path.links = append(path.links, port)
				}
				if port == nil || port.Reverse == nil {
					path.exits = append(path.exits, exit{router, router.Name + "/" + selected.Port, hopCount, port == nil})
				} else if !slices.Contains(next, port.Reverse.Router) {
					next = append(next, port.Reverse.Router)
				}
			}
		}
		reached = next
	}
	if path.isDelivered() && dropCount+len(reached) > 0 { // The hash of the flow decides whether it arrives.
		return trace{}
	}
	return path
}

// traceProbe returns the paths that a probe may take during an observation.
func (o *oracle) traceProbe(current *view, ingress *model.Session, covering []model.Destination) trace {
	return followRoutes(current, ingress, covering, func(router *topology.Router, destination model.Destination) *model.Solution {
		if o.hasRecentChange(current, destination) {
			return nil
		}
		if expected := o.getExpectation(current, router, destination); expected != nil {
			return expected[0]
		}
		return nil
	})
}

// isPathUp reports whether every link of a known path works throughout window. The IGP has chosen only circuits that work.
func (t *timeline) isPathUp(path trace, window interval) bool {
	mayBeDown := func(link *model.Session) bool {
		return link.Kind != topology.Circuit && t.sessions[link.ID].port.possiblyDown.intersects(window)
	}
	hasOutage := func(outages intervalSet) bool { return outages.intersects(window) }
	return !slices.ContainsFunc(path.links, mayBeDown) && !slices.ContainsFunc(path.exits, func(end exit) bool {
		return end.isHostPort && slices.ContainsFunc(t.routers[end.router.Index].cardOutages, hasOutage)
	})
}

// segment is a period in which the probes of a flow must take one path.
type segment struct {
	interval
	trace
}

// findSegments returns the periods in which the path of a flow is known.
func (o *oracle) findSegments(flow record.Flow, covering []model.Destination) (segments []segment) {
	var path trace
	var previous *view
	wasChanging := false
	for step := getStep(flow.Start); step <= getStep(flow.End); step++ {
		current := o.getStepView(step)
		isChanging := slices.ContainsFunc(covering, func(destination model.Destination) bool { return o.hasRecentChange(current, destination) })
		if previous == nil || isChanging || wasChanging ||
			!slices.Equal(previous.models, current.models) || !slices.Equal(previous.igps, current.igps) {
			path = o.traceProbe(current, o.network.Sessions[flow.Ingress], covering)
		}
		previous, wasChanging = current, isChanging
		if !path.isKnown() || !o.isPathUp(path, current.window) {
			continue
		}
		period := getStepInterval(step)
		if last := len(segments) - 1; last >= 0 && segments[last].end == period.start && segments[last].equals(path) {
			segments[last].end = min(period.end, flow.End)
		} else {
			segments = append(segments, segment{interval{max(period.start, flow.Start), min(period.end, flow.End)}, path})
		}
	}
	return segments
}
