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

// trace is the path of a probe. The zero trace means that more than one is legal.
type trace struct {
	routers []*topology.Router
	// links lists every session that the probe crosses, starting with its ingress.
	links []*model.Session
	// egress is "ROUTER/PORT", or empty if a router drops the probe.
	egress string
}

func (t trace) isKnown() bool { return len(t.routers) > 0 }

func (t trace) equals(other trace) bool {
	return t.egress == other.egress && slices.Equal(t.routers, other.routers)
}

// String names each router with its machine and its ingress and egress cards.
func (t trace) String() string {
	var hops []string
	for index, router := range t.routers {
		cards := strconv.Itoa(cmp.Or(t.links[index].Reverse, t.links[index]).Card)
		if index+1 < len(t.links) {
			cards += ">" + strconv.Itoa(t.links[index+1].Card)
		}
		hops = append(hops, fmt.Sprintf("%s (machine %d, cards %s)", router.Name, router.Machine, cards))
	}
	return strings.Join(hops, ", ")
}

func (t trace) getTTL() uint8 { return uint8(record.InitialTTL - len(t.routers)) }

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

// followRoutes forwards a probe by longest-prefix match at each router.
func followRoutes(ingress *model.Session, covering []model.Destination, solve solver) trace {
	path := trace{links: []*model.Session{ingress}}
	for router := ingress.Router; len(path.routers) < record.InitialTTL-1; {
		path.routers = append(path.routers, router)
		var selected model.Route
		for index := 0; index < len(covering) && selected.Port == ""; index++ {
			solution := solve(router, covering[index])
			if solution == nil {
				return trace{}
			}
			selected = solution.GetRoute(router)
		}
		if selected.Port == "" || selected.Port == record.DiscardPort {
			return path
		}
		if selected.Egress != nil {
			path.links = append(path.links, selected.Egress)
		}
		if selected.Egress == nil || selected.Egress.Reverse == nil {
			path.egress = router.Name + "/" + selected.Port
			return path
		}
		router = selected.Egress.Reverse.Router
	}
	return path
}

// traceProbe returns the path that a probe must take during an observation.
func (o *oracle) traceProbe(current *view, ingress *model.Session, covering []model.Destination) trace {
	return followRoutes(ingress, covering, func(router *topology.Router, destination model.Destination) *model.Solution {
		if o.hasRecentChange(current, destination) {
			return nil
		}
		if expected := o.getExpectation(current, router, destination); expected != nil {
			return expected[0]
		}
		return nil
	})
}

// isPathUp reports whether every link of a known path works throughout window.
func (t *timeline) isPathUp(path trace, window interval) bool {
	if slices.ContainsFunc(path.links, func(link *model.Session) bool { return t.sessions[link.ID].port.possiblyDown.intersects(window) }) {
		return false
	}
	last := t.routers[path.routers[len(path.routers)-1].Index]
	endsAtHostPort := path.egress != "" && len(path.links) == len(path.routers)
	return !endsAtHostPort || !slices.ContainsFunc(last.cardOutages, func(outages intervalSet) bool { return outages.intersects(window) })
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
		if previous == nil || isChanging || wasChanging || !slices.Equal(previous.models, current.models) {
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
